# A standby's report of a closed connection counted for a later suspicion

**Found by** a model's review of the code.

**Symptom.** Only in a unit test: the active controller counted a standby as just disconnected from a broker that had recovered in between. Together with a rejecting firewall, that could decide a crash early.

**Cause.** `StandbyLink` dropped an observation only with the next report, and asks for one every 150 ms without a suspect.

**Fix.** It drops the observation when the suspicion ends.

**Cost.** None.

**Test.** `StandbyLinkTest`.
