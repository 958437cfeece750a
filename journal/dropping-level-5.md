# Dropping feature level 5

## Problem

Release 0.6.0 fixed four defects only at level 6, because each fix stores something: two leaders after an operator's election, the same after the reuse of a name,
a deleted topic's offset committed to its successor, and a sequence error on a copy of a compacted log. A cluster that stayed at level 5 kept all four.
The check that guarded the raise also starved: it waited until no deletion was pending, which never held while topics were deleted continuously.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Fix the defects at level 5 | Its formats are those of a release that cannot read more |
| Require 0.6.0 as an intermediate step | Two installations for one upgrade, and old data would no longer open with the current release |
| Let `convert` write the new level | A node does not know offline which of its metadata entries are committed |
| Raise the level at the first start, without a condition | A controller that is replaced in a running cluster would raise it while a cut-off broker serves a deleted topic |
| Reserve the listed deleted names at the raise | The list has only 1,000 names, and no broker id for a process that was unregistered |
| **Raise it at the first start, if `convert --confirm-stopped` has left its file** | Built |

No message reaches a process that is cut off, and level 5 has no record of it. So only the operator can know that it has ended, as for `confirm-stopped` at level 6.
The directory lock proves it for each converted node, and the option states it for all others. Without the file, the controller exits before its first decision.
It cannot refuse at its start: a controller of a level-6 cluster also passes level 5 while it replays an old snapshot.

The statement must also reach `ProcessSuccession`. At first it did not, and a sole replica from an old sample, which had crashed and returned at another address, waited for `confirm-stopped`.
A registered process whose range ends below level 6 now counts as ended, because only this path raises the level past it.

## What was deleted, and what was not

Deleted: the storing of a snapshot as batch headers, the names that controllers reserved in memory beside the image's reservations, the check of pending deletions, and each branch on level 6 in a request path.
`ProducerAgreement` again compares every field in every seed.

Kept:

- The replay rules of `ImageEditor` and the `DELETED_BATCH` entry, because logs of level 5 are still on disk.
- `FirstSequenceField`, because a sole replica that rebuilds its producers from a compacted log has no other source.
- The level-5 layout of a snapshot whose image is at level 5. The first plan was to write everything at level 6, but 0.6.0 refuses a snapshot whose format is above its image's level, so a rollback would have failed.

Producer state that a replica derived at level 5 stays as it is until the producer expires or changes its epoch.
