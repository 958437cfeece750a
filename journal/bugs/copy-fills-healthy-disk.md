# A repair or move filled a healthy broker's disk

**Found by** a model-run test of the operator's tools.

**Symptom.** The receiver copied until it refused the producers of its own partitions.

**Cause.** Self-repair counted replicas and not bytes, and a copy could use as much space as an ISR member.

**Fix.** Self-repair chooses receivers by their reported space. A copy pauses at one and a half times `log.disk.min.free.bytes`, and is [discarded](../data-removal.md) once the broker refuses producers.

**Cost.** A move or repair waits until a receiver has space. A discarded copy starts again, and cannot serve to repair damage that the other replicas discover later.

**Test.** `FullBrokerTest`, which also shows that a copy is kept once the leader may have proposed it for the ISR.
