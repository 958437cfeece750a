# A failed reload was never retried

**Found by** a model-run test of security.

**Symptom.** A renewed key store was installed with the wrong owner, and `chown` followed 3 s later. The nodes kept the old certificate.

**Cause.** `FileReloader` read the files only after a change of inode, modification time, size or mode.

**Fix.** It repeats a failed step at each poll, and reports the failure once for each version of the files.

**Cost.** An invalid file is parsed once a second until it is corrected.

**Test.** `CertificateReloadTest.refusesUnterminatedCertificateAndRetriesFailedReload`.
