# A new leader below the min ISR served no new consumer, and hid acknowledged records

**Found by** model-run tests of the core and of recovery.

**Symptom** ListOffsets failed even for the start offset. After a crash of all brokers, the first one to return served 50 of 100 records. A controller outage had the first effect too.

**Cause** The high watermark cannot advance below the min ISR, and every offset query waited for it to reach the log's end. It was stored only with the next batch, or after 60 s.

**Fix** The start offset needs only a confirmed leader epoch. A raised high watermark is synced within 250 ms. A new leader takes it from the commit bound or from a follower, and
a leader that is confirmed again keeps its takeover offset.

A replica that leads alone still cannot know whether the records above the last high watermark that it had stored were acknowledged. They stay hidden, and the end offset unavailable,
until a second replica returns. Serving them would commit records that the ELR may lack, on one copy. Storing the high watermark everywhere before each acknowledgement would double a write's latency.

An attempt let such a leader commit its whole log. A consumer then read a record that disappeared when another ELR member led alone (`soleSurvivorServesNoRecordThatTheNextOneLacks`).
Ending the eligibility of the ELR first would instead leave the partition without a leader if that one disk fails. The second round of syncs was not built.

**Cost** Up to four WAL entries per second for each partition that is written to, and one sync for all of them.

**Test** `ReplicatedOffsetsTest`
