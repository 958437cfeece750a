# A pattern kept topics that a reload had hidden

**Found by** a model's review of the code.

**Symptom.** After a reload of `ssl.client.auth` had turned ACLs on, a member kept the partitions of topics that it may not describe, until the next change of topics, ACLs or members.

**Cause.** Patterns were resolved again only after metadata changes. Those include changes of ACLs, but not the start of their enforcement.

**Fix.** `AssignmentService.getTopicsVersion` includes it.

**Cost.** None.

**Test.** `SubscriptionPatternTest.revokesHiddenTopicsOnceAReloadEnforcesAcls`.
