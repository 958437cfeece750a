# The simulator demanded an election from half of the voters

**Found by** seed 9000039 at d3382298.

**Symptom.** "No active controller for 1 s", 18 ms after a network split had ended.

**Cause.** Six voters were split into three and three while one side appended a seventh, which was on the other side. Neither side had a majority of its own set.
After the split the entry reached every log, and `TakeoverMonitor` judged the past second by that set of seven.

**Fix.** The monitor judges a second by every set that a log has named in it. The product is unchanged: three of six voters must not elect.
It also counts the witnesses that an uncommitted entry replaces: seed 370 had lost two of those three, and a bare majority needs both sets.

**Cost.** None.

**Test.** `TakeoverMonitorTest`.
