# A member with a new transactional id for each transaction was refused forever

**Found by** a model-run test of [the check of regained partitions](regained-partition-was-processed-twice.md), before its release, with Java 4.4.0 and `group.protocol=consumer`.

**Cause.** A refusal holds for its whole transaction, which was identified by its number alone. Each new id starts at number 1.

**Fix.** `MemberPositions.TransactionId` has the producer id too. That costs 8 bytes in a refused member's history.

**Test.** `TransactionTest.refusalOfOutdatedPositionDoesNotApplyToAnotherProducer`.
