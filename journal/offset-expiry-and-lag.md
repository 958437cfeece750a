# Offset expiry, administrators' commits and lag

An independent check of 0d59a36 found three wrong answers around committed offsets. The tests named here failed before their fixes.

## A wrong clock deleted offsets

A group committed and left while its coordinator's clock was 8 days behind. Once the clock was corrected, the next retention check
deleted its offsets: it compared the timestamp of the group's last record with the current wall clock. A clock 8 days ahead did the same
(`OffsetLifecycleTest`, two cases).

The first plan was the range of peers' clocks that record retention uses: date with the latest, expire by the earliest. It was not built.
That range is unknown until a peer has reported, a lone broker has no second source after a restart, and it would still delete every
offset of a cluster that was switched off for a week. Record retention needs wall clocks, because producers' timestamps are in them. An
idle period does not.

So each check now writes an `AgeOffsets` record that adds the monotonic time since the previous check to the age of each unused topic,
as `MemberSessions` does for silent members. The record also carries the retention period, and replicas remove offsets when they apply it.
A commit resets the age, so a commit in flight wins without the former compare-and-set. Ages are per topic, which also expires the
offsets of a topic that a live group has stopped subscribing to; 0d59a36 kept those for ever.

The price is one record of about 130 bytes per idle group every ten minutes, and an expiry that is late by up to one check interval, plus
less than one for each coordinator change.

## An administrator could not lower an offset

`CommitOrder` closed any connection that lowered an offset and was older than the connection of the last commit. That is how a commit looks that
timed out and was overtaken, but also how an administrator looks who connected before the consumer. librdkafka's admin client reports the closed
connection as a failure (`CommitOrderTest`, two cases).

| Option | Why not |
|---|---|
| Refuse only a commit of the same client id and host | Two librdkafka clients on one host share the default id. After a coordinator change the last committer is unknown |
| Answer with a retriable error, and accept the retry | It relies on every admin client to retry |
| Drop the check, as Kafka does | A late commit would again replace a newer one |

None of these was built. A client closes a connection that it has given up, and TCP delivers the close behind the request, so the first
attempt made every suspected commit of a non-member wait 300 ms and dropped it if the connection had closed. The simulator's `CommittedOffsetChecker` then failed
in 2 of 300 seeds (simulated): a late commit took effect, because its connection was still open after the wait.

So the exact rule stays wherever it does no harm: for members, and for a non-member that may be the last committer itself. The wait applies
to a non-member that replaces a known other committer's offset, and to librdkafka's non-members, which cannot be told apart and do not retry.
This is weaker than the old rule for those two, which docs/guarantees.md states.

## Lag was a wrong number

The sum skipped partitions without a commit, so a group that was 5,000 records behind showed 0, 1 or 789. Counting those partitions from their
start is as wrong for a consumer that began at the end. The coordinator cannot know which applies, so the lag is now exact when such partitions
are empty, and otherwise unknown with both bounds.

Groups also vanished when their offsets partition had no leader, because a fenced broker was not polled and so was not counted as missing. Reports
now name the offsets partitions that they cover, only the leader in the controller's image is believed, and the poller keeps the names of groups whose
partition is missing.

At 8,000 groups two limits cut the result: 100,000 offsets per broker, which protected its loop, and 20,000 series. The report is now paged at 10,000
rows per task, and the limit is 250,000 series. `ConsumerLagTest` covers all three.
