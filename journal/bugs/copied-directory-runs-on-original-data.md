# A copied cluster directory ran on the original's data

**Found by** a model-run review. The manual had only warned of it.

**Cause.** `cp -aL` copies a `log.dirs` that points outside the cluster directory, and not its target. While the original was stopped, the copy's node changed that data, and `remove-node` could delete it.

**Fix.** Each start writes the directory's path to `node-ID/origin`. If that names another directory which still exists, `NodeOrigin` refuses a start or a removal as long as both have a data directory in common.
A moved directory has no such original, and starts. The path is not in `cluster.json`, which the previous release must still read.

**Limit.** A directory that has never started with this release has no record.

**Test.** `NodeOriginTest`.
