# Mutation testing of the simulator

All numbers here are from simulated runs.

**Problem.** Passing seeds are evidence for a safety rule only if some seed fails without that rule.

**Method.** Each rule has a search-and-replace definition in `testing/simulation/mutants`, so the product needs no switch. `bin/mutate`
compiles only the edited files and runs seeds in order. `MutantTest` fails when a definition no longer applies.

## First attempt: client histories and random faults

At 54aa46f, 120 seeds caught 16 of 39 mutants. Wipes of several brokers, more replication factors and faults within 67 ms of an
event raised that to 20 (c29e5e4). The survivors included the follower's sync before its acknowledgement and the maximal ISR: a
client notices either only if two or three further faults follow within milliseconds.

## What changed

1. **Invariants over all nodes, after every event.** `ReplicaInvariants` requires that each replica which a controller may elect
   without a comparison has synced every committed record and the epoch that committed it, and that replicas agree below their high
   watermarks. `MetadataDurabilityMonitor` does the like for the metadata log. Both flag a state in which a further fault would lose
   data, not an observed loss. With no new fault, the first caught four of the six survivors that were tried, within 10 seeds.
2. **Scripted fault sequences** (`ReplicationFaults`, one seed in six), whose steps wait for the cluster's reaction: a cut-off leader
   with a slow clock, a cascade of leaders with unreplicated suffixes, a delayed ISR proposal, a rollback of all replicas but one, and
   a power loss just before a directory sync.
3. **`DeposedLeaderWorkload`** reads from the previous leader or coordinator after each acknowledgement by the current one.
4. **A broker that reports lost synced data without injected corruption fails the run.** Replication had been repairing, and so
   hiding, the damage from a missing directory sync.

## Results

Each row gives the first failing seed with the default profiles, so it is one sample and not a rate. A seed's schedule changes with
the code. Bold mutants had survived before. Without a mutant, the listed seeds pass at the same commit.

| Mutant | First seed | Commit | Caught by |
|---|---|---|---|
| **`follower-sync`** | 1 | 4eebcb0 | `ReplicaInvariants` |
| `leader-sync` | 1 | 4eebcb0 | `ReplicaInvariants` |
| **`maximal-isr`** | 10 | 4eebcb0 | `ReplicaInvariants` |
| `proposed-shrink` | 3 | 4eebcb0 | `ReplicaInvariants` |
| `min-isr-high-watermark` | 1 | 4eebcb0 | `ReplicaInvariants` |
| **`join-at-high-watermark`** | 4 | 4eebcb0 | `ReplicaInvariants` |
| **`join-at-epoch-start`** | 62 | 6936e40 | `ReplicaInvariants` (caught-up epoch) |
| **`proposal-broker-epoch`** | 2 | 6936e40 | `ReplicaInvariants` |
| **`proposal-fenced-broker`** | 25 | 4eebcb0 | `ReplicaInvariants` (a fenced ISR member) |
| **`partition-epoch`** | 4 | 6936e40 | `ReplicaInvariants` |
| **`older-epoch-open`** | 188 | 6936e40 | `ReplicaInvariants` (caught-up epoch) |
| `older-epoch-session` | 25 | 4eebcb0 | `FreshnessChecker` |
| `refused-frame-ack` | 10 | 6936e40 | `ReplicaInvariants` |
| `epoch-truncation` | 20 | 4eebcb0 | `ReplicaInvariants` |
| **`epoch-probe`** | 8 | 6936e40 | `ReplicaInvariants` (divergence) |
| **`caught-up-epoch`** | 2 | 4eebcb0 | `ReplicaInvariants` |
| `unclean-election` | 1 | 4eebcb0 | `ReplicaInvariants` |
| `unverified-replica` | 7 | 4eebcb0 | `ReplicaInvariants` |
| `second-eligible-answer` | 204 | 6936e40 | `ReplicaInvariants` |
| **`wal-position-rollback`** | 44 | 6936e40 | `ReplicaInvariants` |
| **`list-offsets-confirmation`** | 2 | 4eebcb0 | `FreshnessChecker` |
| **`offset-fetch-confirmation`** | 20 | 4eebcb0 | `CommittedOffsetChecker` |
| `current-high-watermark` | 2 | 4eebcb0 | `FreshnessChecker` |
| `fetch-below-high-watermark` | 1 | 4eebcb0 | `FreshnessChecker` |
| `producer-state-failover` | 2 | 4eebcb0 | `LogAgreementChecker` |
| `producer-state-truncation` | 26 | 6936e40 | `LogAgreementChecker` |
| `wal-sync` | 2 | 6936e40 | Lost synced data |
| `wal-directory-sync` | 2 | 4eebcb0 | Lost synced data |
| `wal-generation` | 1 | 4eebcb0 | Lost synced data |
| **`checkpoint-directory-sync`** | 8 | 6936e40 | Lost synced data |
| `versioned-file-directory-sync` | 2 | 4eebcb0 | Only no convergence |
| `raft-log-directory-sync` | 1 | 6936e40 | `MetadataDurabilityMonitor` |
| `raft-vote-log-comparison` | 3 | 6936e40 | `MetadataDurabilityMonitor` |
| `raft-unverified-voter` | 6 | 6936e40 | `MetadataAgreementChecker` |
| **`raft-witness`** | 6 | With `FORGOTTEN_COMMITS` | `MetadataDurabilityMonitor`, 3 of 17 seeds. At 6936e40 it survived 100 s of default seeds: the fault now takes the image, stops the minority and keeps the other holders down in one sequence |

