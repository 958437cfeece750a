# A blocked decision thread was replaced only after 3 s

**Found by** a review of the limits of the guarantees.

**Symptom.** No change was acknowledged for 3 s.

**Cause.** `LoopWatchdog` had one timeout, which had to exceed the longest legitimate decision.

**Fix.** A thread that has work and uses no CPU time for 500 ms counts as hung. One that computes still gets 3 s: an endless computation looks like a long one,
which each successor would start again.

**Cost.** One reading of the thread's CPU time per tick while the probe is unanswered. A controller also resigns if that thread alone gets no core for 500 ms.

**Test.** `ControllerOutageTest.acknowledgesChangeWithinOneSecondOfControllerFailure`. The endless computation is marked as expected to fail beside it.
