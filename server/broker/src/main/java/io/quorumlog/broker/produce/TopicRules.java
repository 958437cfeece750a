package io.quorumlog.broker.produce;

import io.quorumlog.broker.produce.Validation.Invalid;
import io.quorumlog.broker.produce.Validation.Valid;
import io.quorumlog.metadata.TopicConfig;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.replication.ClockRange;
import io.quorumlog.replication.Replicas;
import io.quorumlog.runtime.EventLoop;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Checks a batch against its topic's configuration. Each check returns null if the batch passes.
 */
record TopicRules(EventLoop loop, Replicas replicas) {
  /** A batch is replicated whole, and delays all other partitions of the link meanwhile. */
  private static final int MAX_BATCH_BYTES = 128 << 20;

  static @Nullable Invalid checkSize(TopicImage topic, ByteBuffer batch) {
    if (batch.limit() > MAX_BATCH_BYTES) {
      return new Invalid(
          Errors.MESSAGE_TOO_LARGE,
          "the batch has %d bytes, above the limit of %d bytes for replication"
              .formatted(batch.limit(), MAX_BATCH_BYTES));
    }
    int maxBytes = topic.getConfig().maxMessageBytes();
    return batch.limit() <= maxBytes
        ? null
        : new Invalid(
            Errors.MESSAGE_TOO_LARGE,
            "the batch has %d bytes, above max.message.bytes=%d"
                .formatted(batch.limit(), maxBytes));
  }

  long getAppendTimeMillis() {
    return replicas.getAppendTimeMillis(loop.getWallClockMillis());
  }

  @Nullable Invalid checkRecords(TopicImage topic, Valid records) {
    TopicConfig config = topic.getConfig();
    if (records.hasNullKey() && config.compactionEnabled()) {
      return new Invalid(
          Errors.INVALID_RECORD,
          "compacted topic %s does not accept a record without a key".formatted(topic.getName()));
    }
    return config.usesLogAppendTime() ? null : checkTimestamps(config, records);
  }

  RecordRules createRecordRules(TopicConfig config) {
    long nowMillis = loop.getWallClockMillis();
    ClockRange range = replicas.getClockRange();
    return new RecordRules(
        config,
        Math.min(nowMillis, range.earliestMillis()),
        Math.max(nowMillis, range.latestMillis()));
  }

  /**
   * A record far in the future would keep all later ones from expiring. The error is final, so this
   * broker's clock alone never causes it.
   */
  private @Nullable Invalid checkTimestamps(TopicConfig config, Valid records) {
    long nowMillis = loop.getWallClockMillis();
    long maxMillis = records.maxTimestampMillis();
    long maxLeadMillis = config.maxTimestampLeadMillis();
    if (exceedsInterval(nowMillis, maxMillis, maxLeadMillis)
        && exceedsInterval(replicas.getClockRange().latestMillis(), maxMillis, maxLeadMillis)) {
      return new Invalid(
          Errors.INVALID_TIMESTAMP,
          "timestamp=%d is more than message.timestamp.after.max.ms=%d after the broker's time, %d"
              .formatted(maxMillis, maxLeadMillis, nowMillis));
    }
    long minMillis = records.minTimestampMillis();
    long maxAgeMillis = config.maxTimestampAgeMillis();
    if (exceedsInterval(minMillis, nowMillis, maxAgeMillis)
        && exceedsInterval(minMillis, replicas.getClockRange().earliestMillis(), maxAgeMillis)) {
      return new Invalid(
          Errors.INVALID_TIMESTAMP,
          "timestamp=%d is more than message.timestamp.before.max.ms=%d before the broker's time, %d"
              .formatted(minMillis, maxAgeMillis, nowMillis));
    }
    return null;
  }

  /**
   * {@link Long#MAX_VALUE} is no limit. The difference can exceed it, so it is compared as
   * unsigned.
   */
  static boolean exceedsInterval(long startMillis, long endMillis, long limitMillis) {
    return limitMillis != Long.MAX_VALUE
        && endMillis > startMillis
        && Long.compareUnsigned(endMillis - startMillis, limitMillis) > 0;
  }
}
