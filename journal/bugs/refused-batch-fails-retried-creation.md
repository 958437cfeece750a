# A refused batch failed the retry of a successful creation

**Found by** a model's review of the code.

**Symptom.** A topic that an earlier attempt had created got `POLICY_VIOLATION`, if other topics of its batch exceeded the heap limit or the entry size limit.

**Cause.** Those limits failed every item of the batch.

**Fix.** They fail only the topics and settings that the batch would change. Security changes are still refused together, because one can depend on another.

**Cost.** None.

**Test.** `HeapAdmissionTest.confirmsRetriedCreationBesideRefusedOne`.
