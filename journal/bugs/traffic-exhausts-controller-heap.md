# With traffic on every topic, a change of a default could exhaust a controller's heap

**Found by** a model-run test of the heap limit.

**Symptom.** Controllers with 512 MiB held the admitted 92,200 topics, each with a record about every 6 s. Changes of the cluster-wide `min.insync.replicas` ended one controller with
`OutOfMemoryError` in 3 of 4 runs on contended cores, and in none of 2 on idle ones.

**Cause.** By the code, `HeapAdmission` charges neither `LoadReports` nor `LoadHistory`. No heap dump was taken.

**Fix.** A topic is charged 700 bytes on a controller instead of 300. The addition is the computed size of its `TopicTraffic` and `PartitionRates`. Such a controller now admits about 55,000 topics.
The contended run was not repeated at that limit.
A broker of 512 MiB at its own limit of 22,800 mostly idle topics, whose client memory 60 clients of 900 kB records kept full, used at most 105 of 134 MB in eight samples of one run, without a full collection.

**Test.** `HeapAdmissionTest.reservesControllerHeapForLoadReportsAndBalancerModel` checks the admission, and not the peak.
