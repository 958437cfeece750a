# Brokers with full disks were made leaders

**Found by** a model-run test of the operator's tools.

**Symptom.** A failover, the balancer and failback gave partitions to a broker that refused their producers, although other ISR members had space.

**Cause.** The controller did not know which brokers refuse producers.

**Fix.** Heartbeats report it, and `FullBrokerMaintenance` records it in the metadata log and moves the leaderships. Such a broker ranks last among the ISR, and gets nothing from failback or the balancer.

**Cost.** A new metadata record. An election from an empty ISR still chooses by log position, and the leadership moves afterwards.

**Test.** `FullBrokerTest`.
