# A failed removal of a member took effect a minute later

**Found by** a model-run test of [the repeated leave](new-member-waited-for-failed-leave.md).

**Symptom.** An administrator's removal failed below the min ISR. After the recovery, a classic member's join repeated it, and got partitions that the healthy `group.protocol=consumer` member still owned.

**Cause.** Only requests of the classic protocol cancelled a pending leave.

**Fix.** ConsumerGroupHeartbeat cancels it too.

**Test.** `ProtocolChangeTest.keepsConsumerMemberThatContinuesAfterItsRemovalFailed`.
