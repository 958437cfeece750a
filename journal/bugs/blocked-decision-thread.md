# A blocked decision thread was replaced only after 3 s

**Found by** a review of the limits of the guarantees.

**Symptom.** No change was acknowledged for 3 s.

**Cause.** `LoopWatchdog` had one timeout, which had to exceed the longest legitimate decision.

**Fix.** A thread that has work and uses no CPU time for 500 ms counts as hung. One that computes still gets 3 s: an endless computation looks like a long one,
which each successor would start again.

Resigning after 500 ms of CPU time, with the full timeout only for the successor, would meet the bound and was not built. Single steps of a large fencing [take seconds](long-fencing-never-commits.md), so it would add an election and half a second to the largest real failovers.
It would help only against a defect that the successor, with the same input, does not repeat.

**Cost.** One reading of the thread's CPU time per tick while the probe is unanswered. A controller also resigns if that thread alone gets no core for 500 ms.

**Test.** `ControllerOutageTest.acknowledgesChangeWithinOneSecondOfControllerFailure`. The endless computation is marked as expected to fail beside it.
