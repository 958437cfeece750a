# Repeated cuts prolonged a deposed leader's answers

**Found by** a model-run test on real processes. A broker was cut off from all nodes five times, for about 3 s each. It refused empty fetches and stopped naming itself after 0.6, 1.5, 4.9, 4.4 and 6.2 s, where the manual promises 2 s.
No write was acknowledged or lost. 0.8.0 has the same bug.

**Cause.** A follower confirms its leader until it is silent for the stall timeout. That timeout grows with the peer's recent pauses, up to `replica.lag.time.max.ms`, and each cut counted as a pause.

**Fix.** Without a controller quorum, a silent peer confirms nothing after 1.4 s, or after `replica.stall.timeout.ms` if that is longer. With a quorum the timeout adapts as before, because the broker then learns of a successor.
Not recording a silence beyond the timeout was rejected by reading: such silences are how the timeout grows on a starved machine.

**Cost.** Without a controller majority, a follower's pause of over 1.5 s makes its leader refuse requests until the follower answers, also on machines whose pauses are usually that long.

**Test.** `UnconfirmedLeaderTest.refusesEmptyFetchWithinTwoSecondsOfEachRepeatedCut` failed at the third cut without the fix.
