# Responses and TLS messages were charged late or never

**Found by** a model's review of the code.

**Symptom.** Not seen on a cluster.

**Cause.** Each worker could encode a response of the whole limit. Handshake messages after the first handshake were not counted. The heap pools added up to 105%.

**Fix.** Encoders share one counter, which counts as client memory. TLS records without application data are charged to the connection's state. The pools add up to 100%.

**Cost.** Producer state and storage indexes get a fifth less, and cached Metadata responses a fourteenth. Concurrent responses above the limit cost a connection.

**Test.** `KafkaServerTest.chargesResponseWhileItIsEncoded`, `TlsMemoryTest.chargesHandshakeMessagesOfEstablishedConnections`, `MemoryBudgetTest`.
