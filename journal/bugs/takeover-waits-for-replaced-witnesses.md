# Restarted controllers waited 2 s for witnesses that were being replaced

**Found by** large seed 8001102 at d2bcc586.

**Symptom.** No active controller for over 1 s, although the voters and the new witnesses ran.

**Cause.** A candidate without a verified majority waited for each witness set in its log, in case that a broker had a longer log.

**Fix.** An intact majority of the newest set also ends that wait. The quorum rule is unchanged.

Still open: restarted controllers wait 2 s while most of the newest witnesses are down. They cannot tell that from a rollback of all their disks while
the witnesses reconnect, which takes up to 1.6 s.

**Cost.** If more disks are rolled back than the quorum tolerates, a longer log that only former witnesses hold can be missed.

**Test.** `WitnessTest.electsRestartedVotersPromptlyWhileUncommittedEntryReplacesFailedWitnesses`. The open case is marked as expected to fail beside it.
