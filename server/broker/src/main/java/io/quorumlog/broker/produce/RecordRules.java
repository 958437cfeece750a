package io.quorumlog.broker.produce;

import io.netty.buffer.Unpooled;
import io.quorumlog.metadata.TopicConfig;
import io.quorumlog.storage.RecordReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records for which {@link TopicRules} has refused a batch (KIP-467). It is immutable, so
 * a worker may use it.
 *
 * @param earliestMillis the earliest time that this broker or a peer shows
 * @param latestMillis the latest such time
 */
record RecordRules(TopicConfig config, long earliestMillis, long latestMillis) {
  /** Bounds the response to a small batch that decompresses to millions of records. */
  private static final int MAX_ERROR_COUNT = 1000;

  /** Why the record at {@code recordIndex} of its batch is invalid. */
  record RecordError(int recordIndex, String message) {}

  List<RecordError> listErrors(ByteBuffer batch) throws IOException {
    List<RecordError> errors = new ArrayList<>();
    try (var records = new RecordReader(Unpooled.wrappedBuffer(batch))) {
      while (errors.size() < MAX_ERROR_COUNT && records.readNextRecord()) {
        String message = findViolation(records);
        if (message != null) {
          errors.add(new RecordError(records.getRecordIndex(), message));
        }
      }
    }
    return errors;
  }

  private @Nullable String findViolation(RecordReader record) {
    if (config.compactionEnabled() && record.getKeyBytes() < 0) {
      return "a compacted topic needs a key";
    }
    long timestampMillis = record.getTimestampMillis();
    if (config.usesLogAppendTime() || timestampMillis == RecordBatch.NO_TIMESTAMP) {
      return null;
    }
    if (TopicRules.exceedsInterval(
        latestMillis, timestampMillis, config.maxTimestampLeadMillis())) {
      return "the timestamp is beyond message.timestamp.after.max.ms";
    }
    return TopicRules.exceedsInterval(
            timestampMillis, earliestMillis, config.maxTimestampAgeMillis())
        ? "the timestamp is beyond message.timestamp.before.max.ms"
        : null;
  }
}
