# A follower's transactions exceeded its memory limit

**Found by** a model's review of the code, and shown in the simulator.

**Symptom.** A follower with a small heap passed its limit for open and aborted transactions, and its leader admitted more.

**Cause.** Each broker checked its own limit, and only as a leader. A follower could hold as much as all its leaders' limits together.

**Fix.** From level 7 a broker tells its peers within 50 ms when it reaches or leaves the limit, and a leader refuses new transactions while a connected follower is there.
A follower cannot refuse batches itself, because that would also stop the markers and the retention that free the memory.

**Not covered.** A replica that is copied to a broker brings the transactions that its log already has.

**Test.** `TransactionAdmissionTest.refusesNewTransactionWhileAFollowerIsAtItsMemoryLimit`.
