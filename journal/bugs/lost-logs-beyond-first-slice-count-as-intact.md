# Beyond 1,024 replicas, logs that a damaged WAL had lost counted as intact

**Found by** a model-run test of recovery.

**Symptom** After a power loss with WAL damage, 476 of 1,500 partitions elected an empty log, and the other replicas truncated their records.

**Cause** An absent log is marked as incomplete when it is opened, until the loss is acknowledged. That happened after the first slice of replicas.

**Fix** A broker that has lost data opens all its assigned logs before it acknowledges the loss. Acknowledging after the last slice was rejected: it would also mark partitions
that are created meanwhile.

**Cost** One WAL entry per absent log in a single task, only after damage.

**Test** `ElectionEvidenceTest.marksLogsBeyondFirstSliceAsIncompleteAfterWalDamage`
