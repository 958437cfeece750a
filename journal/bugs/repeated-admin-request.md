# A repeated administrative request reverted a later change

**Found by** a model-run test of the control plane.

**Symptom.** A broker lost the response to `retention.ms=1000` during a 2 s cut. Another client then set `retention.ms=-1` and wrote 100 records.
The broker sent its request again, the short retention returned, and the records were deleted.

**Cause.** The controller kept no request ids. Each request type was idempotent, which holds only until the next change of the same object.

**Fix.** The batch of a request ends with a `CompleteRequest` record that holds its sequence number and response, as in section 6.3 of the Raft
dissertation. The image and its snapshots keep it until the broker's next request shows that it no longer waits, or its registration ends.
A request without an effect is not recorded: its repetition is then its only effect.

A table in the controllers' memory was rejected. After a restart from a snapshot it could only answer "unknown", and the Java client retries that.

Voter changes had the same fault, because the voter set remembers only its last change. A change now names the version of the set that
preceded its first attempt, and is refused two versions later, when it may have been made and undone.

**Cost.** The response is stored once more in the log, and the snapshot header has version 4. A voter change needs one more round trip, and
the third of three simultaneous ones is refused.

**Test.** `RepeatedAdminRequestTest`, also across a failover and a restart from snapshots; `VoterChangeTest.repeatedAdditionDoesNotUndoLaterRemoval`.
