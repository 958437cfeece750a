# Open: closed `acks=0` connections exceed the limit of quota debt

**Found by** a model-run test of quotas.

**Symptom.** Under a quota of 100 KB/s, 30 runs of `kcat` each write 1 MB with `acks=0` and exit. Another client's throttle for one byte then rises to between 38 and 46 s. With `acks=1` it stays at 10 s.

**Probable cause.** Without a response, nothing resets the closed socket, and its FIN is behind unread requests. The connection passes two throttles and counts as established, so [the limit of 11 s](quota-debt-outlasts-load.md) does not apply to its later requests.

**Why it is open.** It was found late, and no fix was attempted. A limit for all connections would let connected clients exceed the quota.

**Test.** `QuotaAccountsTest.limitsDebtOfClosedConnectionsWithUnreadRequests` is expected to fail. It replays the charges without sockets, so a fix that detects the close must also report it there.
