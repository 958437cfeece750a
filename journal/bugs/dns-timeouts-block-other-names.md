# DNS timeouts for one name blocked all other lookups

**Found by** a model-run test of the control plane.

**Symptom.** Queries for a dead controller's name got no answer. After a controller failover, a crashed broker was fenced after 5 s instead of 60 ms.

**Cause.** Each attempt to reconnect occupied one of four resolver threads until the timeout, so the new active controller could not dial its standbys.

**Fix.** `HostResolver` runs one lookup per name at a time, and each on a thread of its own.

**Cost.** One thread for each name that is being resolved.

**Test.** `HostResolverTest`.
