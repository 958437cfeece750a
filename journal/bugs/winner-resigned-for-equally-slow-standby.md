# A winner resigned for an equally slow standby, and a loading voter blocked ready ones

**Found by** the independent check, once, on saturated cores.

**Symptom.** A takeover took 2.6 s just after most nodes had restarted. No standby asked for votes for 1.3 s, and the winner resigned after 305 ms, just before it became active.

**Cause.** A winner whose application had not taken over in 300 ms assumed that any other voter's would. And a restarted voter was no candidate while it applied its backlog, even if it had the last entry, without which the ready voters could not win.

**Fix.** At level 9 each standby reports its applied offset. `Activation` resigns only to one that has had the epoch's first entry applied for 150 ms.
A loading voter that has refused a shorter log for 90 ms stands for election, and resigns to that candidate as soon as it has the entries.

If all voters are loading, none is a candidate, as before. None could serve either, and the election adds under 100 ms to the first one's loading (simulated). Electing one early was rejected, because it need not be the first to finish.

**Cost.** A varint in each response between voters. Below level 9 a slow winner still resigns to any voter.

**Test.** In `TakeoverTimeTest`: `keepsWinnerWhileAllApplicationsAreEquallySlow`, `handsOverDirectlyToOnlyVoterWhoseApplicationRuns`, `servesWithinOneSecondIfOnlyLoadingVoterHasLastEntry` and `servesAsSoonAsFirstRestartedVoterHasLoaded`.
