# ElectLeaders for all partitions skipped some

**Found by** a model that read the code.

**Symptom.** A broker whose metadata lagged reported success without electing the partitions that needed it.

**Cause.** It selected the partitions before it waited for current metadata.

**Fix.** It waits first, and answers `REQUEST_TIMED_OUT` if that fails.

**Cost.** None.

**Test.** `LaggingBrokerAdminTest`.
