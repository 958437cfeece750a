# `cluster start` killed a serving cluster with ACLs because one disk was full

**Found by** a model-run test of the operator's tools.

**Symptom.** All nodes started and acknowledged writes. At its timeout the command killed them.

**Cause.** Without client credentials the launcher asks `/health/ready`, which also requires membership in every ISR. Without ACLs it requires only that the broker serves.

**Fix.** The response of a broker that serves and has yet to catch up starts with a fixed prefix, which the launcher accepts.

**Cost.** None.

**Test.** `OperationReportsTest.startsSecuredClusterWhoseFullBrokerStaysOutsideIsr`.
