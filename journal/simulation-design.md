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
  partition keeps an intact ISR member. Controllers lose their data one at a time while other faults are active; `ControllerDataLoss` destroys that of several at once in a later
  phase, because the guarantees for that case need the other nodes to run or return. A run that corrupts files does so on one broker or one
  controller, because that damage can stay unnoticed. All other faults hit any number of nodes.
- **Some faults are aimed.** `FaultTriggers` injects one within 67 ms of an election, a fencing, an ISR proposal, a truncation, a checkpoint or
  a snapshot. Another fault cuts the power during start-up, and another holds old connections while new ones work.
  `ControlPlaneFaults` isolates successive leaders at the instant of their election, holds the brokers' requests to the active controller,
  stalls single event loops, and injects faults between two chunks of a snapshot.
- **Raft's commit rule is checked on the disks.** After every event, `MetadataDurabilityMonitor` parses the synced bytes of each metadata log
  with a parser of its own. No voter that lacks applied metadata may be electable by log comparison, and a broker must have synced what it
  applied. The alternative, waiting for an actual loss, needs a power cut within a sync's duration and then a particular election: the three
  sync mutants had survived 120 seeds each, and now each fails seeds 1, 2 and 3. The current-epoch rule also needs the leader isolation
  and messages of a single entry (3 of 143 seeds); those two were not measured separately.
- **Availability is checked in a profile of its own,** whose faults hit only controllers: no partition leader moves, every write and read of a
  probe succeeds, and a majority that has been free of faults for 1 s has had an active controller in that second.
- **Group ownership is judged by commits.** An expelled member cannot know it, so two members may both believe that they own a partition.
  The violation is that the commits of both are accepted.

The workloads cover both group protocols with dynamic and static members, fetch sessions, DeleteRecords, topic growth, changes of the min ISR, 1 to 5 replicas, `acks=1`, all
compression codecs, and batches larger than a WAL file.

Not modeled: data races between the threads of a process, a crash in the middle of a loop iteration, two
live processes with one group instance id, and data loss on several controllers during other faults. 

## Bugs found

| Symptom | Frequency | Cause |
|---|---|---|
| A follower never rejoins the ISR under steady writes | 51 of the first 400 seeds | Catch-up sent one chunk per round trip and sync, which with small chunks is below the write rate |
| A deleted topic comes back | 5 of 1,500 seeds | A broker resent CreateTopics on a new connection, and the copy held on the old connection arrived after the deletion |
| A partition has no candidate after a single disk wipe | 1 of 1,500 seeds | Its only candidate was the wiped broker; it was created with one active replica and an empty ELR |
| A follower still never rejoins (seeds 42 and 1150) | 2 of 1,200 seeds | The catch-up window was fixed at a quarter of the live one. Both seeds fail at the parent of d4a6126, which lets it grow, and pass at it |
| No active controller for over 1 s with a healthy majority | 1 of 2,500 seeds | A voter with a full disk and the longest log halted at each vote and restarted, and each of its pre-votes ended the others' candidacies during their 300 ms wait |
| A node applies or acknowledges metadata that is not on its disk | 5 of 100 seeds, once the disks were checked | A sync failed and the node restarted without a reboot. Linux had marked the pages clean, so recovery read them from the cache and its own sync skipped them. Recovery now writes the bytes above the sync marker again |
| A broker stays fenced for ever | 1 of 300 seeds | It had promised a high epoch to a failed candidate, and the next leader heard of that during its own vote and ignored it |
| No active controller while a third voter's disk stalls | 1 of 250 seeds with controller faults | The winner of a supermajority needed that voter for its first commit, and did not resign while it answered heartbeats |

**Wrong guess.** The first failure looked like an unfair setting, because all 12 failing seeds that were examined had 512-byte chunks. With
4 KiB chunks 2 of 1,500 seeds still failed. The limit was in the protocol, so the protocol changed and the setting stayed at 512 bytes.

**Failures that were the test's.** One seed wiped all replicas of a topic whose creation had not committed, so the budget could not see it. Runs
that wipe several brokers at first avoided this by a narrower workload. Now they create and grow topics like all others. The budget notes each
partition that has no intact candidate when its creation commits, and for those alone `EmptyPartitionOperator` requests the unclean election that
the documentation prescribes. The system cannot do it: a wiped broker cannot prove that it never acknowledged a record of the new partition. Two seeds failed the availability probe with
`produce.max.deferred.bytes=1024`, at which a leader sheds load by design. That profile keeps the default. No checker was changed.
An independent check ran that profile at 1,024 bytes: the probe's write was refused in 2 of 250 seeds with controller faults and in 3 of 250
without any fault, so the faults are not the cause. What the profile no longer shows is that batches which wait for metadata share this
limit with those of healthy partitions.

Seed 117438 at 4eebcb0 wiped a broker in the first event after `MetadataDurabilityMonitor` was installed, which took the broker's earlier
metadata as newly applied. The monitor now starts from each node's current offset. A client memory limit of 128 KiB failed 39 of 300 seeds,
because a request may take only half of it and the largest has 120 KB; runs draw 256 KiB instead.

## Failures at cfc5b68

At cfc5b68, 3 of the seeds 5001 to 7500 failed. The causes below were read from the logs. The election rules have changed since:
see `voter-verification.md`, and `docs/guarantees.md` for the limits that remain.

| Seeds | Symptom | Apparent cause |
|---|---|---|
| 5996, 6432 | A committed metadata entry is replaced | One of three controllers is rolled back while another is down, and a witnessed election follows. `voter-verification.md` lists this as a limit if no reporting broker holds the entry, so either the election rule or `DiskFaultBudget` has to become stricter |
| 6979 | No active controller for 1 s | The leader fails, and the election is won 0.6 s later by a voter whose threads stall |

