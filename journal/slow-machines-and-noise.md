# The failure detector on separate machines

This follows [failure-detector.md](failure-detector.md). Unless a figure says otherwise, it is from the eighth layout with three controllers and the keyed load,
on virtual machines whose speeds differ twofold. Each is one run.

## A slow machine

**The finding was that the detector never fired** for 100 ms of delay or a disk capped at 200 operations a second, although its simulated tests passed.

**Wrong guess: that it had not fired.** That run kept no logs, and the conclusion came from the latencies. Its CPU samples show the two machines falling from
70% to 42% and 30%, which only a loss of their leaderships explains. During the disk cap another machine lost 22 to 41% of its time to the hypervisor.
In a new run with logs, the same rule fired after 2 s for both causes. But that run, which logged every sample, and the next one showed three faults. All involve a saturated machine, which the simulated tests had only alone.

| Fault | Measurement | Change |
|---|---|---|
| The meter deducted four times the main loop's queueing from the round trip too, which the heartbeat loop measures | Replaying the samples of the first 80 s with 100 ms added, the delay was hidden in 22% and 16% of the windows on the two busiest machines, and in at most 3% on the others. The low quantile of the round trip never exceeded 20 ms, while that of round trip and sync reached 368 | Only the sync time has the deduction. In the replay without a fault, 11 of 38,000 windows then exceed 50 ms instead of 14, and never six in a row, which the onset needs |
| A broker was compared with the upper median of its four peers | One of six brokers with a capped disk recovered and became slow again 2.4 s later. Two of its peers were on a machine that was 85% busy; their reported latencies were not logged | The lower median, over the peers that write. An idle peer measures no syncs |
| New leaders were chosen by their count of leaderships | That machine received 590 of 3,274, and p99 went from about 500 ms to between 260 and 1,530 | Brokers that were not late in the last 5 to 10 s are preferred. It is the signal that paces the failback |

Two new tests in `SlowMachineTest`, and three of the four in `SlowBrokerDetectorTest`, fail without these changes.

| Option | Outcome |
|---|---|
| The acknowledgement latency that peers measure | Logged and rejected. Its mean was 20 to 60 ms toward a busy machine and 7 to 10 toward the others, so it needs the same correction, and the peer cannot know the queueing |
| Half the deduction | In the replay it hid the delay in 10% of the busiest machine's windows, and 49 windows without a fault exceeded the limit |
| The lower median for the whole fleet too | Rejected: with exactly half of the brokers suspended, a leadership moved (simulated) |

With the first change alone, 100 ms of delay on the busiest machine gave a p99 of 162, 81 and 86 ms after the first 5 s, against 120 to 193 before.
The cluster was faster without that machine. Its return cost 1.8 s, because an unloaded broker gets its leaderships back at the fastest pace.

At cb60602b, with all three changes and five controllers, four faults of about 29 s hit four machines. The stock p99 of each 5 s step is in ms; before the first fault its median was 131 (100 to 293).

| Fault | Detected after | The step of the onset | The next three steps | The highest during the return |
|---|---|---|---|---|
| Delay | 2.2 s | 218 | 100, 257, 105 | 277 |
| Disk cap, on the busiest machine | 1.7 s | 631 | 89, 87, 85 | 213 |
| Delay | 2.1 s | 239 | 100, 86, 117 | 106 |
| Disk cap | 2.8 s | 187 | 79, 79, 89 | 87 |

Exactly the six brokers of each machine became slow, once, and recovered 6 s after the fault had ended. The changes were measured only together, on other machines than the earlier runs.

A slow disk on a machine that is saturated as well can still be missed: 300 ms added to each sync was hidden in 6% of the busiest machine's windows.

## A broker that was fenced after a controller crash

At full size, a live broker was fenced 1.5 s after the first controller crash. Its log had been kept after all. Its heartbeat loop and its main loop stood still until the same
millisecond, for 338 and 241 ms with 2 ms of CPU time, while the six other brokers of its machine ran. That machine was 85% busy, and lost most of the rest to the hypervisor. Across the fleet's logs, tasks of over 50 ms were
two to four times as frequent in the second of each controller crash.

