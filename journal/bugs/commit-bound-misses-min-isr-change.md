# A late answer lowered a recorded commit bound

**Found by** a model's review of the code, and reproduced in the simulator only.

**Symptom.** While a leader's answer to a probe and its ISR proposals were delayed, the min ISR changed from 2 to 1 and back, and one record committed.
The answer then replaced the bound 301 with 300. An ELR member that lacks that record would count as complete.

**Cause.** `CommitBoundRecorder` detected a change by the identity of the configuration object. Since topics share equal configurations, a restored one is the same object.
No other code draws a conclusion from that identity.

**Fix.** `DecisionPipeline` notes the last batch that has lowered any min ISR. The answer to an earlier probe is discarded, and the probe is repeated.

**Cost.** One more probe if the min ISR of another topic is lowered meanwhile.

**Test.** `RecoveryProgressTest.recordsNoCommitBoundFromBeforeMinIsrWasLoweredAndRestored`.
