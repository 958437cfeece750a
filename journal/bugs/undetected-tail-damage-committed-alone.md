# Open: with a min ISR of 1, a leader commits a damaged record that no read had detected

**Found by** a model-run test of elections.

**Symptom.** Both followers crashed during a write, and one byte of the unacknowledged batch changed on the running leader's disk. The operator lowered the min ISR to 1.
The intact followers never rejoined, and consumers never reached the records that were acknowledged afterwards.

**Cause.** The [earlier fix](damaged-tail-committed-alone.md) read the uncommitted records only if the log was already marked as damaged.

**Attempts.** Removing that condition from `LeaderState.mayHaveUnreadableTail` made a write fail with a min ISR of 1 after the last follower had crashed.
Verifying also without known damage, but only if no request is waiting, passed `ElectionEvidenceTest` and `LostMetadataTest`. It is not merged, because it has yet to pass all of the replication suite,
the recovery scenarios and 100 simulator seeds.

**Test.** `ElectionEvidenceTest.verifiesTailWithoutKnownDamageBeforeCommittingItAlone` is marked as expected to fail. Its control is `commitsIntactTailAloneAfterMinIsrIsLowered`.
