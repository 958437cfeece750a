# Retries of idempotent producers

Kafka's rule is that a broker remembers a producer's last five batches and answers anything else with
`OUT_OF_ORDER_SEQUENCE_NUMBER`. Fast failovers exposed two ways in which stock clients do badly with it.

## Sends that never completed

At commit 54aa46f, two of three fault runs at 60,000 records/s ended with 6,587 and 1,376 sends still pending after 103 s and 80 s.
Counting back from the end of each run, both began when leaderships returned to a restarted broker. The counts fit one partition of
one producer. The clients' logs were off.

**Explanation.** The Java producer does not wait for the old leader before it writes to the new one. If batch N was replicated but its
answer is late, N+1 and its successors succeed at the new leader. When N is finally retried it is no longer among the last five. Java
takes the sequence error as the effect of some earlier failure and retries N until it expires, sending nothing else to that partition.

**This cause is inferred, not observed.** The client's bytecode has that retry rule, and its debug log shows it writing to the new
leader while a batch is pending at the old one. But the stall did not recur in three more runs of 54aa46f with logs on, nor in
scripted pauses and kills of a leader. The scripts show why it is rare: if any partition's pending batch was *not* stored, the
producer stops draining to the new leader altogether, so nothing overtakes. Three runs after the change had no pending send, which
proves little at that rate. A failed send in any later run should reopen this.

| Option | Verdict |
|---|---|
| Remember more batches | No number is enough, and memory is per producer and partition. |
| Search the log for the batch | Exact, but needs disk reads on the produce path. Not built. |
| `DUPLICATE_SEQUENCE_NUMBER` for any sequence below the remembered ones | Always right if the producer's history is complete, but the client gets no offset. Built as the fallback. |
| Keep the last five batches of earlier leader epochs too | A late batch is always among the last five that its leader took. Built, for three epochs and five minutes. |

## Duplicates from librdkafka

The independent check found 120 records stored twice. Each copy had the same producer id, the next epoch and sequence 0, so the client
had raised its epoch and sent its unacknowledged batches of all partitions again. librdkafka does that after a sequence error.

The likely trigger: a broker refuses batch N retriably, becomes able to append a moment later, and finds the pipelined N+1 out of
order. A broker now remembers its own refusals for 10 s and answers such a gap with a retriable error (`RecentRefusals`). A gap that it
did not cause is still reported. Answering every gap retriably was rejected, because a real gap would then be hidden until the
client's delivery timeout.

That took the duplicates from 120 and 83 in single runs to 4 in five runs. The rest come from a gap that the *old* leader caused, which
the new one cannot know of. They are not fixed.

## Letting retries classify the gap

No broker can know every cause of a gap, so the question became whether the client will fill it. The Java producer retries only its
oldest unacknowledged batch, and librdkafka drains and requeues in order after any error. So a batch that comes back twice, with no
earlier batch in between, has no earlier batch. `SequenceGaps` replaces the memory of refusals with that rule.

| Option | Verdict |
|---|---|
| Answer gaps retriably for the first 10 s of a leadership | Depends on a clock, and a paused old leader can refuse later than that. |
| Report a gap on its third sighting | Built. A real gap is reported after two back-offs, about 300 ms. |
| `UNKNOWN_PRODUCER_ID` for a producer from a deleted topic | librdkafka dies of it unless the batch is a first attempt, and otherwise raises its epoch. Removed. |
| Accept an unknown producer at any sequence, as Kafka did | That is KAFKA-15591. It is accepted only on the third sighting. |

The last rule also closed a hole: after any producer had expired, every unknown producer with a smaller id was accepted at once, and ids
are not ordered by time across brokers.

Six librdkafka 2.14 producers wrote for 150 s while one of four brokers was paused for 1 s, 59 times, and one topic was recreated as
often. At 5e072ef there was one epoch bump, and both producers of the recreated topic died. With the change there was no bump and none
died. One bump in one run is weak evidence for the race, so the two scenarios in `ClientRecoveryTest` stage it exactly.

## One detector of client libraries

`ClientBehavior` replaces three detectors, and names each adaptation. `SequenceGaps` and `FinalRefusals` share their key, but were not merged. Both ask whether a batch is its producer's oldest, but
the first counts the refusals of any client across connections, and the second follows every batch of a Java producer on one connection. One class would have kept both sets of state.

## Details of the rules in 0.9.0

**Recognizing KafkaJS.** A batch counts as that of KafkaJS if it arrives in Produce 7 without a software name,
  its leader epoch is 0, its `ClientID` does not start with `sarama`, and it is transactional or has producer epoch 0. Sarama requests its producer id without a transaction timeout, and then gets producer epoch 1.
