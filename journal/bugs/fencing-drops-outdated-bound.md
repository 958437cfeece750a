# After a loss of metadata, a fencing dropped the outdated bound, and a stale replica led

**Found by** a model-run test of elections.

**Symptom.** The restored ISR held two unreachable brokers. They were fenced one after the other, and the first to return led with 100 of 200 acknowledged records.

**Cause.** The image dropped an [outdated bound](lost-metadata-keeps-commit-bound.md) at any change that left the ISR at its minimum, even an ISR of stopped brokers.
A reassignment and a lower min ISR had the same effect. A serving partition whose ISR did not change kept the bound.

**Fix.** The image drops it only at a change that adds an ISR member, which takes an election or a running leader. A leader that has the min ISR also proposes that ISR again
once every member has synced, and the controller then drops the bound. Entries below feature level 5 replay by the earlier rule.

**Cost.** One ISR proposal for each serving partition whose bound is marked.

**Test.** `LostMetadataTest`: `waitsForAbsentBrokerAfterStaleIsrMemberHasStarted`, `waitsForAbsentBrokerAcrossReassignment` and `waitsForAbsentBrokerWhenMinIsrIsLowered`.

**Superseded.** [The offline recovery](../metadata-recovery.md) has replaced this inference, and no case above remains open.
