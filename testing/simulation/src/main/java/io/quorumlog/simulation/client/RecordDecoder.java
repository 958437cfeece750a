package io.quorumlog.simulation.client;

import io.quorumlog.simulation.check.KeyedValue;
import io.quorumlog.simulation.check.Observation.StoredRecord;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** Recovers the values that {@link ProducerBatch} has encoded. */
public final class RecordDecoder {
  private static final ThreadLocal<BufferSupplier> DECOMPRESSION_BUFFERS =
      ThreadLocal.withInitial(BufferSupplier::create);

  private RecordDecoder() {}

  /** Returns the records of {@code batches}, whose checksums must be valid. */
  public static List<StoredRecord> decodeRecords(MemoryRecords batches) {
    List<StoredRecord> records = new ArrayList<>();
    for (var batch : batches.batches()) {
      batch.ensureValid();
      try (var iterator = batch.streamingIterator(DECOMPRESSION_BUFFERS.get())) {
        iterator.forEachRemaining(
            stored ->
                records.add(
                    new StoredRecord(
                        stored.offset(), batch.partitionLeaderEpoch(), decodeValue(stored))));
      }
    }
    return records;
  }

  private static String decodeValue(Record stored) {
    String key = StandardCharsets.UTF_8.decode(stored.key()).toString();
    return stored.headers().length == 0
        ? key
        : new KeyedValue(key, !stored.hasValue(), stored.headers()[0].key()).format();
  }
}
