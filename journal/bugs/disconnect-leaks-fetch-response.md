# A disconnection leaked a buffered Fetch response

**Found by** a model-run test on real processes.

**Symptom.** A client pipelined a backlog Fetch behind one that waited, and disconnected. After 125 such connections a broker with 512 MiB of direct memory exited.

**Cause.** `ClientRequest.handleDisconnect` dropped the reference to the buffered response before `discardResponse` could release it. No test could fail on a leak, because Netty's detector only logs.

**Fix.** `handleDisconnect` discards the response itself, so only that and the hand-over to the transport clear the field.

**Test.** `BacklogMemoryTest.releasesBufferedResponseOfClientThatDisconnects`. Every seeded run now ends with zero live buffers.
