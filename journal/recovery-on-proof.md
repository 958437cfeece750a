# Electing on proof instead of after a timeout

This replaces the rule of [unverified-recovery.md](unverified-recovery.md). The states of a replica are unchanged.

## Problem

An independent check of 0d59a36, on real processes, found one loss and one outage.

- **Loss.** It copied the disks of brokers 1 and 2, wrote on, cut all power, restored the copies, and started broker 3 15 s after the others.
  Copies that were 1.2 s old lost 849 acknowledged records. Copies taken 30 s into a controller outage lost 19,770. With one record per partition,
  broker 3 then deleted the last copy without a log line.
- **Outage.** It stopped brokers 1, 2 and 3 cleanly, a second apart, and started 1 and 2. No partition had a leader until 3 returned. Kafka serves them all.

Both have one cause. The controller knew nothing about a restarted disk, so it counted disks: two restarted ELR members were trusted after 2 s, and one
never. Two is too few when both are restored, and one is enough when it has stopped cleanly. The WAL position that was recorded every 2 s and at each
fencing could expose an old copy, but could never clear a disk, because the broker acknowledged more after the sample.

Five simulated tests of these sequences were written first, and all five failed on the old code (`PartitionRecoveryTest`). The model finds both too.

## The rule

An ELR member leads at once if something proves that its log is complete. Otherwise every candidate must answer, and the best log leads. No timer takes part.

| Proof | Kept in | Covers |
|---|---|---|
| The final WAL position of a clean shutdown | The file `incarnations` | Stops in any order, with or without controllers, and reboots after them |
| The synced WAL position, updated after each sync | A mapped file in `/dev/shm` | Crashes and kills |
| The high watermark of a leader below its min ISR | The metadata log | Followers that lose power before their leader fails |

The first two are one mechanism. The file lists the directory's processes by their random incarnation ids. For each it has the final position, if known,
and the position that the next process recovered. The controller looks up the process that it has registered. If the recovered position reaches
the final one, the replicas keep their masks, as if the broker had only paused. If it is lower, the rollback is noticed, however recent it is.
The cost is one memory store per sync, and one small synced file at start and at stop.

## Options

- **Committing the position of a clean shutdown to the metadata log** was the plan. It needs a controller at the very end of a shutdown, which a stop of the
  whole cluster lacks, and a new flag in the registration. I had assumed that a proof must be stored outside the disk. It need not: a copy that has the entry
  "process X ended at P" is newer than everything that X acknowledged, and the controller knows whether X was the last process. An older copy names an earlier one.
  This is the broker epoch in Kafka's clean shutdown file, plus a position that guards against a copy which mixes old and new files.
- **Shared memory keyed by the directory id alone.** A process that starts on a restored disk and crashes before it registers would store its own, lower
  position, and prove the restored disk to its successor. Tying the entry to an incarnation id closes that, but would lose the proof in a crash loop. So each
  process moves its predecessor's position into the file before it replaces the entry.
- **The WAL position that a fenced follower had acknowledged,** committed by its leader. It covers only the partitions of that leader, so it needs a flag for each
  replica anyway, and acknowledgements would have to carry WAL positions. The leader's (epoch, high watermark) needs nothing from the follower, and proves any
  ELR member. The controller asks for it with the probe that elections use. The image drops it with any change that could let the partition commit again.
  A leader that was elected below the min ISR gives no bound. Its last record's epoch looks like one, but an older leader may have committed that
  record after another replica had been truncated by a leader in between (figure 8 of the Raft paper). That case still waits.
- **Waiting for all replicas, with no former members.** It is simpler, but a broker that had been down for a week would block the recovery of the other two.
- **Removing the periodic WAL positions.** They are what lets a former member be forgotten, and the only sign when every replica is restored from a backup.
  They stay, in one record instead of one per broker. By the encoding that saves 3 of about 11 bytes per broker; no time was measured.
- **Unregistering the missing broker as the operator's command.** It exists, but it cannot be undone for partitions that have no other complete replica.
  `recover` is an unclean election instead, which skips a broker only where a replica that was complete has answered.

## What no rule can do

After all replicas lose power at once, let two disks answer with equal logs. Either the third has the same log, or both were rolled back and it has more.
The two disks and the metadata log are the same in both cases, unless each commit is also written to a further place that survives a power loss. That
would be a fourth replica. So the partition waits, or someone accepts the risk. `partition.recovery.wait.ms` accepts it in advance, and is off.

For the same reason a rollback of *all* replicas during a power loss goes unnoticed if it is newer than their recorded positions. And a former member
cannot lead by itself when every ELR member has lost its disk: its log looks the same whether or not the leader committed more without it. `recover` elects it.

