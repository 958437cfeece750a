# A stable group with both protocols stopped reading below the min ISR

**Found by** a model-run test of clients.

**Symptom.** After a coordinator change below the min ISR of `__consumer_offsets`, a librdkafka member of such a group gave up its partition.

**Cause.** The [answer from the committed membership](stable-groups-stop-below-min-isr.md) did not accept a `MixedMembership`.

**Fix.** A member of such a group is answered in its own protocol if it has reached its target in the group epoch.

**Cost.** None.

**Test.** `ProtocolChangeTest.keepsStableMembersOfBothProtocolsAsNewLeaderBelowMinIsr`.
