# A deletion that had waited in a paused broker deleted a later topic

**Found by** a model-run test of the control plane, from the code.

**Symptom.** In the simulator, a client gave up on a DeleteTopics at a paused broker, repeated it elsewhere, and created the topic again. When the broker resumed, it deleted the new topic.

**Cause.** The broker resolves a name, and starts the request's timeout, only when it reads the request. It ignored that the client had disconnected.

**Fix.** A request that waits for current metadata is dropped if its connection has closed by then. That also covers settings, added partitions, reassignments, elections and ACLs.

The protocol has no send time, so a request still takes effect if the disconnect has not reached the broker. A deletion by topic id is safe in that case too.

**Cost.** A client that disconnects without waiting for the response may get no change, as was already so with ACLs.

**Test.** `RepeatedAdminRequestTest.keepsTopicThatWasCreatedAgainAfterAbandonedDeletion`.
