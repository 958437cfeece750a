# Repairing a range from any replica

## The problem

An unreadable log was repaired only by discarding it and copying the leader's, which first had to be wholly readable. With two
replicas damaged in different ranges and no intact one electable, nothing was repaired, and a wiped follower could not catch up
across the leader's bad range, so the partition stayed below its minimum ISR although every record existed somewhere.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| The leader reads through to a peer while it sends | The follower that is being rebuilt may hold the only good copy of that range, and discards it first |
| Build a second log and swap it in | Segments index blocks by partition, so every reader would need an indirection. It also copies the whole log |
| Rewrite the damaged segment | A lost index does not say which partitions it held, and the segment is shared |
| Write the fetched range to a segment of its own, and cut an extent into the log | Chosen: it reuses the checkpoint as the atomic switch, and nothing is discarded |

## Details that mattered

- A batch is accepted if its offset has the same leader epoch in the local epoch history, which survives any damage to segments.
  The peer therefore need not be in sync, intact, or know the high watermark.
- A read used to fail whole if any block in it was bad. It now returns the blocks before the damage, or a peer whose own damage
  lies a little further on could supply nothing.
- Reads now stop at an extent's end, because the replaced blocks still follow in the old segment.
- `UNREADABLE_RANGE` hid `LOST_TAIL` in one field, which was harmless while only a reset cleared it. They are now separate.
- A patch may be less compacted than its neighbors, so the next compaction maps the keys again from the patch on.
- A follower with an intact leader still copies its whole log. Patching would be cheaper there too, but it would race with that copy.

## Not done

- Below its own tombstone horizon, a log takes nothing from a source with a [lower one](bugs/range-repair-across-tombstone-horizons.md).
- Only checkpointed batches are patched. A damaged batch that never commits ends with the leader's resignation.
- The seeded runs corrupt one broker only, so merging is covered by `RangeRepairTest` and not by them.
