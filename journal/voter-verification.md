# Voters with empty, old or damaged disks

## Problem

Raft assumes that a voter remembers its votes and entries. With three voters, an entry on A and B is lost if B comes back without it
and elects C. An empty or damaged disk can be recognized, but a restored image cannot. Distrusting every restart is safe, yet then
a cluster never recovers from a power cut.

## The rule

Each process starts **unverified**. If its disk is empty or damaged, it is also known to have **lost data**, which it stores until
it is verified. Below, m is the majority: 2 of 3, or 3 of 5.

**Verification** (`Verification`, `Leadership`). When the leader connects to an unverified voter, it appends an empty entry, the
barrier. The voter is verified when the barrier has committed and the voter has synced it. Until then it counts toward no commit,
check-quorum or leadership confirmation.

**Elections** (`VoteTally`). A candidate wins by the first of these that holds:

| Rule | Votes | Wait |
|---|---|---|
| Genesis | All voters, none with a cluster id or an entry | None |
| Verified majority | m verified voters, or the only voter | None |
| Supermajority | m + max(1, k) voters in any state, where k of them have lost data | None if all vote, otherwise 300 ms |
| Witnessed majority | m voters in any state, and a majority of the witnesses | 300 ms from when that holds |

The witnesses are the unfenced brokers in the candidate's applied state. Any broker that reports an entry that the candidate lacks
vetoes the last two rules. All witnesses must report if the majority depends on a voter that has lost data, unless every voter
votes. With no unfenced broker, it takes one broker's report or every voter.

A winner by one of the last two rules commits with as many voters, in any state, as its rule needed, until m voters are verified.

**No epoch is won twice.** Each epoch belongs to one voter, so only a candidate that forgot its own victory could repeat it. A voter
grants only epochs above its own, and under the second and third rules at least one voter of the earlier election remembers it. A
witnessed majority may have no such voter. So its epoch lies 1,000 above any that its voters or witnesses know, and the witnesses
store it before they answer. This assumes that fewer than 1,000 epochs went by without an entry reaching a witness, and that the
witness majorities of two such elections overlap.

## What is survived

A disk fault is a wipe, a rollback, or damage to synced data. It lasts until that voter is verified again.

| Situation | Outcome |
|---|---|
| Any crashes and power cuts, with intact disks | Nothing is lost. A leader needs 4 of 5 or 3 of 3 voters, or a majority with verified voters or witnesses. |
| Any disk faults while m voters stay up and verified | Nothing is lost. |
| One disk fault at a time, election without witnesses | Nothing is lost. |
| Two disk faults of five, and all five vote | Nothing is lost (by argument, not tested without witnesses). |
| More disk faults than those, or any with a witnessed election | An entry survives if a broker that holds it reports before the election ends. The quorum then has no leader until a voter with that entry returns. An entry that no reporting broker holds can be lost. |
| A witnessed election after a disk fault, while the old leader still runs behind a partition | Brokers that reported refuse the old leader's further entries. An entry that only a broker behind the same partition holds can be lost, and its holders then halt. |
| The only voter's disk is damaged | It refuses to start and leaves the damaged files as they are. |
| Every voter is wiped | They form a new cluster, and the brokers halt with both cluster ids. |

A broker acknowledges an admin request only after it has synced and applied the result, so an acknowledged change is always on at
least one broker. A broker whose metadata was wiped or damaged can only veto until it has registered again. One that was rolled back
still counts, and can hide an entry in that way.

A node that holds a lost entry halts: when it meets the new leader's entry at that offset, a snapshot whose epoch history lacks the
entry, or (a broker) a shorter log of a later epoch. If only brokers hold committed metadata, the operator copies the `metadata`
directory of the most current stopped broker into each emptied controller. Deleting a broker's `metadata` directory is no remedy:
the broker then deletes the logs of every topic that the controllers do not know.

`RandomFaultTest` checks the first and third rows. `VerificationTest` checks the fifth with faults on all disks but one.

## Bugs found

A review found the first three, and `WitnessTest` failed on each before its fix.

- A wiped broker counted as a witness.
- A witness accepted entries from the old leader after it had reported. It now fetches only from a controller that has committed in
  the epoch that it stored, and it tells all voters that epoch, so that a failed candidate cannot block it for ever.
- A snapshot, or a quorum log that was still shorter, hid a lost entry from its holder.
- Open: a supermajority waits 300 ms at most, and a broker needs up to 500 ms to notice a dead connection after a power cut. So four
  rolled-back voters of five can win before any broker vetoes. Found by `ControllerDiskFaultTest`.

## Why one case remains

Take three voters. In one history the leader and one broker are dead, and the other two voters restart with intact disks: they must
elect a leader. In another, the leader and that broker run behind a partition and hold one more entry, which a rolled-back voter
has forgotten. The two voters and the other brokers see the same in both. Only waiting for every broker would tell them apart.

## Options rejected

These were rejected by counterexample, not built.

- **Verify by a round of heartbeats.** A votes for candidate C, forgets it, and is verified by leader L. Then D votes for C, which wins
  with C, A and D, while L commits with L, A and E. A barrier in the log prevents this: D has stored it and C has not, so D refuses.
  Incarnation numbers attached to votes would also work, but a disk that can roll back cannot order them.
- **Commit with a plain majority after a supermajority election.** The same forgotten vote breaks it, so the first commit needs the
  larger quorum too.
- **A random epoch after a witnessed election.** It makes a repetition unlikely, but the epoch can fall below the forgotten one, whose
  entries would then overwrite committed ones.
- **Elect as soon as a majority of witnesses has answered.** The one broker with the last entry may be a moment behind the others.
  The wait makes this failover take about 0.3 s after a crash and 0.6 to 0.8 s after silence (simulated).
