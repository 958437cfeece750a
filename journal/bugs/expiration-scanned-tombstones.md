# Each expired transactional id scanned the tombstones

**Found by** a model-run test of [the order of displacement](new-tombstone-was-displaced.md), before its release.

**Symptom.** When 77,800 ids expired at once, the event loop stood still for over a second.

**Cause.** For each id, `ExpiredIds` counted the 512 tombstones by kind, and then searched for the oldest one of the more numerous kind.

**First fix.** A counter replaced the count (6e4453a9), without a test. A model-run review then counted the work, and found that the search remained: the 256 tombstones of the other kind are never displaced, so they stay at the head of the list.

**Fix.** Each kind has its own map, in order of expiration. That replaces the counter and the search.

| Tombstones visited in 10,000 expirations | Same kind as the 512 older ids | Other kind |
|---|---|---|
| Before the counter | 5,140,000 | 7,634,464 |
| With the counter | 10,000 | 2,504,464 |
| With two maps | 0 | 0 |

**Cost.** A second lookup for each id. A checkpoint lists the tombstones by kind, in the same format. The stall was not timed again.

**Test.** `ExpiredIdsTest.visitsAtMostOneTombstonePerExpiration` fails with both earlier versions. The other test there compares the displacements with the rule, across checkpoints.
