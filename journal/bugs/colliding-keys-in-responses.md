# Colliding keys in a response stalled the event loop or a shared worker

**Found by** model-run tests on real processes.

**Symptom.** An AddPartitionsToTxn of 6 kB took 4.5 s on the event loop, and so did DescribeTransactions for 1,600 topics with colliding names.
A user without any ACL hung the worker that sends all denials, with AddPartitionsToTxn or with a DeleteTopics that timed out.

**Cause.** These responses were filled through Kafka's hash tables, whose growth is cubic in the number of colliding keys. Refusals came from Kafka's request classes, after a second decoding
that bypassed `KeyCollisionGuard`'s presized table.

**Fix.** Both handlers use `ResponseTables`. `ErrorResponses` wraps the decoded request without decoding it again, and itself builds the refusals of the four APIs for which Kafka uses a hash table.

A second model-run test then stalled the event loop for 50 s with 25,000 colliding names in a Fetch, and a worker with DescribeConfigs. A `HashMap` searches colliding keys linearly unless they are `Comparable`, so the keys that
requests build from topic names now are. `RequestCostTest` had missed it: 4,000 keys stayed within its slack, and its consecutive partition indexes broke the collisions.

**Cost.** Not measured.

**Test.** `RequestCostTest`.
