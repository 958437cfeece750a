# Restarted controllers waited 2 s for witnesses that were being replaced

**Found by** large seed 8001102 at d2bcc586.

**Symptom.** No active controller for over 1 s, although the voters and the new witnesses ran.

**Cause.** A candidate without a verified majority waited for each witness set in its log, in case that a broker had a longer log.

**Fix.** An intact majority of the newest set also ends that wait. The quorum rule is unchanged.

Still open: restarted controllers wait 2 s while most of the newest witnesses are down. They cannot tell that from a rollback of all their disks while the witnesses reconnect, which takes up to 1.6 s.

**An attempt that was undone.** With 2a2f5945, each voter kept its synced position in shared memory, and a majority whose logs had those positions waited only 300 ms. With the wait raised to 10 s, a takeover took 1.15 s instead of 9.81.
A model-run test then found two regressions on real processes:

- An abandoned directory keeps its proof. Four controllers that returned to their old directories elected before the intact nodes connected, and lost committed metadata in four of five runs. No local state can show that a voter has run on another machine since.
- A controller's start deleted the proof of a broker in another container with the same `/dev/shm`. Two brokers in such containers [did that to each other too](containers-deleted-each-others-proofs.md).

**Test.** `WitnessTest.electsRestartedVotersPromptlyWhileUncommittedEntryReplacesFailedWitnesses`. The open case is marked as expected to fail beside it.
