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

**Cost.** Such a plan copies up to two more replicas for each leadership that reordering cannot move, and can add peers.

**Test.** `CordonedRebalanceTest`.
