# Requests of one connection took effect out of order

**Found by** model-run tests of the clients and the quorum.

**Symptom** `committed()` after `commitAsync` returned an older offset. DeleteTopics followed by CreateTopics left no topic, and DeleteAcls
followed by CreateAcls left no DENY although both succeeded.

**Cause** `ClientConnection` ran each handler on arrival, and ordered only the responses.

**Fix** `RequestOrder` starts a request once the earlier ones are complete. A handler whose position in the order is fixed lets later
requests of the same API start: Produce, OffsetCommit, the offset queries, DeleteRecords, and Fetch within a session. Waiting frames are
copied, up to 64 KiB plus one frame. Leaving them in the socket was rejected: the broker would not see a disconnect, on which the detection
of overtaken commits relies.

**Cost** A request behind one of another API waits for its completion, as in Kafka. A Metadata request between Produce requests therefore
drains that pipeline once, pipelined admin requests take one round trip to the controller each, and a LeaveGroup waits behind a pending
JoinGroup.

**Test** `KafkaServerTest.startsRequestOfAnotherApiAfterAllEarlierOnesAreComplete` and the two tests after it
