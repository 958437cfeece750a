# A follower's groups exceeded its memory limit

**Found by** a model's review of the code, and shown in the simulator.

**Symptom.** A follower of an offsets partition with a small heap passed its limit for groups, and its leader admitted more.

**Cause.** Each broker checked its own limit, and only as a coordinator. A follower cannot refuse records.

**A fix that was undone** (a100ed7b). As for [transactions](follower-exceeds-transaction-memory.md), a broker told its peers when its memory for groups was full, and a coordinator applied the least capacity of its followers to all growth.
A later test restarted one of three brokers with a small heap. Existing transactional ids then committed nothing, and no consumer of an existing group could join, on any broker.

**Fix.** From level 9 a full follower refuses only new groups and new transactional ids, whose number nothing else bounds.

**Not covered.** Stored groups can grow up to their coordinator's limit. Refusing their new offsets was not built: one added partition would then fail every commit of a running application, to protect a follower whose loss the cluster survives.
For the same reason, a replica that is copied to a broker brings its groups whatever the limit. That broker then reports that it is full.

**Cost.** One full follower stops the new groups and ids of all offsets partitions of which it has a replica.

**Test.** `FollowerGroupMemoryTest`. Its second case is that of the undone fix.
