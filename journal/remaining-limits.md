# Why each limit of the guarantees remains

[guarantees.md](../docs/guarantees.md) and [its edge cases](../docs/development/protocol-rules.md) should list only limits that no implementation can remove. This entry gives the argument for each. Most have one form: two
histories that some nodes cannot tell apart, and that require opposite actions. The arguments are model-written and are not machine-checked, unless they name a model.
The last section lists the limits for which no such argument exists.

## A follower names a deposed leader once per connection

Take replicas L, F and R, with L leading, and compare two histories.

1. The controllers and R are down. L still leads, and must serve its committed records (promise 5).
2. L and F are cut off from the controllers and R, which has become the leader.

L and F receive the same messages in both: a firewall can imitate silence and refused connections alike. A client finds a leader only through Metadata. So in the first history
some response of L or F must name L, and the same response is sent in the second. What can be chosen is how little that costs. L never names itself, and F does so only in the first
response of a connection, which also lists the brokers of the majority. The client then gets an error from L, and its next request to F gets no leader and a closed connection. No write is
acknowledged and no offset query is answered on the way.

| Option | Why not |
|---|---|
| F never names L | No client could find the committed records in the first history. |
| F withholds L if most of its peers are silent | It narrows the case in large clusters, but the two histories remain equal with three brokers. It would also hide leaders when the controllers and most brokers fail together. Not built. |
| F asks its peers whether they reach a quorum | Built (`IsolationDetector.isIsolated`): one such peer makes F refuse Metadata. In the second history there is none. |

Clients other than Java are [sent away only after a minute](bugs/withheld-leader-stops-clients.md) if R could commit nothing in the second history.

The same pair of histories explains why a deposed leader may serve committed records, and why a leader without an ISR member and without controllers refuses writes and offset queries.
The two seconds until it stops are a timeout, because silence is all that it observes.

## A rollback of all replicas after a power loss is not reported

Let all replicas lose power at time t2, and let every disk return to its state of t1. Compare that with a power loss at t1. The disks are equal, and shared memory is empty in both.
The metadata log differs only if it has recorded a position after t1. To report every such rollback, each commit would have to wait until its position is durable outside the replicas. That is a
fourth replica. If it is the metadata log, writes stop without a controller majority, against promise 5. The interval of 2 s can be shortened (`broker.position.checkpoint.interval.ms`), but not to zero.

Clients do remember the lost offsets, as a fetch position or a gap in a producer's sequence. A broker cannot use that: a client that seeks past the end, or that wrote to a deleted topic of the same name, sends the same request.
Promise 1 is not affected, because no replica has kept its disk. The argument holds for a rollback in place. Images that are restored as copies [are noticed](disk-fingerprints.md).

## A bare majority needs most of the witnesses

Of five controllers, A, B and C run. Compare two histories.

1. C, D and E acknowledged a change, and then the disk of C was rolled back.
2. That change never happened.

A, B and C hold the same data in both. If they elect on their own, one faulty disk loses the change (`spec/quorum.pml` with `-DPLAIN_MAJORITY`). So a change on a bare majority must also be stored on further nodes, and
an election of a bare majority must ask enough nodes to meet one of them. That holds even if no member has restarted: its election would be safe, but its first change would have the problem of the first history.

If a change is stored on w of n brokers, an election must ask n - w + 1. A half and a majority minimize the larger of the two. Release 0.1.0 chose w = 2, and so needed 399 of 400 brokers.
The only other choice is to give up the tolerance of one rollback, as Raft does. [witness-quorum.md](witness-quorum.md) has the costs.

## The other limits

