# The balancer moved `__consumer_offsets` from three racks to two

**Found by** a model-run test of the operator's procedures.

**Symptom.** A rack's only broker was cordoned or short of space, and another rack had grown. 4 of 12 offsets partitions then had two replicas in one rack, whose loss would stop their commits.

**Cause.** `CoordinatorSpreader` chose among the copysets of active brokers, without the comparison of racks and hosts that the other planners make.

**Fix.** `FailureDomains` has that rule once. The spreader filters by it, and `MoveStarts` drops any move of the balancer that breaks it, whatever its reason.

**Cost.** The offsets topic stays concentrated until that rack can take replicas.

**Test.** `MoveRackTest`.
