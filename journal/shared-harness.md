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

## What still has its own implementation

- The fault tester's `StockWriter` and `StockReader` record every outcome, failures included, and the benchmark's `Backlog` is a closed loop.
- The benchmark's lean driver uses no stock client, `JavaDriver` must run on old client jars, and the independent check shares no code on purpose.
- The benchmark, the fault tester and the simulator each schedule their own faults.
- The fault tester and the simulator have their own rules for leader epochs, metadata order and controller failover.
