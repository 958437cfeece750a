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
so the only new cost is one metadata entry. Blocked reservations count toward the metadata limit, so they end the creation of topics before they fill a heap.

The image also remembers a process whose registration was removed or replaced. Without that, an empty broker on a new machine would vouch for its predecessor.
The statement ends when the broker registers or is unfenced; a permanent one fails in the model.

The first model failed for the chosen rule: a replaced process followed a leader that had already added its replacement. The code excludes that, because a link
with an older broker epoch is refused (`Hello.isAcceptable`). The rule depends on that check, and the model now has it.

## Copies of a broker

The first version took a process with its predecessor's directory id *or* address for a restart. In the simulator a copy of a cut-off broker's disk then vouched for
its original: for a name, for `recover`, and, which had been overlooked, for the ordinary election of a sole replica.

| Option | Result |
|---|---|
| Refuse such a registration | An operator after every crash of a container whose address changes |
| Treat a copy as an empty disk | Elections would stop waiting for what may be the only complete log |
| Compare machine ids | Cloned machines share one, and containers have none |
| **Detach the predecessor unless it provably ended, and count it wherever its successor is an unverified member** | Passes with `-DCOPY`; the old rule fails |

The proof already existed: a final WAL position comes from a clean shutdown, or from the same kernel's memory under the directory's lock. The cost is one
`confirm-stopped` before `recover` after a disk was replaced, and after all members of a partition have lost power and changed their addresses.

## Copies at the same address

A process with both its predecessor's address and a current copy of its disk counted as a restart. In the simulator, one such copy let `recover`, an election
after an unregistration, and the reuse of a name go ahead while the original ISR could still commit.

From level 7 the image records a restart that has no proof. Such a member suffices only once no other member is fenced or unregistered without a confirmation.
An automatic election waits for those anyway, so a cluster that has lost power recovers as before. `recover` after a power loss now needs `confirm-stopped` first.
The model passes with `-DSAME_ADDRESS`, and fails with the old rule. An election by commit bound is exempt, because no leader commits while a bound is recorded.
So is `partition.recovery.wait.ms`, which could otherwise never act.

**What remains is indistinguishable.** Take two runs. In one, every member of an ISR loses power and boots. In the other they are cut off, and block-level copies boot
under their addresses. The controllers and the new processes see the same bytes in both, and must elect in the first. The originals see what they would see in
a controller outage, in which they must keep acknowledging. The same holds if some of the new processes have empty disks, or new addresses.

| Further evidence | Why not |
|---|---|
| A hardware or machine id | After a power loss, volumes and host names may return on other machines, so a changed id cannot stop the election |
| The inode or birth time of a file | A block-level copy keeps both, and some file systems change them at a mount |

Level 9 uses them after all, with [the identifiers of the devices](disk-fingerprints.md), which narrows that case.

## Limits

- A cleanly stopped sole replica needs the statement too, because the metadata does not record that a shutdown has completed.
- Level 5 stores none of this, so it waits only for unfenced brokers. A model-run test deleted a topic there during a cut, raised the level, and lost 20 of 20 writes to its successor.
  The raise now needs every registered broker to have applied all deletions. A broker that was unregistered at level 5 has left no trace to wait for.
  Release 0.7.0 [no longer runs at that level](dropping-level-5.md).
