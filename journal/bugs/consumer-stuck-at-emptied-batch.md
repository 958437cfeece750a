# KafkaJS and Sarama never got past an emptied batch

**Found by** a model-run test of clients.

**Symptom.** Both read 0 of 5,003 records of a compacted topic, without an error.

**Cause.** The header of an emptied batch counted as the one batch that may exceed the size limit, so a large successor was left out. These clients advance only
by records.

**Fix.** A read that yields only emptied batches continues behind them, in memory, in segments and from segments into the WAL. If no record follows, the last
headers are still sent, since other clients need them to reach the end offset.

**Cost.** One more read for each such run of headers.

**Test.** `FetchProgressTest.returnsTheFirstRecordAfterEmptiedBatches`.
