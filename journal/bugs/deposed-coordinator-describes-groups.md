# A deposed coordinator described and listed groups

**Found by** a model's review of the code. It had been accepted as a limit, to save a round trip.

**Symptom.** DescribeGroups, ConsumerGroupDescribe and ListGroups returned members and groups that the successor may have changed. DeleteGroups and OffsetDelete
returned `NON_EMPTY_GROUP` on the same state. A successor that had not applied its election yet listed no groups, without an error.

**Cause.** Only OffsetFetch and `GROUP_ID_NOT_FOUND` of a deletion were confirmed with the followers.

**Fix.** All of these read the state and then call `confirmLeadership`. Reading first keeps the work in slices of the event loop. ListGroups also passes the metadata barrier first.

A client still merges the lists of all brokers, which it takes at different times. A group whose coordinator changes in between, or that has none, can be missing, as with Kafka.

**Cost.** One exchange with the followers, which concurrent confirmations share, and the barrier for ListGroups. Not measured.

**Test.** `DeposedCoordinatorTest`.
