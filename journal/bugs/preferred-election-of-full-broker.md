# A preferred election chose a broker with a full disk

**Found by** a model's review of the code.

**Symptom** The election succeeded, although the new leader refuses producers until the controller moves the leadership away again.

**Cause** It checked only that the preferred replica was in sync.

**Fix** It answers `PREFERRED_LEADER_NOT_AVAILABLE`. A recovery election still compares only the logs, and the leadership then moves to another ISR member within a second.

**Cost** None.

**Test** `FullBrokerTest`: `refusesPreferredElectionOfFullBroker` and `movesLeadershipOffFullBrokerAfterOperatorElection`
