# Cost that does not follow the retained data

## The heap of a replica

A 512 MiB broker with 30,000 replicas [ran out of heap](bugs/extents-exhaust-heap.md) after 26 checkpoints. The table has the live heap after a full collection, from a class
histogram of one 2 GiB broker with 20,000 unreplicated partitions, each of which got one record per checkpoint.

| State, before the change | Heap | Checkpoint file |
|---|---|---|
| No user partitions | 10.0 MB | |
| Empty partitions | 42.3 MB | |
| One checkpoint | 52.4 MB | 1.1 MB |
| 20 checkpoints | 80.3 MB, of which 18.8 MB are extents | 5.5 MB |

So a replica with one record already took 2,100 bytes against a charge of 2,000, and 64 extents would add 3,300.

| Option | Result |
|---|---|
| Charge 64 extents | Not built. A replica would cost 6 kB, although most logs gain nothing from them |
| Page extents from an index file | Not built. Retention, compaction and size estimates read them on the event loop, so each would need asynchronous I/O. The segments' indexes on disk already locate every block, and an extent only narrows that search |
| One budget for the store, divided by size | Chosen. The heap follows the log count alone, and large logs keep their 64 |

Dividing by size alone would give the small logs of a small store four extents while most of the budget is unused, so half is divided equally.