The following ran at f44fe01 until three seeds had failed. Shortly before that commit, only seeds 399 and 486 of the first 600
failed without a mutant.

| Mutant | Failed seeds | Caught by |
|---|---|---|
| **`raft-follower-sync`**, **`raft-leader-sync`**, **`observer-sync`** | 3 of 3 each | `MetadataDurabilityMonitor` |
| **`raft-current-epoch-commit`** | 3 of 143 | `MetadataDurabilityMonitor`, with `LEADER_CHURN` and 32-byte messages |
| `raft-recovery-rewrite` | 3 of 52 | `MetadataDurabilityMonitor` |
| **`origin-filter`** | 3 of 124 | `LeaderEpochChecker` and `TopicDurabilityChecker`, with `CONTROLLER_REQUEST_DELAYS` |

No rule proved redundant. The faults were written with these mutants in view, so
the tables say little about rules that have no mutant.

## All mutants at one commit

The product at af02130, with the simulator of b2d50ff: **52 of 53 mutants were caught,** all within 142 seeds. That took 19 minutes on an
8-core virtual machine. Each number is the first seed that fails with the mutant and passes without it.

| Caught by | Mutants |
|---|---|
| `ReplicaInvariants` | `caught-up-epoch` 8, `epoch-probe` 8, `epoch-truncation` 2, `follower-sync` 1, `join-at-epoch-start` 62, `join-at-high-watermark` 8, `leader-sync` 1, `maximal-isr` 3, `min-isr-high-watermark` 1, `older-epoch-open` 2, `partition-epoch` 20, `proposal-broker-epoch` 50, `proposal-fenced-broker` 54, `proposed-shrink` 1, `refused-frame-ack` 2, `second-eligible-answer` 8, `unclean-election` 2, `unverified-replica` 8, `wal-position-rollback` 56 |
| `MetadataDurabilityMonitor` | `observer-sync` 1, `raft-current-epoch-commit` 23, `raft-follower-sync` 1, `raft-leader-sync` 1, `raft-log-directory-sync` 1, `raft-recovery-rewrite` 37, `raft-snapshot-voters` 1, `raft-unverified-voter` 4 |
| Lost synced data | `checkpoint-directory-sync` 8, `wal-directory-sync` 8, `wal-generation` 1, `wal-sync` 2 |
| `CleanupChecker` | `compaction-last-record` 11, `retention-peer-clock` 40, `retention-size` 5, `tombstone-retention` 61 |
| An unjustified halt | `feature-broker-range` 5, `feature-controller-range` 66, `feature-stopped-voter` 66, `raft-vote-log-comparison` 6 |
| `FreshnessChecker` | `current-high-watermark` 7, `fetch-below-high-watermark` 1, `list-offsets-confirmation` 2 |
| Only no convergence or progress | `older-epoch-session` 42, `reassignment-completion` 2, `versioned-file-directory-sync` 2 |
| `CommittedOffsetChecker` | `offset-fetch-confirmation` 2, `overtaken-commit` 3 |
| `LogAgreementChecker` | `producer-state-failover` 2, `producer-state-truncation` 92 |
| `MetadataForks` | `observer-stable` 142, `raft-witness` 12 |
| `TopicDurabilityChecker` | `origin-filter` 113 |

