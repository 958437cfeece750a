# `recover-metadata install` as root left every node unable to start

**Found by** a model-run test of the operator's tools.

**Symptom.** The command exited with 0, and each node then exited with "cannot open the metadata log", a path and no cause.

**Cause.** The new files belonged to root, with mode 0640. `convert` has the same flaw. Both also gave the directory mode 0700, which locks a node out of a volume that it uses through its group.

**Fix.** Both write through `LockedDirectory`, which now keeps the directory's mode, and gives root's files the owner of `identity`, or of an empty directory. It refuses any other user. The node's error names the exception.
Refusing root too was rejected: the image is private to the user who built it, so the manual would need two more steps.

**Cost.** One walk of the directory. A command that is killed leaves root's files until it is repeated.

**Test.** `LockedDirectoryTest`. Its two tests of owners run only as root.
