# Leader epochs were issued again after a loss of metadata

**Found by** model-run tests of recovery and of the operator's procedures.

**Symptom.** After the controllers had returned to a backup, brokers halted with "would resume leaderEpoch". A broker that returned later joined the
ISR with different records at the same epoch and offsets, and then served them in place of acknowledged ones.

**Cause.** The next leader epoch was the stored one plus one, and replicas compare only epochs and offsets.

**Fix.** The image has a minimum for every new leader epoch, which `EpochSkips` raises from two sources.

- A registration reports the highest epoch in the broker's logs. That is exact, and needs no clock.
- A new active controller skips to the number of seconds since 2026. This covers the broker that is still down.

No running node can tell a restore from a restart while the only witness of the lost history is down, so the second case has no exact solution
short of waiting for every broker. A fixed jump at each restart would be the same in both histories. A random one would order them wrongly
half of the time. The clock fails only if it was set back, or if the lost history used more than one epoch per second, and only for a broker that returns
after the others have written again.

**Cost.** Leader epochs are no longer consecutive, and reach tens of millions after the first controller failover. Each takeover appends one more entry.

**Test.** `LostMetadataTest`, with clocks set back and with a broker that stays down.
