# The lag report had no limit on its memory

**Found by** reading the code, as a lead of a model-run stress test.

**Symptom** Not seen on a cluster. A group id of 32 KB is repeated for each of its topics, in one page of the broker and in the heap of the
scraped controller.

**Cause** A page counted offsets but not ids, and never split a group. The controller kept every row.

**Fix** Pages count the ids and can end inside a group. The controller keeps rows up to a third of its heap, and counts the others in
`quorumlog_lag_omitted_series`.

**Cost** Beyond that share, the omitted rows are the last to arrive, not those with the smallest lag.

**Test** `LagCalculatorTest.countsRowThatExceedsMemoryLimitAndKeepsOthers`
