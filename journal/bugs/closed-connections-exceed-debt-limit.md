# Closed `acks=0` connections exceeded the limit of quota debt

**Found by** a model-run test of quotas.

**Symptom.** Under a quota of 100 KB/s, 30 runs of `kcat` each write 1 MB with `acks=0` and exit. Another client's throttle for one byte then rises to between 38 and 46 s. With `acks=1` it stays at 10 s.

**Probable cause.** Without a response, nothing resets the closed socket, and its FIN is behind unread requests. The connection passes two throttles and counts as established, so [the limit of 11 s](quota-debt-outlasts-load.md) does not apply to its later requests.

**Fix.** Beyond 11 s, a throttle is the debt weighted by the request's size relative to the mean. A fixed limit would let many connections exceed the quota, whereas this one still grows with the debt.

**Cost.** A client with requests as large as those that caused the debt waits for all of it.

**Test.** `QuotaAccountsTest.limitsDebtOfClosedConnectionsWithUnreadRequests`, which replays the charges without sockets.
