# A half-copied replica was elected while the intact leader ran

**Found by** a model-run test of recovery.

**Symptom** A follower was being copied again when its leader was cut off from the other replicas and its disk lost a second file. It became the leader with 480 of 2,000 records.

**Cause** A replica that is emptied for a repair stays a verified ELR member, and `DisconnectedLeaderMoves` elected it without asking for its log. The broker's own check missed the
lost tail, because the unreadable range hid it. Without the second fault the leadership circled.

**Fix** The marks are independent. `DisconnectedLeaderReplacement` asks each successor first, and skips a damaged one. A broker serves a log with a lost tail only if it was elected
from a leaderless epoch, where the controller has compared the logs, or by an operator. Having no other candidate no longer suffices.

**Cost** One round trip before such a move.

**Test** `ElectionEvidenceTest.doesNotReplaceDisconnectedLeaderWithHalfCopiedReplica`, and `spec/partition.pml` with `UNPROBED_SUCCESSOR`
