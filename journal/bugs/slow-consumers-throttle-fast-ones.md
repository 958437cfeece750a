# Consumers on slow links throttled a fast consumer to their own rate

**Found by** a model-run test of the [admission of large responses](large-responses-displace-each-other.md), which caused it. No release has it.

**Symptom.** On a broker with 512 MiB, a live consumer of 1 MB records got 8 of 151 beside 24 consumers of a backlog at 200 kB/s each.

**Cause.** The queue was fair by bytes, but the resource is bytes times holding time. A connection that held its memory for 20 ms got one turn for each turn of one that held it for 5 s.

**Fix.** `ResponseAdmission` measures each connection's holding time. One that needs at most a quarter of a recent holder's time is fast.

- One fast response at a time passes the queue.
- The others leave its size free for 2 s. Otherwise a slow waiter would take the memory between two requests of the fast consumer.
- Both end when as much time has passed again as the slow holder has taken. Only responses from the queue renew them, so the queue keeps about half of the time.

**Options that were not built.** Weighting the queue position with the holding time still gives the memory away between two requests. Admitting fast responses above the limit closes the slow holders again.
Undoing the admission brings back consumers that get no record at all.

| Slow consumers; live topic (512 MiB, shared cores) | Live records without the admission | With it | With this fix |
|---|---|---|---|
| 24 at 200 kB/s, 1 MB; 5 records/s of 1 MB | 151 of 151, and 129 disconnections | 8 | 151, and the slow ones got 57 instead of 59 |
| 2 at 1 MB/s, 7 MB; 3 records/s of 2 MB | 91 of 91 | 40 | 90 |
| 1 at 1 MB/s, 8 MB; 1 record/s of 8 MB | 31 of 31, and 14 disconnections | 10 | 31 in three runs, and 16 in one beside two other clusters on three cores (not traced) |

**Cost.** In the last row the two responses do not fit into the memory together, so the consumers alternate: the fast one waits for a whole slow response (7.8 s in the trace), and then catches up. The slow ones then get half of the time.
A connection's first response above its allowance has no measurement, and can wait for one round of the queue.

**Test.** `BacklogMemoryTest.servesFastConsumerAtItsOwnRateBesideSlowOnes`.
