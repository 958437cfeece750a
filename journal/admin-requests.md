# Administrative requests across a controller failover

## Problem

A broker repeats a forwarded request when the controller fails before answering. If the first attempt committed,
a naive repeat reports "topic already exists" to the client that created it, or deletes a later topic of the same name.

## Design

No table of request ids is kept. Each request is made recognizable from the image.

- **Create.** The first plan was that the broker picks the topic id. But a repeat that arrives after someone deleted
  the topic would then bring the deleted id back with its epochs at 0, and storage and clients both assume that an
  id never returns. So the broker picks the high half, which identifies a repeat, and the controller the low half.
- **Delete, grow, configure.** The broker first sends an empty request, whose answer shows that its image is current.
  It then resolves names to ids and checks "unknown topic" and "not an increase" itself. The controller treats an
  absent id, or a count already reached, as success. The price is one more round trip, and that two concurrent
  deletions of a topic can both succeed.

Four admin clients looped over create, grow, configure, describe and delete on a real cluster of 3 controllers and
6 brokers, while the active controller was killed five times. All 481 cycles succeeded and read their own changes.

## Departures

- The design, like Kafka, clears the ELR on any change of the effective minimum ISR. That would leave a partition
  without a leader with no candidate. The ELR is cleared only where the ISR reaches the new minimum, which is
  exactly where the high watermark may advance; elsewhere its members still hold every committed record.
- A broker that cannot confirm that its image is current answers LEADER_NOT_AVAILABLE for a topic that it lacks,
  never UNKNOWN_TOPIC_OR_PARTITION.
- Automatic creation waits up to a second and returns the new topic in the same Metadata response.

## Found by the simulator

- A partition created while only one of its replicas was active had no ELR, so wiping that broker's disk left it
  without a candidate, although nothing had been committed. The inactive replicas now start in the ELR.
- Idempotence covers a repeat, but not a delayed first attempt: a copy of a creation that was held on an abandoned
  connection arrived after the client had been answered and had deleted the topic, and created it again. Only the
  transport to the controller can tell such a copy from a repeat.
