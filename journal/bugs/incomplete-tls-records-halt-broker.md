# Incomplete TLS records halted a broker

**Found by** a model-run test of clients.

**Symptom.** About 8,150 unauthenticated connections that each sent 100 bytes of a ClientHello exhausted the direct memory of a broker with 512 MiB.

**Cause.** Netty's TLS handler keeps the whole read buffer of 32 KiB while a record is incomplete, and all input while a handshake task waits. Only decrypted bytes
were charged. The internal port had the same fault, and a closed connection's queued handshake task kept its engine.

**Fix.** `AcceptedTlsHandler` shrinks that buffer, reports its size, and drops the task of a closed connection. A client's buffer counts towards
`connections.max.memory.bytes`. The internal port closes its oldest unauthenticated connections once they hold a fifth of the heap or of the direct memory.

**Cost.** One more copy of the incomplete record after a series of reads. Not measured.

**Test.** `TlsMemoryTest.survivesShortRecordPrefixes`, `chargesLongRecordPrefixesToClientMemory` and `evictsIncompleteRecordsOnInternalPort`.