| Limit | Argument |
|---|---|
| A request that failed or timed out may take effect, and a write may be acknowledged after its leader was replaced | A lost or late response cannot be told from a lost request. |
| After a power loss of all replicas, a partition waits for each candidate | Two equal logs are the same whether the third is equal too, or both were rolled back: see [recovery on proof](recovery-on-proof.md#what-no-rule-can-do). `-DTIMEOUT_RULE` loses a record. |
| If every ISR and ELR member has lost data, an operator must elect | A former member's log is the same whether or not the leader committed more without it. |
| Without a commit bound, an ELR member that has lost power does not replace a leader that it cannot reach | Its disk may have been rolled back (`-DUNVERIFIED_SUCCESSOR`). A leader that was elected below the min ISR does not know how much of its log is committed, so it can give no bound. |
| Two controller rollbacks can lose a change | Two quorums may share only two nodes. Any overlap fails under as many rollbacks as it has nodes, and a larger one needs more nodes to be running. |
| One or two controllers tolerate no rollback | One has no second copy. For two it is a choice: see the last section. |
| With four faulty controller disks, the fifth must return | It may hold the only copy of a change. |
| The controller's second needs prompt CPU time and syncs | An election takes several round trips and syncs. No protocol has a time bound on machines that have none. |
| A broker that restarts without a controller majority serves nothing | It cannot know whether its disk was rolled back, or its partitions were moved. Its last process may have sent batches that it did not sync, so it needs a new leader epoch, which is a metadata change. |
| A cut-off broker keeps its last ACLs and users | It cannot tell the cut from a controller outage, in which it must keep serving (promise 5). |
| Some clients wait 30 or 60 s for a silent broker | [silent-brokers.md](silent-brokers.md) says which, and why. |
| A move to a broker that is down waits | Nothing can be copied to it, and removing the old replica first would reduce the copies. |
| A takeover during a change of controllers may need both majorities | A controller that lacks the change cannot know of it, so the quorums of both sets must intersect. |
| A new cluster needs all controllers and a broker | Fewer empty controllers look the same as those of a cluster whose other members are unreachable. |
| A timed-out offset commit may replace a later one | Kafka's OffsetCommit has no sequence number. A late commit on a new connection is the same bytes as an administrator's wish to lower the offset: see [the commit order](offset-expiry-and-lag.md#an-administrator-could-not-lower-an-offset). |
| ListGroups can omit a group whose coordinator moves during the listing | The client asks each broker separately. The new coordinator can answer before the move and the old one after it, each from current metadata, so no barrier helps. If the old one listed the group too, other listings would have it twice. |
| An unknown producer continues after a gap | It looks the same as a producer whose state has expired, or whose topic was recreated: see [producer retries](producer-retries.md#letting-retries-classify-the-gap). |

## Limits that are choices

These could be narrowed or removed. They are costs that were not paid.

| Limit | What removing it would take |
|---|---|
| The original offset of only five batches, one day of producer state, and 1,000 producers of deleted batches | Storage without a bound. The first two are Kafka's limits too. |
| A request for several topics is not atomic | Entries without a size bound. Kafka's protocol reports each topic separately. |
| The high watermark of a Fetch response can be stale | A round trip for each response, as ListOffsets has. |
| A decision thread that computes without end is noticed after 3 s | A shorter timeout, at the risk of taking a busy controller for a hung one. |
| Two controllers are not promised to survive a rollback | Checks of that case. Two controllers exist only during a change, and survive no crash either. |
| An overdue log waits for the compaction of overdue logs of similar size | A job, and its memory, for each log. |
| An index page that fails with EIO fails every log whose search reads it, and a segment of level 4 or earlier lacks the marks that isolate a damaged entry | A second copy of each index, and a rewrite of all segments at the upgrade. |
| A damaged sole replica keeps its tombstones, and does not compact the records before the damage | The keys of the unreadable records. |
| `safe-to-stop` takes no lock | A lease in the metadata. It could not bind the stop, which is a signal outside the cluster and may follow the lease's end, and an abandoned lease would block other operators. |
| A failed LeaveGroup is repeated only by the same coordinator, when a new classic member joins | Storing it, which is what has failed. |
| Skipped WAL data is [restored](bugs/retained-wal-never-read-back.md) only by a restart, before any `recover` or later WAL loss | A replay into running logs. |
| `rebalance` and `decommission` stop at the first move that exceeds a heap | The heap sizes in the admin API. |
| A broker that starts on a full disk, and crashes while it is still full, counts as having lost power | Space that is reserved for `incarnations`. |
| If only one of 400 active brokers reaches a fenced ISR, and is not its peer, its notice takes up to 140 s (computed) | More connection attempts to each fenced broker. |
| Fetch returns a stored batch with thousands of empty streams unchanged, and the Java consumer can fail at it | Rewriting stored batches. |
