# A change of a topic's settings dropped the commit bound

**Found by** a model-run test of recovery.

**Symptom** After a change of `retention.ms`, a partition waited for its dead leader although a returning replica reached the last commit. With `min.insync.replicas=3`, that replica's
own registration had the same effect.

**Cause** The bound was dropped with any change of the topic's settings, and with any change to an ISR of two.

**Fix** It is dropped only when the min ISR is lowered or the ISR reaches it. After a change of settings, the leader is asked again.

**Cost** None.

**Test** The three tests of the commit bound in `RecoveryProgressTest`
