# Two leaders acknowledged the same offsets after an operator's election

**Found by** a model-run test that followed the runbook.

**Symptom.** Brokers 1 and 2 were the ISR, and were cut off from the other nodes but not from clients. The operator unregistered them and elected broker 3.
Broker 1 then acknowledged 50 of 50 writes, at the same offsets as broker 3.

**Cause.** A leader needs only its own ISR and ELR, and this successor was in neither. The controller took an unregistered broker for a stopped one.

**Fix.** The election needs [a proof or the operator's statement](../handover.md).

**Test.** `HandoverTest.electsOutsideUnregisteredIsrOnlyAfterConfirmation`.
