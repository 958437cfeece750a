# Recovering lost metadata

**Problem.** The procedure for lost metadata deleted every broker's metadata log, and elections then inferred what might have been lost. Each rule needed another, and
[one lost move](bugs/lost-move-empties-partition.md) could not be inferred at all: only the operator knows every broker.

| Option | Result |
|---|---|
| More inference in elections | Cannot find a move whose removed replicas were all down |
| Copy the latest broker's metadata log to the controllers | Brokers act on an entry up to 200 ms before they sync it, so that log's ISRs can be outdated too. It cannot merge two histories |
| Read all data directories from one process | Needs every broker's disk mounted on one machine |
| One inventory file per node, from which one image is built | Chosen |

Only the last was built, so there are no numbers. The build decodes the images of two nodes at a time, and has not been timed at full size.

**The logs decide.** Every partition starts leaderless, with the holders of its best log as the ELR. The latest epoch alone is the wrong order: restored controllers usually run before the loss is
noticed, and can give a later epoch to a shorter log. A log that continues the most recent one therefore wins, and the recovery counts as an unclean election, after which `RecoveryRule` ignores older logs outside the candidates.

**Brokers need no installation.** The image's Raft epoch history contains the position of every inventory, so those brokers fetch it as a snapshot.

**What went.** The outdated commit bound, `ConsistentObservers`, discarded incarnations, the `metadata-loss` file and the rule for lost moves. Beside the command they were harmful: three cases without broker metadata failed until they
were deleted, one with a lost record. A broker that loses only its own `metadata/` no longer delays elections (`BrokerWithoutMetadataTest`).

**What stays.** `EpochSkips` keeps the epochs of restored controllers apart from the lost ones until the loss is noticed. The comparison of logs relies on that.

**Repeated epochs.** Restored controllers can win a Raft epoch again, so [each epoch has a random id](bugs/raft-epoch-won-twice.md).

**Tests.** `LostMetadataTest` runs each case with and without the brokers' metadata logs.
