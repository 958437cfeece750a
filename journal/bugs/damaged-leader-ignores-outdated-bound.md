# A damaged leader resigned for an election that waited for a stopped broker

**Found by** a model's review of the code.

**Symptom.** In the simulator, a leader below the min ISR stopped serving its readable records, and no replica succeeded it.

**Cause.** The leader expected a verified ELR member to win at once. With an [outdated bound](lost-metadata-keeps-commit-bound.md), no log has a proof and the election waits for every replica.

**Fix.** With such a bound, the leader resigns only if its tail is unreadable and every registered replica can answer.

**Cost.** Verified members are treated like unverified ones until the bound is dropped.

**Test.** It was deleted with the outdated bound.

**Superseded.** [The offline recovery](../metadata-recovery.md) has replaced this inference, and no case above remains open.
