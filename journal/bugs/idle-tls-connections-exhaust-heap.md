# Idle TLS connections exhausted the heap below `max.connections`

**Found by** a model-run test of clients.

**Symptom.** A broker with 512 MiB exited with `OutOfMemoryError` at about 9,600 idle connections with client certificates.

**Cause.** No pool counted the state of a connection: 2 kB, 7 kB with TLS, and 13 kB with an RSA client certificate.

**Fix.** `KafkaServer` charges it to the pool `CONNECTION_STATE`, by the size of the handshake messages and then of the certificates. A connection that
does not fit is closed when it arrives or during its handshake. Established connections stay open.

**Cost.** A small broker refuses connections that it could hold while its other pools were empty: see [sizing](../../docs/sizing.md#brokers).
In a burst of handshakes that exceeds the pool, some clients must connect again.

**Test.** `TlsMemoryTest.refusesConnectionsBeyondHeapAndKeepsEstablishedOnes`.
