# The active controller's path in a rack's loss and return

**Problem.** On [1,000 brokers](time-at-full-size.md#1000-brokers), a rack's fencing was decided after 1.8 and 3.6 s and planned in 0.7 s, and the controller saw its commit 4 to 6.6 s late. Restarted brokers served after 60 s.
Those runs' logs are gone, so the causes below come from the code and from profiles on one machine. **Which of them made the 3.6 s and the 60 s is not proven.** Times are in milliseconds unless stated.

## The trace

Three controllers, and 1,008 **simulated** brokers in cells of 12 with a million partitions in 80,000 groups. The brokers echoed nonces and reported peers, and proposed nothing. The machine was overloaded, so the evidence is JFR samples of the active controller.

| Found | Evidence | Change |
|---|---|---|
| Every 2 s, the search for disconnected leaders read each partition of each fenced broker: all of them, for the whole outage | 127 of the loop's 355 samples in the return | It skips fenced brokers, and reads groups |
| After an entry of the quorum, such as a change of witnesses, the pipeline planned on an outdated image object. The loader then applied each batch a second time | 52 of 352 in the loss | Without pending batches, it plans on the committed image |
| With one partition below its min ISR, `CommitBoundRecorder` hashed every changed partition | 63 of 352 | It reads groups |
| While two brokers were down, `ReplicaRepair` visited all brokers for each entry | 65 of 355 in the return | At most once a second |
| An unfencing planned all the broker's partitions, changed none, and a decision took only 33 brokers | 35 of 355 | It plans none, and has no limit |
| The loop applied one large entry per iteration, and read all input in between | The code | The active controller applies all committed entries first |
| Each registration had an entry | 370 entries for 333 brokers | `RegistrationQueue` and `EntryPacer`: such entries are 50 µs per registered broker apart |
| Each evaluation of the failure detector visited all brokers six times, and again for each suspect and each suspect's host | 136 of the heartbeat loop's 346 samples while idle | One pass finds the unhealthy brokers. Then 26 of 155, with half as many heartbeats |

## Waiting for echoes

All failures used to wait together, for up to 200, while one report or echo was missing anywhere. The next failures were not even evaluated before that batch had committed. `FencingHold` keeps the common wait for one tick.
After that each failure waits only for its own peers, and failures behind a batch in flight collect their echoes meanwhile. The rule of `spec/release.pml` is unchanged.

The existing test of a late echo then failed, for two reasons that its earlier timing had hidden:

- A peer whose heartbeat was 75 late was not awaited, and those are the peers with late echoes. A batch of eight or more failures now awaits silent peers too, unless they have failed.
- **A standby's evidence lapsed after 75.** It then reports a closed connection as [`UNCONNECTED`](bugs/rejected-controller-fences-live-broker.md), and the crash rule needs most of the peers instead of one, or the session timeout of up to 3 s.
  In one run on 400 brokers, half of the survivors needed 111 to notice a lost link. `StandbyLink` now keeps a close that was reported during the suspicion. A query that is itself over 75 late still misses it.

**Cost.** If a peer dies silently at the same time as a rack, the brokers that share partitions with it are fenced up to 200 later. A broker whose connections a firewall has reset at most controllers is fenced if a peer loses its link
at any time within the session timeout, instead of within 75.

## Results

`bench control-plane --phases kill-rack --simulated-brokers 1000`, with a million partitions and three controllers on 32 cores. e3e61943 ran alternately with itself without these changes, so both have grouped ISR proposals.
The changes were not timed separately. The host withheld CPU time from the second and third pair.

| **Simulated** brokers, three runs each | Without | With |
|---|---|---|
| All partitions are writable at the first broker | 668, 3,129, 773 | 481, 1,192, 735 |
| The same at the last broker | 1,149, 4,386, 1,401 | 1,066, 1,723, 1,146 |
| CPU time of the `controller` thread in the loss | 1,730, 3,150, 1,750 | 1,130, 1,590, 1,530 |
| The rack is unfenced | 1,189, 6,614, 2,016 | 1,244, 2,275, 1,912 |
| CPU time of the `controller` thread in the return | 2,040, 3,290, 2,290 | 1,380, 1,700, 1,510 |
| Entries in the return | 370, 370, 372 | 35, 44, 42 |
| Seconds that the machine's cores waited for the host | 2, 497, 153 | 4, 435, 42 |

**The wall times' ranges overlap, so only the CPU time and the entries are shown to be lower.** On five shared cores, seven runs with the changes were writable after 2.8 to 9.6 s. In the worst, the simulated brokers took 5 s to apply the last fencing.

## A restarted broker's replay

On 400 real brokers, three restarted ones needed 2 to 3 s from their registration until they had applied it, and were unfenced within 50 after that. So the wait is their replay of the log, in cold code with a seventh of a core.

| CPU time in a new JVM on one core, two runs, 1,008 brokers | Before | After |
|---|---|---|
| 150 checkpoints of WAL positions. The registrations are now two arrays instead of a tree | 129, 118 | 37, 38 |
| 12,000 replica changes, which now rebuild a chunk by groups instead of rows | 159, 144 | 64, 77 |
| 1,500 small ISR entries, whose code is unchanged | 52, 48 | 60, 71 |
| The snapshot of a million partitions, whose profile is flat | 569, 406 | 556, 523 |

## Not built

| Option | Why not |
|---|---|
| Submit the next fencing before the previous one commits | It would queue behind the commits on the controller's loop, so it saves only a round trip |
| Apply commits between a decision's batches | Brokers do not wait for that: `FetchServer` sends the first entry while the second is planned |
| A limit on the controller's input per iteration | With grouped proposals, reading requests was 71 of the loop's 555 samples |
| A larger young generation, below | Fewer pauses, but the longest come near the election timeout of 300 |

| The controller's young generation, one run each on five shared cores | Pauses in the loss and return | Their sum | The longest |
|---|---|---|---|
| 4 to 32 MB, as it is | 337 | 6,308 | 76 |
| 32 MB | 148 | 4,290 | 97 |
| A quarter of the heap, up to 128 MB | 49 | 2,808 | 166 |
| As on brokers | 15 | 1,483 | 195 |
| 4 to 32 MB, once the balancer plans only when it can act | 177 | 3,132 | 64 |
| 32 MB, the same | 84 | 2,571 | 84 |

## What stands in the way

| Obstacle | Measurement | What could remove it |
|---|---|---|
| One thread plans the ten batches | 320 to 520 in the runs above. In a new JVM it takes 555 of CPU time and later 265, with a flat profile. A fifth of that, the log line's counts, now runs on a worker | Planning cells in parallel |
| Every broker receives every batch | The fencing had 850 kB in the trace, so 667 survivors receive 570 MB. The last simulated broker had it 410 to 590 after the first | Compressed responses, or serving each batch's own cells first |
| Every broker applies every batch | 105 of CPU time in a new JVM, and 60 later | [Lazy application](partition-groups.md#options) |

**Tests.** `SingleEntryFailoverTest`, `RegistrationTest.registersAndUnfencesRackInFewEntries`, `DecisionPipelineTest` and `StateMachineDriverTest`. No test counts the work of the removed scans.
