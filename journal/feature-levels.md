# Feature levels

**Problem.** A record's declaration is its format, and an unknown metadata record halts a node. During a rolling upgrade, the first new
controller to become active could therefore stop every old broker.

| Question | Options | Choice |
|---|---|---|
| One level or one per feature? | Kafka has several | One. The combinations of several would each need testing. |
| Its name | `metadata.version`; or a name of our own | `quorumlog.version`. Kafka's tool would print our levels as Kafka releases. |
| Where are brokers' ranges? | In the registration record; or in a record that follows it | A separate record, written only when the range changes. Registrations keep their format, so earlier logs stay readable. |
| Where are controllers' ranges? | Registered in the log, as in KIP-919; or in the reply to each ping | In the reply. No registration protocol is needed, and the range is that of the running process. The price is that every voter must be connected for an upgrade. |
| Downgrades | Lossless ones; or none | None. A release can be rolled back until the level is raised, which is a separate step for that reason. |
| Where is the gate? | Broker, controller, or image | All three. The broker must not send a message that an old controller cannot decode. The controller refuses a decision with a newer record, and the image treats one as a violated invariant. With only the last, one forgotten check would halt each controller in turn as the broker retried. |

## What the tests can show

Only one release exists, so an old one is imitated by `feature.level.max=1`. Such a node states the old range and halts at a higher level,
but its decoders are the new ones. In simulation, a fifth of the seeds with independent broker faults start that way, restart every node at a random
time, and request the upgrade continuously. In seeds 1 to 300, 39 such runs were refused 1,431 times before they succeeded.
That tests the protocol and not the formats, so `WireFormatTest` pins the layouts.

The build before this change (8fd1561) has another node-to-node protocol and cannot take part in a roll. Its data directories were started
under 8a940fe with real processes: the cluster came up at level 1, was raised to 2, and kept its records and committed offsets.

Two pairs of real builds were rolled forward, back and forward again, with 3 controllers and 4 brokers under `verify --bootstrap-server`. No promise was
violated. All of them have feature level 2, so these runs raised no level.

| Old and new build | Result |
|---|---|
| 72322ee, and 3e7d3fd with four further changes | 421,783 acknowledged records |
| 175f31e and c6f0470 | 193,496 acknowledged records |

175f31e changed the replication frames and the protocol version. A roll from 72322ee across it stopped at the first controller, and the nodes logged
both versions. The cluster then started with the new build after a full stop.

## Findings

- **`entries.synced` with an unknown version was read as missing.** An older release would have lost its evidence of damage silently. It is
  refused now, like every other file.
- **A wrong guess:** an upgrade was expected to complete across a crash of the active controller. If the crash precedes the append, the
  successor refuses the repeated request, because a voter is down. The test now checks that the answer matches the level.

## Level 3

The node-to-node protocol changed after 0d59a36, so no older node can run beside this release. It supports only level 3, and its first active controller raises an
older log. The checks of single records against the level could then never fail, and were deleted with `feature.level.max`. The tests of the gate now imitate a
future release with level 4, through a key that no configuration file can set.
