package io.quorumlog.storage;

import io.quorumlog.common.config.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of a broker's record storage. */
public final class StorageSettings {
  private static final int KIB = 1024;
  private static final int MIB = 1024 * KIB;

  public static final Setting<Integer> WAL_FILE_BYTES =
      Setting.ofInt("log.wal.file.bytes", 8 * MIB, 4 * KIB, 1024 * MIB, "The size of a WAL file.");
  public static final Setting<Integer> WAL_BYPASS_BYTES =
      Setting.ofInt(
          "log.wal.bypass.bytes",
          32 * KIB,
          128,
          Integer.MAX_VALUE,
          "The bytes of one partition in one sync from which its large batches go straight to a segment, and are written only once. It is also the smallest read of such batches, so raise it on a disk with slow seeks.");
  public static final Setting<Integer> CACHE_BYTES =
      Setting.ofInt(
          "log.cache.bytes",
          512 * MIB,
          KIB,
          Integer.MAX_VALUE,
          "The off-heap memory for recent batches, at most a quarter of the direct memory, allocated on demand. Beyond 64 MiB it holds only the last 4 s. Appends pause while half of it, or 32 MiB, is unsynced; on a fast disk, up to a quarter of it.");
  public static final Setting<Duration> CACHE_RETENTION =
      Setting.ofMillis(
          "log.cache.retention.ms",
          60_000,
          0,
          "The age at which cached batches are replaced instead of growing the cache. A batch that has left the cache before a checkpoint has moved it costs a system call to read.");
  public static final Setting<Integer> BACKLOG_CACHE_BYTES =
      Setting.ofInt(
          "log.read.cache.bytes",
          1024 * MIB,
          0,
          Integer.MAX_VALUE,
          "The off-heap memory for batches that consumers read from disk, read-ahead included. It is at most 8% of the direct memory, and is freed after 10 s without use.");
  public static final Setting<Integer> READ_THREADS =
      Setting.ofInt(
          "log.read.threads",
          32,
          1,
          256,
          "The most threads that read records from disk, and so the most concurrent device reads. They start on demand, and a small JVM has fewer.");
  public static final Setting<Integer> CHECKPOINT_BYTES =
      Setting.ofInt(
          "log.checkpoint.bytes",
          32 * MIB,
          4 * KIB,
          1024 * MIB,
          "How much WAL a checkpoint moves to a segment: up to four times this under heavy load, during a catch-up or with many partitions or producers, and less with a small heap and small batches.");
  public static final Setting<Duration> CHECKPOINT_INTERVAL =
      Setting.ofMillis(
          "log.checkpoint.interval.ms",
          60_000,
          1,
          "The longest time from a change to the next checkpoint, which also frees deleted records' space.");
  public static final Setting<Integer> INDEX_INTERVAL_BYTES =
      Setting.ofInt(
          "log.index.interval.bytes",
          32 * KIB,
          1,
          16 * MIB,
          "The bytes of a partition that share one index entry and checksum.");
  public static final Setting<Integer> MAX_EXTENTS =
      Setting.ofInt(
          "log.index.max.extents",
          64,
          2,
          65_536,
          "The most in-memory index entries per partition. On a broker with over 270 replicas, small partitions get fewer.");
  public static final Setting<Integer> SEGMENT_BYTES =
      Setting.ofInt(
          "log.segment.bytes",
          256 * MIB,
          16 * KIB,
          1024 * MIB,
          "The size up to which segments are merged. Keep it within half of log.disk.min.free.bytes, so that a full disk can rewrite one.");
  public static final Setting<Integer> SEGMENT_MERGE_THRESHOLD =
      Setting.ofInt(
          "log.segment.merge.threshold",
          1024,
          1,
          Integer.MAX_VALUE,
          "The segment count above which merges reach log.segment.bytes instead of 1/32 of it.");
  public static final Setting<Integer> CLEANER_MIN_DEAD_PERCENT =
      Setting.ofInt(
          "log.cleaner.min.dead.percent",
          25,
          1,
          100,
          "The share of deleted records at which a segment is rewritten, once such records make up 10% of the store. A lower value frees space earlier and copies more.");
  public static final Setting<Integer> CLEANER_BYTES_PER_SECOND =
      Setting.ofInt(
          "log.cleaner.io.max.bytes.per.second",
          64 * MIB,
          KIB,
          Integer.MAX_VALUE,
          "The cleaner's read rate. Compaction may also read three times the appended bytes.");
  public static final Setting<Integer> CLEANER_MAX_KEYS =
      Setting.ofInt(
          "log.cleaner.max.keys",
          8_000_000,
          1,
          100_000_000,
          "The most new keys in one compaction. Each takes about 21 bytes, and all at most a tenth of the heap.");
  public static final Setting<Long> MIN_FREE_BYTES =
      Setting.ofLong(
          "log.disk.min.free.bytes",
          512L * MIB,
          0,
          Long.MAX_VALUE,
          "The free disk space below which appends are refused, so that checkpoints can still free space.");
  public static final Setting<Duration> PRODUCER_EXPIRATION =
      Setting.ofMillis(
          "producer.id.expiration.ms",
          86_400_000,
          1,
          "How long, in the broker's running time, a partition remembers an idle idempotent producer.");

  public static final Setting<Duration> SCRUB_INTERVAL =
      Setting.ofMillis(
          "log.scrub.interval.ms",
          21_600_000,
          1,
          "The pause before each scrub pass, which reads all committed records to find damage.");
  public static final Setting<Integer> SCRUB_BYTES_PER_SECOND =
      Setting.ofInt(
          "log.scrub.bytes.per.second",
          4 * MIB,
          KIB,
          Integer.MAX_VALUE,
          "The rate at which a scrub pass reads.");

  public static final List<Setting<?>> ALL =
      List.of(
          WAL_FILE_BYTES,
          WAL_BYPASS_BYTES,
          CACHE_BYTES,
          CACHE_RETENTION,
          BACKLOG_CACHE_BYTES,
          READ_THREADS,
          CHECKPOINT_BYTES,
          CHECKPOINT_INTERVAL,
          INDEX_INTERVAL_BYTES,
          MAX_EXTENTS,
          SEGMENT_BYTES,
          SEGMENT_MERGE_THRESHOLD,
          CLEANER_MIN_DEAD_PERCENT,
          CLEANER_BYTES_PER_SECOND,
          CLEANER_MAX_KEYS,
          MIN_FREE_BYTES,
          PRODUCER_EXPIRATION,
          SCRUB_INTERVAL,
          SCRUB_BYTES_PER_SECOND);

  private StorageSettings() {}

  /** Returns whether a broker with {@code freeBytes} refuses replicated batches. */
  public static boolean isDiskFull(long freeBytes, long minFreeBytes) {
    return freeBytes < minFreeBytes / 4 * 3;
  }

  /** Returns the part of the reserve that counts as free while the cleaner works in it. */
  public static long computeCleanerReserveBytes(long minFreeBytes) {
    return minFreeBytes / 2;
  }
}
