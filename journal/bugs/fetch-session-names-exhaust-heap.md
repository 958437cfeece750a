# Fetch sessions with long topic names exhausted the heap

**Found by** a model-run stress test.

**Symptom** A client without any ACL halted a broker with 1,081 sessions whose invalid topic names had 32,000 characters.

**Cause** A session was charged 200 bytes per partition, but kept the names that the client had sent.

**Fix** `FetchSession.estimateHeapBytes` counts the names, the session itself, and the table slots that removed partitions leave behind.

**Cost** A small broker caches fewer sessions of clients that fetch by topic name.

**Test** `FetchSessionTest.chargesTopicNamesToSessionMemory`
