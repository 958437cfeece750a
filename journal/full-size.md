# The full size on real machines

## Problem

Every earlier performance figure came from one machine. The design size is 400 brokers, 200,000 partitions, 2 million
records/s and 8,000 groups. Machine time allowed 50 minutes. [The measurements of 0.1.0](measurements-of-0.1.md#full-size)
has its results.

## Faults without a coordinator

A remote control channel would need authentication, and would itself be cut by the faults. So every process reads one schedule and
the same start time. Injectors signal their own machine's nodes, and each shard probes and checks its own topics. The cost is a
dependence on clocks, which drifted apart by 1 ms a minute and had to be corrected every 20 s. Also, the next fault does not wait for a recovery.
`ShardedBenchTest` shows the check failing: its injector kills a broker where the shards expect a controller fault.

## Rehearsals at a tenth of the size

40 brokers on six 4-core machines, 20,000 partitions, 800 groups and 200,000 records/s.

**The keyed workload did not fit.** The design estimated 0.2 core per broker. With `full` and 200 producers, at two thirds of the rate, the machines
were 97% busy and 63 healthy brokers were fenced in 100 s (8fd1561). Only 2.2 of the 4 cores reached the brokers. At 356d15c, whose silence timeouts
[grow under congestion](fleet-on-one-machine.md), and with 23 producers, nobody was fenced, but latency stayed high:

| Keyed records/s, 15 s each | 2,500 | 5,000 | 10,000 | 20,000 | 40,000 | 80,000 | 160,000 | 200,000 |
|---|---|---|---|---|---|---|---|---|
| Stock produce p99, ms | 37 | 65 | 106 | 253 | 471 | 1,098 | 991 | 1,270 |
| Cores of all nodes | 6.5 | 7.9 | 8.8 | 9.5 | 10.3 | 10.5 | 10.8 | 10.9 |

CPU hardly follows the rate: idle fetches and wake-ups fill the machines, and queueing then supplies the batching. So the run used the lighter
`full-batched`, which keeps the counts and the skew, but batches as unkeyed Java producers do.

| Rehearsal of `full-batched`, each fault once | Stock p99, ms | Result |
|---|---|---|
| 1e2fac6 | 153 | Passed. Restarts took over 15 s, so faults overlapped, and the later schedules leave 25 s |
| 45f72fd | 93 | Failed: a new check of the benchmark demanded an answer from the quorum during its scheduled 60 s outage |
| 356d15c | 71 | Passed |

These are single runs on machines whose speed varied, not a comparison of the commits.

**Wrong guesses.**

- *The disk is the limit.* Syncs took 0.5 to 2 ms. The machines were short of CPU: threads waited for a core 30 to 75% of the time, and one machine
  lost half of its cycles to the hypervisor.
- *A minimum tick would help lightly loaded brokers that share a machine.* One run suggested it (p99 420 ms without, 186 at 16 ms), on the machine with the steal.
  Three alternated steps on healthy ones did not: 75, 97 and 139 ms without; 84, 133 and 84 with a floor of 0.75 round trips; 93, 166 and 99 with 2 round trips.
  At 300 appends/s over 8 peers, a tick has little to merge. The one-line change was not committed.

**One product bug.** A broker that was cut off from the controllers only was deposed by its peers, but kept naming itself as the leader in
Metadata responses. It now closes such connections while a live peer knows a later leader epoch. It was found by reading the code after a stall
of 9 s in the first rehearsal; that stall also had an overloaded broker in it, so the fix's own gain is not known.

## What broke at full size

- **The benchmark, at the third power cut.** The script cut the second machine's power 20 s late. Its brokers were still starting when the third went down, so some
  partitions had one replica and rightly refused writes, for up to 19.6 s. Failback then moved leaders that the probe took for fixed, and it wrote to
  the old ones for 90 s. Half of the shards gave up, without their final checks. The probe now follows such a move, and the power cuts and the
  rack were run again on a new cluster, with the same timing, and passed.
- **Failover waits for the slowest peer.** A killed broker was fenced after 55 to 131 ms, but the last of its peers resumed commits after 447 to 621 ms.
  For a machine the figures are about 370 and 1,200 to 1,900 ms. In a rehearsal's logs, the first peers were done 100 ms after the fencing, and the last
  was on the busiest machine. Each must apply the batch, have about 200 ISRs confirmed in a second commit, and take the clients' reconnections and Metadata requests.
  How that time divides was not profiled, and the probes of 32 shards add to it.
- **A rack took 10 s.** Its 50 brokers were fenced within 1.3 s, but in 22 batches, and the last was committed in the third second. Of the survivors' log lines for
  an applied fencing, 55% fall in the first second and the last in the ninth. Meanwhile leaders sent 2,400 requests to shrink ISRs. So the tail is in the
  brokers that apply late, not in the controller. Merging the fencings of one second into one batch, and a profile of a late broker, are the next steps.
- **Returning is slower than leaving.** Six JVMs that start together on four cores compete with their own catch-up, and failback reaches them while they are cold.
- **The keyed workload** had a p99 of 270 ms already at 25,000 records/s. Its 400,000 fetch sessions cost 58 broker cores at that rate.

The control plane did not break. Every fencing and election in the 29 minutes belonged to an injected fault.

## The keyed load, with cells

Release 0.1.0 carried a tenth of the keyed load, because every client talked to 50 to 400 brokers. With [cells](cells-and-balancer.md) and
[fewer messages per record](messages-per-record.md), two runs carried all of it. A broker cost the same as among 48: 0.24 core and 0.27 requests per record.
[The measurements of ed4417fe](measurements-of-ed4417fe.md#full-size) have the second run.

| What broke | Cause | Outcome |
|---|---|---|
| p99 rose from about 150 to 1,100 ms in the first run (fd3f8ed3) | The balancer moved 150 topics at one instant, when every machine's speed estimate took effect. A leader change runs cold code at both ends, and the sources were the machines with no CPU to spare. | Each machine now gives or takes one topic per round. The second run's p99 was 281 ms, with the balancer still moving topics. |
| A rack's return stalled producers for 11 s | Seven cold JVMs on each machine entered ISRs before they could keep up. | 6 s in the second run. Its ISRs took 50 s to fill. |
| p99 is five times the median | The brokers use 38% of the cores, but the busiest machine is at 92%. Machines differ twofold, and a write waits for the slowest of three. | Open. The balancer moves leaderships and whole topics too slowly to follow CPU steal. |
| A live broker was fenced 1.5 s after a controller crash | Its process stood still for 338 ms on a saturated machine, while every broker recompiled code. | [The timeout is longer after a failover](slow-machines-and-noise.md#a-broker-that-was-fenced-after-a-controller-crash). |
| The first metadata change after one controller crash took 2 s | The benchmark's probe started late: the successor was active after 224 ms. | See [the takeover](controller-takeover.md), which also found that restarted controllers took seconds to rejoin. |
| After one machine's power loss, some partitions took writes only after 30 s | The previous machine had not rejoined the ISRs, so they had one replica. | [The schedule was too dense](slow-machines-and-noise.md#a-silent-broker). |

The benchmark also reported leader changes during the loss of the controller majority. They followed its end: a broker that had registered just before was unfenced, and took its leaderships back.

## The third keyed run

d2bcc586 passed every check, on 3.43 billion records and 42 faults. The controllers had 4 cores instead of 2, and other machines than before, so not all of the gain is the code's.

| Open after the second run | What it was |
|---|---|
| The metadata change of 2 s | The benchmark's: the probing generator reached the fault 3.4 s late, and the successor was active after 224 ms. The search found a real defect too, the accept queue of a restarted controller ([the takeover](controller-takeover.md)). Now 365 ms at worst. |
| The fenced live broker | A controller's crash deoptimizes code on every broker, and the successor had no history of their delays ([the detector](failure-detector.md)). None in 16 elections now. |
| 30 s after a power loss | Two machines of one copyset were down together, so its partitions rightly refused writes. The machines that fail now share a rack. |

What broke this time came after the power losses, which were 34 s apart.

- **A machine needs a minute to return.** Its six or seven JVMs took up to 18 s to reach their peers and 40 s to enter their ISRs. The last machine was still outside 1,979 of them when the rack failed 65 s after its power loss.
  Those partitions refused writes until the rack's brokers had caught up, and one generator stalled for 102 s. Why that took so long was not established. The other generators stalled for 0.2 to 10 s.
- **Broker 88 exited,** 26 s after the rack's return, and its log was not kept. All seven brokers of its machine had been leaving ISRs as followers for 100 s, one partition after another, which is what a nearly full disk causes.
  They shared 8 GiB, less than [the sizing guide](../docs/sizing.md) asks for, and had restarted 80 s before that. So a failed write on a full disk is the likely cause, and seven brokers on one small disk [reproduce such exits](bugs.md#still-open). Its partitions moved like those of any crashed broker.
- **The slowest machine still sets the p99,** at 3.6 times the median. [Counters in the brokers](messages-per-record.md#a-tick-that-follows-the-acknowledgements) put the time into syncs and wake-ups on machines whose time is stolen.
  Writes must wait for every in-sync replica, so only leaving the ISR hides such a machine, and that happens above 50 ms.
- **A crash takes 332 ms to become writable.** In a traced crash on 48 brokers the kernel closed the sockets after 63 ms, the fencing was committed at 96 and applied by the peers at 103 to 147, and their ISRs had acknowledged the new epoch at 179 to 222.
  The controller's share is 30 ms. The rest is cold code and waiting for a core.
- **Checkpoints take a sixth of the brokers' CPU time.** With a retention of 120 s, a tenth of each store is always expired in part, and the cleaner rewrites segments that would have expired whole 30 s later. Left alone.

## What would break first at 1,000 brokers

These are extrapolations from the keyed runs.

1. **The slowest machine.** With 160 machines, one is nearly always short of CPU, and it sets the p99.
2. **Applications wider than a cell.** Their requests still grow with the number of brokers that they touch.
3. **The return of a rack.** 50 brokers need up to a minute to fill their ISRs, and every broker applies each of those commits.
4. **A controller's restart.** Its replay grows with the number of partitions, and would take over 10 s.
5. **Metadata responses.** Every client that loses a connection asks at the same moment.

## The basis of the sizing rules

With keyed clients, 0.64 cores per broker carried 5,000 records/s, but the slowest machines were 84% busy and missed the targets for p99 and failover. The manual therefore asks for one core.
With producers that write to most brokers, one core carried that rate with a p99 of seconds. A fiftieth of the rate still cost over half of the CPU time.
One slow machine in 64 delays 5% of the partitions. A limit of 20,000 open files was enough.
