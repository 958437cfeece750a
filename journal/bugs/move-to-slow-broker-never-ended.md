# A move to a slow broker never ended, and self-repair gave up a rack to avoid one

**Found by** a model-run test of the operator's tools.

**Symptom.** `decommission` waited for moves of a few kilobytes as long as their receiver synced in 90 ms. Self-repair left 9 of 18 partitions with two replicas in one rack, because the
rack's other broker had been slow for 10 s.

**Cause.** A slow follower stayed out of every ISR that could spare it, but a reassignment ends only once its new replicas are in the ISR. An [earlier fix](copy-fills-healthy-disk.md)
therefore made self-repair pass over slow brokers, and over those without a load report, at any loss of racks.

**Fix.** A replica that is being added joins the ISR although it is slow, and leaves it again after the move. Self-repair accepts slow receivers, and waits for a missing report rather
than let replicas share a rack or host.

**Cost.** The partition's writes wait for the slow broker from its entry into the ISR until the move has ended.

**Test.** `ReplicaRepairTest.rebuildsReplicaInItsRackOnSlowBroker` and `MovePlannerTest.waitsForSpaceReportOfOnlyReceiverInRack`.
