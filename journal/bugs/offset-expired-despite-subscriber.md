# An offset expired although its topic had a subscriber

**Found by** a model-run test of clients.

**Symptom.** In a live group, a member that subscribed and left between two retention checks did not restart the retention period.

**Cause.** Only the checks looked at subscriptions.

**Fix.** A membership record that subscribes to a topic with an age is preceded by a `ResetAges` record, so a failover cannot separate the two. Ages whose record is still in flight count too.
Resetting all ages at each rebalance was rejected, because the unused offsets of a busy group would never expire.

**Cost.** A new record tag, written only when an unused topic gains a subscriber.

**Test.** `OffsetRetentionTest`, the two `restartsRetention` cases.
