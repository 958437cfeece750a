# A client that kept reconnecting exceeded its quota

**Found by** a model-run test of the clients.

**Symptom.** Under a quota of 100 KB/s, a client that reconnects once per second transfers a batch of 1 MB on each connection.

**Cause.** A throttle suspends only its connection. The first request of a new one is served, with at least one batch, whatever the account's debt.

**Fix.** No debt is forgiven. Until a connection has been throttled twice, its Produce and Fetch requests wait for admission while they would raise the debt above 11 s.
Connected clients can keep the debt that high, so waiting requests are also admitted at half of the quota's rate.

A retriable error in place of the wait was rejected, because it cannot reach `acks=0` and reorders pipelined batches. So was admission for all connections, which would hold a request of each in memory.
The first version served the waiting Fetch of a closed connection, which left no quota for connected consumers. It is now dropped.

**Cost.** A waiting request counts as client memory, and its client is not told of the delay, so it can time out.

**Test.** `ReconnectingClientQuotaTest`
