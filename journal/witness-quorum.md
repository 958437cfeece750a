# One quorum rule, with a small witness set

Times are simulated unless they are marked as real. This replaces the elections, stable entries and reserved epochs of
[voter-verification.md](voter-verification.md), and most of [repeated-elections.md](repeated-elections.md).

## Problem

An independent check of 0d59a36 stopped one of five controllers, failed a rack with two others and two of six brokers, and started the
first controller again. Three controllers with intact disks then elected nobody for 100 s, until a fourth started. The same happened for 40 s after a
power loss, with three controllers and seven of eight broker machines. `BareMajorityTest` stages both, and its seven cases all failed before a83d5b5.

A restarted controller may have a restored disk, so a bare majority asked the brokers whether an entry was missing. An entry counted as safe
("stable") once *any two* brokers held it, so the election had to ask *all but one*: 399 of 400. Absent brokers could be fenced only after that election.

That design also had two levels. An entry committed on a majority and became stable later, and a rollback could drop it in between. Each consequence got its own
mechanism: a stable offset, two barriers for responses, a rank that chose which brokers sync early, a no-op record that marked administrative batches, brokers that
discard entries, nodes that halt and need a repair, and a gap of 1,000 epochs with a reservation round. Seed 5980 of `RandomFaultTest` was a deadlock between two of them.

## Options

| Option | Result |
|---|---|
| No witnesses: a restarted bare majority elects, as in Raft | One rollback loses an acknowledged change. The model shows it with `PLAIN_MAJORITY`. Not built. |
| Keep both levels, and only bound the witnesses | Not built. It still needs the epoch gap, because a verified majority can win an epoch that no witness has seen. On paper I found two more gaps in that scheme: votes must be tied to the processes that existed before the reservation, and a reservation can be lost in a change of witnesses. |
| Send witnesses each position in parallel with the followers | Saves a round trip, but a leader that dies with an unreplicated entry leaves witnesses that refuse every survivor. The model shows it with `EARLY_POSITION`. Not built. |
| One rule for elections and commits (chosen) | Below. |

A quorum is one voter more than a majority, or a majority of voters together with witnesses: more than half of them for an election, and half for a commit. An election then
shares two nodes with every other quorum, also across one voter change (`QuorumRuleTest` enumerates that). One of the two remembers, so plain Raft's argument holds
under one rollback. No committed entry is dropped and no won epoch is forgotten, and all the mechanisms above are deleted, the epoch gap included. An election
now uses at most 10 epoch numbers, so 32 bits last for 200 million elections.

A witness stores an epoch and a position, no entries. While one voter more than a majority keeps up, commits do not involve it. An election
costs one state write on each of at most nine brokers. One or two voters need no witnesses, which removes the state of seed 5980. The harness has changed, so
that seed no longer has its old schedule; `VoterChangeTest.growsToTwoVotersWhileMostWitnessesHaveLostTheirData` stages the state, and its steps time out on 0d59a36.

### The price

A bare majority now needs most witnesses even if none of its members has restarted. Before, it would have had an active controller, and any two brokers
would have made its changes stable. Any scheme that survives a rollback has this trade: the fewer brokers a commit needs, the more an election must ask.

Milliseconds until 40 observers have applied the next entry, with 1 ms per hop and 1 to 2 ms per sync. Median and maximum of nine seeds, on the Raft module alone:

| Situation | 0d59a36 | With this rule |
|---|---|---|
| Five voters | 7.7, 8.0 | 7.7, 7.9 |
| Three of five voters | 8.1, 8.5 | 13.6, 14.1 |
| The leader of five crashes | 22.3, 22.6 | 23.0, 23.4 |
| The leader of three crashes | 22.3, 23.4 | 33.1, 33.9 |
| The leader of five loses power (until the commit) | 304, 322 | 320, 323 |
| The leader of three loses power (until the commit) | 318, 324 | 329, 332 |

A commit on a bare majority takes 5.5 ms longer. The witness's write replaces a file, which is two syncs, and the brokers' own sync now follows it instead of
being that write. An in-place write would save one sync. It is not built.

## Choosing the witnesses

`WitnessSelector` takes the largest set of up to nine in which no rack has half. Two first ideas were wrong, both found on paper:

- **Use the unfenced brokers.** After a power loss the returning brokers are fenced by their own registrations, while the dead ones are still unfenced. The set would
  move to the dead ones. A new witness therefore needs a recent heartbeat.
- **Always replace a fenced witness.** When racks stop one after another, the set ends in the last rack, and the cluster cannot restart without it. The limit per rack comes first.

The first version chose only in the 100 ms maintenance round. `FullControllerDiskTest` failed, because a new cluster served before it had witnesses. An unfencing now triggers the choice at once.

## Checks, and what they found

`spec/quorum.pml` has three voters, three witnesses and three epochs. With four epochs the search passed 35 million states and was stopped.

