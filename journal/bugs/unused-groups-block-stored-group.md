# Unused groups kept another group's restarted consumer out

**Found by** a model-run test that followed operators' public reports.

**Symptom.** One application committed under 20,000 random group ids. The restarted consumer of an older group then got `COORDINATOR_LOAD_IN_PROGRESS` indefinitely.

**Cause.** `GroupMemory` had one limit for new groups and for the new members of stored ones.

**Fix.** New groups stop at the pool's size. A stored group may grow by a further eighth of it. That lies within the quarter that existing members already had, so the
largest possible use is unchanged.

Borrowing from other pools was not built. Committed offsets cannot be given back, so the lender would lose its share for up to the retention time, and a follower with busier
clients must hold whatever the leader admitted. A leak of group ids would also fill any larger limit.

Still open: a stored group that keeps growing can use the margin of the others. New groups got [a reserve](leaked-group-ids-block-new-groups.md) later.

**Cost.** None.

**Test.** `GroupMemoryTest.admitsMembersOfStoredGroupsWhileNewGroupsAreRefused`.