The survivor, and a mutant that had been deleted for surviving, were caught at 9a1a819 or its parent once their situations were staged:

| Mutant | Had survived | Why | Now |
|---|---|---|---|
| `tombstone-horizon` | 2,000 seeds | A follower almost never missed a removed tombstone, and the workload soon wrote each deleted key again. Pausing a follower did not help (0 of 400 seeds reached the rule), because tombstones stay while a replica is out of sync. | Keys retire, and a follower's disk is restored once the leader's horizon has passed its image. Seeds 100 and 149, `CleanupChecker` |
| `raft-voter-change-stability` | 1,000 seeds of the `DISK` profile | A loss needs two changes under an unstable log, and then a rollback and a partition. | `UNSTABLE_COMMITS` keeps the log unstable for 3 s, and `VoterChangeMonitor` flags the second change from the disks. Seed 23 |

With these workloads `retention-peer-clock` needed 401 seeds, the most of the ten mutants that were run again.

One rule has no mutant: that registrations and ISR changes are answered only once they are stable. About 150 s of seeds passed without it. Two
tests of `MetadataForkTest` fail without it.

Three others survived at first, and each got a staged fault.

| Mutant | Survived | Fault |
|---|---|---|
| `second-eligible-answer` | 1,000 seeds of the `DISK` profile | `ROLLBACK_AFTER_SHRINK`. The victim loses power, because a crash gets it fenced, which records the WAL position that exposes its rollback. |
| `overtaken-commit` | 300 seeds | `CLIENT_REQUEST_DELAYS` holds requests past every client's timeout. |
| `feature-stopped-voter` | 300 seeds | One old node is down while all others are ready for the upgrade. |

## The second full run

At b04cfa4, `bin/mutate --failure-count 1` exited with 0: **54 of 54 mutants were caught.** It ran for 20 minutes on 8 cores of an overloaded
machine. Each number is the first seed that fails with the mutant and passes without it.

| First seed | Mutants |
|---|---|
| 1 to 2 | `compaction-last-record` 1, `epoch-truncation` 2, `fetch-below-high-watermark` 1, `follower-sync` 1, `join-at-high-watermark` 2, `leader-sync` 1, `list-offsets-confirmation` 2, `min-isr-high-watermark` 1, `observer-sync` 1, `origin-filter` 2, `producer-state-failover` 1, `proposed-shrink` 2, `raft-follower-sync` 1, `raft-leader-sync` 1, `raft-log-directory-sync` 1, `raft-snapshot-voters` 1, `refused-frame-ack` 2, `tombstone-retention` 1, `unclean-election` 2, `wal-directory-sync` 2, `wal-generation` 1, `wal-sync` 2 |
| 3 to 10 | `current-high-watermark` 3, `epoch-probe` 8, `feature-broker-range` 5, `maximal-isr` 7, `observer-stable` 6, `offset-fetch-confirmation` 8, `raft-unverified-voter` 6, `raft-vote-log-comparison` 3, `retention-size` 5, `second-eligible-answer` 8, `unverified-replica` 4, `wal-position-rollback` 8 |
| 11 to 100 | `caught-up-epoch` 16, `checkpoint-directory-sync` 14, `feature-controller-range` 94, `feature-stopped-voter` 94, `join-at-epoch-start` 50, `older-epoch-open` 20, `older-epoch-session` 86, `overtaken-commit` 18, `partition-epoch` 84, `producer-state-truncation` 20, `proposal-fenced-broker` 75, `raft-voter-change-stability` 23, `raft-witness` 28, `reassignment-completion` 22, `tombstone-horizon` 96, `versioned-file-directory-sync` 12 |
| 101 to 401 | `proposal-broker-epoch` 164, `raft-current-epoch-commit` 143, `raft-recovery-rewrite` 137, `retention-peer-clock` 401 |

