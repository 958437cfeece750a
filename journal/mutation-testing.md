# Mutation testing of the simulator

All numbers here are from simulated runs.

**Problem.** Passing seeds are evidence for a safety rule only if some seed fails without that rule.

**Method.** Each rule has a search-and-replace definition in `simulation/mutants`, so the product needs no switch. `bin/mutate`
compiles only the edited files and runs seeds in order. `MutantTest` fails when a definition no longer applies.

## Results at commit 54aa46f

`bin/mutate --seed-count 120 --failure-count 2` caught **16 of 39** mutants. Without a mutant, seeds 1 to 100 had passed at that commit
or one shortly before it; seeds 101 to 120 were not run without one, which concerns only seed 106 of `raft-witness`.

| Mutant | Failed seeds | Caught by |
|---|---|---|
| `fetch-below-high-watermark` | 2 of 2 | `FreshnessChecker` |
| `current-high-watermark` (KIP-207) | 2 of 21 | `FreshnessChecker` |
| `proposed-shrink` | 2 of 42 | `FreshnessChecker` |
| `epoch-truncation` | 2 of 14 | `LogAgreementChecker` |
| `refused-frame-ack` | 1 of 120 | `LogAgreementChecker` |
| `producer-state-failover` | 2 of 4 | `LogAgreementChecker` |
| `producer-state-truncation` | 1 of 120 | `LogAgreementChecker` |
| `unclean-election` | 2 of 7 | `CommittedOffsetChecker`, `LogAgreementChecker` |
| `raft-witness` | 2 of 106 | `MetadataAgreementChecker` |
| `raft-unverified-voter` | 2 of 36 | `MetadataAgreementChecker`, and the invariant check in `MetadataLog` |
| `raft-vote-log-comparison` | 2 of 15 | Only the invariant check in `MetadataLog` |
| `wal-sync` | 2 of 5 | `LogAgreementChecker`, and no convergence |
| `wal-directory-sync` | 2 of 5 | Only no convergence: a partition stays without a leader |
| `wal-generation` | 2 of 32 | Only no convergence: a partition stays without a leader |
| `versioned-file-directory-sync` | 2 of 37 | Only no convergence: a partition stays without a leader |
| `raft-log-directory-sync` | 1 of 120 | Only no convergence: there is not exactly one active controller |

The other 23 failed 0 of 120 seeds. **For these rules those runs are no evidence.** None has been shown to be redundant, and
no workload or fault has been written for them. 120 seeds are few: the real bug behind `origin-filter` failed 5 of 1,500. The second
column comes from reading the code and is untested.

| Survivors | What a failing run probably needs |
|---|---|
| `follower-sync`, `leader-sync` | A power loss right after an acknowledgement, and the loss of the other replicas' disks |
| `raft-follower-sync`, `raft-leader-sync`, `observer-sync` | A power loss right after a commit, with the nodes that did sync kept down |
| `list-offsets-confirmation`, `offset-fetch-confirmation` | A client that reads from the deposed leader as soon as the new one has acknowledged a write |
| `older-epoch-open`, `older-epoch-session` | A leader that is cut off from the controllers only, and keeps receiving writes |
| `maximal-isr`, `join-at-high-watermark`, `join-at-epoch-start` | The election of a follower that has just joined. `FollowerProgress.joining` also holds the high watermark, and covers in part |
| `proposal-broker-epoch`, `proposal-fenced-broker`, `partition-epoch` | A proposal that is delayed across a restart, a fencing or another ISR change |
| `min-isr-high-watermark` | Appends in flight as the ISR shrinks, a consumer that reads them, and then an election from the ELR |
| `unverified-replica`, `wal-position-rollback` | A rollback of an ELR member while the ISR is empty. Each rule covers for the other in most runs |
| `caught-up-epoch` | A comparison of logs in which a deposed leader has the longest |
| `epoch-probe`, `raft-current-epoch-commit` | Three leader changes in a row, each before the last leader's entries are replicated |
| `checkpoint-directory-sync` | A power loss during a checkpoint. The checkpoint file's own directory sync follows at once |
| `origin-filter` | More seeds, or an admin request that is held on a connection across a deletion |

Most need a fault within milliseconds of a particular event, which faults at random times rarely give. The next step is to trigger
faults on observations, such as an acknowledgement or an ISR expansion.

## Results at commit c29e5e4

By this commit the simulator had gained wipes of several brokers, aimed faults and other replication factors and minimum ISR sizes.
Some survivors were run again, until the first failure. Without a mutant, seeds 1 to 40 pass. The mutants that were caught above
were not repeated, except `fetch-below-high-watermark` (1 of 1).

| Mutant | Failed seeds | Caught by |
|---|---|---|
| `leader-sync` | 1 of 5 | `LogAgreementChecker` |
| `min-isr-high-watermark` | 1 of 14 | `CommittedOffsetChecker` |
| `older-epoch-session` | 1 of 25 | `FreshnessChecker` |
| `unverified-replica` | 1 of 10 | `CommittedOffsetChecker` |
| `follower-sync`, `raft-follower-sync`, `caught-up-epoch`, `list-offsets-confirmation`, `offset-fetch-confirmation` | 0 of 40 each | Not caught |
| `older-epoch-open`, `wal-position-rollback`, `join-at-high-watermark` | 0 of 25 each | Not caught |

Across both commits, 20 of the 39 mutants have been caught. Of the other 19, 11 were not run at the second commit.
