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

## Not done

- Formats older than fe1d4cc6's are still read by the server. There is no converter.
- `WireFormatTest` does not cover hand-encoded link headers and entries.
- Raft's voter sets and snapshot envelope, and the shared memory header, are always written at level 5.
