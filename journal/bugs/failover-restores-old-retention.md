# A controller failover restored an earlier retention, which deleted records

**Found by** a model-run test of the operator's procedures.

**Symptom.** `log.retention.ms` was raised in all controllers' files, two of three controllers had restarted, and DescribeConfigs showed the new value. The active controller crashed, and 100 of 100 newer records were deleted.

**Cause.** The third controller stored the value that it had read at its start.

**Fix.** A controller follows its file, and stores only those of its initial values that the file still has. Applying a changed file at once was not chosen: saving a half-edited retention would delete records.

**Left.** Files that differ still take turns, as the manual says.

**Cost.** None.

**Test.** `ConfiguredTopicDefaultsTest`.
