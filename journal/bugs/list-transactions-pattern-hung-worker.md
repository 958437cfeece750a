# One ListTransactions pattern hung the coordinator's worker

**Found by** a model-run test: a pattern of 333 characters, and 100 ids of 32,000. Other users' requests waited for over 90 s.

**Cause.** One task matched all ids. The limits on a pattern suit topic names of 249 characters.

**Fix.** `TransactionListing` matches in turns of bounded cost, between which other requests run and a disconnect ends it. A pattern whose size times one id's length exceeds a turn gets `INVALID_REGULAR_EXPRESSION`.
A bound on the whole request was rejected, because it would refuse plain patterns on a broker with many ids. The copy of the ids is now made in slices, and charged to the connection.

**Test.** `TransactionTest.refusesPatternThatIsTooExpensiveForOneId` and `matchesPatternInTurnsWithOtherRequests`.
