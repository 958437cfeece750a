# A hung object store filled the heap with the waiters of answered requests

**Found by** a model-run test on real processes.

**Symptom.** Eight consumers without fetch sessions waited at remote offsets of 500 partitions while the store hung. The brokers' heaps stayed over 85% full, and they were fenced 17 to 31 times in two minutes.

**Cause.** Each request added one waiter for each partition to the running load, and it stayed until that load ended. Equal waiters ran once, but requests without a session never had equal ones.
Listings, searches by time and the query of the upload offset kept their waiters in the same way.

**Fix.** A request has one `RequestWaiter`, which knows the events for which it waits, and the request cancels it when it ends.
`ObjectCache` also let indexes load past its limit while no block was unconsumed. Now only one block may exceed it.

**Cost.** An index waits while the cache is full of those that other readers use.

**Test.** `TierOutageTest.keepsNothingOfAnsweredFetches`.
