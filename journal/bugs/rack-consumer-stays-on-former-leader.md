# A librdkafka consumer with a rack stayed on a former leader

**Found by** a model-written test of restarts and failbacks with librdkafka 2.14, before any release.

**Symptom.** Partitions were unread for the 40 s that were observed, without an error.

**Cause.** When its follower becomes the leader, the client can return to the previous leader while it adopts the new epoch. It then gets `NOT_LEADER_OR_FOLLOWER` every 500 ms, finds its metadata unchanged, and stays.

**Fix.** A broker that cannot serve a consumer with a `client.rack` redirects it to the leader instead of answering that error.

**Cost.** One wait for current metadata before each such redirect.

**Test.** `FollowerReadTest.formerLeaderRedirectsRackConsumer`.
