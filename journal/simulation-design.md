# The seeded simulator

All numbers here are from simulated runs.

**Problem.** The promises must hold under overlapping faults whose bad interleavings real processes reach rarely and never twice.

## Model

- **The network is TCP, not datagrams.** A blocked link holds segments and delivers them late and in order; frames are lost only with their
  connection. Repeated and reordered messages arise as they do in production: from a retry on a new connection while the old one is held.
  Dropping single frames would test states that cannot occur and would have missed the first bug below.
- **An event is a loop iteration,** not a callback. A loop is then busy for a random time, during which input accumulates.
- **A worker task runs at one instant.** Running tasks on real or virtual threads would allow preemption anywhere, at the price of a thread
  switch per task and of determinism. Instead a task waits first for three quarters of the duration of its worker's last disk task, so
  that an acknowledgement sent before its sync is exposed to a power loss, and `interruptOperation` kills a process between two disk operations.
- **Files are copy-on-write sectors** in a cached and a durable view, so snapshots and preallocated files cost almost nothing. A failed sync
  marks dirty sectors clean, as Linux does.
- **Each run draws a subset of the faults** (swarm testing), and its own latencies, buffer sizes and cluster size.
- **`DiskFaultBudget` limits the faults that destroy synced data.** Any number of brokers may be wiped or rolled back at once while each
  partition keeps an intact ISR member. Controllers lose their data one at a time. A run that corrupts files does so on one broker or one
  controller, because that damage can stay unnoticed. All other faults hit any number of nodes.
- **Some faults are aimed.** `FaultTriggers` injects one within 67 ms of an election, a fencing, an ISR proposal, a truncation, a checkpoint or
  a snapshot. Another fault cuts the power during start-up, and another holds old connections while new ones work.
- **Availability is checked in a profile of its own,** whose faults hit only controllers: no partition leader moves, every write and read of a
  probe succeeds, and a majority that has been free of faults for 1 s has had an active controller in that second.
- **Group ownership is judged by commits.** An expelled member cannot know it, so two members may both believe that they own a partition.
  The violation is that the commits of both are accepted.

The workloads cover both group protocols, fetch sessions, DeleteRecords, topic growth, changes of the min ISR, 1 to 5 replicas, `acks=1`, all
compression codecs, and batches larger than a WAL file.

Not modeled: data races between the threads of a process, a crash in the middle of a loop iteration, retention and compaction, static group
members, and data loss on several controllers at once (scenario tests cover that). DeleteRecords spares an idempotent producer's last batch.

## Bugs found

| Symptom | Frequency | Cause |
|---|---|---|
| A follower never rejoins the ISR under steady writes | 51 of the first 400 seeds | Catch-up sent one chunk per round trip and sync, which with small chunks is below the write rate |
| A deleted topic comes back | 5 of 1,500 seeds | A broker resent CreateTopics on a new connection, and the copy held on the old connection arrived after the deletion |
| A partition has no candidate after a single disk wipe | 1 of 1,500 seeds | Its only candidate was the wiped broker; it was created with one active replica and an empty ELR |
| A follower still never rejoins (seeds 42 and 1150) | 2 of 1,200 seeds | The catch-up window was fixed at a quarter of the live one. Both seeds fail at the parent of d4a6126, which lets it grow, and pass at it |
| No active controller for over 1 s with a healthy majority | 1 of 2,500 seeds | A voter with a full disk and the longest log halted at each vote and restarted, and each of its pre-votes ended the others' candidacies during their 300 ms wait. Not fixed yet |

**Wrong guess.** The first failure looked like an unfair setting, because all 12 failing seeds that were examined had 512-byte chunks. With
4 KiB chunks 2 of 1,500 seeds still failed. The limit was in the protocol, so the protocol changed and the setting stayed at 512 bytes.

**Failures that were the test's.** One seed wiped all replicas of a topic whose creation had not committed, so the budget could not see it. Runs
that wipe several brokers now create topics on all brokers, and do not grow topics. Two seeds failed the availability probe with
`produce.max.deferred.bytes=1024`, at which a leader sheds load by design. That profile keeps the default. No checker was changed.

## Open failures

At cfc5b68, 3 of the seeds 5001 to 7500 fail. The causes below are read from the logs, and not confirmed by a fix.

| Seeds | Symptom | Apparent cause |
|---|---|---|
| 5996, 6432 | A committed metadata entry is replaced | One of three controllers is rolled back while another is down, and a witnessed election follows. `voter-verification.md` lists this as a limit if no reporting broker holds the entry, so either the election rule or `DiskFaultBudget` has to become stricter |
| 6979 | No active controller for 1 s | The leader fails, and the election is won 0.6 s later by a voter whose threads stall |

Rewriting the quorum state at start-up, before any candidacy, fixes the full-disk bug above in a scenario test. It also shifts the schedule of
`ElectionTest.keepsLeaderWhileItsConnectionStalls`, which then fails. That test depends on its seed: it fails for 19 of 100 seeds without
the change and for 16 with it, probably because its random delays can stall two connections at once.

## Rare paths

The first 2,500 seeds with all workloads reached every counted event except these:

| Events | Why |
|---|---|
| `network.*`, `raft.foreign_message_dropped`, `coordinator.record_undecodable`, `broker.transactional_producer_refused` | They need malformed or foreign input, or real sockets |
| `admin.response_queue_overflow`, `session.request_queue_full`, `protocol.memory_pressure`, `protocol.request_waited_for_memory` | They need far more clients |
| `controller.loop_stalled`, `coordinator.group_expired` | They need a longer stall or a longer run |
| `broker.produce_deferral_overflow`, `controller.request_refused` | Their limits were too high. With lower ones, 432 and 511 of the next 2,500 seeds reached them |
| `broker.fetch_session_evicted`, `coordinator.checkpoint_missing`, `replication.incomplete_leader`, `replication.leader_refused`, `replication.proposal_refused` | Not analyzed |

## Does it find bugs?

Five safety rules were disabled in turn, in a scratch copy, and seeds 1 to 40 were run.

| Disabled rule | Failing seeds | First symptom |
|---|---|---|
| The WAL is synced before a write counts | 40 | A broker halts on an incomplete WAL frame |
| Retried batches are deduplicated | 30 | `LogAgreementChecker` |
| The high watermark waits for followers | 8 | `FreshnessChecker` |
| The metadata log is synced | 4 | `MetadataAgreementChecker` |
| A leader confirms its leadership before it reports the end offset | 0 | Not caught, nor by 120 seeds of the network profile |

The last row is a gap: it needs a client that writes to the new leader while another reads from the old one, before the old one notices that
it is isolated. `StaleLeaderWorkload` was added for that, but this row has not been measured again.

## Cost

2,300 seeds (33,077 simulated seconds) took 126 s on 8 threads of an overloaded machine: about 0.44 thread-seconds per seed, or 12 hours
of one core for 100,000. 
