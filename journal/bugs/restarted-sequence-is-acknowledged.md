# Sarama and franz-go lost acknowledged records when they restarted a sequence

**Found by** two model-run tests of clients.

**Symptom.** Sarama 1.38.1 reported up to 670 records as written that were not in the log, after any leader change. franz-go lost all writes after `PurgeTopicsFromProducing`.

**Cause.** Both send new records with sequence 0 in an old epoch. The leader took a sequence number before the last five batches as proof of a retry, and answered `DUPLICATE_SEQUENCE_NUMBER`,
which clients report as a success. Within the last five batches it returned the stored batch's offset, as Kafka does, which lost 46 records in one run.

**Fix.** Sequence numbers are proof only for a client that names itself as Java, which never reuses one in an epoch. Each answer that a client reports as a success now has a proof:

| Answer | Proof |
|---|---|
| The offset of a new batch | Its commit |
| The offset of a stored batch | Java: the sequence numbers. Others: equal records, or an equal `CreateTime` timestamp if the stored records cannot be read |
| `DUPLICATE_SEQUENCE_NUMBER` | Java only: the log has every sequence number from the producer's first one |

In a transaction of the original protocol, Java counts among the others. It reuses the sequence of an aborted batch, which may arrive late and join the next transaction.
That transaction now fails, where its own batch was acknowledged and dropped. The comparison also ends the loss of a kafka-python batch that takes a failed batch's sequence.

All other batches get `OUT_OF_ORDER_SEQUENCE_NUMBER` at once, because retriable errors would only use up the client's retries.

The timestamp also ends an older mistake. Java 2.1 to 2.3 and aiokafka counted as KafkaJS, so their true retry of a deleted batch failed, and a changed retry was stored twice.
KafkaJS writes leader epoch 0 into its batches, and they write -1, which now tells them apart.

**Not chosen.** Exempting only Sarama would have left franz-go. Comparing Java's retries too would add reads to each failover for no gain. A checksum in the producer state needs a new format, and
neither KafkaJS nor Sarama repeats a batch byte for byte.

**Cost.** A retry of a stored batch is compared in memory, or else waits for a read and a worker. These now get a sequence error, although the batch is stored once: a retry that an interceptor has changed,
a retry with a new timestamp or `LogAppendTime` whose original is already removed, and a retry before the last five batches of any client but Java 2.4 or later. The last is Kafka's answer.

**Wrong guess:** that the original of a retry is almost never removed. In 3 of 40 simulated runs it was, and the simulated producer, which gave each attempt a new timestamp, made no progress.
No broker can tell such a retry from a new batch without a digest of every batch's records, so that producer now keeps its timestamp, as Java and librdkafka do.

**What remains.** A new batch is still taken for a retry if it has the sequence numbers and the records of a recent batch, or that batch's numbers and millisecond after its removal.

**Test.** `SequenceReuseTest.refusesNewRecordsWithRestartedSequenceAtOnce`, and the two tests after it.
