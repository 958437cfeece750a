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
On one broker over loopback (four shared cores, median of 7, from a Python client), 500 pipelined requests took 227 ms instead of 12 if they were
Metadata, and 292 ms instead of 16 if Produce and Metadata alternated. Produce alone took 19 ms instead of 15, and ListOffsets 8 instead of 14.
The earlier figures are those of 009053e4 with a heap of 2 GiB, and the later ones had 128 MiB and include other changes.

**Test** `KafkaServerTest.startsRequestOfAnotherApiAfterAllEarlierOnesAreComplete` and the two tests after it
