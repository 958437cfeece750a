# Open: with traffic on every topic, a change of a default can exhaust a controller's heap

**Found by** a model-run test of the heap limit.

**Symptom.** Controllers with 512 MiB held the admitted 92,200 topics, each with a record about every 6 s. Changes of the cluster-wide `min.insync.replicas` ended one controller with
`OutOfMemoryError` in 3 of 4 runs on contended cores, and in none of 2 on idle ones.

**Cause.** By the code, `HeapAdmission` charges neither `LoadReports` nor `LoadHistory`. No heap dump was taken.

**State.** No fix has been attempted, and the suite has no test of that peak. [The manual](../../docs/sizing.md) gives a large cluster's controllers 1 GiB.
