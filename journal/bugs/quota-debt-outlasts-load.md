# Reconnecting clients' quota debt stalled other clients for minutes

**Found by** a model-run test of the clients.

**Symptom** Under a quota of 100 KB/s, a client with timeouts of 1 s, or `kcat` once per second, transferred batches of 1 MB for a minute. 15 s later, another
client of the user needed from 44 s to over 200 s for ten records of one byte.

**Cause** A throttle suspends only its connection. Each new connection's first request is served and charged, and the account's debt had no bound.

**Fix** The first fix forgave the debt of new connections beyond 11 s of quota, so they exceeded it. Their requests now [wait for admission](reconnecting-client-exceeds-quota.md) at that debt.

**Test** `ReconnectingClientQuotaTest.limitsDebtOfClientThatReconnectsDuringItsThrottles`
