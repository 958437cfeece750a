# The benchmark reported what it had not measured

**Found by** model-run comparisons with Kafka.

| Symptom | Cause | Test |
|---|---|---|
| `writable` was 0 with random topic names | The probe selected topics by prefix, and an empty probe completes at once | `BenchCommandTest` |
| A run at a twentieth of its load printed `PASSED` | The verdict counted only violations | `VerdictTest` |
| `--cluster kafka` was refused | picocli takes the name of a subcommand as such, unless it is told otherwise | `BenchCommandTest` |
| A shard exited before its brokers listened | The first request was retried for 0.3 s | |
| Kafka had 0 requests and syncs | Absent metrics were printed | |

An overloaded run keeps exit status 0, because a search for the highest rate ends in overload by design.
