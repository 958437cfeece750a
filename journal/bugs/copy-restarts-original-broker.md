# A restored copy's `rolling-restart` targeted the original's machine

**Found by** a model-run test. For a broker that had not started in the copy, `NODE_HOST` was the original's host, and `upgrade` probed the original's process.

**Cause.** A change of the cluster's addresses fenced all brokers, but their registrations kept the old addresses, and the commands use those of fenced brokers too.

**Fix.** `RelocationCheck` also records them as relocated, until each registers or is unfenced. The inventory and DescribeCluster give no address for them, and `--restart-command` is refused.

**Rejected.** Erasing the addresses from the registrations, which needs no new format: a broker that has only lost its controllers' old addresses could be unfenced without any, and a restart after a power loss would count as a copy.

**Cost.** A new record and a list in the snapshot, from level 9. After the controllers have moved, a broker that has not run since must be started by hand.

**Test.** `RestoredCopyTest.reportsNoHostOfTheOriginalToCommands`.
