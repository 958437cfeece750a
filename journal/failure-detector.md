# One failure detector

This replaces the rules of [broker-fencing.md](broker-fencing.md), the congestion estimate of [fleet-on-one-machine.md](fleet-on-one-machine.md)
and the starvation detector of [slow-peers.md](slow-peers.md). Figures are simulated unless they say otherwise.

## The findings

A model-written review and an independent check of 0d59a36 found four faults:

| Fault | Result |
|---|---|
| A firewall rejects the connections between the active controller and a partition's three replicas | All three were fenced, although four standbys and every peer reached them. No leader for the whole run |
| A leader reaches only standbys, and one of its followers crashes | It could not confirm its ISR, and acknowledged nothing |
| The active controller is cut off from all brokers (real processes) | 1.7-1.8 s until the next change |
| Three unrelated brokers of 40 are late, and a fourth loses power | Fenced after 1,539-1,845 ms instead of 339-370 |

`PartialCutTest` has 13 cases for them. All 13 failed on the code before 79080cd.

The design had grown one rule per fault, and the rules did not share their guards. A refused connection bypassed every check that silence had.
The congestion estimate was one number for the cluster. A broker could talk only to the active controller, and the remedy, a resignation to a
standby that hears a tenth more brokers, was slow and could not help when no controller reaches every broker.

## The design

Controllers and peers make the same kind of observation, and `FencingRule` is a pure function of them. Four settings became one.

| Question | Options | Choice |
|---|---|---|
| What confirms a crash? | Closed connections at a majority of controllers | Not enough: a rule in the broker's own firewall looks the same. One peer must have lost its link too. That report travels in parallel with the probe, so a crash is writable after 13-14 ms with 2 ms round trips |
| Every broker refuses at once | Fence them, as before; or wait | Wait. Controllers cannot tell it from their own firewall, and no broker is left to learn of a fencing |
| Whose delays extend a timeout? | A share of the host or rack; the broker's own | Its own. No broker was fenced wrongly in a run on separate machines in which one was 89% busy and its heartbeat thread stopped for up to 310 ms. The price: the first long pause of a quiet broker gets it fenced, also during another failover |
| A broker reaches only standbys | Resign faster; forward requests in the standby's handler; relay connections | A relay of whole connections (`RelayConnection`). It also carries the controller's recovery probes. Heartbeats come back in the standbys' reports. The resignation is gone |
| A broker reaches its peers but no controller | 350 ms if all controllers agree and else 3 s, as before; always the maximum | Always the maximum. It keeps serving meanwhile |

### Batches

40 of 120 brokers fail, with commits of about 1 ms:

| Rule | Crashes over 40 ms | Power loss |
|---|---|---|
| One batch in flight | 38 batches | 9 |
| Also 12 ms between batches | at most 5 | at most 5; 8 once heartbeats were 100 ms apart |
| Also, silent brokers of the same rack are fenced up to one interval early | at most 5 | at most 5 |

**Wrong guess: that one batch in flight would be enough.** It merges only what fails during a commit. 25 ms between batches broke ten tests in
which a second broker crashes just after the first.

**Wrong guess: that a crash should wait for the report of every peer,** so that their ISR proposals share its commit. On separate machines three of
four decisions came 25 to 30 ms after the last peer had lost its link, and the fourth after 8. That fits the bound of the wait, 25 ms. It now waits
for half of the peers. That change has not been timed on separate machines.

## Fewer heartbeats

A broker sent 100 heartbeats a second, 20 to each of five controllers. Standbys need them only when the active controller misses one, so they now get
one a second and request more. The active one gets ten. The timeout counts from when a heartbeat was due, so a pause of 300 ms is still tolerated.

| Idle broker, real processes, 12 to 22 s after the start, three runs at a load average of 75-110 | 0d59a36 | Now |
|---|---|---|
| Heartbeat thread: CPU, ms per second | 11.1, 11.4, 11.8 | 7.3, 7.1, 7.7 |
| Times that it was scheduled, per second | 42, 54, 57 | 22, 21, 23 |

Both builds ran cold code there, so the CPU figures overstate the steady state. The main loop now supplies each sample on its own timer, which makes
the peers' observations an interval fresher. No phase offset was added. Timers align to the wall clock, so all brokers send together.

After a power loss a partition is writable in 325-418 ms (eight seeds, median 363). Under 200 ms pauses, thread stalls, 50 ms syncs and 1% packet loss,
four runs of eight minutes fenced nobody.

## Slow machines

With 100 ms added to one machine's packets, or its disk capped at 200 operations a second, produce p99 rose from about 105 ms to 291-459 ms on
separate machines, and nothing reacted. Every write waits for the slowest ISR member.

