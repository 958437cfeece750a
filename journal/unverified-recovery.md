# Electing a leader after every candidate has restarted

The rule and the 2 s wait below were replaced: see [recovery-on-proof.md](recovery-on-proof.md).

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
| ELR | Left the ISR, and nothing has committed since. Same process since. |
| ELR and unverified | The same, but restarted: complete unless its disk was rolled back unnoticed. |
| unverified only ("former member") | Was in the ISR or ELR when the leader was allowed to commit without it. |
| none | Behind, or known to be wiped or rolled back. |

Removal takes two steps. The controller moves a fenced member to the ELR, and a leader commits nothing while the ELR is not
empty. The leader then proposes its ISR, which turns the ELR into former members. After a power cut no leader does, so all
replicas end in the ELR, in whichever order they are fenced. A leader that drops a follower itself needs only the second step.
This departs from KIP-966, where the ELR exists only below the min ISR, and it makes the clearing of the ELR on a change of
the minimum unnecessary.

A former member is forgotten 2 to 4 s later, once all ISR members report that they have applied its removal. The same
batch records their WAL positions, so from then on a rollback that loses a record of the former member is detected.
A broker that registers with a new directory id, or below its recorded WAL position, leaves all masks. Positions are
recorded every 2 s and at each fencing.

## The rule

A remaining ISR member is elected in the batch that fences the leader. With an empty ISR the controller asks every
active replica, candidate or not, for (caught-up epoch, end offset, damaged). A replica answers once that state is synced.
An undamaged ELR member that has not restarted is elected at once. Otherwise the best undamaged log is elected if

1. two undamaged ELR members have answered; or
2. one has, and so have all other ELR members and all former members.

If a replica is missing, the election first waits 2 s for it, and up to 30 s while its broker sends heartbeats that report no stall.
The fixed 2 s lost records after two recent rollbacks although the intact broker ran (seed 1064032 at 5e072ef).

## What it survives

"Survives" means that no leader lacks an acknowledged record that an intact disk holds.

| Disk faults | Result |
|---|---|
| None | Survives, and recovers once all candidates or two ELR members are back. |
| Any number of wipes, and rollbacks below the recorded position | Survives. If every ELR member was hit, the partition stays without a leader. |
| The same, and one rollback of any age, whatever is down | Survives. |
| Any number of rollbacks of any age, and all replicas answer within the wait | Survives. |
| Two rollbacks to a state newer than the recorded position, while the intact replica stays down beyond the wait | **Can lose the record.** |

The last row needs two disk images from about the final 2 s before the failure (the final 100 ms if the controllers
outlived the brokers). Closing it would mean waiting for all replicas, and one machine often fails to boot. The intact
replica refuses to truncate below its stored high watermark when it returns.

`ElectionSafetyTest` checks all five rows on random histories with one to five replicas, and expects a loss in the last.
Its first two event distributions found none in 2,000 histories, so the passing rows meant little. Events are now
compound, rollbacks are shorter, and recovery is tried after each event. In the seeded simulator, `RECENT_ROLLBACK` stages
the third row. Its first version let the old rule (the mutant `second-eligible-answer`) pass 150 seeds, and the present one has not
been shown to catch it. The model and `BrokerDiskFaultTest` cover that case.

## When no election is possible

- **UnregisterBroker** declares a fenced broker's disk lost, so elections stop waiting for it. It is refused for a running broker.
- **ElectLeaders of type UNCLEAN** elects the best log, damaged or not, and is refused until every registered replica has answered.
  The leader becomes the only candidate, which is what lets it serve a log that has lost its tail. The first version only made all
  replicas candidates again, so it reported success before any election and could not elect a damaged log.
- Open: a best log with an unreadable range leads, but followers that need the range cannot catch up.

## Options considered

- **Counting a former member as the second answer,** as the first version did. It needs no confirmation, so failovers took one
  metadata commit less. It lost records with one disk fault: see the bugs below.
- **Letting the replicas testify** to the last ISR under which they synced. A rollback removes that testimony with the records. A
  power cut just after a fencing then looks the same as a commit without the fenced replica plus a rollback, unless a third disk
  records that commits resumed. Only the metadata log can.
- **Confirming only when a write waits.** Idle partitions would keep more candidates, but their first write could then need a controller
  majority long after the fencing, although their ISR is healthy.
- **Electing among former members when every ELR member is lost,** as the first version did. With the confirmation, a former member
  is one that the leader has gone on without, so that would be an unclean election. It is left to the operator.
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
- One replica that was rolled back by less than 2 s and a former member counted as two candidates, and their election lost records
  while the intact replica was down. Found by review. `DiskFailureTest` had a case that required exactly that election, with an intact
  disk; the controller cannot tell the two apart, so the case now requires the partition to wait.
- A partition whose candidates were all damaged had no way to a leader, not even an unclean election. Found by review.
- `OperatorToolsTest` failed once because the launcher did not restart a killed node. By its code, a child that was not reaped yet
  counted as exited while it waited, and as running when it chose the nodes to start. It now waits until the child is reaped.
- A replica answered with its log in memory. One that was catching up when all ISR members failed could tie with them, and win, on
  records or a caught-up epoch that it had not synced. A power loss would then have left an incomplete, undamaged ELR member, which uses up
  the one rollback that the rule tolerates. The answer now waits for the WAL sync. Found by `ReplicaInvariants` in 4 of 19,200 seeds
  (105644, 106286, 107276 and 108764 at 4eebcb0); no record was lost in them.
- Four more seeds (100217, 108306, 110082, 111288) flagged an ELR member whose repair was complete in memory but not synced. Until the
  answer waited for the sync, it could have been elected in that state. Now it cannot, and a restart finds it damaged, so the check exempts a
  replica outside the ISR while its synced log is damaged. With only that exemption applied, the first four seeds still fail.
  The first suspect for all eight, the two-step removal from the ELR, was not at fault.
