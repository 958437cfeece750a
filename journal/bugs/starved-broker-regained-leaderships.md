# A starved broker regained its leaderships, and attracted the balancer

**Found by** a model-run test of real processes with a mock `/proc/stat`.

**Symptom.** A broker with much steal time had given up its leaderships. Within 0.8 s of a controller's crash it led all of them again, for 10 s at 75% of steal time and indefinitely at 45%. The balancer also took it for the least loaded broker, and moved 10 of 24 busy partitions there.

**Cause.** Since db0d7173, such a broker was slow only in the active controller's memory, until it also had to leave its ISRs. The successor, the balancer and the dashboard read the metadata log.

**Fix.** That commit is undone, so there is one set of slow brokers again, which is in the log. A second set in the log would have repaired these cases too. But the change had also delayed the promised exit from the ISRs by 10 s, [shortened no stall](../rack-at-full-size.md#400-brokers), and was a suspect for the longest one.

**Cost.** Machines that reach 60% briefly leave their ISRs, as in 0.8.0, where 9,000 to 18,000 of 200,000 partitions lacked a replica on noisy machines.

**Test.** `StarvedFleetTest.keepsLeadershipsOffStarvedBrokerAfterControllerFailover`.
