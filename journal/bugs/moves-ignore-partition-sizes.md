# `decommission` and `rebalance` chose a broker on which the copy did not fit

**Found by** a model-run test of the operator's tools.

**Symptom.** A partition of 250 MB went to a broker with 92 MiB left for copies, while two others had 69 GiB. The copy paused, and the command and its repetitions waited without end.

**Cause.** The commands gave the planner the size 0 for every partition, and excluded only brokers that were already full. The model also credited a broker
with the space of replicas that were yet to leave it.

**Fix.** `DiskUsage` reads sizes and free space from DescribeLogDirs. A plan uses up to 90% of a broker's space for copies, less its unfinished copies,
and never the space that another move frees. A disk can still fill up later. `PausedMoveCheck` then fails the command, and a repetition plans the paused moves from their original replicas.

**Cost.** An exchange of replicas between two nearly full brokers can take several plans, also for the balancer. Brokers that share a file system each count its whole free space.

**Test.** `MoveDiskSpaceTest` and `CopySpaceTest`.
