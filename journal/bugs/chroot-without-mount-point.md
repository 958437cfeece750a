# A broker did not start in a chroot

**Found by** a model-run trial of the container instructions.

**Symptom.** It exited with "Mount point not found".

**Cause.** `Files.getFileStore` looks for the mount point of a path, and a chroot whose root is an ordinary directory has none.

**Fix.** Free and total space come from `File`, which only calls `statvfs`.

**Cost.** In such a chroot, segments are read and written through the page cache, because the block size for direct I/O is unknown.

**Test.** `DeploymentTest.servesInChrootWhoseRootIsNoMountPoint`.
