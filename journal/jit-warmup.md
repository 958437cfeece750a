# A JIT warm-up for failovers

**Problem.** In a large cluster every failover is the first that its brokers see. The JVM then links and interprets the failover's code, deoptimizes the request path at its
first rare branch, and compiles both again. In the first 200 ms after a kill, the compilers of 11 brokers used 6.5 cores, against 1.1 before it and 3.6 for their event loops. Times are in milliseconds.

## Options

| Option | Result |
|---|---|
| The AOT cache's training run | It already loads the classes and supplies profiles, but JDK 25 stores no compiled code |
| `-XX:+AOTCompileEagerly` | Compiles at start-up, ahead of a restarted broker's catch-up ([broker-return.md](broker-return.md)). With it, full ISRs took 5.5 s in two runs, against 2.9 to 4.7 in six without |
| A scratch cluster on the simulated runtime | Not built. It needs no sockets or files and can pause at any instant, but its code would be compiled for simulated connections and heap buffers, and deoptimize at the first real one |
| A scratch cluster on the production runtime | Taken |
| Its threads at a low priority | Not built. A thread that waits for a core delays every safepoint, and so pauses the real node. Between sessions, Linux ignores nice values anyway |

A broker runs three brokers, a controller and stock clients through three crashes and a graceful stop, each with a return. A controller runs three broker crashes and three takeovers.
The scratch nodes have their own secret, loopback address, memory budget and directory in `/dev/shm`. Their log lines are dropped by thread group.

The warm-up waits until the machine has idle cores, and a file lock admits one per four cores. A machine that is always busy therefore never warms up. It is also [cancelled when load arrives](cold-start.md#the-warm-up-under-the-first-load).

## Each change left out

Four brokers on 3 cores, three controllers on 2 and the clients on 3, with 2,000 partitions and 20,000 records/s, 85% of them lean. Four variants ran at once on a 32-core machine, and rotated over its cores. Each run has one first kill, after 23 s of load.

| Variant | Leaders reconciled | Writable | Producers' stall | Brokers' C1 cores in the first 200 |
|---|---|---|---|---|
| Neither | 109, 141, 142, 170, 150 | 135, 186, 210, 173, 207 | 142, 227, 144, 228, 272 | 0.6 to 0.8 |
| No uncommon traps | 236, 112, 210 | 290, 151, 218 | 349, 169, 358 | 0.7 to 0.8 |
| Warm-up | 90, 279, 96, 137, 127 | 136, 1,019, 98, 167, 139 | 124, 275, 186, 165, 204 | 0.3 to 0.5 |
| Both (taken) | 108, 99, 75, 103, 100 | 141, 121, 132, 124, 118 | 112, 202, 85, 126, 172 | 0.3 to 0.4 |

**Wrong guess: that the warm-up would end deoptimizations.** After it, a kill still hit 57 sites in the seven nodes: other buffer types, producers without idempotence, batches that wait for metadata. No scenario covers every client, so
`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` compiles the branches that were never taken too. Alone that gained nothing, and may cost time. Its cost in steady state is below the noise: with it and the warm-up, the nodes of `standard` used 4.3 and 4.2 cores, against 4.5 twice.
Large batches were not measured with it.

## Against 0.6.0

Both changes and those of [client-backoffs.md](client-backoffs.md), alternating on 32 quiet cores: `bench -w standard --warmup 25 --duration 3 --faults kill-broker --repeat 1`.

| Build | Producers' stall | Rerouted | Writable | Stall at the return | Nodes' cores |
|---|---|---|---|---|---|
| 0.6.0 | 963, 712, 713 | 806, 546, 628 | 90, 114, 102 | 283, 144, 171 | 4.3, 4.3, 4.9 |
| Now, with other changes of the same day | 431, 577, 541 | 261, 443, 345 | 82, 187, 87 | 244, 134, 1,953 | 4.1, 3.8, 3.6 |

With three controllers on 2 cores, the next metadata change after the active one's crash took 149, 79 and 133 without both changes, and 76, 95 and 100 with them. With TLS on all connections, one first kill on three brokers stalled producers for 262.
The one run of `bench-noisy` printed no result within its 215 s. [Later runs](starved-machines.md#noise) did.

## After an hour

Four brokers and three controllers warmed up, and then carried 1,500 records/s for an hour. `Compiler.codelist` showed 2,062 to 2,678 compiled Quorumlog methods per node at the start, and none of them was missing at the end.
In the 400 after the first kill, the nodes then compiled 258 methods and deoptimized at 10 sites. A young cluster with the warm-up alone, at a higher rate, compiled 551 and deoptimized at 57. The stall was 179, on a busy machine.

## Cost

With the AOT cache, on a busy machine: 14.5 CPU-seconds and 7.2 s for a broker, 8.6 and 4.4 for a controller, and 89 and 50 MB of resident memory. The scratch files took at most 8 MB.

## What went wrong

- A concurrent collection after the warm-up did not close the crashed nodes' files. The scratch runtime now reports each file that it opens.
- The scenario waited for the controller's failback, which withholds leaderships from a broker that has just stalled. `WarmupScenarioTest` timed out on a busy machine. It now elects the preferred leaders itself.

## Details of the rules in 0.9.0

**Scheduling.** A warm-up is cancelled when other processes saturate the machine, and tried three times. A machine runs one at a time per four cores.
