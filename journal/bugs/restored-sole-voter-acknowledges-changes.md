# A former sole voter on an old image acknowledged changes

**Found by** a model-run test of the control plane.

**Symptom.** CreateTopics succeeded through intact brokers for up to 14 topics that never existed, until that controller [halted](restored-sole-voter-halts-other-nodes.md).

**Cause.** A broker sent its requests to the leader of the highest epoch in any heartbeat answer. Only the metadata connection compared the voters, and it could reopen later.

**Fix.** The answer says whether its sender is the only voter. A broker takes such a controller for the leader only if its own log names the same voter alone.

A broker that has never fetched the addition of a voter cannot know of it.

**Cost.** One byte per answer. After a reduction to one voter, a broker's requests wait until it has fetched that change and sent one more heartbeat.

**Test.** `RestoredSoleVoterTest.acknowledgesOnlyChangesOfTheCurrentQuorum`.
