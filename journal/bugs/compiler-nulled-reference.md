# Optimized code read a live reference as null

**Found by** CI: `OverloadTest` and `RandomFaultTest` of the replication module failed now and then, although they are deterministic simulations.

**Symptom.** A simulated broker halted with a `NullPointerException` in `FileContents.write`, on a parameter that the preceding lines had dereferenced.

**Cause.** A defect in the C2 compiler of Temurin 25.0.3, in the optimization `ReduceAllocationMerges`. The parameter is the result of `ByteBuffer.slice`. The failures
came at a few fixed points of a simulation, which suggests that a deoptimization did not restore the eliminated object. JDK-8385993 reports a similar symptom; whether
it is the same defect was not established. Real nodes ran with the same optimization and slice buffers everywhere, although none was seen to fail.

**Fix.** `bin/quorumlog`, `bin/simulate`, `bin/fuzz` and the tests run with `-XX:-ReduceAllocationMerges`. Rewriting the one expression would have left all other code exposed.

| 184 JVMs, each running up to four short test classes and then `OverloadTest` | JVMs that failed |
|---|---|
| Default options | 64 |
| `-XX:-ReduceAllocationMerges` | 0 |

**Cost.** Some short-lived objects are allocated that the compiler would have eliminated. It was not measured by itself.

**Test.** `LauncherReportsTest.runsNodesWithoutReducedAllocationMerges` checks the option. A small program that reproduces the defect was tried, and did not.
