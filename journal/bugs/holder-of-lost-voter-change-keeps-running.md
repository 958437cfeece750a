# Nodes that held a lost change of the voters did not halt

**Found by** a model's review of an [earlier fix](restored-sole-voter-halts-other-nodes.md).

**Symptom.** In the simulator, two rollbacks lost a committed voter change. A controller and a broker that had it kept running on the lost entries, and reported nothing.

**Cause.** They took every leader with an older voter set for a former sole voter on an old image, and ignored it.

**Fix.** They halt if that controller is no sole voter, and so many of their own voters report an older set that the rest is no majority. An intact
majority still ignores a former quorum. A request of the epoch that has committed the change is merely late, and is dropped.

**Cost.** None. A holder that reaches too few of its voters still waits.

**Test.** `WitnessTest.haltsNodesThatHoldLostVoterChange`.
