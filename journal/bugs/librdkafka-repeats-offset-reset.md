# Open: librdkafka can repeat an offset reset after a revocation

**Found by** a model-run independent check.

**Symptom.** A consumer reads records again, or skips them with `auto.offset.reset=latest`.

**Cause.** A [defect of the client](../group-coordinator.md#three-findings-of-the-independent-check): the outdated response to a lookup arms a timer that resets the partition again.

**Attempts.** `AssignmentHolds` delays a revocation by 1 s. The coordinator cannot see the end of a longer lookup. Holding until the first commit would never release an empty partition.

With a proxy that delays the first lookup by 3 s, librdkafka 2.14.1 skipped half a second of records, on Quorumlog and on Kafka 4.4.0 alike. It did so after a revocation,
and also after the application's own `pause` and `resume`, which no coordinator sees.

The proxy then answered a lookup that repeats an unanswered one with `OFFSET_NOT_AVAILABLE`, as a leader could. Nothing was skipped, but the second of two concurrent `list_offsets` calls failed.
`offsets_for_times` sends the same fields as a reset, so the rule was not adopted. It would also miss a lookup whose response is still in transit.

The proxy also delayed the response to the repeated lookup, so that the client's timer of 500 ms fires before it reads. That was not adopted either. One run for each result:

| Delayed by 750 ms | `pause` and `resume` | Revocation | `offsets_for_times` from two threads |
|---|---|---|---|
| The first repetition | No gap | 980 records skipped | Up to 0.75 s |
| Each repetition, after the previous response | 500 records read again | 480 records read again | 1.5 s |

The content of the outdated response cannot help: the client arms the timer before it parses the response, and also if the connection closes instead.
Nor can the leader answer the timer's lookup with the consumer's position: it cannot tell that lookup from `offsets_for_times` or a seek, which would get a wrong offset.

**Test.** `AssignmentHoldTest.revokesNothingDuringASlowOffsetLookup` is expected to fail.
