# With a min ISR of 1, a leader committed a damaged record that no read had detected

**Found by** a model-run test of elections.

**Symptom.** Both followers crashed during a write, and one byte of the unacknowledged batch changed on the running leader's disk. The operator lowered the min ISR to 1.
The intact followers never rejoined, and consumers never reached the records that were acknowledged afterwards.

**Cause.** The [earlier fix](damaged-tail-committed-alone.md) read the uncommitted records only if the log was already marked as damaged. A leader's own
proposal to remove its last followers skipped that read even then.

**Fix.** A leader reads its uncommitted records before any proposal that leaves it as the only electable replica. Requests wait meanwhile, as they do for the proposal itself.
If the records are unreadable, it keeps the ELR, or hands over to the followers that it would have removed. Refusing writes during the read was tried first, and failed them after a crash of the last follower.

**Cost.** With a min ISR of 1, one read of the uncommitted records before that proposal. If they are unreadable, no write succeeds until another candidate runs or all are unregistered.

**Test.** `ElectionEvidenceTest.verifiesTailWithoutKnownDamageBeforeCommittingItAlone` and `doesNotRemoveLastFollowersThatCannotCopyUnreadableTail`.
