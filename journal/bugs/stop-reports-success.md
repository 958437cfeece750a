# `cluster stop` reported success while every node ran

**Found by** a model-run test of the operator's tools.

**Symptom.** After a rename of the directory, or as another user, the command printed "The cluster is stopped". A copy made then is no backup.

**Cause.** A process was recognized only by the current path of its configuration file, and the result of the signal was ignored.

**Fix.** A process is also recognized by its working directory, which follows a rename. A refused signal is an error. After the stop, each data directory must
be unlocked, which covers every process that the launcher does not know. `stop-node` and `remove-node` share the code.
That check exposed a race: a process counted as exited once its arguments were gone, which precedes the closing of its files. It must now be a zombie.

**Cost.** None.

**Test.** `LauncherReportsTest.stopsRenamedClusterAndReportsProcessThatItCannotStop`.
