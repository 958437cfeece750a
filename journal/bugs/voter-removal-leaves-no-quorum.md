# The removal of a voter left no quorum

**Found by** a model-run test of controller faults.

**Symptom.** One of five controllers and most witnesses were down. The removal of a running voter was appended, never committed, and no controller
could become active.

**Cause.** `VoterChanger` required a majority of the new voters, but a bare majority also needs witnesses.

**Fix.** The running members of the new set must form a commit quorum by `QuorumRule`, with the witnesses that have responded during the attempt.
Otherwise a removal is refused, and an addition waits.

**Cost.** None.

**Test.** `VoterChangeTest.removesVoterToBareMajorityOnlyWithEnoughWitnesses`.
