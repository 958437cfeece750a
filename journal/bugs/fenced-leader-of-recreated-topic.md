# A fenced leader acknowledged writes to a topic that had been created again

**Found by** model-run tests of producers and of the core.

**Symptom.** All replicas of a partition were cut off from the controllers and fenced. The operator deleted the topic and created it on other brokers. The old
leader then acknowledged 1,000 records, which were lost.

**Cause.** A leader that reaches its ISR and ELR is confirmed, because any successor is one of them. The leader of a new topic with the same name is not.

**Fix.** A broker that applies a fencing sends its fenced peers a `FencingNotice`, with the metadata offset and all fenced brokers. A receiver whose image is older ends its
leader epochs, and relays the notice to its own fenced peers. A broker that reaches a standby already fetched its fencing from there, even without a quorum.
A fencing takes up to 3 s, so a broker that applies a deletion also sends the topic's leaders among its peers a `DeletionNotice`, which is not relayed.

A later model-run test put the topic on three added brokers, which shared no partition with any other broker, and so had no link to one. They acknowledged 100 of 100 writes.
`FencingDialer` now sends the notice to fenced brokers that are not peers, on a connection of its own that failure detection does not observe. Three active brokers
send it at the fencing, and the next three after each setup timeout (1.05 s). Queries from brokers without a quorum were rejected, because all brokers would dial throughout a controller outage.

Stopping as soon as a peer reaches a quorum was rejected. Controllers that are cut off from most of the fleet fence nobody, so that would have stopped healthy leaders.

**What remains impossible.** Take two runs. In the first, every node but the partition's replicas has crashed, and promise 5 requires that the leader acknowledges
writes indefinitely. In the second, those nodes run behind a cut, and create the topic again. The replicas receive the same messages in both, so they acknowledge in both.
The same holds while a notice is on its way: if only one of 400 active brokers reaches the replicas and is not their peer, it dials within 140 s. Only the other side could act:

| Option | Why not |
|---|---|
| A lease | It ends promise 5 |
| Refuse the name until an old replica has confirmed the deletion | Deleting and creating a topic is how an operator gives up replicas that are gone. The records would still be lost, with the deleted topic |

The second objection was wrong: a client that has seen the new topic takes the acknowledgement as one for that topic. The name is now [reserved](../handover.md), with an override.

**Later cases.** A model-run test found two more cases, in each of which 40 of 40 acknowledged writes were lost. The reservation covers both, and a sole replica that resumes from a suspension.

- A notice is discarded if its sender was added during the cut, because `Hello.isAcceptable` also keeps out the brokers of a restored copy.
- Brokers that were unregistered during the cut get no notice, because no image has their addresses. They would have to ask the other brokers.

**Cost.** A partition whose replicas have all been fenced stops serving once they learn of it, even if the controllers fail afterwards. One message for each link to a fenced broker, at each fencing, and one for each link to a leader of a deleted topic.
About three connection attempts per second to each fenced broker until it returns or is unregistered, and at most 8 per setup timeout from one broker. None while no broker is fenced.

**Test.** `FencedIsrTest`, `HandoverTest` and `TopicRecreationTest`.
