# The first failover, and the return

**Problem.** Repeated kills on one machine reported a stall of 250 ms, but the first took 950 to 1,400. In a large cluster every failover is a first one, so `bench --first-faults` now gives each fault
new nodes and clients. Times are in milliseconds.

## Noticing a crash

Linux frees a killed process's memory before it closes its sockets, which took 30 to 50 under load.

| Option | Result |
|---|---|
| A supervisor process that closes the sockets | Not built. It would need a duplicate of each socket beforehand, because an exiting process gives none away, and every close would then need a message to it |
| A supervisor that tells the controllers | Not built. It could wake early, by a robust futex, but the clients' sockets would still close late |
| A child that shares the address space (`AddressSpaceHolder`) | Taken. The node's exit is then not the last user of the memory. It needs no memory of its own, and does not help against the OOM killer, which ends both |

## One metadata entry

A fenced replica entered the ELR, and commits waited for it until the leader's confirmation showed that the leader had outlived it. That keeps replicas that fail together eligible. An
[earlier attempt](broker-failover.md#rejected) used the last heartbeat instead, which can be older than the failure.

`SurvivalCheck` sends a nonce when a broker's connection closes, or when its silence is decided. The peers' heartbeat threads echo it while the port is probed. `spec/release.pml` passes, and fails for each of four
weaker rules. The release itself was always safe at any moment (`spec/partition.pml`).

**The cost in availability.** Suppose that the other two replicas fail after their echoes, but before a confirmation would have left: a window of a few to about 100 ms, once per failure. The first replica is then a former member,
so it cannot lead alone if only it returns. Before, failures that close together counted as simultaneous. A peer that is silent but not yet suspected delays the fencing by 25.

## The gap in a graceful move

A Java producer learns the new leader while a batch is still with the old one, and its next batch overtakes that. The refusal cost a backoff of 100, which only a higher leader epoch ends.

| Option | Result |
|---|---|
| Hold the batch until its predecessor arrives | Rejected [earlier](broker-failover.md#rejected): the callbacks would run out of order |
| Withhold the old leader's hint until its last refusal | Not built: the first refusal also causes a Metadata request to any broker |
| Hint at the next epoch, without reserving it | The next real election would not look new to that producer, so a crash would pay the backoff instead |
| Reserve it with `SkipEpochs` | That counter must stay behind the clock, which allows one step in 2 s after a controller's takeover |
| Every election at level 6 skips one epoch | Taken |

Producers with over 1,000 partitions got this hint only [later](client-backoffs.md), and librdkafka backs off in any case.

## Each change left out

`bench -w quarter --with brokers=4,topics=16,controllers=3`, one first kill per run, in rotation on 12 cores of a busy machine. A temporary build had a switch for each change. The nonce and the gap hint were left out
together, because the first acts at the crash and the second at the return.

| Three runs each | Sockets closed | Writable | Stall | Stall at the return |
|---|---|---|---|---|
| All changes | 5, 8, 2 | 124, 106, 111 | 194, 239, 236 | 85, 61, 95 |
| Without the holder | 34, 29, 28 | 108, 108, 73 | 232, 234, 261 | 90, 71, 79 |
| Without the nonce and the gap hint | 2, 4, 2 | 202, 62, 111 | 281, 197, 262 | 127, 80, 110 |

Only the holder's effect on the sockets is outside the noise. These runs show no gain in the stall for any single change.

## What went wrong

With the release in the fencing, a leader that stayed no longer sent a proposal at once. If it failed within the next 50 ms, an election waited for the former member, which `RecoveryProgressTest` found. The review
is now as urgent as the confirmation was.

## Where a first kill's time goes on one machine

`bench -w standard` on 32 cores at fe1d4cc6, three first kills: the partitions were writable after 138 to 197, but the producers had the new leaders only after 761 to 896, and stalled for 1,131 to 1,367. So most of the stall is
in the clients. Each producer holds 6,000 partitions, and scans them all in every iteration.

A traced producer on a busy machine used 10 to 15 of CPU per iteration. It needed six iterations to read the Metadata response of 250 kB through its 32 kB socket buffer, and about twelve more for its retries, because it reads one response per connection
and iteration. The first error also [deoptimizes that scan](broker-failover.md#the-first-failover).

| Idea | Why it was not built |
|---|---|
| Send unchanged partitions with an older epoch and no replica lists, so that the client keeps its own | It saves three iterations, and gives a wrong answer to a client that lacks the partition |
| Refuse one early batch of every producer, so that its compiler has seen a retry | Errors for healthy clients, to steer their JIT |
| Rehearse failovers in a scratch cluster inside each node | [Built later](jit-warmup.md). A prototype had cut the time from the closed sockets until writable from 372 to 201 on starved cores, and ran for 15 s. It would share the node's heap, and saturate a machine that starts many nodes |
