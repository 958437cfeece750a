# Reconnecting clients' quota debt stalled other clients for minutes

**Found by** a model-run test of the clients.

**Symptom** Under a quota of 100 KB/s, a client with timeouts of 1 s, or `kcat` once per second, transferred batches of 1 MB for a minute. 15 s later, another
client of the user needed from 44 s to over 200 s for ten records of one byte.

**Cause** A throttle suspends only its connection. Each new connection's first request is served and charged, and the account's debt had no bound.

**Fix** The first two throttled requests of a connection raise the shared debt to at most 11 s of quota. The connection's own throttle still covers the whole request.
Later requests are charged in full: one bound for all would let connected clients with large batches exceed the quota.

**Cost** The excess of those two requests is not charged to the other clients. A client that keeps reconnecting [still exceeds its quota](reconnecting-client-exceeds-quota.md),
and [closed `acks=0` connections exceed the bound](closed-connections-exceed-debt-limit.md).

**Test** `QuotaAccountsTest`
