# Suspected losses, and what became of each

Model-run tests of the core, storage, recovery and deletion ended with suspicions that they had no time to check. These are the ones that could lose, duplicate or hide data.
A link leads to the bug and its test. "By reading" means that a model read the code, and no test was run for it.

| Suspicion | Result |
|---|---|
| A replica that returns alone after a crash, or a leader without controllers, hides acknowledged records | [Fixed](bugs/leader-below-min-isr-hides-records.md), except for the last half second of writes, which stay hidden until a second replica returns |
| A replica joins the ISR without an acknowledged deletion, and later leads | [Fixed](bugs/election-undoes-delete-records.md) |
| Lost logs beyond the first 1,024 get no damage mark | [Fixed](bugs/lost-logs-beyond-first-slice-count-as-intact.md) |
| An unreadable range hides a lost tail, and a damaged replica replaces a disconnected leader, again and again | [Fixed](bugs/half-copied-replica-elected.md) |
| An undated record at the head of a dated batch expires at once | [Fixed](bugs/undated-record-expired-at-once.md) |
| A block that a range repair has replaced damages its neighbors in the next rewrite | [Fixed](bugs/rewrite-spreads-damage.md); `rewriteAfterPatchReportsNoDamage` tests this case |
| A damaged index entry hides the next block | [Fixed](bugs/missing-segment-hides-next-segment.md) |
| A restart and a range repair clear the mark of lost producers | [Fixed](bugs/damage-marks-hide-each-other.md) |
| The scrubber never reaches its last partitions | [Fixed](bugs/scrubber-starts-over.md) |
| A returning replica imposes its old start offset once the new log is longer | [Fixed](bugs/returning-replica-keeps-old-start-offset.md). By reading, retention and DeleteRecords leave the same state |
| So does one that was rebuilt after the deletion, and has no epochs | Refuted by reading. Without a common epoch, `Reconciliation.sharesCommittedRecords` is false outside the ISR and ELR, and `FollowerState.handleStart` discards a log that starts above the leader's |
| A restored single controller issues producer ids again | [Fixed](bugs/producer-id-issued-twice.md) |
| More than 1,024 diverged partitions are not all saved | Refuted by reading. Each follower saves its records in its own `handleStart`, which no slice limits. The reading found [another loss](bugs/readable-records-after-damage-unsaved.md) |
| A new broker dates batches by its wrong clock before its first link | [Fixed](bugs/append-time-without-peer-clock.md). By reading, the same rule covers a broker that has no link yet |
| Two peers on one machine confirm each other's clock | [Fixed](bugs/peers-confirmed-shared-clock.md) |
| The clock of a stopped peer counts for ever | [Fixed](bugs/stopped-peer-confirmed-wrong-clock.md) |
| `recover` elects an offsets log that has the start offset and not its checkpoint | Possible, by reading. Its groups wait instead of getting wrong offsets, and there is now [a procedure](bugs/mixed-offsets-checkpoint.md) |
| With a min ISR of 1, a leader's removal proposal commits an unreadable record | [Fixed](bugs/undetected-tail-damage-committed-alone.md) |
| A pause of all brokers counts toward `producer.id.expiration.ms` | [Fixed](bugs/producer-expired-during-pause.md) |

These concern only the time until a partition has a leader:

| Suspicion | Result |
|---|---|
| A replica that joins the ISR makes every absent one a candidate | [Fixed](bugs/election-waits-for-long-gone-broker.md) |
| A former ISR member is never forgotten below the min ISR | True. It is now [forgotten before that](bugs/election-waits-for-long-gone-broker.md) |
| A dead leader's proposal releases a returning broker from the ELR | [Fixed](bugs/old-removal-proposal-blocks-election.md) |
| A registration drops the commit bound with `min.insync.replicas=3` | [Fixed](bugs/config-change-drops-commit-bound.md) |
| A leader below the min ISR never replaces an outdated commit bound | True by reading, and needed: that leader may itself have been elected on the outdated ISR, so its high watermark proves nothing |
