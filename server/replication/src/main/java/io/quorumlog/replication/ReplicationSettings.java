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
          "How long a silent follower stays in the ISRs in which a write waits. It grows with recent delays and with the bytes in flight.");

  public static final Setting<Duration> MAX_LAG_TIME =
      Setting.ofMillis(
          "replica.lag.time.max.ms",
          10_000,
          100,
          "How long a follower stays in the ISR if it lags but progresses, or if it is stalled in an idle partition or a minimum ISR.");
  public static final Setting<Duration> MAX_TICK_INTERVAL =
      Setting.ofMillis(
          "replica.tick.max.ms",
          8,
          0,
          "The interval at which a broker that is short of CPU time syncs, sends and acknowledges. A longer one saves CPU and adds up to its length to produce latency. A broker does not wait while a tick would gather almost nothing, or while it and its peers have spare CPU time, and neither does a batch of 8 KiB. A broker with more than two replication peers uses twice this interval, and up to four times that while they are slow to acknowledge, first for fetches and then for writes. Writes have a shorter one for 500 ms after a local replica has got a new leader. Give all brokers the same value.");
  public static final Setting<Integer> BUSY_APPEND_RATE =
      Setting.ofInt(
          "replica.tick.busy.appends.per.second",
          7_000,
          1,
          Integer.MAX_VALUE,
          "The rate of appends, as leader and follower together, at which the tick may have its full interval. Below 15% of it, a broker waits only if its machine is saturated.");
  public static final Setting<Integer> WINDOW_BYTES =
      Setting.ofInt(
          "replica.window.bytes",
          8 << 20,
          1,
          1 << 30,
          "The unacknowledged bytes at which a leader stops sending to one peer. Catch-up traffic has its own window, from 1/32 of this size to twice it.");
  public static final Setting<Integer> CHUNK_BYTES =
      Setting.ofInt(
          "replica.chunk.bytes",
          1 << 20,
          1,
          16 << 20,
          "The size of a replication message, and up to four times that of a catch-up message. A larger batch is sent whole.");
  public static final Setting<Integer> MAX_WAITING_APPENDS =
      Setting.ofInt(
          "replica.max.waiting.appends",
          16_384,
          1,
          1 << 24,
          "The uncommitted batches of one partition at which more get a retriable error.");

  public static final Setting<Integer> SLICE_PARTITION_COUNT =
      Setting.ofInt(
          "replica.slice.partitions",
          1024,
          1,
          1 << 20,
          "The most replicas that a broker opens, reviews or reconciles with one peer in one step.");

  public static final Setting<Duration> RETENTION_CHECK_INTERVAL =
      Setting.ofMillis(
          "log.retention.check.interval.ms",
          30_000,
          1,
          "The pause between two sweeps that apply cleanup policies.");
  public static final Setting<Duration> UNASSIGNED_SAVE_DELAY =
      Setting.ofMillis(
          "replica.unassigned.save.delay.ms",
          86_400_000,
          0,
          "How long a running broker keeps an unassigned log that may be a last copy, before it moves the records to diverged/.");

  public static final List<Setting<?>> ALL =
      List.of(
          UNASSIGNED_SAVE_DELAY,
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
