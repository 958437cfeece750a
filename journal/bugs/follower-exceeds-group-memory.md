# Open: a follower's groups can exceed its memory limit

**Found by** a model's review of the code, and shown in the simulator.

**Symptom.** A follower of an offsets partition with a small heap passed its limit for groups, and its leader admitted more.

**Cause.** Each broker checked its own limit, and only as a coordinator. A follower cannot refuse records.

**A fix that was undone** (a100ed7b). As for [transactions](follower-exceeds-transaction-memory.md), a broker told its peers when its memory for groups was full, and a coordinator applied the least capacity of its followers.
A later test restarted one of three brokers with a small heap. Existing transactional ids then committed nothing, and no consumer of an existing group could join, on any broker.

**Left to try.** Let a follower refuse only what lasts: new groups, ids and offsets, and large growth.

**Test.** `FollowerGroupMemoryTest` is expected to fail.
