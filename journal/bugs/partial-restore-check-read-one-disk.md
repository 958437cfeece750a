# The check for a partial restore read only each node's first disk

**Found by** a model-run test of the operator's tools, by reading.

**Symptom.** `cluster start` accepted a restored directory with one newer controller, if the brokers' first disks lay outside it.

**Cause.** Those disks were newer too, which looks like a loss of data on the controllers alone.

**Fix.** A node counts as restored if any of its disks is. Counting each disk would weaken the check, since half of them can be newer.

**Cost.** It reads the metadata log of every disk, and only if most controllers are behind.

**Test.** `LauncherReportsTest.refusesToAskCopyOnSamePortsOrToUndoRestore`.
