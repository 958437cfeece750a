# The simulator demanded an election from half of the voters

**Found by** seed 9000039 at d3382298.

**Symptom.** "No active controller for 1 s", 18 ms after a network split had ended.

**Cause.** Six voters were split into three and three while one side appended a seventh, which was on the other side. Neither side had a majority of its own set.
After the split the entry reached every log, and `TakeoverMonitor` judged the past second by that set of seven.

**Fix.** The monitor judges a second by every set that a log has named in it. The product is unchanged: three of six voters must not elect.
It also counts the witnesses that an uncommitted entry replaces: seed 370 had lost two of those three, and a bare majority needs both sets.

That exempted too much, as a model's review found: the log of a stopped or removed controller could excuse any takeover. Only the logs of fault-free voters count now,
and only the latest of them names the witnesses. One voter more than a majority must also elect without witnesses, except in the
[2 s after a restart](takeover-waits-for-replaced-witnesses.md).

**Cost.** None.

**Test.** `TakeoverMonitorTest`.
