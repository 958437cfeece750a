# A damaged inode of a WAL file or a checkpoint copy stopped the broker

**Found by** a model's review of [the same fault in segments](unopenable-segment-is-not-repaired.md).

**Symptom.** Each start failed until the file system was repaired. So it did for a tail file or one manifest copy.

**Cause.** Such a file can be neither renamed nor replaced, which the retention of a WAL or tail file and the repair of a copy required.

**Fix.** `OpenFiles` treats a damaged inode of any file as a bad sector. A retained file that cannot be renamed keeps its name, is neither reused nor deleted, and is restored by the first start after it has recovered.
A spare WAL file is skipped. A checkpoint replaces the copies that it can look up, and needs one.

A copy that cannot be replaced may become readable again, which needs two rules:

- It may be the newer one, after a crash between the two renames. So the start writes a checkpoint with a new WAL generation before it deletes a file, and copies are ordered by generation first. Their numbers may be equal.
- It may be far older. If it has kept its temporary file and its data files are gone, it does not replace an unreadable other copy: that start is refused, as with two bad sectors.

**Rejected, not built.** A third file name would keep two copies, but the previous release does not know it.

**Cost.** One lookup for each copy and checkpoint, and for each reused WAL file. Until a file system check, one copy remains and each start writes a checkpoint.

**Still open.** A damaged inode of a file outside `records`, of a `skipped-NUMBER` or of a temporary file stops the node, and so does any failed sync. The other replicas take over.

**Test.** `DamagedInodeTest`, and `ManifestTest.startsWithDamagedInodeOfEitherCopy`. In one run on ext4, a broker rejoined and served all records after flipped bits in the inodes of one checkpoint copy and all WAL files.
