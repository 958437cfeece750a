package io.quorumlog.replication;

import io.quorumlog.common.config.Setting;
import java.time.Duration;
import java.util.List;

/** The configuration keys of replication. */
public final class ReplicationSettings {
  public static final Setting<Duration> STALL_TIMEOUT =
      Setting.ofMillis(
          "replica.stall.timeout.ms",
          350,
          70,
          "How long a follower may be silent before its leader proposes to remove it from the ISR of each partition in which a write waits.  The timeout grows to four times the longest delay in the last 5 to 10 s, of that follower or of most peers, plus 0.1 s for each MB in flight. A follower that the minimum ISR needs stays for replica.lag.time.max.ms.");

  public static final Setting<Duration> MAX_LAG_TIME =
      Setting.ofMillis(
          "replica.lag.time.max.ms",
          10_000,
          100,
          "How long a follower that makes progress may stay behind, or a stalled one may stay in the ISR of an idle partition or in a minimum ISR, before its leader proposes to remove it from the ISR.");
  public static final Setting<Duration> MAX_TICK_INTERVAL =
      Setting.ofMillis(
          "replica.tick.max.ms",
          8,
          0,
          "The interval at which a busy broker syncs, sends and acknowledges. A longer one saves CPU and adds up to its length to produce latency. A lightly loaded broker does not wait. A broker with more than two replication peers uses twice this interval. Give all brokers the same value.");
  public static final Setting<Integer> BUSY_APPEND_RATE =
      Setting.ofInt(
          "replica.tick.busy.appends.per.second",
          7_000,
          1,
          Integer.MAX_VALUE,
          "The rate of appends, as leader and follower together, at which the tick has its full interval. Below 15% of it, a broker does not wait.");
  public static final Setting<Integer> WINDOW_BYTES =
      Setting.ofInt(
          "replica.window.bytes",
          8 << 20,
          1,
          1 << 30,
          "The unacknowledged bytes at which a leader stops sending to one peer. Catch-up traffic has its own window, from a sixteenth of this size to twice it.");
  public static final Setting<Integer> CHUNK_BYTES =
      Setting.ofInt(
          "replica.chunk.bytes",
          1 << 20,
          1,
          16 << 20,
          "The size at which a replication message is full. Catch-up uses a quarter of it. A larger batch is still sent whole.");
  public static final Setting<Integer> MAX_WAITING_APPENDS =
      Setting.ofInt(
          "replica.max.waiting.appends",
          16_384,
          1,
          1 << 24,
          "The uncommitted batches of one partition at which its leader refuses more with a retriable error.");

  public static final Setting<Integer> SLICE_PARTITION_COUNT =
      Setting.ofInt(
          "replica.slice.partitions",
          1024,
          1,
          1 << 20,
          "The most replicas that a broker opens, or ISRs that it reviews, before it serves its connections again. It is also the most idle partitions that it reconciles with one peer at a time.");

  public static final Setting<Duration> RETENTION_CHECK_INTERVAL =
      Setting.ofMillis(
          "log.retention.check.interval.ms",
          30_000,
          1,
          "The pause between two sweeps that apply each topic's cleanup policy.");
  public static final List<Setting<?>> ALL =
      List.of(
          STALL_TIMEOUT,
          MAX_LAG_TIME,
          MAX_TICK_INTERVAL,
          BUSY_APPEND_RATE,
          WINDOW_BYTES,
          CHUNK_BYTES,
          MAX_WAITING_APPENDS,
          SLICE_PARTITION_COUNT,
          RETENTION_CHECK_INTERVAL);

  private ReplicationSettings() {}
}
