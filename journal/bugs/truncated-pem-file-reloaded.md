# A truncated PEM file was reloaded as valid

**Found by** a model-run test of security.

**Symptom.** A key store or trust store ended inside its last certificate. The nodes dropped that certificate, and new connections failed.

**Cause.** The search for certificates skipped a block without an END line.

**Fix.** Such a file is invalid, so the previous one stays in use. A file that is cut between two blocks cannot be told from a complete one.

**Cost.** A node with such a file no longer starts.

**Test.** `CertificateReloadTest.refusesUnterminatedCertificateAndRetriesFailedReload`.
