# `safe-to-stop` approved the loss of the majority after a clock step

**Found by** a model-run test of the operator's tools.

**Symptom.** With one controller dead and the active one's clock set back, either running controller was safe to stop.

**Cause.** The leader stored each voter's last contact by its wall clock, and the command took the largest timestamp for the present.

**Fix.** The leader stores monotonic times, and converts them when it is asked. The command takes the present from the leader's own entry, and `rolling-restart`
compares ages instead of two answers' timestamps.

**Cost.** None.

**Test.** `ElectionTest.describesAgeOfDeadVoterDespiteClockStep`.
