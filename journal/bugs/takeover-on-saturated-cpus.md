# A takeover exceeds 1 s on saturated CPUs

**Found by** the independent check.

**Symptom.** The first change after a controller failure took 1.3 s. In the simulator, with each thread waiting up to 60 ms for a core, the first commit after a
power loss takes 0.92 to 1.13 s (ten seeds).

**Cause.** The timeout, the pre-vote, the vote and two commits are dozens of consecutive wake-ups, and each waits in a run queue.

**Fix.** None: it is still open. [Earlier attempts](../saturated-machines.md#where-the-second-goes) removed wake-ups and tried each scheduler hint. No protocol bounds the time of
a process that gets no CPU, and a shorter timeout would depose healthy leaders on such a machine. `cluster start` and the systemd unit give the controllers priority.

A later attempt let the voters' clock count more of a late tick, since it stretches the timeout when every tick is late. Medians (and the worst) of 30 seeds, in simulated ms:

| Longest wait for a core | Lateness counts up to 20 ms, as built | Up to 60 ms | Up to 100 ms |
|---|---|---|---|
| 60 | 1,033 (1,214) | 1,004 (1,123) | 1,004 (1,123) |
| 100 | 1,530 (1,771) | 1,360 (1,562) | 1,413 (1,727) |
| 150 | 2,190 (2,483) | 1,914 (2,240) | 1,810 (2,619) |

No setting meets the bound, so it was not kept. The first column is about 260 ms plus 26 mean waits: all that exceeds the timeout is proportional to the missing CPU time.

**Test.** `TakeoverTimeTest.commitsWithinOneSecondOfPowerLossOnSaturatedCpus` is marked as expected to fail.