| Signal | Outcome |
|---|---|
| The acknowledgement latency that peers measure | Not built. It includes the queueing in both event loops, so the busiest broker of an overloaded cluster would look slow. It would also see a slow link between two brokers, which the chosen signal misses |
| The broker's shortest round trip to a controller, plus its sync time and pauses; the median of seven samples (2881fd54) | Leaderships move 1.5-1.9 s after the delay begins. On separate machines with no fault injected, the brokers of a machine that was 89% busy were found slow eight times in 35 s |
| The third lowest of ten samples, less four times the lateness of the event loop (ef50e2a9) | Kept. A simulated machine with saturated CPUs was found slow before, and is not now. [Changed since](slow-machines-and-noise.md) |

**Wrong guess: that round trips and syncs do not depend on load.** Both wait for a CPU, in the kernel and in their threads.

**Wrong guess: that recovery should need half of the limit.** A broker whose usual latency lay between the two limits stayed out of the ISRs for ever.
Nine of about 120 seeds did not converge, and the one that was examined had this cause. One limit and a recovery time that quadruples on each repetition do not have that state.

Comparing a broker with its peers' current latency failed when all disks took 50 to 3,000 ms at random: one was always the slowest. A peer that has
exceeded the limit now counts with its recent peak. In that test one of eight further seeds changed an ISR once, before ef50e2a9.

Fencing a slow broker, as the starvation detector did, needs every one of its partitions to spare it. The metadata log lists the slow brokers instead, and
each leader decides for its own partition.

## The order of closing sockets

a73ecfb7 gave the heartbeat sockets and the internal port a high duplicate descriptor, so that Linux closed them before the clients' sockets. 5a3296e4
removed it. Milliseconds from SIGKILL to the decision, for a broker with 1,000 idle client connections: real processes on one machine at a load average of
73-113, three alternating runs of three kills.

| Build | Median | Range |
|---|---|---|
| 0d59a36 | 46 | 28-82 |
| This detector, with the duplicates | 97 | 86-147 |
| This detector, without them | 91 | 72-125 |

So the duplicates no longer gained anything: a crash now needs a peer's report, and the replication links had no duplicate. But the new detector was 45 ms
slower than the old one here. The likely parts are the closing of the clients' sockets before those links, and the wait for every peer that ef50e2a9 later
shortened; they were not separated. On separate machines under load, before ef50e2a9, four kills were decided after 29, 57, 76 and 93 ms, of which 16, 24,
43 and 60 ms passed before the first peer lost its link. If that first part matters, duplicates for the replication links are the next thing to measure.

After ef50e2a9, two more alternating runs at a load average of 55-106 gave a median of 51 ms (27-119) for 0d59a36, 68 (46-127) for this detector, and 64 (53-85)
for it without the client connections. So those connections explain little. A controller's first decision came 14 to 51 ms after the last peer had lost its link,
and later ones within 12 ms.

## Details of the rules in 0.9.0

**Fencing and slow brokers.**

- A standby gets every tenth heartbeat, and requests one as soon as the active controller misses one. Time during which a controller was itself paused does not count as silence.
- A controller failover counts as a heartbeat delay of 300 ms for every broker that is alive after it, because it costs each broker CPU time, and the new active controller has seen few heartbeats.
  That does not delay the fencing of a broker that crashed or fell silent together with the controller.
- Each broker of a host, by the host name of the internal listeners, gets at least the timeout that a quarter of them need, up to 900 ms. With 16 or more that limit is 3 s, and a delay of the main event loop or of a sync counts there like one of a heartbeat.
- Brokers that fail together share one decision, whose entries do not wait for each other's commits. One decision is in flight at a time, and the next follows after at least 12 ms.
  Once a silent broker is fenced, other silent ones in its rack are too, up to 100 ms early.
- A broker that is suspected but not yet fenced becomes a leader only if the partition has no other candidate. A slow broker's leaderships go to brokers that have not recently been late, if there is a choice.
- A host with more than a third of the brokers is not one machine for the budget of slow machines: each of its brokers is.
- The latency that a broker reports is its shortest round trip to a controller plus its WAL sync time, or else the pauses of its process, as the third lowest of ten samples in a second.
  From the sync time it deducts four times the typical lateness of its event loop. While its nearest controller is down, it deducts the additional distance to the next one.
  A peer with sparse writes counts with the shortest of its latest syncs.

**Returning brokers.** Brokers that return together share metadata entries,
for which a registration and an unfencing each wait up to 50 ms in a cluster of 1,000 brokers, and proportionally less in a smaller one.
