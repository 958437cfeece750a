# With a cordoned broker, `rebalance` could not balance the leaders

**Found by** a model-run test of the operator's tools, and a search of random layouts.

**Symptom.** With one of 7 brokers cordoned, another got 13 leaders for a share of 20, and the command exited with 1, also when repeated. Of 2,345 random layouts with a cordon, 283 ended outside the tolerance.
Eleven of them had started within it, all with replicas that shared a rack. With brokers that refuse copies, a plan could also leave the tolerance without separating any replicas.

**Cause.** Leaders were balanced only by reordering replica lists, and a cordoned broker neither gives nor takes a leadership. A broker that shared many partitions with it was left with too few or too many.
In the second case, a move between cells emptied a broker that could not be refilled.

**Fix.** If reordering does not suffice in a cell with a cordoned broker, `CopysetTransfers` moves leader replicas, and follower replicas in the other direction where the replica counts require it.
`CountRebalancer` discards the balancing moves if they take a layout out of the tolerance.

That left 13 of the 2,345 layouts, none of which starts within the tolerance. In 7, the rack rule gives a broker in the cordoned broker's rack no replica, so it cannot lead.
In 4, a cell has too many leaders, because its share ignores how many its cordoned broker has. In 2, a broker has too many. A lower `--tolerance` found a layout in the one case of each of the last two kinds that was tried.

**Second fix.** A plan that ends outside the tolerance is repeated with a half, a fifth and none of it, and the first result within it is kept. In another search of 2,500 layouts, without those in which
the cordoned broker holds nearly every partition, 12 ended outside before and 3 after. With only the first two retries it was 4, and one repeated plan moved partitions again.
All 3 have two cells and a cordoned broker with three quarters of the partitions. Whether they have a solution is unknown.

**Third fix.** A search of layouts in which the cordoned broker often holds most partitions had 4 to 16 brokers, one or two cells, 1 to 4 racks and 1 to 3 replicas. Each row adds one change:

| Change | Outside, of 3,000 | Of 20,000 |
|---|---|---|
| None | 468 | |
| A broker's share of leaders is at most its share of replicas, and the others divide the rest. The rack rule can leave the cordoned broker's rack few replicas or none. This also corrects the reported shares | 178 | |
| If all else fails, `InactiveLeaders` lets the cordoned broker lead its proportional part of its partitions, but never more than before. A move between cells changes replicas and leaders in a fixed ratio, so it could not correct both | 1 | 27 |
| A leader replica may move to a broker at its limit, which passes a leadership on | | 9 |
| The retries also start from the first plan's result, as a repeated command would. Without the previous row it leaves 9 too | | 1 |

The copies of the 3,000 plans rose from 238,789 to 238,825 with the first two. A plan without a solution takes longer, so the new retries run only if a cordoned broker has replicas.
The planner remains a heuristic: `balancesLeadersIfNearlyAllBrokersAreAtTheirLimit` is expected to fail.

**Cost.** Such a plan copies up to two more replicas for each leadership that reordering cannot move, and can add peers.

**Test.** `CordonedRebalanceTest`.
