# KafkaJS delivered aborted records of overlapping transactions

**Found by** two model-run tests, of transactions and of clients. With three producers and 200 random writes, a `read_committed` consumer got 12 aborted records, without a fault.

**Cause.** A Fetch response listed aborted transactions in the order of their markers, as Kafka does. KafkaJS does not sort them, and takes at most one entry from the head of the list for each record.

**Fix.** `AbortOrder` sorts them by their first batch or marker in the response, for every client, and for local and remote reads. Each entry is then at the head by the time of its first record.

**Not chosen.** Sorting by first offset fails for a fetch that starts inside two transactions. Removing aborted batches would copy each response, and would need another way for clients to advance.

**Cost.** A response with two or more aborted transactions in a partition walks that partition's batch headers once. Ranges below 16 KiB are copied for it.

**Test.** `FetchAbortOrderTest` applies the client's filter to responses from every offset of a random log.