| Configuration | Result | States |
|---|---|---|
| One rollback of any node, to any earlier state | Safe | 9.2 million |
| One empty disk | Safe | 3.2 million |
| One rollback during a change of witnesses | Safe | 20.6 million |
| One voter and one rack stay down | An entry commits | 10.9 million |
| The same under the election rule of 0d59a36 | **No leader** | 94 |
| Two rollbacks, and four wrong rules | Violated, as expected | |

The model's first counterexample was an error in its own assertion: an entry of epoch 1 that commits in epoch 4 need not be in the log of a late winner of epoch 2.

- `GenesisTest` found that three wiped voters, whose empty logs name no witness, elected each other at once. Such a candidate now waits for brokers as long as it would for witnesses.
- `RandomFaultTest` used to disable witnessed elections after a disk fault, because they could lose entries. It now allows them, changes the witnesses at random, and rolls back witnesses too.
- `MetadataDurabilityMonitor` requires that whatever any node has applied survives one rollback. The exemptions for
  dropped entries are gone. My first version wanted four holders among four voters, where three suffice, and failed 11 of 200 seeds.
- `TakeoverMonitor` checks the one-second bound under broker and rack faults too. It failed 1 of its first 400 seeds: one stalled write made a candidate wait five times
  as long as the stall for a lost vote. That allowance now needs two slow votes in a row.

## Optimizations for one machine, removed

| Mechanism | Added | Removed | What it had saved ([metadata-spread.md](metadata-spread.md)) |
|---|---|---|---|
| `SyncPolicy`: only affected brokers sync an entry before they apply it | 9a75a21 | a83d5b5 | 4.7 ms of CPU per broker and failover, and 400 syncs on a shared disk |
| `DeferredTopic` and `TopicIdIndex`: other brokers' partitions are decoded when read | b602cf3 | 3cc172e1 | 3 to 7 ms per unaffected broker |

No failover waits for those brokers on separate machines. A fleet on one machine pays for the decoding again, which I have not measured. A broker that proposes the removal of a
peer now asks its controller to answer its fetch first. The simulator charges nothing for a send, so that gain is not measured either.

## Applying before the sync

At first every broker synced each entry before it applied it. On real machines (48 brokers at 70 to 89% CPU, 2881fd54) the failed broker's peers then applied its fencing 13 to 120 ms
after the commit, with 2 to 4 ms of CPU. The rest was the hand-off to the sync worker, and a sync beside the checkpoints. One returning broker also caused about 100 entries, each a sync on every broker.

The sync had two reasons, and both are gone. Brokers' logs were the witnesses' memory, and an acknowledgement promised a copy on two of them. A broker whose log is
behind its WAL was always safe, since it acts on nothing before it has fetched its new registration. So brokers now apply at once, and sync 200 ms of entries together. The monitor's check that
a broker has synced what it applies, and the mutant `observer-sync`, are deleted with that rule. What is given up: after a power loss of all nodes, the brokers cannot veto for the last 200 ms, which matters only
with two or more controller disk faults.

In the setting of the table above, the first row falls from 7.7 to 5.9 ms, and the second from 13.6 to 10.9 ms. The gain on separate machines is not measured yet.

Not built: delaying the *delivery* to brokers that an entry does not involve. A broker cannot know that the next entry will not involve it, and a controller sends an entry before it has decoded it.

## Results

Real processes at cc4029d4: five controllers and six brokers with 24 partitions, on a shared machine with a load average of 55 on 32 cores. One run, with each fault three times:

| Measure | Median, worst (ms) | Target |
|---|---|---|
| The active controller is killed, until the next change | 125, 165 | 100, missed |
| Of that, from the refused connection to the activation | 55, 87 (best 23) | |
| The active controller is paused, until the next change | 379, 383 | 500 |
| A fencing, from its commit until the last broker has applied it | 3, 6 | 20 for peers; the target is for 400 brokers under load |

`RandomFaultTest` passed seeds 200 to 9,999, in three ranges on three builds during this work. The whole-cluster simulator passed 200 small seeds, and 120 of the `DISK` profile, with the final sync rule,
and 12 large ones. `TakeoverMonitor` counts any active controller as serving, so only `WitnessTest` checks a leader that cannot reach its witnesses.

| Mutant | First failing seed | Check |
|---|---|---|
| `raft-witness-commit`, `raft-witness-sync`, `raft-leader-sync`, `raft-follower-sync` | 1 | `MetadataDurabilityMonitor`: one rollback could lose it |
| `raft-witness`, `raft-current-epoch-commit` (profile `ALL`) | 1, 2 | `MetadataDurabilityMonitor`: a voter that lacks it could be elected |
| `raft-all-witnesses`, `raft-snapshot-voters` (`ALL`) | 12, 1 | `TakeoverMonitor` |
| `raft-vote-log-comparison` | 6 | An unjustified halt |
| `raft-unverified-voter` (`ALL`) | 65 | `MetadataAgreementChecker` |

These ran before brokers applied entries ahead of their sync. `observer-stable` and `raft-voter-change-stability` are deleted with their rules, as is `VoterChangeMonitor`.
