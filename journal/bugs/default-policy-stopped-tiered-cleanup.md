# A cluster-wide `log.cleanup.policy=compact` left tiered topics without any cleanup

**Found by:** a model-run test of real nodes with an object store.

**Symptom:** The topic reported that policy, had neither compaction nor retention, and refused every change of its settings.

**Cause:** Only changes of the topic were checked against the tier.

**Fix:** The default is refused while a tiered topic would inherit it. The controllers' files cannot be refused, so there the topics first get their current policy as an override. A topic that an earlier release has left in that state needs its own `cleanup.policy`.

**Rejected:** Applying retention to such topics. An upgrade would delete records under a policy that reads `compact`.

**Test:** `TierSettingsTest.refusesCompactionAsClusterDefaultWhileTieredTopicInheritsIt` and `keepsPolicyOfTieredTopicIfControllersFilesChangeDefault`
