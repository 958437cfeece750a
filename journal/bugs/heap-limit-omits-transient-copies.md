# The heap limit omitted the balancer's model and the copies of a default change

**Found by** a model-run test of clients.

**Symptom.** With 156,400 topics of one partition, the limit at 512 MiB, a change of a cluster-wide topic default made a controller exit with `OutOfMemoryError`.
After the [earlier fix](default-change-exhausts-heap.md), the active controller still held 123 of its 128 MiB after full collections, and lost its leadership.

**Cause.** Three things were not charged: the model that the balancer builds for each plan, about 300 bytes per topic; the copy of each topic's header
while the previous image is live; and the image of the last placement, which `ReplicaPlacer` kept until the next one.

**Fix.** `HeapAdmission` charges controllers for the model, and `MetadataFootprint` charges all nodes for the copy. `ReplicaPlacer` keeps no image.
In one run of each row, with four changes of a default and no client load, no node exited:

| Metadata | Nodes with 512 MiB |
|---|---|
| 33,334 topics of 6 with three distinct settings | Controllers and brokers |
| 92,200 topics of 1, or 46,800 with such settings (the limits) | Controllers and brokers |
| 134,800 topics of 1, or 54,600 with such settings (the limits) | Brokers |

**Cost.** Fewer topics are admitted. A cluster that is above the new limit refuses further topics and ACLs until its nodes get more memory.
The load reports and the load history of topics with traffic are still not charged.

**Test.** `HeapAdmissionTest`. The peak itself was measured only on a real cluster.
