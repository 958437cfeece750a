# Colliding keys in a response stalled the event loop or a shared worker

**Found by** model-run tests on real processes.

**Symptom.** An AddPartitionsToTxn of 6 kB took 4.5 s on the event loop, and so did DescribeTransactions for 1,600 topics with colliding names.
A user without any ACL hung the worker that sends all denials, with AddPartitionsToTxn or with a DeleteTopics that timed out.

**Cause.** These responses were filled through Kafka's hash tables, whose growth is cubic in the number of colliding keys. Refusals came from Kafka's request classes, after a second decoding
that bypassed `KeyCollisionGuard`'s presized table.

**Fix.** Both handlers use `ResponseTables`. `ErrorResponses` wraps the decoded request without decoding it again, and itself builds the refusals of the four APIs for which Kafka uses a hash table.

**Cost.** None measured.

**Test.** `RequestCostTest`.
