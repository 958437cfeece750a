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

## Storing where the damage is

The mark did not say where a log was damaged, so each repair read the whole log, and a follower with an intact leader copied all of it after the leader had read its own.
One lost segment holds a block of nearly every partition, so it cost a broker's whole data three times. `UnreadableRanges` now stores offset ranges, and `RangeRepair` runs in every role.

| Question | Options | Choice |
|---|---|---|
| What a failed read marks | The offset; its block; its extent | The extent. A read can fail in the middle of a block, whose index entry has no start offset and may be the damaged part, so a patch from that offset leaves damage behind |
| Patches against the whole copy | Both race; the leader decides; the follower decides | The follower reports `patching`, and the leader waits. The follower ends the session when it is whole or gives up, so the two never overlap |
| When a follower gives up | Never; only on a tombstone horizon; on any lasting refusal or many patches | The last. An uncommitted or diverged batch has no source either, and each patch costs a checkpoint and two extents that cannot be merged |
| Damage that no read has met | Keep reading whole logs; leave it to the scrubber | Small logs are read whole. For large ones the scrubber continues after a marked range, where it used to skip the log |

The ranges replace `unreadableEndOffset` and the follower's `damagedLeaderEpoch`. Three other fields looked like approximations of the same fact, and are not:

- `hasFailedTailRead` says that a follower has copied up to the damage. An election may pass over the longest log only then. Derived from the ranges, it would do so before the readable records were copied.
- `hasFoundTailDamage` lasts one leader epoch. A stored range would keep a tail whose bad sector has recovered from being verified, while the repair waits at an earlier range.
- `rebuildFailureOffset` is where one read resumes a producer rebuild. A range would cost the read of an extent each second.

## Not done

- Below its own tombstone horizon, a log takes nothing from a source with a [lower one](bugs/range-repair-across-tombstone-horizons.md).
- An uncommitted batch is [patched](bugs/damaged-tails-are-not-merged.md) only if another replica has it. Otherwise the leader resigns.
- The time that ranges save on large logs was not measured.
- The seeded runs corrupt one broker only, so merging is covered by `RangeRepairTest` and not by them.
