# A transient error made a rebuilt replica forget spilled producers

**Found by** a model's review of the code.

**Symptom.** If the leader could not open a producer file, it sent a new replica only the producers in its memory.

**Cause.** `PartitionProducers.encodeHeaders` returned that part as the whole result.

**Fix.** It reports the failure. The leader aborts the session, and opens another after the stall timeout.

**Cost.** The copy waits while the error lasts.

**Test.** `ProducerSpillTest.encodesNoPartialProducerStateIfAFileCannotBeOpened`.
