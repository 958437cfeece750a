# A restore in place hid that a controller did not vote

**Found by** a model-run test. After one of three controllers had been replaced since the backup, the restored quorum had two running voters, and `cluster status` showed three serving controllers and exited with 0.
After a growth from one controller to three, the restored one waited for the others' reports for ever.

**Cause.** The procedure restored `log.dirs`, but neither `controller.quorum.voters` nor the set of nodes, and `cluster status` never asked who votes.

**Fix.** The procedure restores the configuration files and the backup's nodes, and a cluster directory as a whole. `cluster status` names a controller that is no voter, and exits with 1.

**Limit.** `cluster start` does not make that check.

**Test.** `ClusterMembershipTest`.
