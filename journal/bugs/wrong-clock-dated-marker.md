# One wrong clock dated a marker, which stopped retention and compaction

**Found by** a model-run test, in which one of three brokers was a year ahead during one commit.

**Cause.** A marker took the append time, which the other clocks can only raise. Retention and the compaction lags stop at a batch from the future.

**Fix.** A marker takes the time that most clocks of the broker, its peers and the controllers have reached. An early marker does no harm, since retention removes a prefix of the log.
Ignoring the timestamps of markers would also repair stored ones, but the extents' stored maximum includes them. DeleteRecords removes such a marker.

**Test.** `TransactionAdmissionTest.clockThatIsAheadDoesNotDateAMarker`.