| Suspect | Result on 48 brokers |
|---|---|
| Reconnections, name lookups and handshakes | The heartbeat threads of one machine went from 25 to 80 ms of CPU time a second. Brokers now try a failed standby once a second instead of five times; that gain was not measured |
| A snapshot or other metadata | Under 35 ms a second |
| Compilation | **188 deoptimizations in six brokers within a second**, spread over Netty, the codecs and the metadata loader. The compilers went from 0.3 to 0.9 core for 2 s. The benchmark's own metadata changes cause some of them |

So the crash takes a sixth of every machine for two seconds. [Compiling without speculation](messages-per-record.md) had been tried and costs more than it saves.
Just then the detector was at its most sensitive: the successor derived each timeout from the heartbeats that it had received as a standby, a tenth of them.

A broker's change to the full heartbeat rate now counts as a delay of one session timeout, so its timeout is 1.2 s for 5 to 10 s. The three cases of
`FalseFencingTest.fencesNobodyForPauseAfterControllerFailover` failed before. A longer timeout for all brokers after an election was rejected, because it would also delay
the fencing of those that lost power together with the controller. The price is 1.2 s for a broker that falls silent shortly after a failover.

The log had said 444 ms. It was 344: the message included the interval by which a rack's other brokers are fenced early.

**Should a broker that its peers still reach be fenced at all?** This one was silent to its peers too. One that only its peers reach is still fenced after 3 s. It cannot learn of
a new leader or have an ISR change committed, so the next failure of one of its followers would stop its partitions.

## A silent broker

| Step, for seven paused brokers | ms |
|---|---|
| The decision | 402 for six of them, 326 for one |
| Every partition has acknowledged a record | 507 (444 to 669) |
| The same for a paused machine, twice | 621, 792 |

The earlier median of 593 came from a probe that connected and polled for metadata after the fencing. The logs of three of those faults show all leaders reconciled after 376 to 481 ms.

Heartbeats leave at multiples of 100 ms of the wall clock, and scheduled faults begin at whole seconds. So these faults mostly follow a heartbeat at once, which is the worst
phase: at a random time the decision takes 300 to 425 ms.

Counting the silence from the peers' last frame would remove that phase, 50 ms on average. It was not built. With 50 ms syncs a peer's frames can be 100 ms apart, so
a pause of 200 ms would reach the timeout, and the one false fencing at full size was at 344 ms.

**Writes that resumed only 30 s after a power loss** had two causes. The previous machine had lost power 31 s earlier and was in no ISR yet, so partitions on both had one
replica and refused writes. This is inferred from the benchmark's counts, since the logs end earlier. And a stock client waits for `request.timeout.ms` on a connection to a machine that has lost power.

## A crashed broker

In five kills, the peers saw the connections close after 37 to 63 ms, and the decision followed 12 to 24 ms later. That is two or three round trips of 2 to 5 ms through busy
machines. The first part is the kernel freeing the process's memory. Huge pages already hold 59% of its anonymous memory, and using them for `malloc` too had
[gained 5 ms](broker-failover.md). Nothing was changed.

## Noise

`bin/bench-noisy` runs everything on one machine. Here five controllers had a machine each, and the 12 brokers of `standard` shared three. Each of those machines ran a busy loop
per core and the library that adds 50 ms to a sync, and paused one of its nodes for 200 ms, so that each node was paused about every 11 s. Every machine lost 1% of the packets that it sent.

Seven minutes before the changes above caused no election, fencing or ISR shrink.

At d2bcc586, with one core per controller and three per broker machine, 30 minutes caused none either. **But only the first eight had load,** with a produce p50 of 326 ms and a p99 of 1,036.
`standard` has no retention, so the disks of 8 GiB filled, the brokers refused appends, and the benchmark failed on those sends.

Before that run's warm-up, while its topics were created, three of the twelve brokers were slow for 5 to 7 s, with latencies of 53 to 55 ms. Every disk was equally slow. The likely cause is that a broker which
syncs in fewer than eight of ten intervals reports no sync time, so a busier one has nothing to be compared with. The lower median makes that more likely. Reporting the latest sync time for comparisons would fix it.

The repetition, at cb60602b with a retention of 60 s, carried the load for all 30 minutes: no election, fencing, ISR shrink or slow broker, and 600 planned leader moves. It acknowledged
109.9 million records with a produce p50 of 287 ms and a p99 of 602, and passed its checks.
