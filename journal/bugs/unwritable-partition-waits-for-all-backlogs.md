# A partition below its min ISR waited for the backlogs of writable ones

**Found by** a simulation of the [102 s stall at full size](../full-size.md), in which a rack failed while a machine was catching up. Whether that stall had only this cause is unknown.

**Symptom** A second replica failed while a broker was copying 201 backlogs. The one partition that needed that broker refused writes for 11.5 simulated seconds.

**Cause** A leader sent the backlogs of one peer in rotation, so each one ended only with all the others.

**Fix** Backlogs go first if their partition is below its min ISR, or its commits wait for that follower. The same stall now lasts 0.9 s.

**Cost** The other partitions get their third copy later. A stall still lasts as long as the backlogs of all unwritable partitions take.

**Test** `CatchUpOrderTest`
