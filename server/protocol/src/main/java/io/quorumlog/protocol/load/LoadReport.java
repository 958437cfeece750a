package io.quorumlog.protocol.load;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.CatchUpProgress;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.protocol.ClientIdentity;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/**
 * The traffic of one broker in one interval, which it sends to every controller on {@link
 * io.quorumlog.runtime.Service#LOAD_REPORT}. A lost report is not repeated.
 *
 * @param loopCpuNanos the CPU time of the broker's event loop, or 0 if it had no client traffic
 * @param freeDiskBytes how much more the copies of moved replicas may store
 * @param topics the led partitions that had traffic or hold records
 * @param clients the busiest clients
 */
public record LoadReport(
    int brokerId,
    long durationNanos,
    long loopCpuNanos,
    long freeDiskBytes,
    List<TopicTraffic> topics,
    List<ClientTraffic> clients,
    @Since(value = FeatureLevels.CATCH_UP_FEEDBACK, ignorable = true) CatchUpProgress catchUp) {
  public static final WireCodec<LoadReport> CODEC = WireCodec.forType(LoadReport.class);

  public static final Setting<Duration> INTERVAL =
      Setting.ofMillis(
          "load.report.interval.ms",
          5000,
          100,
          "How often brokers report their traffic and the balancer plans. Keep it equal on all nodes.");

  private static final WireCodec<Integer> BROKER_ID_CODEC = WireCodec.forType(Integer.class);
  private static final int LIFETIME_INTERVAL_COUNT = 3;

  public LoadReport {
    if (durationNanos <= 0) {
      throw new IllegalArgumentException(
          "durationNanos=%d is not positive".formatted(durationNanos));
    }
    for (ClientTraffic client : clients) {
      for (int topicIndex : client.topicIndexes) {
        if (topicIndex >= topics.size()) {
          throw new IllegalArgumentException(
              "topicIndex=%d is outside the %d topics".formatted(topicIndex, topics.size()));
        }
      }
    }
  }

  /** Returns how long a report describes its broker if no later one arrives. */
  public static long getLifetimeNanos(Settings settings) {
    return LIFETIME_INTERVAL_COUNT * settings.get(INTERVAL).toNanos();
  }

  /** Consumes the start of an encoded report, and returns its {@link #brokerId}. */
  public static int readBrokerId(ByteBuf message) {
    return BROKER_ID_CODEC.decode(message);
  }

  /** Returns {@code count} as a rate per second of this report's interval. */
  public double convertToRate(long count) {
    return count * 1e9 / durationNanos;
  }

  /**
   * The partitions of one topic, in columns of equal length.
   *
   * @param readerCount the connections that received records of the topic
   * @param sizeBytes the size of each partition's log
   */
  public record TopicTraffic(
      UUID topicId,
      int readerCount,
      int[] partitionIndexes,
      long[] batchesIn,
      long[] recordsIn,
      long[] bytesIn,
      long[] recordsOut,
      long[] bytesOut,
      long[] sizeBytes) {
    public TopicTraffic {
      checkColumns(
          partitionIndexes, batchesIn, recordsIn, bytesIn, recordsOut, bytesOut, sizeBytes);
    }
  }

  /**
   * The traffic of one client, summed over its connections.
   *
   * @param groupId the consumer group for which it committed offsets on this broker, or empty
   * @param topicIndexes the topics that it used, as indexes into {@link LoadReport#topics}
   * @param writeCounts for each of those topics, the batches that it wrote
   * @param readCounts for each of those topics, the times that it received records of a partition
   */
  public record ClientTraffic(
      ClientIdentity identity,
      String groupId,
      long bytesIn,
      long bytesOut,
      int[] topicIndexes,
      long[] writeCounts,
      long[] readCounts) {
    public ClientTraffic {
      checkColumns(topicIndexes, writeCounts, readCounts);
    }
  }

  private static void checkColumns(int[] indexes, long[]... columns) {
    for (long[] column : columns) {
      if (column.length != indexes.length) {
        throw new IllegalArgumentException(
            "%d indexes have %d values".formatted(indexes.length, column.length));
      }
      for (int row = 0; row < indexes.length; row++) {
        if (indexes[row] < 0 || column[row] < 0) {
          throw new IllegalArgumentException(
              "index=%d or its value=%d is negative".formatted(indexes[row], column[row]));
        }
      }
    }
  }
}
