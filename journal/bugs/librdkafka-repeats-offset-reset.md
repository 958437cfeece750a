# Open: librdkafka can repeat an offset reset after a revocation

**Found by** a model-run independent check.

**Symptom.** A consumer reads records again, or skips them with `auto.offset.reset=latest`.

**Cause.** A [defect of the client](../group-coordinator.md#three-findings-of-the-independent-check): the outdated response to a lookup arms a timer that resets the partition again.

**Attempts.** `AssignmentHolds` delays a revocation by 1 s. The coordinator cannot see the end of a longer lookup. Holding until the first commit would never release an empty partition.
Refusing the repeated ListOffsets would also fail an application's own concurrent offset query, which has the same bytes. Neither was built.

With the leader paused until 0.2 s after the revocation, librdkafka 2.14.1 did repeat its lookup, but read no record twice in 6 rounds. So a slow lookup alone does not suffice.

**Test.** `AssignmentHoldTest.revokesNothingDuringASlowOffsetLookup` is expected to fail.
