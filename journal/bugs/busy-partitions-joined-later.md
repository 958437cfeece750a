# A restarted broker joined its busy partitions in a second proposal

**Found by** `CatchUpTest.admitsRestartedSlowestFollowerToAllBusyPartitionsInOneEntry` with `-Dscenario.seed=11`, alone among 300 seeds, and diagnosed by a model-run review.

**Symptom.** The follower joined 95 idle partitions, and the 5 busy ones 400 ms later (simulated).

**Cause.** In its last stage, the warm-up lets high watermarks wait for the follower, so that it reaches them before the proposal. A timer ended that stage after 100 ms. In this seed the follower acknowledged nothing during the whole stage, so it still lacked earlier frames. The idle partitions used up the proposal, and the next was due a stall timeout later, while the busy partitions' writes already waited for the follower.

**Fix.** The stage also lasts until the frames from before its start are acknowledged, for at most a stall timeout.

**Not chosen.** Waiting without a bound would keep a follower out of its idle partitions while one sync hangs. So a longer stall still causes two proposals.

**Cost.** After such a stall, the idle partitions are joined up to 250 ms later.

**Test.** `CatchUpTest.admitsRestartedFollowerInOneEntryDespiteLongSync` fails without the fix, and passes on 30 seeds with it. The older case passes on 100.
