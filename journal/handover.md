# Handing over a partition or a topic name

## Problem

A deposed leader is harmless only because its successor is one of the replicas that it needs. Two operations chose a successor from outside:
[an operator's election](bugs/two-leaders-after-operator-election.md), and [the reuse of a name](bugs/fenced-leader-of-recreated-topic.md). Model-run tests lost writes
to a recreated topic in 10 of 10 rounds with a cut, and in 13 of 16 with a suspended sole replica.

## Options

Only the last was built. The others were rejected by argument or by the model.

| Option | Result |
|---|---|
| More notices to the old leader | None crosses a complete cut |
| A lease, or a metadata barrier after a pause | Depends on clocks, and a lease stops healthy leaders during a controller outage |
| A refused connection proves a crash | A firewall also refuses connections |
| Fencing, unregistration or a replacement on another machine is proof | `spec/handover.pml` finds a violation for each |
| Any replica with current metadata is proof | Violation: the leader does not need a replica outside its ISR and ELR |
| Wait for every replica | Safe, but one dead broker would need an operator |
| Reserve only the latest 1,000 deletions | Either forgets a reservation, or refuses all names while one broker is dead |
| **Wait for one member of the ISR or ELR, or for the operator's statement** | Passes: 7.8 million states, and 8.1 million for a coordinator |

## Design

A deletion stores the distinct member sets of its partitions. The active controller releases the name at the heartbeat check that already delayed a creation,
so the only new cost is one metadata entry. Blocked reservations have no bound, but each is about as small as the topic that it replaces.

The image also remembers a process whose registration was removed or replaced. Without that, an empty broker on a new machine would vouch for its predecessor.
The statement ends when the broker registers or is unfenced; a permanent one fails in the model.

The first model failed for the chosen rule: a replaced process followed a leader that had already added its replacement. The code excludes that, because a link
with an older broker epoch is refused (`Hello.isAcceptable`). The rule depends on that check, and the model now has it.

## Limits

- A process with its predecessor's directory id or address counts as a restart. A copied disk, or a host name that moves while the old machine runs, breaks that.
  Requiring both would need an operator after every replaced disk and every changed pod address.
- A cleanly stopped sole replica needs the statement too, because the metadata does not record that a shutdown has completed.
- Level 5 stores none of this, so it waits only for unfenced brokers.
