# The cost of a seed

**Problem.** At ed4417fe a small seed cost 1.7 CPU-seconds and a large one 8.6. One machine ran 7,000 and 500 of them, while about one seed
in a thousand failed. The goal was a third of that cost, with the same faults, workloads, durations and checks. **It was missed:** the changes gain a factor of 1.3.

All measurements are from one virtual machine with 32 vCPUs (AMD EPYC), at nice 19, while other builds kept its load average between 30 and 110.
Variants therefore ran at the same time, on the same seeds.

## Where the time goes

The first guess was a checker that rescans the cluster after each event. There was none: the checks after each event took 9% of a small seed. A small seed has about 100,000
events and allocates about 300 MB. In the profile (async-profiler, after warm-up), no method of the project had more than 2% of the samples except these:

| Part | Small | Large |
|---|---|---|
| Encoding and hashing a snapshot of each applied image, for `MetadataAgreementChecker` | 7% | 22% |
| Parsing a controller's whole log after each sync, for `MetadataDurabilityMonitor` | 3%, and 15% of the allocation | not among the largest |
| `WireCodec`, including the hash's share | 19% | 27% |

The rest is the product's own code, spread thinly over 18 MB of compiled methods. The most frequent leaves are interface dispatch and the first load of a
hash or tree lookup, which suggests cache misses. The machine has no performance counters to confirm that. The load matters more than any method:
one warm JVM needed between 3 and 14 µs per event within a minute. The optimizing compiler also needs minutes of CPU time per JVM, so the first hundred seeds cost about 50% more than later ones.

## Changes

| Change | Gain |
|---|---|
| Transparent huge pages | 7%: 231 instead of 250 CPU-s for seeds 101 to 200 |
| Compact object headers, without compressed pointers, on top of that | None measurable: 232 CPU-s |
| Images are compared instead of hashed; the log parser continues where it stopped; fewer copies in the simulated disk and the record decoder | Not timed alone |
| All of the above, with compressed pointers and a 2 GB young generation | 804 to 600 CPU-s for seeds 201 to 600 |
| Only the C1 compiler for a replay and for mutants | Replays of two small seeds took 13 and 20 CPU-s with both compilers. One of a short large seed took 5 with C1. Not compared on one seed |

Seeds 1 to 600 gave the same 276 event counts before and after, both in occurrences and in seeds.

Long runs at d2bcc586 averaged 0.86 CPU-seconds for a small seed and 4.3 for a large one. The difference from 1.7 and 8.6 beyond the factor of 1.3
is probably due to the machine's load and to the longer life of the JVM.

Tried without a gain: non-temporal allocation prefetches with less inlining (310 CPU-s for seeds 101 to 300 with and without), and a young
generation of 96 MB (264 and 270 CPU-s for the first hundred seeds).

Not tried: composing each record's codec from method handles. It could save perhaps a tenth, but it would add generated classes and compilations to every
real node's start and first failover.
