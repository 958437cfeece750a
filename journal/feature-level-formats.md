# Formats by feature level

**Problem.** Four upgrades needed a full stop. `WireCodec` was positional, files were always written in the newest version, and each release changed the handshake's version.

## Decisions

None of the alternatives was built, and the cost of the level byte was not measured.

- **One declaration for all levels.** `@Since` marks a component, variant or constant. Storing a later value at a lower level throws: dropping it would let the
  active controller's image differ from its log. Level 5 has no prefix, so its bytes are those of fe1d4cc6.
- **The store's level is a WAL entry.** A separate file needs its own sync, during which the image is at level 6 and the store is not. The entry takes effect
  at once, precedes everything that needs it, and reaches the checkpoint worker by replay.
- **Each frame starts with its level.** It is in the payload, because a relay forwards frames undecoded. A node that has not learned the level sends its lowest,
  so the next release must still decode level 5.
- **A lagging node does not adopt the level of a frame.** One frame of another cluster would then cut it off from its own. Only a message whose value needs a higher level gets it.

## The converter

`quorumlog convert` holds the old versions of checkpoints, `quorum-state`, `entries.log`, snapshots and metadata images. It has its own copies of the storage
layouts. A first version shared the server's records, which broke the rule that storage is internal, and every new component had meant three more edits.

Two kinds of old data are still read by the server, because no node can convert them alone:

- **Offsets log records** (checkpoint versions 1 and 2, `DeleteOffsets`, `ExpireGroup`), and the salvage of a log that an old release has trimmed. They are replicated
  batches. A follower can hold half of a checkpoint's chunks, which it cannot convert, and would receive the converted other half from its leader.
- **Three replay rules** in `ImageEditor`. A node cannot fold its entries into a snapshot offline, because it does not know which are committed.

A first plan was to convert only clusters below level 5. But a level 5 cluster keeps an older snapshot until it takes the next one, so every upgrade runs the converter.

## Between two real releases

`verify --upgrade-from` found no defect between 0.6.0 and 0.7.0, with kills and cuts (seed 1), or with wiped brokers and replaced controllers (seed 2).

One run of `upgrade` and `upgrade --rollback` had 3 controllers, 12 brokers in one cell, 1,200 partitions and 6,000 records/s from stock clients. No send failed, and all 2.5 million records were correct.
The upgrade took 108 s and the rollback 106 s: 4 s for each controller, 17 s for the first broker with its leaderships, and 4 to 8 s for each further one.
The machine had about four runnable threads per core, so its worst latency of 3.9 s says nothing about the stall of a restart.

With 400 brokers, the command waited 45 s after its first broker for the leaderships of brokers that it had not restarted. It now waits only for the selected ones, for at most `--node-timeout`.

## Not done

- `WireFormatTest` does not cover hand-encoded link headers and entries.
- Raft's voter sets and snapshot envelope, and the shared memory header, are always written at level 5.
