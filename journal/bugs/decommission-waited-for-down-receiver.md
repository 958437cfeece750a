# `decommission` waited for ever for a move to a broker that is down

**Found by** a model's review of the code.

**Symptom.** A partition was already moving from the broker to one that had failed. The command planned nothing for it and waited, also when repeated.

**Cause.** A plan starts from the target of a running move, unless its receiver lacks disk space.

**Fix.** A move whose unfinished receiver is down is planned again too.

A running `decommission` or `rebalance` also waited for ever for a broker that failed during its moves. `PausedMoveCheck` now ends it, with the brokers' ids, once all remaining moves have waited for the same down brokers
in five checks, which span a minute. That covers a receiver, the replicas of a leaderless partition, and a target that must be in sync. The command does not plan again by itself, because only the operator knows whether the broker will return.

**Cost.** The copy on a receiver that was only restarting is discarded by a repeated `decommission`. A restart of over a minute ends the command, while its started moves continue.

**Test.** `OperationReportsTest.replansMoveOffDecommissionedBrokerWhoseReceiverIsDown` and `DecommissionTest.failsOnceReceiverStaysDownAndCompletesWhenRepeated`.
