# Staging known failures and the stated guarantees

## Problem

Most publicly reported failures had a module test, but with a scripted controller or scripted brokers. Some of those tests
could pass without reaching the dangerous state. The test for joining the ISR at a stale high watermark used one record, which
a follower receives at once under any rule. The test for a recreated topic never raised the leader epoch.

## Decision

A failure that spans modules is a scenario on the whole simulated cluster, and asserts its precondition first: that the high
watermark is stale, that the proposal is pending, that the damage was found. Failures within one module keep their tests there.
Each row of the disk fault tables in `docs/guarantees.md` that claims survival is a scenario too, and each operator procedure was
run on real processes. The 99 scenario cases passed on seeds 1 to 5. They have not been run against planted defects.

## Bugs found

| Bug | Found by | State |
|---|---|---|
| An exception in a leader's append halted the broker only for Produce. After an offset commit or a record deletion, the half-updated log stayed in service. | Reading every `catch` against the known failure | Fixed in `PartitionReplica`, for all callers |
| A controller whose decision loop hung kept the Raft leadership, so nobody was ever fenced. | Stalling each event loop in turn | It resigns after 3 s. Open for a standby that is elected while it hangs. |
| A liveness tick just after a disconnection ended the metadata barrier before the crash verdict. | A test whose schedule the previous fix shifted | Fixed |
| Four rolled-back controllers elected a leader in 300 ms, before any running broker had noticed its dead connection and could veto. An acknowledged change was lost. | The controller disk fault table | Open, and stated as a limit |
| Controllers restored from a broker's log start at epoch 0, and reuse an epoch once the log is past epoch 1,000. | Running the procedure after 1,100 simulated failovers | Open, and stated as a limit |

The controller's timeout is 3 s and not below the one-second failover bound. A request that is merely slow would otherwise
depose each successor that retries it. That was reasoned, not measured.

## Wrong guesses

- **That the barrier test was merely racy.** Its request could overtake the closing of the connection. With a constant network
  delay it still failed on 4 of 10 seeds, which led to the tick.
- **That one flipped bit near the start of each WAL file is damage.** On some brokers it lay before the checkpoint, and the
  scenarios passed without any damage. They now count the detections.
- **That putting the original disk back revives a partition whose replicas were all wiped.** The first draft of the procedure
  said so. On real processes the partition stayed without a leader: registering with an empty disk ends the candidacy.
