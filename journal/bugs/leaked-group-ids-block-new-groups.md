# One application's leaked group ids blocked all new groups

**Found by** a model-run test, as the remainder of [an earlier bug](unused-groups-block-stored-group.md).

**Symptom.** After one application had committed under 20,000 random group ids, no other application could start a group until those expired.

**Cause.** All new groups shared one limit.

| Option | Result |
|---|---|
| A limit for each principal | Not built. Without authentication there is one principal |
| A limit for each client id or host | Not built. The usual leak is one group for each start of a container, with a new host, and Java's default client id contains the group id. Neither is stored for an empty group, so a new coordinator would start from zero |
| Expire the oldest empty groups early | Not built. It loses offsets within their retention |
| A reserve for ids that are unlike the others | Built. `GroupPrefixCounts` derives that from the stored groups, so every replica agrees |

**Fix.** An id's prefix ends before its first word with a digit. A new group whose prefix has at most a 16th of its offsets partition's groups may exceed the memory limit by a 16th, and alone gets the last 64th of `max.groups.per.broker`.
That memory lies within the eighth that stored groups had, so the largest possible use is unchanged.

**Not covered.** Random ids without a digit look like distinct applications, and fill the reserve too. Another application with the leaking one's prefix stays blocked, as does one prefix in 509 by a hash collision.

**Cost.** 2 kB for each replica of an offsets partition. Ids with a common prefix stop at 196,875 instead of 200,000.

**Test.** `GroupMemoryTest.admitsNewGroupOfAnotherClientAfterLeakOfGroupIds`, `GroupCountLimitTest.keepsReserveFromLeakedIds`.