Three of these first failures are weak evidence. `older-epoch-session` and `reassignment-completion` only prevented progress.
`versioned-file-directory-sync` made `MetadataForks` throw an `IndexOutOfBoundsException`, because the winner of an election had no durable
`quorum-state`. That mutant also fails seed 18 with lost synced data.

## After the redesign of elections and recovery

| Commit | Result |
|---|---|
| 1af5426a | 61 of 62 were caught, the last at seed 216. The run took 159 CPU-minutes. `reassignment-completion` was stopped uncaught after about 10 CPU-minutes |
| d2bcc586 | 62 of 63 were caught, the last at seed 198. `raft-current-epoch-commit` was stopped uncaught after 16 CPU-minutes, when the machine was needed. It had been caught at seed 126 of 1af5426a |

`reassignment-completion` had only ever been caught by a lack of progress. `ReplicaInvariants` now requires the min ISR when a reassignment
removes an in-sync replica, which catches it at seed 2. At d2bcc586, `raft-all-witnesses` failed only the takeover bound and `raft-snapshot-voters` only
progress, which is weak evidence.

## Settings that change

Three mutants restore the removals [under stale settings](data-removal.md) and over a compacted gap. With random faults and setting changes alone, the first two were stopped
uncaught after about 5 CPU-minutes each. The likely reasons: few faults cut a broker from the controllers only, and a replica that has expired too much is copied again. A scripted cut now ends a quarter of the runs.

| Mutant | First seed | Caught by |
|---|---|---|
| `retention-barrier` | 3 | `CleanupChecker` |
| `compaction-barrier` | 7 | `CleanupChecker` |
| `retention-compacted-gap` | 24 | `CleanupChecker` |

## Wrong guesses

- **`partition-epoch` survived a proposal delayed on every connection.** The leader's heartbeats were delayed too, so presumably it
  was fenced and the leader epoch refused the proposal. Delaying the request connection alone did not help either (0 of 60 seeds):
  `OriginFilter` refuses a copy that a retry has overtaken. With both disabled, 2 of 18 seeds failed. The rule is needed alone when the
  partition epoch advances while the only copy is delayed.
- **Cutting random links rarely gave divergent epochs.** With exactly one follower cut off, and more cascades in a run twice as long,
  `epoch-probe` went from 2 of 21 scripted seeds to 4 of 7, and `join-at-epoch-start` from 2 of 60 to 4 of 21.
- **Three mutants seemed caught by seeds that failed without them too.** `bin/mutate` now runs that control. It does not suffice:
  `retention-peer-clock` once changed a schedule so that it met an unrelated error of `DiskFaultBudget`, which had counted a stopping broker as
  the surviving copy. A failure to converge is therefore weak evidence.

## Failures without a mutant

- **The test's:** seed 142 and 11 of 19,200 other seeds at 4eebcb0 left a partition with only a former ISR member. `DiskFaultBudget`
  had counted that replica as intact while a proposal to remove it was in flight. It now reads the sent proposals, and with that
  change alone the 11 seeds pass.
- **The product's:** `ReplicaInvariants` failed 8 of the same 19,200 seeds. A replica's answer in an election described unsynced
  state, so it could win with records that it held only in memory.

## Cost

Seeds 1 to 200 took 40 s on 4 threads of an overloaded machine at 6936e40, including the JVM's warm-up: 0.8 thread-seconds per seed.
