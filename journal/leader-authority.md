# When a leader may commit, keep clients and drop a follower

Three faults of 0d59a36 had one cause: a leader concluded too much from one answering follower or from one fixed timeout.
Results are simulated unless real processes are named.

## A crash cost two commits, and the second could strand a partition

A fencing moved the failed replica to the ELR, and the leader committed nothing until it had confirmed the smaller ISR in a second entry. On separate
machines that step took 100 to 270 ms under load. And if the controllers failed between the two entries, writes waited for ever, even after the fenced
follower had resumed and all three replicas were connected.

| Option | Result |
|---|---|
| Release the ELR in every fencing, as KIP-966 does | After a staggered power loss the first replica to be fenced is no candidate, so the partition waits for particular machines. Not taken |
| Infer the proposal from heartbeats (910084d, reverted in 67bb815) | The revert argued that the leader can die after its heartbeat. It can equally die after a confirmation, so the gap was never closed. What differed is that the simulator's fault budget did not know of an implicit proposal |
| Leave a fenced follower in the ISR until its leader removes it | Fixes the stranding, but every reader of the ISR assumes that its members are unfenced. Not built |
| **An explicit proposal, and commits that wait for the ELR** | Taken. The proposal was [removed again](bugs/old-removal-proposal-blocks-election.md) |

A broker sends the set of peers that it has lost (`ProposeRemovals`) whenever that set changes. It is a set and not an event, so that a link which has recovered
does not count in a later power loss. The fencing releases the ELR of each partition whose leader has named all its members. A proposal that arrives late is applied on
arrival, which does not wait for the sender to apply the fencing.

That only shortens the window. What closes it is the second change: a leader whose ISR meets the minimum no longer suspends commits while the ELR is not empty. It waits
for ELR members as for ISR members, which keeps them just as complete. `RemovalProposalTest` has both; five of its six cases failed before.

## A leader that was cut off with one follower kept its clients

It stopped serving only when *all* followers were silent, so a default consumer received nothing for the 100 s of a test. It also resumed when any link returned, although
those brokers no longer held the partition. Now every ISR and ELR member must follow the epoch, or a controller quorum must be reachable. Former ISR members do not count: no
automatic election can do without an ELR member, and counting them would stop a healthy partition whose third replica failed just before the controllers.

Metadata was the hard part. A broker cannot tell a controller outage from being cut off, and in an outage it must keep serving its healthy partitions.

| Option | Why not |
|---|---|
| Close the connection on each Metadata request | The Java client reconnects to the leader that it knows after 50 ms, asks for metadata after 100 ms, and prefers a connected broker, so it asks the same one. And with one dead broker in a small cluster, nobody would answer |
| Report no leader, and keep the connection | The client again prefers the connected broker |
| List only the brokers that this one cannot reach | If those are really dead, an older client has nobody left to ask |
| **Report no leader for the affected partitions, then close; answer the first request of a connection in full** | Taken. A leader withholds its own name in that first request too, after an independent check had found it there |

These reasons follow from the client's rule for choosing a broker; the rejected options were not run. With real processes and a firewall around the leader and one follower, a Java producer, four Java
consumers and kcat all had the next record 1.1 s after the cut. One case remains: a client that also uses a healthy partition on such a broker, and is connected to no broker
of the majority, reconnects and asks it again. `UnconfirmedLeaderTest` failed before in two of four cases. The price: without controllers, a partition with a dead follower no longer
reports its start offset, so only consumers that have a position can read it.

## A leader without followers kept its partition

Four seeds of ed4417fe left a partition unwritable while two of its replicas reached each other. In seed 3002579, of replicas 4, 1 and 2, broker 4 crashed and
broker 2 was cut off from the other brokers. Broker 1 could not tell which end of the link had failed, and handed over to broker 2. The repair then added broker 3, which reached
broker 1 but could copy only from the leader. The first reaction (c73ecdde) was to exempt added replicas from `AvailabilityRule`. That hid the fault, and is undone.

| Option | Result |
|---|---|
| The sole ISR member hands over to the ELR, as it does to followers | Two replicas that reach nobody pass the leadership back and forth for ever. Not built |
| The same, once for each change of the replica set | Misses a link that returns between two other replicas, which the leader cannot see. Not built |
| The leader proposes it, and the controller refuses while the successor reaches nobody | A refusal promises that no delayed copy of the proposal commits. Keeping that promise would cost a partition epoch for each attempt. Not built |
| **The controller decides from the peers that each heartbeat lists** | Taken: `DisconnectedLeaderMoves` |

It moves the leadership only from a broker that reaches too few replicas to a verified ISR or ELR member that reaches enough, so a second move needs a change of the links.
A wrong move costs no write, because the partition accepts none. It runs with the position checkpoint, and so has no timer of its own. Two of the four cases of
`DisconnectedLeaderTest` failed before. The model permits the move at any moment, and loses a record if the successor is unverified (`-DUNVERIFIED_SUCCESSOR`).

With the rule as first written, two of the seeds then passed, and two failed on another partition. There the rule was wrong. In seed 3004199 the two replicas that reached each other had both just been added and
were empty. In 3005555 one was empty, and the other had left the ISR while the leader could still commit. Electing either would break the first promise. The rule now requires
a pair with an added replica to include an ISR or ELR member. Pairs of original replicas count as before, and `AvailabilityMonitorTest` shows that it rejects the outage above.

## Load removed live followers

With real processes and a producer that is not idempotent, 8 records of 90 MB were stored as 11 (`LargeRecordTest`). Four rules took load for failure:

1. A large frame holds back the keep-alives behind it, so its sender looked silent. Part of a frame now counts as a sign of life, and the receiver reports its progress.
2. A batch larger than the cache sends an ISR member to catch-up, and one second of that marked it faulty, which removed it even below the minimum. Catch-up that advances is now progress, and
   only 10 s without any is a fault.
3. A follower was dropped when one frame was three timeouts old, although it acknowledged steadily. That limit is now `replica.lag.time.max.ms`.
4. The timeout was extended only by the controllers' estimate of congestion in the whole cluster. It now follows the peer's own delays and the bytes in flight.

With those four changed, the count was right, but the 8 records took 94 s and 22 leader epochs. The leader's loop spent 1.6 to 2 s on each frame, because the output buffer grew by 4 MiB
at a time and was copied at each step. One call that sizes it first removed that.

The wrong guess was that a peer's own history would be enough. When all disks turn slow at once there is no history, and `SlowDiskTest` failed in 7 of its 8 cases. So the timeout
also follows the median of the current delays of the leader's disk and its peers: dropping a follower helps only if it is slower than the rest. Three of the four cases of `OverloadTest` failed before;
the fourth was made harder afterwards.

## Details of the rules in 0.9.0

**Fencing notices.** Active brokers that share no partition with a fenced leader also report the fencing to it, about three per second in rotation.
