# A redirect to the leader stalled KafkaJS for five minutes

**Found by** a model-run test of clients: for 292 s after a move to a new broker, and for 295 s after the next leader's crash.

**Cause.** A broker that could not serve a consumer with a rack redirected it to the leader, in case an earlier redirect had brought it there. KafkaJS refreshes no metadata after a redirect,
so it had no fetcher for a new broker. It also keeps the target as its selected replica after that broker has failed. Kafka answers with an error.

**Fix.** The consumer gets that error. Only one that asks again, on the same connection and in the same leader epoch, has shown that it keeps a selection, and is redirected.
Java and librdkafka are still redirected at once by a broker of their own rack.

**Cost.** Other clients need one more fetch and a metadata refresh to leave a follower. A KafkaJS consumer that was redirected to a follower can still keep a broker that has crashed.

**Test.** `FollowerReadTest.redirectsUnknownClientToLeaderOnlyIfItReturnsAfterError`.
