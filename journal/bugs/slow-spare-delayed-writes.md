# A slow broker outside every ISR delayed writes for 10 s

**Found by** a model's review of the design.

**Symptom.** A broker that lacked the throughput for its partitions had left their ISRs, and still set the pace of their writes for up to 10 s whenever it fell behind.

**Cause.** High watermarks [waited for it on purpose](../starved-machines.md#the-slow-broker-rule), so that it could replace a failed member at once. That helped only in the first 10 s of a lag,
and it turned one fault into a delay in order to shorten the outage of a second.

**Fix.** No write waits for a slow follower that the ISR can spare. The state for that wait is gone, and `PeerHealth.isBehind` replaces `PeerLag`.

**Cost.** If another member fails within those 10 s, writes wait for the slow broker's catch-up. In the test, whose link carries 4 KiB per 100 ms, that takes 11.8 s for a backlog of up to 2,000 records (simulated).
A broker that only adds latency has no backlog, and rejoins at once as before.

**Test.** `SlowMachineTest.delaysNoWriteForSlowFollowerAndReadmitsItAfterCatchUp`. It replaces `keepsSlowFollowerCloseToHighWatermark`, which asserted the wait.
