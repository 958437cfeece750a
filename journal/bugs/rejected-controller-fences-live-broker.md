# Open: a controller behind a rejecting firewall fences a live broker

**Found by** `bin/simulate --seed 520773`.

**Symptom.** All connections of the active controller are rejected, 0.6 s after a standby has restarted. It fences a live broker, because "its process no longer listens", and a write fails with `NOT_LEADER_OR_FOLLOWER`.
Its successor unfences the broker 0.3 s later.

**Cause.** The crash rule of `FencingRule` applied. Which standby and peer reports supported it was not established, and no fix has been attempted.

**Test.** `SeededRunTest.fencesNoBrokerWhenActiveControllerIsRejectedJustAfterAStandbyHasRestarted`, which is expected to fail. It depends on the seed's schedule, so a fix needs a scripted test.
