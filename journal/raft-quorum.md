# The controller quorum

## Problem

A new active controller must serve within a second, 400 brokers must not be able to starve the election timers, and a
controller may come back with an empty, old or damaged disk. KRaft needs 1.5 to 2 s for the first, runs everything on one
thread, and detects only the empty disk. The rule for restarted voters is in [voter-verification.md](voter-verification.md).

## What we keep from KRaft

- Dedicated controllers vote. Brokers are observers that fetch the same log and keep their own snapshots (KIP-595, KIP-630).
- Nothing commits before an entry of the current epoch, and the controller is told that it leads only after it has applied
  that entry.
- Pre-vote with leader stickiness (KIP-996), check-quorum, and resignation to a named successor.
- A snapshot is named by its exclusive end offset and epoch, is written from an immutable image, and travels in chunks.
- A truncation below the commit offset halts the node.

## What we change

| KRaft | Here | Why |
|---|---|---|
| Voters pull | The leader pushes, pipelined, while its own sync runs | A commit costs one round trip and one sync. A voter that must be verified is tied to one connection. |
| One thread for timers, fetches and fsync | A Raft loop, a sync worker, a loop for observers and a snapshot worker | No broker request or sync delays a vote. |
| Only the leader serves observers, uncommitted entries included | Any controller serves committed entries, from one shared encoding | An observer never truncates, and a controller crash interrupts a fifth of the brokers. |
| Only a 2 s timeout starts an election | A closed and then refused connection does at once, and silence after 300 ms | The kernel reports a crash. |
| Random timeouts; votes can split | Candidates start 30 ms apart in ring order, and each epoch belongs to one voter | Two simultaneous candidates ask for different epochs, and the higher one wins. Epochs rise by 1 to 5 per election. |
| The stored state names the chosen candidate | The epoch alone is the vote: a voter grants only epochs above its own | Even the same candidate cannot collect a vote twice. |
| Timers follow the system clock | `ActiveClock` counts at most 30 ms of a pause | A paused voter does not suspect the leader. |
| Followers refuse a successor's pre-vote (KAFKA-20895) | The pre-vote itself says that the leader resigned | It may overtake the resignation. |
| Segments and indexes | One snapshot, one log file after it, and the same entries in memory | Snapshots bound the log to a few MB. Compaction rewrites the short suffix. |
| An invalid tail is dropped | A marker, overwritten after each sync, gives a lower bound of the synced size | Below it is damage, above it a torn write. It adds no sync to a commit. |

Departures from the starting design:

- Observers connect to every controller, not only to their source. They must be reachable as witnesses, and an empty observer
  pins the cluster id that a majority reports. A node halts on a foreign id only when a majority reports it.
- A leader with a stalled disk resigns only if the others commit without it. Otherwise no successor would do better, and disks
  that are all slow would cause endless elections.

## Measurements

Five voter processes with a trivial state machine, on loopback, on a 32-core VM that other work kept at a load average of 17 to 25.
The time runs from the signal to the first entry committed by the successor. The JVMs were seconds old and had no AOT cache.

| Fault | Time in ms |
|---|---|
| SIGKILL, first version | 85 to 131 (8 samples), 78 to 101 (6 samples) |
| SIGKILL, quorum arithmetic without streams | 53 to 73 (8 samples) |
| SIGSTOP | 332 to 348 (5 samples) |

The runs were not interleaved and the load varied, so the gain is approximate; the class loading log puts about 10 ms in the stream
classes. Of the 53 to 73 ms, 30 to 40 pass before the survivors see the connection closed and refused. They load no class in
that time, so it is probably the kernel freeing the JVM's memory before it closes the sockets. In the simulator the same failover
takes less than 50 ms.

One run of `quorumlog verify` with 5 controllers, 4 brokers and 12 kinds of controller fault violated no promise. Its slowest failover,
as a client saw it, took 836 ms. In its three silent failures the successor was active within about 370 ms, but the first change
reached the brokers 170 to 215 ms after that. The cause of this gap is not known.

## Bugs and what found them

- **Two candidates, no winner.** A voter entered a higher epoch when it saw it in a response, as Raft prescribes. Since the epoch is
  the vote, it then refused that epoch's candidate, whose request arrived a moment later on another connection. Found by a time bound
  in a scenario test. Responses now only raise the epoch that the node would ask for.