## A replica that returns after an unclean election

It used to refuse the leader if it had to truncate below its stored high watermark, and otherwise to truncate. The stored high watermark lags by one batch,
hence the silent deletion. Nothing on the replica tells a lost record from one that was in flight, so the election is now marked in the metadata.
A replica that last caught up before that epoch copies what it must discard to a file, and rejoins. Refusing the leader instead would have left a
replica out of the ISR after every real power loss, for records that were merely in flight.

## The model

`spec/partition.pml` has three replicas. A fault is a stop of any set of brokers, a false fencing, a shrink or a handover. Each restart may follow a clean
shutdown, a crash or a power loss, on an intact, empty or restored disk.

| Configuration | Result | States |
|---|---|---|
| One fault, two records | Safe | 0.7 million |
| Two faults, one record | Safe | 19 million, 2.6 GB, 134 s |
| Liveness: one fault with one faulty disk; two faults with none | Recovers | 0.5 million; 4.8 million |
| The rule of 0d59a36 | Loses a record, and stays leaderless | 29,000; 7,000 |
| A released ELR member is forgotten at once | Loses a record | 35,000 |
| The commit bound is kept when the ISR grows (two faults) | Loses a record | 7.5 million |
| A joining replica marks no former members (three faults, bit-state search) | Loses a record | 10 million |

Only the first two rows were repeated after elections began to return several ISR members; CI repeats the one-fault rows.

- **Early removal proposals are sound.** The model releases the ELR at any moment, even under a dead leader, which includes every order of proposals.
- **The last row is a fault that 0d59a36 hid behind its 2 s wait.** A former member is forgotten once the ISR's positions are recorded. A replica that is
  wiped and joins later has no such position, so its rollback went unnoticed while the forgotten replica held the records. A join now makes all replicas
  outside the ISR former members again. I found this by reading; two faults are too few to reach it.
- The first version had 9.9 million states with one fault. Choosing the cause of a stop and the disk fault at the restart, renumbering epochs, and dropping
  copies that can no longer be restored left 149,000.

## Time to recover

The elections of 24,000 partitions had taken 15 s on real machines. Probes and elections were already batched by broker. But each election made the leader
the only ISR member, so every partition needed one or two more changes before it was writable. Now every log that is not behind the leader's starts in the ISR.

| Simulated, idle, CPU time not modelled | Metadata entries until all partitions are writable |
|---|---|
| 6 brokers, 3,000 partitions, power returns | 38 before, 20 after |
| The same with one broker missing, from the command | 24 before, 4 after |
| 48 brokers, 24,000 partitions, power returns; from the command | 89; 3 |

Real processes could only be timed on a machine with a load average of 50 to 95 on 32 cores, with 12 brokers and 3 controllers confined to 6 cores and 6,000
partitions. Each is a single run, in which the power loss was a kill that also deleted the shared memory. They do not show a gain or a loss.

| Build | Event | Until a producer had written to every partition |
|---|---|---|
| 0d59a36 | All nodes start | 24 s |
| Proofs, before the larger ISR | All nodes start | 28 s, of which 12 s until a controller was active, and 7 s until the last broker was unfenced |
| Proofs and the larger ISR | `recover` for 1,525 partitions | 5.5 s, of which 3.9 s until the command's request was decided |

In the second run the elections took 1.8 s and the ISR expansions 1.5 s more. Starting the JVMs dominates. Why the elections took 15 s at 48 brokers was not
reproduced, and that size has not been measured again.

## Checking the checks

The simulator now rolls back any number of brokers by any amount, where it had allowed one unnoticed rollback at a time. Six mutants each break one rule, and
`ReplicaInvariants` or another checker catches each within 87 seeds of the disk profile: `recovery-without-candidate` (87), `stale-commit-bound` (42),
`wal-position-rollback` (21), `stale-shared-position` (13), `unknown-final-position` (2) and `recovery-isr` (2). One exemption remains: the intact replica
must not be one whose removal is in flight, because a former member needs an operator.

Without mutants, 600 seeds of the disk profile ran on the first version, with the one failure below. With the larger ISR, 700 further seeds of that profile and
300 of the replication profile passed.

## Bugs found

- A seeded run reported that a replica lacked a record of a compacted topic. The follower was still being repaired, outside the ISR, and joined 230 ms later. The
  check now waits until all replicas are in sync.
- With SPIN's weak fairness on, the liveness check of the old rule *passed*: the model's only process blocked inside an atomic sequence, and the search ran
  to its depth limit without an error. The configuration that must fail exposed it. The process now has an idle step, and `bin/check-models` treats that depth as incomplete.
