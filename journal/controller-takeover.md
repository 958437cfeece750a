# A controller's takeover and restart among hundreds of brokers

Times are in milliseconds: the median, and the worst in parentheses.

## Problem

In [the full-size run](full-size.md#the-keyed-load-with-cells), the next metadata change after a controller crash took 506 (2,032), against 53 on one machine.
A restarted controller replayed its log for 4 to 6 s, and the crashes were 5 s apart, so the first guess was that a loading controller had delayed that takeover.

**That guess was wrong.** The 2,032 belongs to the first crash, before any controller had restarted, and the successor was active after 224. The one shard that probes metadata
had begun its warm-up 3.4 s late, so it was still measuring its step when the fault came. Its log even names the successor as the fault's target.

The same logs showed a real defect that no figure had caught: three restarted controllers took 6 to 10 s to find the leader.

## Method

Five controllers on 2 cores each, and idle brokers on eight machines of 4 cores: 400 brokers with 200,000 partitions, or 200 with half of that. A script like the benchmark's probe
changed a topic's configuration through a new broker every 5 ms, from 20 ms after the fault. Temporary log lines marked each hop, and `/proc` gave each thread's run and wait time and the accept queue.
Each build ran once, not alternately, and the later ones include other changes of the same day. With 50 brokers each, the broker machines were saturated by every controller crash, so the runs with 400 show only what happens on the controllers.

## A restarted controller could not be reached

Each broker opens four connections to a controller. The port was bound up to a second before the loops started, and the acceptor then shared two cores with the compilers, which used 3 s of the first 6.
Callers gave up after 0.6 to 1.5 s and joined the end of the queue again, so it grew to 2,400, and the voters' connections timed out in it like all others.

| Change, 400 brokers | From the start until the voter is verified, s |
|---|---|
| The port opens only when the loops start | 1.4, 1.5, 6.5, about 14 and about 15 |
| That, and no eager compilation (not taken) | 0.7, 1.5, 4.5, 5.4 |
| That port, and a link keeps a connection that waits in the peer's queue, for up to 3 s (taken) | 0.75 to 1.9, of 12 |

The last build also has the brokers' slower reconnection to a lost controller, which was not timed apart. C1 alone, and a lower priority for the compiler threads, showed no gain.

A voter needs no image to vote and to store entries, and brokers fetch from its log, so a loading controller only must not *win*. It was already no candidate until it had applied its own disk.
Now it also waits for the entries or the snapshot that it has missed, and it applies entries in slices.

**The load is still slow.** The snapshot of 200,000 partitions is one task of 0.55 to 0.9 s of CPU time, and that thread gets a fifth of a core while 400 brokers connect. The image was current 3.5 to 7.5 s after the start, and
after 0.6 to 2.9 s with 200 brokers. More frequent snapshots would not shorten that task, and would make returning brokers fetch a snapshot more often, so the interval is unchanged. The five controllers of one run logged no full collection, no pause above 56, and no heap above 102 MB.

## The hops of a takeover

| From the crash, 200 brokers, 9 crashes each | Before | After |
|---|---|---|
| The successor knows | 56 (63) | 23 (32) |
| It has won | 90 (98) | 51 (68) |
| It is active | 167 (191) | 77 (99) |
| The probe's first round trip has ended | | 125 (283) |
| **The change is acknowledged** | **420 (600)** | **193 (341)** |
| The same without a fault, once | 97 | 75 |
| The same after a pause, 5 each | 817 (919) | 420 (573) |

| Cause | Change | Its own gain |
|---|---|---|
| Linux closes a dying process's sockets from the highest descriptor down, so the voters learned of it after the brokers | `SocketCloseOrder` is back, for Raft connections only. 5a3296e4 had removed it for lack of a comparison | With 400 brokers, the first close arrives after 19 to 36, against 29, 65, 70 and 78 |
| The voters waited for a refused connection, and the listener closes last | Two closed connections suffice. A wrong suspicion costs a pre-vote | 1 to 6 from the close to the pre-vote, against 8 to 33 |
| Every standby pushed the loss and then the new leader to every broker, during the election | Only the old and the new leader push. A standby answers the next heartbeat | Not timed by itself |
| A standby never decodes a request, and the AOT cache holds neither reflective accessors nor pattern switches | `RequestPathLinker` runs one scratch request at start-up | The first request costs 1 to 2 of CPU time instead of 10, and is handled 11 to 19 after the activation instead of about 90, in two traces each |
| The first maintenance round selects the witnesses, with streams and record comparisons | A plain loop | 2 to 4 of CPU time instead of 9 to 12 |

The target of 100 is missed. What remains:

- **The probe's own share.** It starts after 20. A configuration change makes two round trips, because the broker first makes its image current, so that a repeated request cannot hit a later topic of the same name.
  The second took 65 (93). An optimistic first attempt would save it, but after a retransmission it could apply one request to two topics, so it was not built. The probe's 20 to 50 overlapping attempts each add an entry for every broker.
- **The winner's CPU.** With 400 brokers its two cores were saturated for about 450: the tunnel, the compilers and the hypervisor each took about 200, and the `controller` thread ran for 60 to 100 and waited for 350.
  It tells every broker of its election, gets their heartbeats at ten times the rate, and gets a removal proposal from each broker whose peer is late. The change took 800 to 1,600 there, before the last two changes and with saturated brokers.

## An election that undid itself

With syncs of up to 3 s, a voter's timeout for its candidate expired while it stored the vote. So it supported a rival in the very instant in which that vote elected the first candidate, and another round of slow writes followed.
The timeout now starts after the sync. `ElectionTest.electsInOneRoundWhenStoringVotesOutlastsTimeout` failed before that. In 200 simulated crashes on such disks, the takeover took 14 (24) s before and 14 (19) s after. That leaves out one later seed, in which the leader had resigned for its slow disk before the crash.

## How fast a broker's loss spreads

Each heartbeat says when its sender applied the latest entry that deactivates a broker. The active controller subtracts that age from the heartbeat's arrival, which needs no synchronized clock and no further message, and logs
`broker_change_spread`. For five crashes among 200 idle brokers, the last peer had applied the entry 25 (45) after the commit, and the last broker 32 (45).

The wall clocks in the logs of the loaded full-size run give 6 to 13 for the median broker, 52 to 125 for the 99th percentile, and 8 to 90 for the last peer of a crashed broker. A peer's role changes took at most 6 of CPU time,
so the tail is waiting for a core. A rack of 12 among 48 brokers took two entries with leader changes. The work of applying an entry follows its size, its changes to the broker's own replicas, and one copy of the broker map if a broker changes.
Nothing was changed here.

## Tests

With its change undone, each of these failed: `VoterLinkTest`, and in `ElectionTest` the cases of a loading first candidate, a backlog of several slices, and an election without a refused connection.

## The first change among thousands of topics

On 400 loaded brokers, the next change took 60 and 92 in a later run, against 395 before it. No change was made for that, so the difference is not explained.

With 300 **simulated** brokers and 3,000 topics, the first configuration change after a takeover took 31 of CPU time. Its heap check needs the replica counts, and had the placer prepare a whole request for them,
which derives the placement hints of every topic. It now only updates the counts. In `TakeoverCostTest`, with 2,000 topics, that change allocated 23 times as much as with two topics, and now under twice as much.
The first creation of a topic still pays for the hints.
