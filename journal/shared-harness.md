# One harness for load and history checks

## The problem

A model's review of 0d59a36 counted five stock-client load generators and two sets of history checkers. They did not check the same things. The
demo checked offsets but had no checksum, the benchmark had checksums but accepted a skipped offset, and the fault tester accepted a committed offset
that was older than one which an earlier read had returned. The simulator rejected that.

## What is shared

| `testing/harness` | Used by |
|---|---|
| `ProducerLoop`, `ConsumerLoop`, `ArrivalSchedule`, `RecordValues`, `RecordChecker` | The benchmark, the soak test, and through `RecordStream` and `GroupReader` the demo, the AOT training and three system tests |
| `RequiredRecords`, `RecordPositions`, `ProducerOrder`, `CompletedMaximum`, `OffsetRegister` | The simulator and the fault tester |

Two options were considered for the checkers, and only the second was built.

1. **One history model.** The simulator checks each observation as it happens, and has facts that no real client has, such as a replica's contents. The
   fault tester checks a file afterwards, and its operations overlap. One model would have changed that file's format and every workload of the simulator.
2. **Shared rules, with one adapter on each side.** Each rule takes plain offsets, values and times, and returns a description of the violation.

The committed offset needed a new rule. The simulator's assumed one sequential client, and the fault tester's compared a read only with acknowledged
commits. `OffsetRegister` works on intervals: a read is stale if an operation on another offset ran entirely between the time by which its offset had
taken effect and the read. The simulator passes intervals of length zero.

The skipped offset stays a separate check, `checkExclusiveDelivery`. In the benchmark several producers and a probe share a partition, so an offset says nothing about a sequence number.

## Checks that nothing was lost

The handwritten invalid histories of both sides are still rejected, unchanged. These mutants were run again, in simulation:

| Mutant | First failing seed | Caught by |
|---|---|---|
| `offset-fetch-confirmation` | 14 | `OffsetRegister` |
| `overtaken-commit` | 24 | `OffsetRegister` |
| `list-offsets-confirmation` | 8 | `CompletedMaximum` |
| `producer-state-failover` | 1 | `RecordPositions` |

The stricter offset rule held in a run on real processes, with 4,069 commits and 1,267 reads across at least 9 coordinator changes.

## The second step

| Was written more than once | Now |
|---|---|
| The fault tester's producer and consumer loops, and the benchmark's backlog writer and reader | `ProducerLoop` and `ConsumerLoop`. A closed loop is a schedule whose next record is always due, and the fault tester passes its own callback to record failures too |
| "No record for 60 s", in three readers | `ConsumerLoop.startWithIdleTimeout` |
| One leader per leader epoch, in the simulator and the fault tester | `EpochLeaders` |
| The choice of brokers, the active controller, standbys and majorities, in three places | `FaultTargets` |
| A signal, its undo and the shutdown hook that resumes paused nodes, for local and for scheduled faults | `ProcessFault` |
| The stalls, p99 and rebalances of a fault, for the same two. They had diverged: local faults did not count the lean groups' rebalances | `FaultMeasurements` |
| `--set`, in four commands | `SettingOverrides` |

The invalid histories of `CheckResultTest` and of the simulator's checker tests are rejected as before, with no change to those tests.

## What still has its own implementation

- The benchmark's lean driver uses no stock client, `JavaDriver` must run on old client jars, and the independent check shares no code on purpose.
- There are still two history models, for the reason above, and so two sets of rules for metadata order and controller failover.
- The decision of when a fault begins. The benchmark follows a clock or waits for recovery, the fault tester waits for health and overlaps an operation, and the simulator
  overlaps faults on its own event queue. A common scheduler would be a loop of three lines around three different policies.
