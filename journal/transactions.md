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

`transaction-marker-before-commit` survived the seeds at first. It needs a lost outcome, markers that reach only some participants, and a client that does not repeat its commit, since a retry restores the outcome.
The `replication` profile now delays a coordinator's replication before one commit in 20, and crashes both it and the client. Its seeds 2, 5 and 15 catch the mutant, and 40 pass without it.

## Applications

A script outside the repository first ran Streams, librdkafka, Connect and Flink 2.0 through 41 kills and pauses, with exact output. `ExactlyOnceRun` replaces it and the earlier test on loopback, which could cut no link and had no Flink.
It uses the fault tester's 30 kinds of fault, and overlaps each with one of five faults of the applications, or none. These runs shared four cores:

| Seed | Episodes | Records of each application; of the Connect source | Aborted records, lowest to highest application | Output |
|---|---|---|---|---|
| 1 | 18 | 38,760; 6,655 | 4 to 112 | Exact |
| 2 | 33 | 65,520; 11,682 | 5 to 138 | Exact |
| 3, with the [additional markers](bugs/later-commit-includes-aborted-transaction.md) | 15 | 27,570; 4,802 | 2 to 81 | Exact |

They showed no defect of the server. The first attempt ended in the harness: the Java `Admin` failed `listTransactions` with "Unexpected key set" after a broker's restart, so each call now has a new one.

The three episodes of CI reject a server with the mutant `transaction-abort-outcome` (Streams lacked numbers after the first) and one with `transaction-aborted-offsets` (the Java loop lacked one after the second). Each ran once.

## Speed

The first version was [measured beside Kafka](../docs/performance.md#transactions), and its commits have not been tuned. Delaying the record of a completion, so that the next transaction's replaces it, was not tried.

## A coordinator's crash

32 AMD EPYC vCPUs, 4 brokers, 128 Java producers and 100 transactions per second. The rows ran alternately, each on a new cluster. No run aborted a transaction. Times are in milliseconds.

| System | Longest commit | Longest write without a transaction |
|---|---|---|
| Kafka 4.4, tuned | 3,944 (with much steal), 1,548, 1,821 | 1,462, 1,639, 1,371 |
| FindCoordinator answers at once | 225, 414, 230 | 37, 21, 37 |
| It waits for a pending fencing | 227, 226, 231 | 29, 34, 28 |
| The same, with `retry.backoff.ms=10` | 55, 47, 61 | 24, 22, 27 |

The target, a write's stall plus 100, is missed by about 100. The wait in FindCoordinator does not change the median, and three runs cannot show whether it removes the outlier.

**What stands in the way** is the client. A producer that finds its cached coordinator dead looks up the new one, connects, and then sleeps for `retry.backoff.ms` before it sends (`Sender.maybeSendAndPollTransactionalRequest`).
A debug log showed that sleep, and no error from a coordinator. Lowering the backoff by 90 lowers the stall by 172, so the slowest transactions sleep twice. That fits the one producer in 16 whose id and group were both on the crashed broker.
The server's share is about 35. It cannot shorten a sleep that follows its correct answer, and a hash of the client's own names selects both coordinators.

Not built: naming the likely successor before the fencing, so that one sleep overlaps the failover. It could save at most the write's stall, and a wrong guess costs another 100.
