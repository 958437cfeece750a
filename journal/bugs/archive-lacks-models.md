# The archive's README had a broken link

**Found by** a model-run test that followed the manual.

**Symptom.** `spec/README.md` did not exist in an installation.

**Cause.** `bin/package` left out `spec/`.

**Fix.** The archive includes it.

**Cost.** Eleven small text files.

**Test.** `DistributionTest.containsEveryFileThatReadmeLinksTo`.
