# `cluster start --set` reset an edited `log.dirs`

**Found by** a model-run test of the operator's tools.

**Symptom.** After the data had moved to another volume, setting any key wrote `log.dirs=data` into every file. The cluster came up on its old data, or empty.

**Cause.** The launcher assumed that each node's data is in `node-ID/data`, and wrote that on every reconfiguration.

**Fix.** `log.dirs` is written once, when a node is created. `ClusterDirectory.getDataDirectory` reads it from the node's file, so the health probe and `remove-node`
follow an edit too. `remove-node` now deletes the data before it drops the node from the manifest, so that it can be repeated.

**Cost.** None.

**Test.** `ClusterConfiguratorTest`.
