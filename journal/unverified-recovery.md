# Electing a leader after every candidate has restarted

## Problem

A restarted replica may have an empty disk, which its directory id reveals, or an old copy of its disk, which looks
intact. After a power cut all candidates have restarted. The partition must come back promptly, also with one broker
missing, and must not elect a log that lacks an acknowledged record which another disk still has.

Brokers also do not fail at one instant. The first to be fenced leaves an ISR that is still large enough to commit,
so by KIP-966 it is no longer eligible, although its leader may have been dead already.

## The states of a replica

| Masks | Meaning |
|---|---|
| ISR | Has every committed record. |
| ELR | Left while the ISR was below the minimum, so it has every committed record. Same process since. |
| ELR and unverified | The same, but restarted: complete unless its disk was rolled back unnoticed. |
| unverified only ("former member") | Left an ISR that could go on committing. Complete only if it did not. |
| none | Behind, or known to be wiped or rolled back. |

A former member is forgotten 2 to 4 s later, once all ISR members report that they have applied its removal. The same
batch records their WAL positions, so from then on a rollback that loses a record of the former member is detected.
A broker that registers with a new directory id, or below its recorded WAL position, leaves all masks. Positions are
recorded every 2 s and at each fencing.

## The rule

A remaining ISR member is elected in the batch that fences the leader. With an empty ISR the controller asks every
active replica, candidate or not, for (caught-up epoch, end offset, damaged). An undamaged ELR member that has not
restarted is elected at once. Otherwise the best undamaged log is elected if

1. an undamaged restarted ELR member has answered, and either all candidates or two undamaged ones have; or
2. all candidates have answered, only former members among them are undamaged, and no damaged log is ahead.

If a replica is missing, the election first waits 2 s for it.

## What it survives

"Survives" means that no leader lacks an acknowledged record that an intact disk holds.

| Disk faults | Result |
|---|---|
| None | Survives, and recovers once all candidates or two of them (one from the ELR) are back. |
| Any number of wipes, and rollbacks below the recorded position | Survives. If every candidate was hit, the partition stays without a leader. |
| Any number of rollbacks of any age, and all replicas answer within the wait | Survives. |
| Rollbacks to a state newer than the recorded position on every answering replica that had the record, while an intact one stays down beyond the wait | **Can lose the record.** |

The last row needs a disk image from about the final 2 s before the failure (the final 100 ms if the controllers
outlived the broker). Closing it would mean waiting for all replicas, and one machine often fails to boot.

`ElectionSafetyTest` checks all four rows on random histories with one to five replicas, and expects a loss in the last.
Its first two event distributions found none in 2,000 histories, so the passing rows meant little. Events are now
compound, rollbacks are shorter, and recovery is tried after each event.

The last row needs only one disk fault if the second answer comes from a former member, which may lack the record without any
fault. That case is open. See the first option below.

## When no election is possible

- **UnregisterBroker** declares a fenced broker's disk lost, so elections stop waiting for it. It is refused for a running broker.
- **ElectLeaders of type UNCLEAN** is refused, with the reason, while a registered replica is not active or a candidate remains.
  Otherwise it makes all replicas former members, so the ordinary rule elects the best log once all have answered.
- Open: neither helps if the remaining candidates, or the best log, are damaged.

## Options considered

- **Removal in two steps (not built, cost not measured).** A power cut just after a follower's fencing looks the same as a commit
  without that follower plus a rollback, unless a third disk records that commits resumed. So the fencing would move the follower to
  the ELR, the leader would commit nothing until its own proposal has cleared the ELR, and only ELR members would count as two
  candidates. This closes the single-fault case, and adds one metadata commit to every failover.
- **One unverified mask, disjoint from the ELR.** With `min.insync.replicas=1`, two followers that left just before
  the leader committed alone would count as "two candidates" and lose records with no disk fault. One of the two must
  come from the ELR, so the masks overlap.
- **No former members, only asking all replicas.** Killing three brokers a few milliseconds apart then leaves two
  candidates, and if one of those stays down the partition does too.
- **Electing a verified ELR member without asking,** as the first version did. It may be rebuilding a damaged log, and
  would then hold the leadership without serving. Asking costs one round trip and one commit, on a partition that was
  below its min ISR anyway.
- **A per-broker "damaged" flag until it has caught up.** One flipped bit would disqualify all of the broker's logs.
  Known rollbacks are applied to the masks once, and damage is reported per log.
- **Electing a lone candidate whose recorded position is later than the partition's last possible commit.** This is
  sound, but needs one more bit per replica, and helps only when two other replicas were already down. Not built: a
  lone candidate waits for a second one unless the others are known to be lost.

## Bugs found

- A partition that was created with one active replica had no other candidate, so one wiped disk left it without a
  leader for good. Its other replicas now start in the ELR. Found by the whole-cluster simulation.
