# A partition stayed unwritable while half of the brokers reached no controller

**Found by** a model-run test of recovery.

**Symptom.** A leader without controllers lost one follower. Both followers reached each other and the controllers, but nobody took over.

**Cause.** Controllers that miss half of the brokers fenced one only if most of its peers missed it. The leader could not propose a smaller ISR.

**Fix.** One live peer that has missed the broker for the maximum session timeout suffices.

If that follower crashes instead, every live peer reaches the leader, which stays unfenced. With four replicas, or a min ISR of 1, the others can
take over. So `DisconnectedLeaderMoves` hands a partition with an ELR to a connected ISR member, once its leader has been silent at two position checkpoints.
The ISR is unchanged, which is the handover of `spec/partition.pml`. Fencing each silent peer of a fenced broker was rejected, because it would spread through the whole
cut-off half and stop its healthy partitions.

**Cost.** A broker that only follows that peer is fenced too. The handover waits up to 4 s.

**Test.** `PartialCutTest.replacesLeaderThatLosesFollowerWhileHalfOfBrokersReachNoController` and `replacesLeaderWhoseFourthReplicaCrashesWhileHalfOfBrokersReachNoController`.
