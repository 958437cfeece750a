# Extents exhausted the heap of a broker with admitted replicas

**Found by** a model-run test: a 512 MiB broker with 30,000 replicas exited after 26 checkpoints with one record per partition, and again after each restart.

**Cause.** Each log could have 64 extents of 52 bytes, and admission charged for none of them. It also left out the checkpoint worker's copy of each log's state.

**Fix.** `ExtentBudget` bounds the extents of the whole store, and a replica is charged 3,000 bytes ([measurements](../retained-data.md#the-heap-of-a-replica)).

**The same mistake elsewhere.** The index entries of cached batches were bounded only by the cache's bytes, so small batches could take several times their pool. `CachedBatchLimit` bounds their number.

**Cost.** A heap admits a third fewer replicas. Retention by size is coarser for the small logs of a broker with many replicas.

**Test.** `ExtentBudgetTest` and `CheckpointTest.boundsIndexOfCachedBatchesByTheHeap`.
