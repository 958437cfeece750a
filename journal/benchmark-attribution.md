# What the benchmark blamed on the cluster

## The findings

The run on 400 brokers ended as failed, and several of its failover figures were the benchmark's own.

| Symptom | Cause |
|---|---|
| Four violations: controller faults had changed leader epochs | The check compared two views. One fault had really fenced a live broker, but the check could not tell that from a failback or a balancer move |
| `writable` was 593 ms on 48 brokers, where the logs had all new leaders ready after 376 to 480 ms | The probe polled one broker for the fencing, and only then connected, fetched metadata and produced: four round trips through busy brokers |
| Power and network faults took 1 to 2 s longer than a pause | The tool that injects them was that late, and the time counted from the schedule |
| The first metadata change after a controller crash took 2,032 ms | The probing shard fetched 200,000 partitions before its relative warm-up began, so it was still in its step when the fault came |
| Three of four generators ended during an overload | Each step waited up to 90 s for its last record, behind an unbounded queue |

## Attribution

| Option | Why or why not |
|---|---|
| Infer the cause from the two views: a new leader that is the preferred one is a failback | A fencing followed by a failback looks the same, and that is the case to catch |
| Read the metadata log | It has the changes but not their reasons, and snapshots trim it |
| Poll the active controller's counters | The fault kills them |
| **Log each batch's cause and counts, and merge the logs** | Built. An operator needs the same line |

A batch is logged when it is appended, since it can commit after its controller has died. A line that a crash loses, a missing log and a
decision without a declared cause all count against the cluster. The new check is stricter in two ways: an ISR shrink fails it, and so does a fencing of a broker that leads nothing.
`ChangeAttributionTest` has an invalid history for each rule, and `ShardedBenchTest` kills a broker where the shards expect a controller fault.

## The probes

The probe now connects before the fault and offers its records to every surviving replica. A broker parks such a batch until its metadata is current, and appends it as soon as it leads. In one run on one busy machine,
`writable` came 8 and 11 ms after the last leader had logged that it could commit.

For an external fault, a file with the injecting tool's times was rejected: it would record a request and not its effect, on a third clock. Each shard pings the targets instead. A pause that a script began 1,500 ms late was
found at 1,572 ms. A silence counts after 100 ms, so the probe starts before any fencing, and is discarded if the target answers within a second.

A `writable` of 30 s after a power loss was first blamed on the probe. The previous fault's brokers had not rejoined their ISRs, so some partitions had one replica and rightly refused writes. The column `degraded` now shows that.

## Overload

Dropping the oldest queued record would bound the latency exactly, but a stock producer cannot do it, and it leaves a gap in the sequence numbers that the checker relies on. So a producer drops the new record, before it has a number.
With all brokers paused for 20 s at 2,000 records/s, 20,470 records were shed, the steps kept their times, and every other record was delivered.

## The stages of a failover

The journal's breakdowns of a failover use these columns of the benchmark.

| After the signal | The time until |
|---|---|
| `closed` | a peer saw the connection close. The kernel frees a killed process's memory first |
| `decided` | the active controller decided to fence, or the stopping broker had left its followed ISRs and asked for the handover |
| `appended`, `committed` | the batch with the new leaders was appended to the metadata log, and committed |
| `applied` | the last new leader had taken over |
| `confirmed` | the last leader confirmed its smaller ISRs, and stopped waiting for the failed broker |
| `reconciled` | the last new leader had been acknowledged by its whole ISR, and could commit |
| `spread` | (from `committed`) the last broker had applied the batch |
| `rerouted` | no stock producer's metadata named a killed broker as a leader |
| `outageConsumer` | (a latency) `consumer`, before the undo only |

| After the undo | The time until |
|---|---|
| `started`, `replayed`, `serving` | the JVM ran the node, the WAL was replayed, and the client port opened |
| `failback`, `recovery` | the first leaderships returned, and the last |
