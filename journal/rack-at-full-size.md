# A rack's loss and return at full size, in 0.9.0

## Questions

[The last runs](time-at-full-size.md) left their longest stalls untraced. One machine has no network, no slow machines among many, and too few cores for 133 JVMs that start at once.

| Run | Question |
|---|---|
| 48 brokers on 8 machines | Do the schedule and the traces work? |
| 400 brokers, before the changes | Which stage is the longest in a crash, a takeover, a rack's loss and its return, and what do the slowest writes of the cold first minute wait for? |
| 400 brokers, alternating 4815bf70 and the new build | What have the changes gained on the same machines? Does a rolling upgrade still stall for seconds? |
| 1,000 brokers, once | Does a rack's loss stay flat, with a complete check of the records? |
| 400 brokers, with changing scheduler settings | Does a write wait less if a machine's brokers share one session, or weigh less against the network tunnel? |

## Method

The layouts, the samples and the limits are those of [the earlier runs](time-at-full-size.md#method). Each run had a new cluster, 60 s of warm-up, a step of 60 s, five broker crashes of 2 s, two controller crashes, and a rack that was down for 40 s and observed for 55 s more.
One build of the benchmark drove both releases. Times are in milliseconds, and three figures are **half; 90%; last**, over generators unless stated.

**The machines were noisy, and their noise changed from run to run.** Single ones lost 60 to 70% of their time for minutes, generators included. Nine minutes of 0.8.0 without any fault had a longest write of 3,326.
So a stall that is taken over all generators mostly measures the worst machine of that minute.

## 400 brokers

All five runs used the same 101 machines, in this order. No record was lost, repeated or reordered, no send failed and no group rebalanced.

| | Limit | 4815bf70 | ce12323d | 02a435af | 4815bf70 | c9e17df1 |
|---|---|---|---|---|---|---|
| Steal in the step | | 13% | 13% | 13% | **6%** | 12% |
| Generators with a result | | 32 | 32 | 31 | 31 | 32 |
| Shed records; live brokers fenced | | 140,778; 0 | 0; 0 | 276,469; 4 times | 2,732; 0 | 0; 7 |
| The first minute's longest write | | 1,336; 2,654; 23,369 | 1,610; 3,041; 3,853 | 1,204; 2,594; 8,262 | 830; 2,147; 4,022 | 1,158; 1,913; 3,677 |
| A write, typical | 10 | 72; 139; 154 | 61; 94; 115 | 55; 82; 232 | 51; 72; 140 | 70; 124; 148 |
| A write, slowest 1% | 10 | 245; 610; 901 | 219; 451; 569 | 223; 905; 3,424 | 214; 377; 586 | 416; 946; 4,489 |
| Five crashes, median (worst): writable | 10 | 389 (599) | 323 (674) | 211 (387) | 286 (379) | 277 (443) |
| Their own clients' stall | 100 | 748 (1,369) | 639 (1,565) | 470 (745) | 494 (859) | 557 (771) |
| The longest write anywhere | 100 | 1,184 (2,165) | 1,260 (1,621) | 2,624 (5,232) | 823 (1,239) | 1,144 (1,929) |
| The crashed broker serves | 2,000 | 3,590 (9,061) | 4,821 (10,702) | 3,149 (6,624) | 4,322 (4,605) | 6,008 (11,701) |
| Two controller crashes: next change | | 65, 36 | 61, 53 | 77, 45 | 43, 35 | 63, 45 |
| A rack: survivors apply a first fencing | | 283; 398; 715 | 106; 162; 371 | 137; 178; 300 | 287; 364; 581 | 109; 170; 579 |
| Writable | 100 | 1,032; 1,567; 1,690 | 852; 1,305; 1,506 | 900; 1,704; 2,400 | 1,002; 1,284; 1,638 | 967; 2,880; 3,832 |
| Stall | 200 | 1,393; 2,181; 3,821 | 1,054; 2,064; 3,372 | 1,488; 2,880; 4,326 | 1,026; 2,331; 2,530 | 1,464; 6,022; **12,944** |
| Partitions that lacked a replica before | | 9,369 | 20 | 6,583 | 18,340 | 43 |
| Its return: stall | 200 | 1,108; 3,119; 4,551 | 1,049; 1,516; 2,804 | 1,050; 1,701; 2,205 | 763; 1,459; 2,121 | 1,759; 3,324; **9,384** |
| Its brokers serve, s, over brokers | 2 | 8.1; 11.8; 14.2 | 6.3; 8.4; 12.1 | 6.6; 9.2; 27.1 | 8.7; 12.4; 25.8 | 6.5; 9.7; 15.6 |
| Full ISRs, s | 5 | 41; 47; 53 | 26; 30; 33 | 26; over 55 | 36; over 55 | 26; 40; 46 |
| Entries with ISR changes in the return | | 891 | 144 | 110 | 725 | 142 |

- **Shown in every run:** a rack's first fencing is applied sooner, half of its brokers serve about 2 s sooner, and half of the generators have full ISRs 10 to 15 s sooner, in a sixth of the entries.
- **Not shown:** any gain in a stall, in the time until writable, or in the p99. **The worst rack stall is the new build's.** In that run one survivor lost 62% of its time, and four generators 47 to 58%.
  But a regression is not excluded: ticks are shorter after a leader change, failover code stays unoptimized longer, and a starved machine stays in its ISRs longer. None of these was run alone at this size.
- ISRs that were not full after 55 s belong to runs with machines that stayed outside them as slow.
- **Flaws.** The first two runs' clocks were not corrected, and differed by some tens of milliseconds. One generator of the third missed its start, and one was late for the rack. One of the fourth had not finished its check when the results were collected.
  A sixth run, of 4815bf70, is void, because 29 generators missed a start time that was too early. So 0.8.0 has two runs, not three, and the three new builds differ by bug fixes.

| The step, on 256 cores: running; waiting for a core | 4815bf70, first run | ce12323d |
|---|---|---|
| Shares of the machines: computing; kernel; disk; idle; stolen | 32; 27; 2; 27; 13% | 32; 29; 2; 25; 13% |
| Event loops | 61; 92 | 69; 99 |
| WAL syncs | 9; 38 | 11; 42 |
| Checkpoints | 10; 11 | 11; 11 |
| The optimizing compiler | 15; 26 | 9; 16 |
| The tunnel, the machines' agent and kernel workers | 57; 152 | 60; 164 |
| Mean wait for the tick; a follower's round trip; the sync | 18; 17; 1.4 | 14; 17; 1.4 |

So the shorter tick has spent what the compiler saved. In the 25 s after a rack's restart its machines were 0 to 7% idle, and the compilers used about as much as the loops and checkpoints together.

**The cold stall recurred** in the first run of 0.8.0: 23 s on one topic. Its cell had a broker on the machine whose loops waited most, five times as long as they ran, while the optimizing compiler used three quarters as much as they did.
No task took long, and only that generator's machine counted TCP window probes. So a cold broker probably could not keep up with its input. That fits the 34 s of 0.7.0, and is not proven. The balancer's first move came later.

### Two suspects, one at a time

The shorter ticks and the later optimization were each undone by a temporary switch, on a quiet AMD EPYC machine with 32 cores. Four clusters of 19edbe5e ran at once with the same seed, each on 8 cores with its controllers and generator, which were 86 to 97% busy.
That was repeated six times, with the variants on random cores: `bench -w standard --warmup 25 --duration 8 --with leanShare=0.9 --faults kill-broker,kill-rack --repeat 2 --outage-ms 8000`. A cell has the median and the range of the runs' longer stall.

| Build | A crash | A rack's loss | Its return | Runs that ended `OVERLOADED` |
|---|---|---|---|---|
| As built | 624 (533 to 912) | 875 (536 to 1,187) | 612 (364 to 2,034) | 0 |
| The former ticks | 561 (463 to 881) | 676 (629 to 891) | 670 (526 to 1,476) | 0 |
| The former compilation thresholds | 816 (499 to 902) | 984 (543 to 1,392) | 1,075 (568 to 1,346) | 3 |
| Both | 622 (371 to 1,136) | 1,010 (678 to 1,551) | 742 (529 to 1,315) | 3 |

**Wrong guess: that failover code suffers in C1.** The former thresholds are worse in every column. The former ticks may shorten a stall by a tenth or a fifth, within the ranges, and raise the median p50 from 32 to 40.
Neither explains a factor of three, so both changes stay. No live broker was fenced. This machine has no steal time, so the third suspect is untested, and so is any effect that needs it.

### Scheduler settings

One run of 02a435af changed them on all machines, in 16 steps of 10 s in mixed order. Cells are the median generator's.

| Setting | p50 | p99 |
|---|---|---|
| A session for each broker, as built | 58, 57, 49, 64 | 243, 203, 200, 236 |
| Each such session at nice 8 | 59, 53, 64, 59 | 228, 210, 266, 187 |
| No autogroups, as with one session | 58, 63, 59, 62 | 202, 250, 188, 276 |
| That, and checkpoints at nice 5 | 57, 59, 55, 54 | 205, 215, 222, 250 |

**Wrong guess: that the tunnel's wait for a core is a matter of weights.** Nothing changed with warm brokers, so nothing was built. [Cold ones](tick-length.md#scheduler-settings) were not tried here.

### The upgrade

From 4815bf70 to c9e17df1 at 12% steal, with `upgrade --parallelism 2` on each machine. The racks started 150 s apart, whether or not the previous one had finished. Their machines took 86 to 160 s, 84 to 135 s, and 79 s or more.
**Eight machines of the third rack had not finished after 200 s, when the run ended,** and their logs are lost. One machine lost 50 to 64% of its time throughout, so they may have waited for its replicas.

No send failed, and all 1.1 billion records were correct. The longest write was 2,669; 9,077; **29,903**, against 7,832 for the last release on quiet machines. Twelve live brokers were fenced, nine of them for a stalled loop or disk.
The two longest stalls were each on one partition, while the producer's others waited for up to 6 s, which suggests a backlog behind slow commits. That is not diagnosed further.

## 1,000 brokers

One run of 02a435af, at 13% steal, on machines that were 16% idle. **The check of the records is complete:** all 80 generators wrote a result, and 1.75 billion records had no failed send, loss, duplicate or reordering.
**The run still fails:** 1.07 million records were shed, live brokers were fenced ten times, and 710 ISRs shrank from 0.9 s before the controller's crash on, which the benchmark counts as a violation.

| Phase | Limit | 0.8.0's runs, on other machines | Now | Why the last ones were last |
|---|---|---|---|---|
| The cluster serves, s | | 42; 42; 43 | 11; 12; 15 | |
| A write, typical | 10 | 164; 258; 553 | 135; 241; 643 | Machines without idle time |
| A write, slowest 1% | 10 | 1,090; 2,425; 3,473 | 586; 1,630; 14,483 | Two machines lost 60 to 74% of their time |
| Five crashes: writable | 10 | 2,030 (7,442) | 879 (917) | The fencing was decided after 50 to 123. The rest is the brokers' |
| A controller's crash: next change | | | 112 | |
| A rack: a first fencing is applied | 100 | 3,723; 3,798; 4,193 | 707; 853; 2,683 | Some kills came up to 662 late. The last batch committed after 1,970 |
| Writable, s | 0.1 | 6; 17; 23 | 3.6; 4.1; 6.3 | 27,684 partitions already lacked a replica |
| Stall, s | 0.2 | 7.0; 8.8; 14 | 5.8; 8.3; **51** | That write was sent 46 s before the rack failed. The next longest took 31 s |
| Its brokers serve, s | 2 | All after 59 to 61 | 12; 18; 64 | Six of 331, on a starved machine, did not within 70 s |
| Full ISRs, s | 5 | Not within 75 | 50; not within 70 | Those machines, and slow ones |

So the controller is no longer overloaded: the five controllers were 35% idle in the loss, and the return took 194 entries with ISR changes. **But a rack's loss does not stay flat.** It takes about four times as long as on 400 brokers.
The run also found [a queue of retries](bugs/retries-were-compared-one-by-one.md) that sustained its own overload.

## What stands in the way

Only the controller's crash on 400 brokers meets its target.

| Obstacle | The measurement that shows it | What could remove it |
|---|---|---|
| On 1,000 brokers the fencing loses the race with the leaders' shrinks | Links closed after 36, leaders proposed shrinks after 350, and the first fencing came after 500, for 9 brokers. The controller applied shrinks for another half second, and then planned the other 322 in 619, of which 248 were CPU time | Leaders that wait for a fencing while the controller reports one in progress; planning cells in parallel |
| A new leader needs rounds with followers that wait for cores | With 400 brokers, half of the reconciliations of a rack's loss took over 147, and a tenth over 331 | Fewer brokers per machine |
| A write waits for the slowest of three machines | The p99 is over 200 at 6 to 13% steal, with either tick and every scheduler setting | The promise rules out acknowledging on two of three |
| A JVM's start | [2.7 s of CPU time](cold-start.md#what-stands-in-the-way) for each of six or seven brokers on 4 cores | Stored compiled code |
| The copy shares its cores with the compilers | 10 to 25 s after the restart, they used 20 of the rack's 84 cores, the loops 18 and checkpoints 10 | The same |
