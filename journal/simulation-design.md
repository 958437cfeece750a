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
- **Faults that destroy synced data hit one broker and one controller per run,** any number of times. All other faults hit any number of nodes.

Not modeled: data races between the threads of a process, a crash in the middle of a loop iteration, consumer group membership, and topic
configuration changes, retention and record deletion.

## Bugs found

| Symptom | Frequency | Cause |
|---|---|---|
| A follower never rejoins the ISR under steady writes | 51 of the first 400 seeds | Catch-up sent one chunk per round trip and sync, which with small chunks is below the write rate |
| A deleted topic comes back | 5 of 1,500 seeds | A broker resent CreateTopics on a new connection, and the copy held on the old connection arrived after the deletion |
| A partition has no candidate after a single disk wipe | 1 of 1,500 seeds | Its only candidate was the wiped broker; it was created with one active replica and an empty ELR |

**Wrong guess.** The first failure looked like an unfair setting, because all 12 failing seeds that were examined had 512-byte chunks. With
4 KiB chunks 2 of 1,500 seeds still failed. The limit was in the protocol, so the protocol changed and the setting stayed at 512 bytes.

At commit 0e639d4, which fixes the second and third bug, 2 of 1,200 seeds fail. In both (42 and 1150) a follower does not rejoin the ISR within
60 s of steady writes. The cause is not known yet.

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
it is isolated.

## Cost

1,500 seeds (21,627 simulated seconds) took 110 s on 5 threads of an overloaded machine: about 0.37 thread-seconds per seed, or 10 hours
of one core for 100,000. The profile is flat: no method has more than 3% of the samples.
