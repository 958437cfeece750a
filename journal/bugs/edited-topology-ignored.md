# Controllers that were added to a topology never voted

**Found by** a model-run test of the operator's tools.

**Symptom.** `cluster start` accepted a topology with two more controllers on every machine. The loss of the first controller then stopped all metadata changes.

**Cause.** The command compared only this machine's nodes with the directory.

**Fix.** It also compares the controllers with the voters in the nodes' files, and points to the procedure for adding one.

**Cost.** None.

**Test.** `LauncherReportsTest.refusesTopologyWithFurtherControllers`.
