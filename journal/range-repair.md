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

## Details of the rules in 0.9.0

**Read outages.** After a failed read, a node probes the device with a page of another file. If that fails too, or finds no space, the stored bytes may be intact, so no node gives up any file. Start-up is refused, the cleaner repeats its jobs, and a
checkpoint is repeated, until the fourth failure halts the broker. A failed read of a log marks it `UNREADABLE_RANGE`, but a failed open does not. A follower with that mark discards its log only
after the leader has read all of its own.

**Unreadable bytes.**

| An unreadable range is in | Its bytes |
|---|---|
| A segment | stay where they are: the segment is not rewritten until the log is readable again, the block has been patched, or the log has discarded it |
| A bad sector of a WAL or tail file | are skipped by the next checkpoint or start-up, which keeps the file as `unreadable-NAME`. Start-up also keeps the later WAL files, and while a `skipped-NUMBER` is unreadable, all files that it may refer to. The broker never deletes them: delete them once all partitions are repaired |

**Restoring skipped data.** Each start-up reads skipped data again, and restores what has become readable in one checkpoint (the event `storage.skipped_data_restored`).
Single batches become patches, if the log cannot read them. The WAL entries that a start-up could not replay are applied once all of them are readable, but only to the logs that have not changed since.
That needs free space of twice their size. It clears their `LOST_TAIL`, unless another loss has occurred or the log was empty and may have been reset.
Later entries may have reused their offsets, so they are not applied while a later start-up's skipped entries or a later `skipped-NUMBER` are unreadable, or after a later WAL corruption.

**Patches.** `UNREADABLE_RANGE` is a set of up to eight offset ranges: the extent, or the batch in the WAL, of each failure. It is the whole log after a failed search by time, and in data of level 5.
Every replica repairs itself, whatever its role: it reads each range, or all of a log of up to 16 `replica.chunk.bytes`, and fills it with **patches**.
A follower copies its whole log from an intact leader only if no replica supplies a patch in two attempts, or after 32 patches. A patch is another replica's copy of an unreadable range, accepted
if its offsets and leader epochs match the log's. It is a segment of its own, whose checkpoint range is its file number minus 2^30,
and an extent that is cut into the log's extents, or for uncommitted batches a part of the next tail file. If the source has removed more tombstones, patches replace the log from its start through the unreadable range, or else hold only batches without an offset gap.
A source also supplies the intact batches of a corrupt block, if the first 21 bytes of all its batches are intact.
