# What the checks of 0.9.0's fixes found

All tests here were model-run, on one shared machine, by testers that had not written the code. Each bug has its file in [bugs/](bugs).

Three testers of 0.8.0's code found 18 new bugs, five of which lose records. Five more read the fixes and tried to break them. **Every one of those five found a regression,**
although each fix had passed its own test, its script and the seeds. Most regressions were a new refusal or wait that plain use also reaches.

| Fix | What it broke | Outcome |
|---|---|---|
| The HTTP server; the JWKS backoff | Clients that half-close; all logins for 30 s after one slow fetch | Repaired |
| Comparing tiered objects; disk tokens | Evictions of formerly compacted topics; ownership after the claims' deletion | Repaired |
| Fencing of expired ids; members' partitions; InitProducerId's order | Idle producers; members that gain a partition; KafkaJS's first transaction | Repaired. A loop that seeks still aborts once for each regained partition |
| A queue for large responses; the followers' limit on groups | All other consumers; existing groups and transactions | Undone |
| Waiting 300 ms instead of closing an older connection | A late commit replaced a later one, in simulation seed 111 | Undone for offset commits and EndTxn |

## Tests that became weaker

- The simulated producer stopped giving a retry a new timestamp. That changed after three seeds failed, because a retry whose original is removed is now refused.
  The second producer of a compacted partition now restamps again, with the sequence error as a permitted result. 150 seeds had 8 such refusals.
- No system test had a successful `kafka-transactions.sh abort`, because the old one aborted a live transaction. `RecoverCommandTest` now has one.
- The older cases of `FollowerReadTest` run only as the Java client, and `TieredStorageTest` ignores all keys under `owner/`.

## Leads that were read and not run

- librdkafka's retry of a compacted batch in a `LogAppendTime` topic should now be fatal, where Kafka succeeds.
- Below the min ISR, `answerStableHeartbeat` does not reset a member's recorded silence.
- `EvictionProofs.startCheck` loads whole objects, whatever the leader's heap.
- A controller of 0.5 GiB at its limit of one-partition topics used 117 of 134 MB in a recovery, without traffic.
- `cluster start` revives a decommissioned broker without its cordon, and `decommission` waits for ever for a move to a broker that is down.
- A broker checks its `node.id` only against the configured voters.
- Seen once: a Connect sink lacked 103 lines after a full restart, while its group was still rebalancing. The run ended too early to tell.

## The speed work and the later fixes

Five more model-run testers read those changes and ran them. They found no fault in the grouped ISR proposals, the shared registrations or the copy in blocks, but only read the ticks, the rule for starved brokers and the balancer, and checked no time bound.
In transactions and copied disks they found one old loss and four regressions, which have their files in [bugs/](bugs). The repairs for copied disks had no tester.

- **Weaker tests.** `SlowControllerTest` no longer covers the proposals of level 8. `RecoverCommandTest` no longer covers two copied rollbacks. The producer that restamps retries tolerates a false sequence error.
- **Not modelled:** the marker's record of a reused epoch, and the epoch increment of a checked commit.
- Counting all tombstones for each expired id blocked the event loop for over a second when 77,800 ids expired at once. A counter replaced that, without a test or a new measurement.
- A Java 3.9.1 `classic` group of members that live under 10 s twice made no progress for 90 s or more, apparently through chained session timeouts. An earlier build stalled for 46 s. Kafka was not compared.
- Leads: a standby's old report of a closed connection may count for a later suspicion. Retries that were encoded again are still compared one by one.
