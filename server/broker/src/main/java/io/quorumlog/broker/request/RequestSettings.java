package io.quorumlog.broker.request;

import io.quorumlog.common.config.Setting;
import java.time.Duration;
import java.util.List;

/** Limits on the handling of Produce, Fetch and offset requests. */
public final class RequestSettings {
  public static final Setting<Duration> METADATA_WAIT =
      Setting.ofMillis(
          "request.metadata.wait.ms",
          200,
          1,
          "How long a request that may be ahead of this broker's metadata waits for it.");
  public static final Setting<Duration> MAX_FETCH_INTERVAL =
      Setting.ofMillis(
          "fetch.coalescing.max.ms",
          128,
          0,
          "The longest interval at which a busy broker with many active consumers answers their waiting fetches. It is also at most twice the interval of `replica.tick.max.ms` that applies to fetches. 0 answers after every tick, which lowers end-to-end latency and costs CPU in brokers and consumers.");
  public static final Setting<Integer> MAX_DECOMPRESSED_BYTES =
      Setting.ofInt(
          "message.max.decompressed.bytes",
          64 << 20,
          1024,
          Integer.MAX_VALUE,
          "The largest record batch after decompression.");
  public static final Setting<Integer> INLINE_DECOMPRESSION_BYTES =
      Setting.ofInt(
          "produce.inline.decompression.bytes",
          256 << 10,
          0,
          Integer.MAX_VALUE,
          "The bytes of one Produce request that are decompressed on the event loop instead of a worker.");
  public static final Setting<Integer> MAX_DECOMPRESSION_THREADS =
      Setting.ofInt(
          "produce.max.decompression.threads",
          4,
          1,
          64,
          "The most threads that check large batches and convert them to a topic's compression.type.");
  public static final Setting<Integer> MAX_DEFERRED_BYTES =
      Setting.ofInt(
          "produce.max.deferred.bytes",
          64 << 20,
          1024,
          Integer.MAX_VALUE,
          "The limit on produced batches that wait for validation, metadata or the disk. Reading from their connections stops at a quarter of it. At the limit, batches get a retriable error.");
  public static final Setting<Integer> MAX_FETCH_BYTES =
      Setting.ofInt(
          "fetch.max.bytes",
          55 << 20,
          1024,
          1 << 30,
          "The most record bytes in one Fetch response, which also takes at most a sixteenth of connections.max.memory.bytes. The first batch is returned even if it is larger.");
  public static final Setting<Integer> MAX_DISK_READ_BYTES =
      Setting.ofInt(
          "fetch.max.disk.read.bytes",
          128 << 20,
          1024,
          Integer.MAX_VALUE,
          "The memory for backlog that Fetch requests are reading, lowered to fit the JVM. A request takes a quarter of what is free, or waits for 1 MiB in arrival order.");
  public static final Setting<Integer> MAX_SESSIONS =
      Setting.ofInt(
          "max.incremental.fetch.session.cache.slots",
          20_000,
          0,
          Integer.MAX_VALUE,
          "The most fetch sessions. Further consumers send full Fetch requests.");
  public static final Setting<Integer> MAX_SESSION_PARTITIONS =
      Setting.ofInt(
          "max.incremental.fetch.session.cache.partitions",
          250_000,
          0,
          Integer.MAX_VALUE,
          "The most partitions in all fetch sessions, lowered to fit the JVM.");
  public static final Setting<Duration> SESSION_IDLE_TIME =
      Setting.ofMillis(
          "fetch.session.max.idle.ms", 120_000, 10, "How long an unused fetch session is kept.");

  public static final Setting<Integer> MAX_PRODUCER_IDS =
      Setting.ofInt(
          "max.producer.ids.per.client",
          1_000_000_000,
          1,
          Integer.MAX_VALUE,
          "How many idempotent producers one user, or anonymous address, may start on this broker per producer.id.expiration.ms. A producer counts once per partition, where it takes about 25 bytes of disk.");

  public static final List<Setting<?>> ALL =
      List.of(
          MAX_PRODUCER_IDS,
          METADATA_WAIT,
          MAX_FETCH_INTERVAL,
          MAX_DECOMPRESSED_BYTES,
          INLINE_DECOMPRESSION_BYTES,
          MAX_DECOMPRESSION_THREADS,
          MAX_DEFERRED_BYTES,
          MAX_FETCH_BYTES,
          MAX_DISK_READ_BYTES,
          MAX_SESSIONS,
          MAX_SESSION_PARTITIONS,
          SESSION_IDLE_TIME);

  private RequestSettings() {}
}
