# `cluster start` succeeded on a secured copy without leaders

**Found by** a model-run test that followed the manual.

**Symptom.** With TLS, SASL or ACLs, `cluster start` of an unclean copy exited with 0, although no partition had a leader.

**Cause.** The launcher has no credentials for Metadata requests, so it asks `/health/ready`, and accepted every broker that was catching up.

**Fix.** That response names a leaderless offsets partition, and the launcher then waits and fails as it does without security.

**Test.** `RecoverCommandTest.failsClusterStartOfSecuredCopies`.
