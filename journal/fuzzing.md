# Fuzzing

## Design

Random bytes rarely pass a decoder, so each target treats its input as a list of decisions, builds well-formed data and then
changes it. Requests come from Kafka's own schemas, with member ids, generations and session ids learned from responses.
Each input gets a new simulated cluster. That costs throughput, but every finding replays from one file.

Jazzer 0.30.0 instruments Java 25 classes. Its `Unsafe` hook throws inside Netty's static initializers, so no class gets
method hooks. Instrumenting a class allocates hundreds of MiB, so the allocation check excuses an event that loads classes.

## Executions

One core per run on a busy machine, with 256 MiB of heap and 64 MiB of direct memory. These are the last runs of each target.
An execution of `requests` or `batches` holds many requests.

| Target | Seconds | Executions | Findings in these runs |
|---|---|---|---|
| `requests` | 480 in three runs | 8,032 | none; coverage was still growing |
| `batches` | 150 | 13,709 | none |
| `peers` | 150 | 2,794 | bug 9 |
| `sockets` | 150 | 224,917 | none |
| `metadata` | 180 | 62,823 | none |
| `offsets` | 180 | 70,720 | none |
| `store` | 150 | 103,752 | none |
| `disks` | 150 | 5,256 | none |

After bugs 12 to 14, all nine targets ran together for 120 s on 8 vCPUs without a finding: `requests` 709 executions,
`authentication` 1,975, `batches` 7,212, `peers` 1,274, `sockets` 199,545, `metadata` 23,716, `offsets` 32,266, `store` 34,714 and `disks` 1,773.
`peers` stages no voter change or reassignment, so it does not reach their frames.

## Bugs

| | Bug | Found by | Fix |
|---|---|---|---|
| 1 | A request of 20 KB with equal keys occupied the event loop for seconds. Kafka's generated classes keep some arrays in hash tables whose growth is cubic in colliding keys | `requests`, as a slow input and a profile | `KeyCollisionGuard` estimates the work before decoding |
| 2 | The same in responses that repeat the client's keys, in six APIs | `requests`, still slow after fix 1 | `ResponseTables` inserts under temporary keys |
| 3 | Invalid UTF-8 triples when decoded, so a handler threw or sent an invalid response | `requests` | Such strings are refused, and client ids are cut to 1,024 bytes |
| 4 | Sizes and file offsets in index entries, checkpoints and WAL entries were trusted once their checksum matched: `OutOfMemoryError` and index errors | `store` | Checked against their file or frame, and reported as damage or a refusal to start |
| 5 | Contradictory files ended start-up with an unnamed exception | `store`, `disks` | `StartupException` with the cause |
| 6 | A snapshot with one topic id twice gave a broken image | `metadata` | Refused |
| 7 | An invalid stored topic configuration threw `IllegalArgumentException` | `metadata` | Reported as malformed |
| 8 | Committed offsets with columns of unequal length threw an index error, which halts a broker | `offsets` | Refused as malformed |
| 9 | A metadata entry with a negative epoch in a frame halts its receiver | `peers` | Open when this was written: `LogEntry` should refuse it |
| 10 | A closed connection's log line hid a handler's exception for a second | A replay that logged nothing | Separate rate limits |
| 11 | No limit on a request's fields, a Fetch that outlived its connection, clients that could take every file descriptor, and one leftover byte that kept a large read buffer | Reading the code | See below |
| 12 | Denying a DescribeUserScramCredentials request for all users, or a CreateAcls request with an unknown code, threw in Kafka's request classes. The client lost its connection instead of getting an error | `authentication` | The first gets its error code; the second is closed as invalid |
| 13 | The same for a denied request whose tagged fields are out of order | `authentication` | Closed as invalid |
| 14 | The offline reader threw on a WAL entry with a negative size and a recomputed checksum | `store` | Reported as damage |

Bugs 4 to 8 need recomputed checksums. Without them, no run returned wrong bytes. One early `requests` input ran out of heap
while a checkpoint was encoded. The input was not kept, and the target's partition limits were lowered afterwards. With the default limits and the same heap,
seven CreateTopics requests of 20,000 partitions each fail in that place: a replica needs 1.6 KB, the checkpoint is the peak, and only the
cluster's total of 2.5 million was limited. `max.replicas.per.broker` now bounds it, and the target relies on that limit instead. That this
was the lost input's cause is an inference.

## Planted bugs

Each was found within the initial corpus, so this shows that the properties detect them, and not what coverage guidance adds.

| Removed check | Target | Executions |
|---|---|---|
| A record's offset delta | `batches` | 4 |
| A segment block's checksum | `store` | 28 |
| A string's encoded length | `requests` | 4 |
| Truncated input in `WireCodec` | `peers` | 17 |

A negative partition index in OffsetCommit was planted in the same build. The run stopped at its first finding, so it says
nothing about that one.

## The bound on client memory

Pausing every connection at a threshold deadlocks, because all may hold half a request. `ClientMemory` therefore reserves a
large request's whole size before reading it. A client can then hold a reservation by sending only a length, so waiting
requests are served smallest first, and a slow holder is closed while others wait. Responses exist before their size is
known, so for them the last resort is closing the connections that have held the most for the longest.

With the limit removed, the broker of `ClientMemoryTest` ran out of its 128 MiB of direct memory. With it, the test passes.
The cost of the accounting per request has not been measured.

## Known limits

- The bound counts a response once it is encoded. A burst of large Fetch responses above the limit closes well-behaved
  consumers too; smaller responses under pressure would be better.
- OffsetFetch answers a repeated group or partition each time, so its response can be far larger than its request.
- The guard admits up to 300 million probes for a request with 20,000 keys, because consecutive integer keys need that many.
- A changed node-to-node frame with a recomputed [checksum](bugs/node-frames-without-checksum.md) is believed if it still decodes.

## The targets

| Target | Input | Property |
|---|---|---|
| `requests` | Sequences of every advertised API and version, to a simulated cluster | No node halts, no handler throws, and the cluster restarts and serves |
| `authentication` | Changed PLAIN and SCRAM exchanges, then any requests as a user with few ACLs | Only a client with the password is served, and it changes no metadata without an ACL |
| `batches` | Record batches in every codec | Kafka's consumer code reads every accepted batch, at consecutive offsets |
| `peers` | Changed frames of every node-to-node service, during failovers | A rejected frame costs only its connection |
| `sockets` | Handshakes and frames, to a real runtime on loopback | The runtime does not halt, and closes its end |
| `metadata` | Metadata batches and snapshots | Each is refused, or gives an image that its snapshot reproduces |
| `offsets` | Records and checkpoints of the offsets log | Each is refused, or gives a state that its checkpoint reproduces |
| `store` | Changed WAL, checkpoint, segment and tail files, to recovery and to `dump` | A log returns a prefix of its batches, and all of them unless it reports damage |
| `disks` | Any changed file of one node, the metadata log included | The node refuses to start, or the cluster converges and keeps every promise |

The simulated targets also fail if one event allocates more than 48 MiB or if events never end. Half of the file changes
recompute the checksums. Such a file, like a changed frame that its handler accepts, is a false statement that a node
cannot always detect. The node may then stop with an error that names the cause, but may not fail in any other way.

## The checks in 0.9.0

**The cost of requests.** `RequestCostTest` sends each array of each served API at two sizes, with repeated, consecutive, colliding and the longest keys: allowed, denied and without controllers. It fails if the cluster's allocation or CPU time grows faster than the request.
