# `cluster remove-node` could not complete if `log.dirs` was a mount point

**Found by** a model-run test of the operator's tools.

**Symptom.** It emptied the volume and failed with "Device or resource busy", also when repeated. The next `cluster start` registered the broker again.

**Cause.** It deleted the directory itself before it updated the manifest.

**Fix.** It deletes the contents, except `lost+found`, and leaves the directory.

**Cost.** None.

**Test.** `ClusterConfiguratorTest.emptiesVolumeOfDeletedNode`.