Rewriting the quorum state at start-up, before any candidacy, fixes the full-disk bug above in a scenario test. It also shifts the schedule of
`ElectionTest.keepsLeaderWhileItsConnectionStalls`, which then fails. That test depends on its seed: it fails for 19 of 100 seeds without
the change and for 16 with it, probably because its random delays can stall two connections at once. The change has
since been made and the test replaced: see `raft-quorum.md`.

## Rare paths

Seeds 1001 to 1800 at f44fe01 reached these formerly unreached paths:

| Event | Seeds of 800 | What it took |
|---|---|---|
| `fault.inside_snapshot_transfer` | 205 | A trigger on each buffered chunk, and 32-byte chunks |
| `workload.replaced_member_refused` | 293 | Static members that restart, and then commit with their previous member id |
| `fault.controller_minority_without_data`, `fault.controller_majority_without_data` | 86, 65 | `ControllerDataLoss`. Forced in every run, 700 of 700 seeds passed |
| `broker.fetch_session_evicted` | 114 | Sessions that grow, and a cache of two partitions |
| `protocol.memory_pressure` | 168 | A client memory limit of 256 KiB |
| `controller.loop_stalled` | 7 | Stalls of a single event loop, and a stall timeout of 1 s |

They reached every other event that is counted under a literal name, except these. The reasons come from reading the code.

| Events | Why |
|---|---|
| `network.*`, `raft.foreign_message_dropped`, `coordinator.record_undecodable` | They need malformed or foreign input, or real sockets |
| `admin.response_queue_overflow`, `session.request_queue_full`, `protocol.request_waited_for_memory` | They need far more clients; the first two limits are constants |
| `coordinator.group_expired` | The shortest retention is a minute, and `CommittedOffsetChecker` does not model expiry |
| `replication.missed_tombstones`, `replication.records_expired`, `storage.log_compacted` | No workload has retention or compaction |
| `coordinator.checkpoint_missing`, `replication.leader_refused` | They guard against a peer or a log that has broken an invariant |
| `replication.proposal_refused` | A stale proposal is answered as superseded. A refusal needs a changed broker epoch under an unchanged partition epoch |
| `replication.incomplete_leader` | A replica that has lost its tail must be elected before the controller hears of the damage |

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
it is isolated. `DeposedLeaderWorkload` closed it; [mutation-testing.md](mutation-testing.md) has the later results.

## Cost

2,300 seeds (33,077 simulated seconds) took 126 s on 8 threads of an overloaded machine: about 0.44 thread-seconds per seed, or 12 hours
of one core for 100,000. 

## Large clusters, and availability under faults

Seeded runs had three to five brokers, no link could reject a connection, and availability was checked only after the faults had ended. So they missed
the faults of [failure-detector.md](failure-detector.md). `--size large` has 12 to 48 brokers in racks. The profile `PERSISTENT` keeps up to four faults in
place, and `AvailabilityRule` derives from the network and the processes alone which partitions must accept writes. `AvailabilityMonitorTest` shows that
it fails when a silent leader is never fenced, and it catches the mutant `request-relay` at seed 11.

A new connection now waits for both directions of its link, as TCP's handshake does. Before, a broker that could send but not receive kept opening
connections that carried its heartbeats, which a real one cannot.

**Cost.** The goal was a quarter of a CPU-second per small seed, and it was missed: 400 small seeds took 1.7 CPU-seconds each and 24 large ones 8.6, with
the JIT's warm-up, on a machine at a load average of 50-100. A seed has about 100,000 events, and the profile is flat: the product's
codecs take 19%, the per-event checkers 10%, and the hashes of the metadata images 6%. Checkers now run only for the node whose code ran in an event, so their
cost no longer grows with the cluster. Anything further would have to drop work from the runs.

## The checks in 0.9.0

**Faults and availability.** The faults include rejected connections, the loss of a host or a rack, and wall clocks that are wrong by days. In one seed of twelve
(`--profile persistent`) they do not end: within 8 s, every partition must accept writes if two of its three replicas reach each other and a
working quorum (`AvailabilityRule`). So must one in which an ISR or ELR member reaches a replica that was added meanwhile. The same seeds then require that a silent broker is
fenced within 650 ms while others are late (`FencingTimeCheck`), and a change within 1 s of a cut between the active controller and the brokers (`ControllerCutCheck`).

**Recovery.** The `recovery` profile damages any disks, also in several ways at once, and lets an operator unregister brokers and elect leaders between writes and deletions. A record that
one of its ISR members has kept must be on every replica in the end. Only after an operator's election may it be in `diverged/` instead (`RecoveryLedger`).

**Removals.** Half of the seeds have a topic with retention or compaction, whose settings may change during the faults. Every record that it loses must have been removable under a setting that was in
force while the record existed (`CleanupHistory`). Some of them also delete a topic and create it again under the same name.
No name may be reused, and no unclean election may commit, while an earlier leader has all the followers that it needs (`HandoverCheck`).

**Buffers and the object store.** Each broker's reference-counted buffers must stay within their budgets after every event, and be released at the end (`BufferCheck`). Some seeds add batches of mixed sizes, and a client that abandons pipelined fetches. `BufferLeakTest` checks real brokers.
A quarter of the seeds offload their topics to an object store that fails, hangs and corrupts. Intact objects must have every remote record of each ISR member (`TierInvariants`).
After each eviction, every object that a later leader could select must have the batches and aborted transactions that the local log had (`EvictionInvariant`).

**Transactions.** Half of the seeds run exactly-once pipelines in both protocol versions, with zombies, abandoned transactions and `read_committed` consumers. `TransactionLedger` checks them, here and in the fault tester.
