# A takeover exceeds 1 s on saturated CPUs

**Found by** the independent check.

**Symptom.** The first change after a controller failure took 1.3 s. In the simulator, with each thread waiting up to 60 ms for a core, the first commit after a
power loss takes 0.92 to 1.13 s (ten seeds).

**Cause.** The timeout, the pre-vote, the vote and two commits are dozens of consecutive wake-ups, and each waits in a run queue.

**Fix.** None: it is still open. [Earlier attempts](../saturated-machines.md#where-the-second-goes) removed wake-ups and tried each scheduler hint. No protocol bounds the time of
a process that gets no CPU, and a shorter timeout would depose healthy leaders on such a machine. `cluster start` and the systemd unit give the controllers priority.

**Test.** `TakeoverTimeTest.commitsWithinOneSecondOfPowerLossOnSaturatedCpus` is marked as expected to fail.
