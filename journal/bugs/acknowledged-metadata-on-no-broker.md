# The loss of all controller disks lost the last 200 ms of acknowledged metadata

**Found by** a model's review of the guarantees.

**Symptom.** A topic was created, all nodes stopped at once, and the controllers' disks were lost. `recover-metadata` did not restore the topic.

**Cause.** Brokers apply entries at once, and write them up to 200 ms later.

**Fix.** The broker that answers an administrative request syncs its metadata log first. `recover-metadata` reads every broker's log, so one copy suffices.
If its disk is full or hangs, it answers after 500 ms, by when the other brokers have written theirs. Otherwise one bad disk would block the deletion that frees it.

A sync on the witnesses before each commit was rejected. Fencings and ISR changes would wait for busy data disks, and nothing could commit while most witnesses are down. No client is told of those entries, and `recover-metadata` reconciles their loss with the replicas' logs.

**Cost.** One sync on one broker for each change. In three alternating runs of six nodes on three busy cores, the median of 300 warm configuration changes rose from 5.4, 4.3 and 5.0 ms to 6.9, 6.0 and 12.7.
Through a broker with a frozen file system it took 0.5 to 1.2 s. After a kill of all nodes, no broker had the last topic in the old runs, and one in each new run.

**Test.** `AcknowledgedMetadataTest`.

**Still open.** The change is lost if that broker's disk is lost too, or if every broker's sync takes over 300 ms and its own over 500.
Any number of synced copies is lost with as many disks, and this case needs the disks of all controllers and of that broker within 200 ms. Each further copy would only raise that number, and make a request wait for another broker's disk. That was not built.
