# The transaction coordinator

**Problem.** Exactly-once Streams, Flink, Connect and librdkafka applications could not run. Kafka's own history shows where the feature fails: delayed requests,
repeated markers and coordinator changes. [The manual](../docs/transactions.md) has the promises.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where the state lives | Records of the offsets log, so followers hold it and a failover loads nothing | A second internal topic would repeat the checkpoints and the routing |
| How a late marker is recognized | Each transaction has a number, which its markers and verifications carry | Kafka's coordinator epoch does not separate two transactions under one coordinator, so a repeated marker could end the next one |
| Answers that write nothing | The followers confirm the leader first | With the number alone, a deposed coordinator's verification is harmless. But partitions forget old markers, and a stale answer to a repeated EndTxn could report an earlier transaction's outcome |
| A request that must follow the markers | It waits in the coordinator, for up to 2 s | `CONCURRENT_TRANSACTIONS` at once costs the client's backoff in nearly every busy transaction |
| A refused write | It changes nothing, and an appended one counts as pending until it is applied | Reverting the whole partition, as for memberships, would loop on an expired transaction below the min ISR |
| Timeouts across a failover | Each replica notes its own monotonic time when it applies the start | A stored wall-clock time aborts early after a clock jump, and Flink loses data then. Restarting the timeout lets failovers postpone it forever |
| A delayed EndTxn in the original protocol | It is dropped if the transaction has used a newer connection, or the coordinator is newer than its connection | Documenting it only. The price is one reconnection after a failover |
| A new id at the memory limit | `POLICY_VIOLATION` | A retriable error hides the cause, since memory returns only after days |

## A wrong first design

Calls went only directly to a partition's leader. Those two brokers need not be peers, so a cut between them moves no leadership, and `TransactionCoordinatorTest` showed a transaction
that stayed open for as long as the cut. A third broker now forwards calls once a link has been silent for 3 s.

## Checks

`spec/transaction.pml` passes, and fails without the marker's number, without the check at the append, with markers before the commit, and without the wait for markers.

Simulated: 160 seeds, about half with pipelines, violated no rule of `TransactionLedger`. Three of them failed a check of non-transactional producer state, which was too strict at level 5.

| Mutant | First seed | Caught by |
|---|---|---|
| `transaction-abort-outcome` | 3 | An aborted read |
| `transaction-aborted-offsets`, `transaction-stable-offsets` | 3 | Offsets that differ from the output |
| `transaction-fencing` | 3 | An unexpected final error |
| `transaction-verification` | 7 | An unexpected final error |
| `transaction-resume-markers` | 8 | A pipeline without progress |

On real processes, `verify` held through 22 faults of 22 kinds with 3,489 commits. In a run of 8 faults, the only 18 failed transactions were the deliberate zombies.

Applications then ran inside the fault tester's namespaces, while it killed, paused, wiped and cut off nodes. A script, which is not in the repository, killed one of them or paused it for 12 s every 6 s.

| Application | Run 1: 25,200 records, 24 application faults | Run 2: 19,230 records, 17 application faults |
|---|---|---|
| Streams 4.4, `exactly_once_v2`, two instances | Exact | Exact |
| librdkafka 2.14 loop, two instances | Exact | Exact |
| Connect 4.4, exactly-once source, with its own records | Exact | Exact |
| Flink 2.0, `INCREMENTING` | Exact | Exact |
| Flink 2.0, `POOLING` | No output: that build lacked DescribeProducers | Exact |

`ExactlyOnceTest` repeats the kills and pauses in CI, without Flink.

`transaction-marker-before-commit` was not caught in about 8 minutes of seeds on a loaded machine. Only the model rejects that rule so far.

## Speed

The first version was [measured beside Kafka](../docs/performance.md#transactions), and nothing has been tuned. Delaying the record of a completion, so that the next transaction's replaces it, was not tried.

A broker crash under 50 transactions per second aborted none, and the slowest took 326 ms. That was one run on a loaded machine, without a comparison.
