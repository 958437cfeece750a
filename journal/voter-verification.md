# Voters with empty, old or damaged disks

The election rules, stable entries and reserved epochs of this entry were later [replaced](witness-quorum.md).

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
| Genesis | All voters, none with a cluster id or an entry, and [an empty broker](#a-second-genesis) | 300 ms after each voter's start |
| Verified majority | m verified voters, or the only voter | None |
| Supermajority | m + max(1, k) voters in any state, where k of them have lost data | None if all voters and witnesses answer. Otherwise 300 ms, and also until 2 s after the candidate's start unless all witnesses but one have reported |
| Witnessed majority | m voters that are not known to have lost data, and all witnesses but one (at least a majority) | 300 ms from when that holds |
| Witnessed majority, all voters | Every voter in any state, and a majority of the witnesses, or all of them in any state | As for a supermajority |

The witnesses are the unfenced brokers in the candidate's applied state. Any broker that reports an entry that the candidate lacks
vetoes the last three rules. With no unfenced broker, one broker's report takes the place of the witnesses; all voters together
need none. The 2 s cover a running broker's reconnection, which takes up to 1.6 s, or longer if its connection timeout has doubled.

A winner by one of the last three rules commits with as many voters, in any state, as its rule needed, until m verified voters have synced its first entry.
Any leader resigns if a majority in any state has synced an entry and nothing commits for 300 ms: a voter that the commit needs
may have a stalled disk, and a witnessed election can do without it.

**No epoch is won twice.** Each epoch belongs to one voter, so only a candidate that forgot its own victory could repeat it. A voter
grants only epochs above its own, and under the second and third rules at least one voter of the earlier election remembers it. A
witnessed majority may have no such voter. So its epoch lies 1,000 above any that its voters or witnesses know, and the witnesses
store it before any voter hears of it ([reserved epochs](#reserved-epochs)). This assumes that fewer than 1,000 epochs went by without an entry reaching a witness, and that the
witness majorities of two such elections overlap.

## What is survived

A disk fault is a wipe, a rollback, or damage to synced data. It lasts until that voter is verified again.

| Situation | Outcome |
|---|---|
| Any crashes and power cuts, with intact disks | Nothing is lost. A leader needs 4 of 5 or 3 of 3 voters, or a majority with verified voters or witnesses. |
| Any disk faults while m voters stay up and verified | Nothing is lost. |
| One disk fault at a time, election without witnesses | Nothing is lost. |
| Two disk faults of five, and all five vote | Nothing is lost (by argument, not tested without witnesses). |
| One wipe or damage, with any election | Nothing is lost. A bare majority that includes that voter elects nobody. |
| One rollback, with a witnessed election | An entry survives if two witnesses hold it, or any broker that reports. Another can be dropped, but no broker has acted on it. Its holders halt. |
| More disk faults than those | An entry survives if a broker that holds it reports before the election ends. The quorum then has no leader until a voter with that entry returns. |
| A witnessed election after a rollback, while the old leader still runs behind a partition | Brokers that reported refuse the old leader's further entries, so at most one witness can receive them. |
| The only voter's disk is damaged | It refuses to start and leaves the damaged files as they are. |
| Every voter is wiped | They elect nobody until the operator restores them from a broker, and the brokers keep serving. |

The active controller answers an admin request only when the heartbeats of two unfenced brokers show the result (`WitnessBarrier`).
The three lowest unfenced brokers send a heartbeat on every change, so the answer does not wait for a periodic one. A broker whose
metadata was wiped or damaged can only veto until it has registered again. One that was rolled back still counts, and can hide an
entry in that way. `docs/guarantees.md` states the remaining loss exactly.

A node that holds a lost entry halts: when it meets the new leader's entry at that offset, a snapshot whose epoch history lacks the
entry, or (a broker) a shorter log of a later epoch. If only brokers hold committed metadata, the operator copies the `metadata`
directory of the most current stopped broker into each emptied controller. Deleting a broker's `metadata` directory is no remedy for that:
the broker keeps its cluster id in a separate file, and in the same cluster it deletes the logs of every topic that the controllers do not know.

`RandomFaultTest` checks the first and third rows. `VerificationTest` checks the seventh with faults on all disks but one.

With the simulator's profile `CONTROLLERS`, seeds 20,001 to 24,000 had no failure under these rules, and two of them ended on the remaining
loss (`ControllerRollbackLimit`). Its takeover limit was then widened from 1 s to 2 s for elections in which a faulty controller takes part;
[repeated-elections.md](repeated-elections.md) restores it, and shortens the waits that this page describes.

## Bugs found

A review found the first three, and `WitnessTest` failed on each before its fix.

- A wiped broker counted as a witness.
- A witness accepted entries from the old leader after it had reported. It now fetches only from a controller that has committed in
  the epoch that it stored, and it tells all voters that epoch, so that a failed candidate cannot block it for ever.
- A snapshot, or a quorum log that was still shorter, hid a lost entry from its holder.

Others:

- A supermajority waited 300 ms at most, and none if all voted, while a broker needs up to 1.6 s to reconnect after a power cut. So
  rolled-back voters won before any broker could veto. Found by `ControllerDiskFaultTest`. The fix costs 2 s when controllers restart
  without brokers.
- A majority of witnesses does not intersect the one broker that had acknowledged a change. Seeds 5996 and 6432 of the simulator
  at cfc5b68 drew attention to the rule. The fix leaves entries that fewer than two witnesses hold exposed, so such runs can still occur.
- A witness's promised epoch was ignored if it arrived during the vote, and that broker never received metadata again. Found by the simulator.
- A voter with a stalled disk granted pre-votes, so the candidate counted on a supermajority that never voted or never committed. Found
  by the simulator. A voter now refuses while a write is older than 150 ms.
- Voters with longer logs that reached no majority ended the healthy candidacy again and again, inside its 300 ms wait. Found by the
  simulator. A candidate with a majority now yields to each of them once.
- With every node up, two of three voters and most brokers without data, no leader was ever elected. Found by seed 2152 of
  `RandomFaultTest`.
- With one follower restarted and the other's disk stalled, the leader neither committed nor resigned. Found by the simulator.
- A broker without its `metadata` directory could join another cluster and delete its logs. Found by review.

## Stable entries

A witnessed election can drop an entry that fewer than two witnesses hold, and the next section shows that this cannot be avoided. At first the
one broker that held the entry acted on it, so one rollback could lose acknowledged records. The simulator ended 54 of 102,400 runs there.

Now no broker applies an entry before it is stable: m + 1 voters have synced it, or two witnesses of the state before it. The voters
compute the stable offset and push it to the observers. With m + 1 voters running this overlaps the broker's own sync; with a bare majority it adds one round
trip after that sync. Voters store the offset and snapshot only below it, so that a restart does not need the witnesses of old states.

- **Rejected: gating in replication,** by acknowledging nothing under a new epoch or a smaller ISR until a follower has applied the entry. The
  leader would still have written batches in an epoch that the new history gives to another broker, taught that epoch to its followers, deleted logs and issued
  producer ids. It also has nothing to offer a partition with one replica.
- **A candidate checks the witnesses of every prefix of its log that may be committed.** Its applied state can lack an unfencing, after which
  two brokers that it does not ask could have made an entry stable. Prefixes below the end of a witness's log are skipped.
- **Wrong guess: the unfenced brokers are enough.** After a power cut each returning broker is fenced by its own registration, until the only witness
  is the broker that stays down. With fewer than two unfenced brokers, all registered ones now count. Found by `ControllerDiskFaultTest`.
- **Only a voter that knows a leader counts witnesses.** Two restarted voters of the dropped history otherwise made it stable with the help of
  brokers whose faulty disks had forgotten their promise. Found by the simulator's `METADATA_FORK`, which stages the case, in 1 of 400 seeds.
  That was not enough: such a voter knows the new leader for a moment before it halts (seed 3004584 at bc44189, once its election could finish). Its
  committed log must now end in that leader's epoch, and a wiped broker counts only once it has registered again.
- **A dropped entry no longer vetoes.** Its holder had promised a failed candidate's epoch, so it fetched nothing, never halted, and blocked every election. Found the same way.

An answered registration or ISR change could be dropped too, and at first the broker repeated each on a timer until it had applied it. The controller now
answers them once they are stable (`StabilityBarrier`), so the ordinary repetition of unanswered requests covers the case.

The simulator continues after such an election (`MetadataForks`), repairs the halted nodes as the documents say, and checks all records.

A later run of 18,000 seeds showed that the last point was incomplete. The veto lapsed only once the candidate knew of a *commit* in a later epoch. If the
winner had only appended, its log could not pass the veto, and the logs with the dropped entry could not win against it: 5 seeds never had a leader
again. Now any entry of a later epoch ends the veto.

## Reserved epochs

The skip of 1,000 epochs broke its own assumption. Voters learned of the skipped-to epoch at the same time as the witnesses, so a verified majority could win
it, or the next one, although no witness had stored it. In seed 3022420 at bc44189, such a leader of epoch 2010 was forgotten by a rollback, a witnessed election
chose 2009, and the old leader's log could then have won against committed entries.

Now a candidate first has the witnesses store the epoch as a reservation, which binds them to nothing and reaches no other voter as an epoch. Only then does it
ask for votes, on the connections that it had when it reserved. A repeated election whose witnesses do not answer in 60 ms skips nothing.

The extra round threatened the one-second bound. These are seeds of `TakeoverTimeTest` that took 1 s or more (simulated):

| Design | Slow seeds | Slowest |
|---|---|---|
| Reserve during the pre-vote | About 1 in 15: simultaneous candidates outbid each other | Over 2 s |
| Reserve after it, and let a higher reservation invalidate the vote | 41 of 5,000 | 1,515 ms |
| Reserve again on each new connection instead | 6 of 12,000 | 1,044 ms |
| The same, with more pre-votes to postpone the other voters | 6 of 12,000 | 1,112 ms |
| Without those, and a failed candidate's pre-vote no longer ends another's candidacy (chosen) | 0 of 12,000 | 985 ms |

## A second genesis

In seed 12881370 at d28c662 the voters were 101, 104 and 105, while every configuration still listed 101 to 103. Those three held a dropped entry and were
emptied together. They created a cluster 0.5 s later, and a broker that had lost its metadata halted on the new id.

| Option | Why not, or why |
|---|---|
| Wait 2 s to be contacted | After a power cut, brokers may boot a minute after the controllers. It also delays every new cluster. |
| Brokers ignore a foreign quorum instead of halting | Controller 101 would stay in the wrong cluster, and a broker with a wrong disk would hang without an error. |
| A removed voter never creates a cluster | An empty disk does not know that it was removed. |
| Erase a cluster that has no broker yet when another one appears | A node that deletes its own log is a worse hazard than the one that it cures. |
| Require an empty broker, and let any node with a cluster id veto (chosen) | It holds under any partition or boot order unless a broker is empty too. For that case each voter first waits 300 ms for a veto. |

A controller now reports ready while only the first broker is missing, so that a deployment can still start its brokers after its controllers.

## Why an entry can be dropped

Take three voters. In one history the leader and one broker are dead, and the other two voters restart with intact disks: they must
elect a leader. In another, the leader and that broker run behind a partition and hold one more entry, which a rolled-back voter
has forgotten. The two voters and the other brokers see the same in both. Only waiting for every broker would tell them apart.
If no broker holds the entry, not even that would.

## Options rejected

These were rejected by counterexample, not built.

- **Verify by a round of heartbeats.** A votes for candidate C, forgets it, and is verified by leader L. Then D votes for C, which wins
  with C, A and D, while L commits with L, A and E. A barrier in the log prevents this: D has stored it and C has not, so D refuses.
  Incarnation numbers attached to votes would also work, but a disk that can roll back cannot order them.
- **Commit with a plain majority after a supermajority election.** The same forgotten vote breaks it, so the first commit needs the
  larger quorum too.
- **A random epoch after a witnessed election.** It makes a repetition unlikely, but the epoch can fall below the forgotten one, whose
  entries would then overwrite committed ones.
- **Apply an entry only when most brokers have synced it.** A majority of witnesses would then suffice, and no broker could act on an
  entry that can be lost. But every failover would wait for a second round, and the entry that fences most brokers could never apply.
  The price of the chosen rule is that a bare, restarted majority tolerates one missing broker only.
- **Elect as soon as a majority of witnesses has answered.** The one broker with the last entry may be a moment behind the others.
  The wait makes this failover take about 0.3 s after a crash and 0.6 to 0.8 s after silence (simulated).