- **A large entry deposed every leader.** Heartbeats queued behind it. Found by review, and reproduced with 8 MB entries on a loopback
  device limited to 200 Mbit/s: 26 elections and no commit in 14 s. Now the answer to a follower's ping, on the follower's own
  connection, also counts as contact: 1 election and 8 commits. For the same reason an observer's connection timeout doubles when it
  expires; that part has not been run on a slow network.
- **The voter with the longest log had lost its state file**, and with it the cluster id. It could not be a candidate and refused all
  others. Found by 5 of 4,000 random seeds. My first guess, that a record of lost data outlived verification, was wrong: fixing that
  left 3 failures. Such a voter now takes the id that a majority reports.
- **Compaction deleted a snapshot that the other worker was writing.** Found by review. The simulator runs a worker's task
  atomically and cannot find it.
- **A winner whose application thread hung led for ever**, because the controller's watchdog starts only when that thread learns of
  the victory. Found by a scenario and by the simulator. The Raft loop now resigns if the notice is not taken within an election timeout.
- **A voter with a full disk and the longest log blocked elections.** It halted at each vote, and its pre-votes after each restart ended
  the others' candidacies. Found by the simulator. A voter now rewrites its state file before it campaigns or supports anyone.
- **An observer received snapshots indefinitely.** Its transfer took longer than two snapshot intervals, so the entries after the snapshot
  were trimmed before it could fetch them. Found by simulator seed 1046462. `FetchServer` now retains them until the observer has caught up,
  up to twice the size that triggers a snapshot. The leader does the same for a lagging voter.
- **A test of stalled connections failed on 19 of 100 seeds.** It drew stalls independently, so both connections between two voters
  could stall at once, and a timeout is then correct. The expected rate of that, about 0.2 per run, matches; the failures were not traced. It now stalls one of the two at a time, on 100 seeds.

## How strong the tests are

Before the witness rules were tightened, `RandomFaultTest` passed seeds 0 to 19,999, with about 95,000 elections and 57,000 snapshot installations. An earlier revision was run with
deliberate defects, 1,000 seeds each:

| Defect | Failing seeds |
|---|---|
| Leadership is confirmed by old responses | 39 |
| Restarted voters are trusted, as in plain Raft | 33 |
| A vote ignores the candidate's log (the pre-vote still checks it) | 5 |
| A follower acknowledges before its sync | 3 |
| A plain majority of unverified voters elects | 1 |
| Entries of an older epoch commit by counting | 0; a scenario in `ReplicationTest` fails |
| A voter is verified without a fresh barrier | 0; a scenario in `VerificationTest` fails |

The 150 seeds of the default build would miss the rarer defects. After a change to the protocol, run some thousands with
`-Draft.seedCount`.

## Rare timeouts of RandomFaultTest

Four seeds failed, and the first guess blamed one cause for all: runs with disk faults name an absent witness, to rule out witnessed
elections, and did so from the start. The traces showed three causes. Correcting the first shifted the schedules, which exposed a product bug.

| Seeds | At fault | Cause | Change |
|---|---|---|---|
| 5954, 16957 | Test | The first leader heard no quorum and resigned when only it was verified. The next election needs the witnesses. | The real witnesses serve until all voters are verified. Both seeds reach the same resignation and elect a leader 0.5 s later. `GenesisTest.completesGenesisThatVerifiedOnlyItsLeader` stages it. |
| 23606 | Test | A run with disk faults must keep three voters. The check read the application loop's copy of the set, 48 ms after it had changed, and shrank the quorum to two. | Unanswered removals count as completed. The seed passes with this change alone. `VoterChangeTest.electsOneOfTwoRemainingVotersAfterOtherIsWiped` shows that real witnesses resolve the state. |
| 17674 | Test | No timeout and no absent witness: the faults postponed the genesis to the end, and the run converged before any voter had synced its verification, so the assertion of one verification failed. | Every run now waits until all controllers are verified. |
| 9701, 10011, 20715 | Product | The leader added a controller that had passed its barrier but had not yet cleared `hasLostData` on its disk. | A voter change counts only followers that report themselves as verified. |
| 5980 | Product, open | Two of three observers were not yet witnesses when one voter became two. The change becomes stable only through two witnesses, and an observer becomes one only by applying a stable entry. | None. Counting such observers, or the two voters alone, weakens a rule that protects against rollbacks, and neither was shown to be safe. |

With these changes, 5980 was the only failure among seeds 0 to 23,999. [One quorum rule](witness-quorum.md) later removed its cause.
