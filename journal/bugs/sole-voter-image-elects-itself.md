# A controller on an image from its time as the sole voter elected itself

**Found by** a model-run test of the control plane.

**Symptom.** The quorum had grown to three. One controller started on its old disk and reached nobody for 6 s. It elected itself, and every other
node then halted with "the controllers have lost committed metadata". With a damaged entry from that time, it refused to start instead of being repaired.

**Cause.** A sole voter whose file listed others waited for them for only 2 s. The test for "the only copy" ignored the file.

**Fix.** It is no candidate until each other listed controller has reported a voter set, and none a later one. A list that lacks the node itself is
older than its addition, and is no evidence. A damaged log is repaired if the log or the file names another controller.

**Cost.** After a reduction to one voter, that controller does not restart alone until its file is updated. It logs why.

**Test.** `VoterChangeTest.doesNotLeadAloneOnImageFromItsTimeAsSoleVoter` and `repairsDamagedEntryFromItsTimeAsSoleVoter`.
