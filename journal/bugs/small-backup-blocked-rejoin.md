# A backup of 3 KB kept a replica with 700 MiB free out of the ISR

**Found by** a model-run test of [the backup of diverged logs](diverged-replica-discards-shared-records.md).

**Symptom.** After `recover`, returning replicas refused the leader for lack of space, and the partition stayed unwritable.

**Cause.** The backup used the limit of moves, which leaves one and a half times the reserve free. A move can wait; a return to the ISR cannot.

**Fix.** The backup may use all space above `log.disk.min.free.bytes`.

**Test.** `ReturningReplicaTest.copiesLogAgainOnlyIfItsBackupFitsAboveTheReserve`.
