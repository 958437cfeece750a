# Restarted controllers waited 2 s for witnesses that were being replaced

**Found by** large seed 8001102 at d2bcc586.

**Symptom.** No active controller for over 1 s, although the voters and the new witnesses ran.

**Cause.** A candidate without a verified majority waited for each witness set in its log, in case that a broker had a longer log.

**Fix.** An intact majority of the newest set also ends that wait. The quorum rule is unchanged.

Restarted controllers still waited 2 s while most of the newest witnesses were down. They could not tell that from a rollback of all their disks while the witnesses reconnect, which takes up to 1.6 s.
At level 9, `RestartProof` keeps each voter's synced position in shared memory, and a majority whose logs have those positions waits only 300 ms.
A first version did not wait at all, and chose partition leaders before the live brokers had reconnected. The proof covers no vote, so it counts in no quorum.
A start without a proof clears the entry, or the second start on an old image would pass.

Still open: a reboot clears that memory, so the wait remains after one.

**Cost.** If more disks are rolled back than the quorum tolerates, a longer log that only former witnesses hold can be missed. Each controller leaves one page in `/dev/shm`.

**Test.** `WitnessTest.electsRestartedVotersPromptlyWhileUncommittedEntryReplacesFailedWitnesses`, `electsRestartedVotersPromptlyWhileMostWitnessesAreDown` and `waitsForWitnessesIfAllVotersAreRolledBackWithoutReboot`.
The open case is marked as expected to fail beside them.
