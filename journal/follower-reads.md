# Reads from followers

**Problem.** With three racks, two thirds of all consumer traffic crossed a rack boundary, because only leaders served Fetch. KIP-392 lets a leader name a replica
in the consumer's `client.rack`. The risk is a consumer that waits on a follower which no longer receives records, or that resets its position on a follower's word.

## When a follower serves

It has a started session with the leader of its image's epoch, is in the ISR of that image, and its log reaches the high watermark of the leader's last entry. A log without a
started session may predate an unclean election. The last condition is the leader's own statement, and catches a follower whose metadata is late.

A follower without a controller quorum also stops if it is isolated, or if an ISR member is silent, since that member may have been elected. Stopping whenever the quorum
is unreachable would be simpler, but each controller outage would then move all reads across racks.

## How it refuses

| Option | Outcome |
|---|---|
| `OFFSET_OUT_OF_RANGE`, as Kafka answers | Rejected. librdkafka resets its position unless the offset is above the reported high watermark |
| `NOT_LEADER_OR_FOLLOWER` | Used if the image names no other leader. KafkaJS keeps its selection after an error, for five minutes |
| No error, and the leader as the preferred replica | Chosen. A client that was redirected here follows this redirect by the same code |

KafkaJS also keeps the leader that it was sent back to. A former leader therefore redirects every consumer that has a rack. Limiting that to consumers without a leader epoch was [wrong](bugs/rack-consumer-stays-on-former-leader.md).

`UNKNOWN_LEADER_EPOCH` is replaced too: Java's `FetchCollector` retries it on the same broker without clearing the selection.

**Wrong at first: redirecting as soon as the link closes.** After a crash that names the dead leader. In one run KafkaJS then read nothing for 19 s. A follower now keeps its consumers
until the next epoch or the stall timeout, and waits for current metadata before it redirects.

## Consumers that cannot reach the follower

A stateless leader redirects such a consumer for ever, and it reads nothing. The leader therefore remembers the offset of each redirect by connection.
A consumer that returns with the same offset stays for 10 s, doubling up to 5 minutes. A rule based on the time since the redirect was rejected, because the lifetime of a selection is
a client setting, and so is the time that a failed connection takes.

## The high watermark

A follower used to learn it with the link's next frame, or within 50 ms. A session whose follower has consumers now sends it at once, which costs one more frame for
each commit under light load, and nothing for other partitions. The first version did so only after the follower's first Fetch. A scenario test then showed a redirected consumer
reading one record less than had been acknowledged, where `kcat -e` would have exited. The redirect itself now sends the high watermark.

## Left open

The balancer attributes a partition's reads to its leader, whichever replica served them.
