# Refusals of an earlier leader epoch counted toward a sequence gap

**Found by** a model's review of the code.

**Symptom** After the leadership had left a broker and returned, a gap got `OUT_OF_ORDER_SEQUENCE_NUMBER` at its second refusal instead of its third.

**Cause** Only a success on the same broker removed the count of refusals, and another leader had filled the gap.

**Fix** A count belongs to one leader epoch.

**Cost** None.

**Test** `ClientRecoveryTest.countsNoRefusalOfEarlierLeaderEpochTowardSequenceGap`
