# An expired session lost the responses of stored records

**Found by** a model-run test of the [expiry at a password change](revoked-credential-kept-its-sessions.md).

**Symptom.** Setting an unchanged password again six times made default librdkafka and kafka-python producers store 5 and 11 records twice.

**Cause.** The first request of an expired session closed the connection at once, although pipelined Produce requests had started. They were stored, and their producers repeated them.

**Fix.** That request and all later ones are dropped, and the connection closes 200 ms after the last started request's response. The delay lets the client process that response before it sees the end of the stream or a failed write.
Any later metadata snapshot also closed such a connection at once. Only one that changes its credential does so now (`RevocationTest.closesConnectionOnlyIfSnapshotMayHideDeletionOfItsCredential`).

**Cost.** The client reconnects 200 ms later, and loses what it sends with `acks=0` meanwhile. A client that pauses for longer than the delay can still discard a response.

**Tests.** `KafkaServerTest.answersStartedRequestsBeforeClosingExpiredSession` and `startsNoAuthenticationAfterDroppingRequestOfExpiredSession`.
