# `safe-to-stop` assumed that every controller reaches the witnesses

**Found by** a model's review of the manual.

**Symptom.** One of five controllers is down, and only the active one reaches most witnesses. Its stop was approved, and no controller became active afterwards.

**Cause.** A witness proved only its connection to the active controller.

**Fix.** At level 9 a controller's health report names the witnesses without a session, by the condition under which it would send them a vote request. One remaining controller must have most of them.

**Cost.** One list in the report. A link that drops packets counts as connected until its session expires. The check still [takes no lock](../remaining-limits.md#limits-that-are-choices).

**Test.** `PartialCutTest.refusesStopOfOnlyControllerThatReachesWitnesses`.
