# The baseline

The tag `baseline` is commit 3843f135fbf255666c6fe8516de27e2db416c9bc: the first complete system, with no work on speed yet.
Later changes are measured against it.

## Method

An external checker drove the cluster with the stock Java 4.4 clients, open loop, and checked every record. Cluster and
clients shared one otherwise idle virtual machine with 32 AMD EPYC vCPUs. All settings were defaults.

| Workload | Shape |
|---|---|
| smoke | 3 controllers, 3 brokers, 24 partitions, 2,000 records/s, a broker restart and a controller kill |
| standard | 5 controllers, 12 brokers, 6,000 partitions x 3, 60,000 records/s of 200 bytes, 8 producers, 240 groups |
| standard with faults | The same for 100 s, with the five faults below |

## Figures

No run had a violation or a failed send.

| Run | Records/s | Produce p50 / p99 (ms) | Records per broker CPU-second | Cores: brokers, controllers, clients |
|---|---|---|---|---|
| smoke, fault phase | 2,000 | 5.5 / 17.8 | 923 | 2.2, 0.4, 1.3 |
| standard | 60,059 | 32 / 86 | 10,589 | 5.7, 0.3, 19.1 |
| with faults, run 1 | 60,008 | 41 / 644 | 9,362 | 6.4, 0.5, 19.3 |
| with faults, run 2 | 60,014 | 35 / 507 | 9,284 | 6.5, 0.5, 19.2 |
| with faults, run 3 | 59,995 | 38 / 456 | 9,332 | 6.4, 0.5, 19.3 |

| Fault at the standard load | Measure (ms) | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Active controller killed | Next metadata change acknowledged | 507 | 389 | 474 |
| Active controller paused | The same | 736 | 620 | 561 |
| Busiest broker killed | Leaderships moved | 173 | 240 | 224 |
| | Longest stall of a default producer | 2,138 | 1,513 | 2,259 |
| | Back in every ISR, from the restart command | 6,668 | 6,886 | 9,210 |
| Broker stopped with SIGTERM | Leaderships moved | 92 | 99 | 37 |
| | Longest stall of a default producer | 439 | 436 | 358 |
| | Back in every ISR, from the restart command | 6,368 | 6,129 | 6,655 |
| Broker paused for 3 s | Leaderships moved | 386 | 367 | 335 |
| | Longest stall of a default producer | 3,663 | 3,597 | 3,512 |

No controller fault changed a leader epoch. In the smoke run a controller kill took 158 ms.

## What the figures suggest

These are readings of the table, not yet experiments.

- The clients use three times the brokers' CPU, and the machine is about 80% busy. Much of the produce latency is probably
  spent in the clients and in run queues: the same controller kill takes 158 ms at the smoke load and 474 ms here.
- After a broker kill the leaderships move in about 0.2 s, but producers stall ten times as long. The gap is on the path from
  the new leader to the client's retry, and has not been taken apart.
- A broker uses about 0.47 core against a floor of 0.2. One profile of its event loop showed 43% in `send`.

## An earlier candidate

Commit 54aa46f passed the same checker, but in two of its three fault runs some sends never completed. The checker's exit status
was 0, because nothing acknowledged was lost. [producer-retries.md](producer-retries.md) has that story.
