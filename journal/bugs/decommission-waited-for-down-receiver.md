# `decommission` waited for ever for a move to a broker that is down

**Found by** a model's review of the code.

**Symptom.** A partition was already moving from the broker to one that had failed. The command planned nothing for it and waited, also when repeated.

**Cause.** A plan starts from the target of a running move, unless its receiver lacks disk space.

**Fix.** A move whose unfinished receiver is down is planned again too. A running command still waits for a receiver that fails, because a restart must not end it; its repetition then plans again.

**Cost.** The copy on a receiver that was only restarting is discarded.

**Test.** `OperationReportsTest.replansMoveOffDecommissionedBrokerWhoseReceiverIsDown`.
