# One follower's wrong clock kept the tombstones on all replicas

**Found by** a model-run test.

**Symptom.** A follower's clock was 30 years ahead for a few seconds while tombstones were first compacted. They stayed after its correction, and after restarts.

**Cause.** Tombstones age from the latest clock among the replicas. Only a later compaction lowered that time, and an idle topic has none.

**Fix.** The sweep dates tombstones again if their time is ahead of the latest clock. The first fix required the replicas' agreement as for new ones, and failed on real processes: the sweep asks for it only while tombstones have no time. They were agreed before they got one.

**Cost.** One checkpoint after such a correction. If a broker starts while every clock that it sees is behind, it dates pending tombstones by those, as a compaction already did.

**Test.** `CompactionTest.removesTombstoneThatWasDatedByClockThatWasAhead`.
