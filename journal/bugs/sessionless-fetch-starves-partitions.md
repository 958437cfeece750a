# A slow librdkafka consumer got nothing from most partitions

**Found by** a model-run test of producers and the read path.

**Symptom.** Four of six partitions with a backlog got no record in 40 s.

**Cause.** One partition used up the broker's limit of 960 KiB for disk reads. Only fetch sessions rotated their partitions, and librdkafka has none.

**Fix.** When a limit of the broker decides, `ServedPartitions` puts first what the connection was served least recently. A random order was tried first, and
still left one partition without a record for 40 s.

**Cost.** Such a request takes a sort and a second pass, and the client's order gives no priority in it. The broker keeps up to 8,192 small entries.

**Test.** `FetchProgressTest.servesEveryPartitionOfAClientThatRepeatsItsOrder`.
