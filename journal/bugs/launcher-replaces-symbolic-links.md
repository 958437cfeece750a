# The launcher replaced symbolic links, and then lost its processes

**Found by** a model-run test of the operator's tools.

**Symptom.** With `node.properties` as a symbolic link, `cluster remove-node` failed, `cluster status` called running nodes stopped, and `cluster stop` stopped none.

**Cause.** The atomic rewrite replaced the link with a regular file. A process was recognized by the present real path of that file.

**Fix.** `node.properties` and `cluster.json` are rewritten at the link's target. A node is also recognized by its role and working directory. `--secret-file` keeps a
link to the given file, and replaces any other link, whose target another cluster may use. The documented `cp -a` backup copied only the link of a linked data directory, and is now `cp -aL`.

**Cost.** A rewrite needs write access to the directory of the link's target.

**Test.** `ClusterConfiguratorTest.rewritesTargetsOfSymbolicLinks`, `replacesLinkToSecretOnlyWithAnotherSecret` and `LauncherReportsTest.findsProcessAfterItsConfigurationLinkHasChanged`.
