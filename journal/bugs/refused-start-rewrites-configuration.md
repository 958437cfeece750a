# A refused `cluster start --set` changed the configuration

**Found by** a model-run test of the operator's tools.

**Symptom.** A copy by `cp -a` shared a linked `node.properties` with its running original. Its start was refused for the used ports, but had changed that file.

**Cause.** The command wrote the files before it checked the ports, and it [follows links](launcher-replaces-symbolic-links.md).

**Fix.** It checks the ports first. A start that succeeds still writes the shared file, so the manual copies with `cp -aL`.

**Cost.** One more connection attempt per stopped node.

**Test.** `LauncherReportsTest.keepsLinkedConfigurationIfCopyOfRunningClusterIsRefused`.
