# A damaged frame between nodes was believed

**Found by** fuzzing.

**Symptom.** A changed offset, epoch or metadata entry that still decoded was accepted.

**Cause.** Without TLS, only the 16 bits of TCP protected the bytes outside record batches.

**Fix.** Each frame ends with a CRC-32C. A mismatch closes the connection, and counts `network.malformed_frame`.

**Cost.** Four bytes per frame, and one pass over it at each end. Not measured.

**Test.** `SystemRuntimeTest.closesNodeConnectionInsteadOfDeliveringChangedFrame`.
