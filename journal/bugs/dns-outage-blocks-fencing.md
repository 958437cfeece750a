# A new active controller fenced nobody during a DNS outage

**Found by** a model-run test on real processes.

**Symptom.** A broker and the active controller crashed while lookups failed. No partition took a write until lookups worked again.

**Cause.** A new active controller dials the standbys for their observations, and `HostResolver` kept no address beyond the JVM's cache of 1 s.

**Fix.** `HostResolver` keeps each name's last address, and uses it if a lookup fails or takes over 20 ms. The JVM's `networkaddress.cache.stale.ttl` was not used: the thread that refreshes a name still waits for the query, and an outage usually shows as timeouts.

**Cost.** While a name is withdrawn, dials go to its old address instead of failing at once.

**Test.** `HostResolverTest`.
