package io.quorumlog.storage;

import io.quorumlog.common.config.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of a broker's record storage. */
public final class StorageSettings {
  private static final int KIB = 1024;
  private static final int MIB = 1024 * KIB;

  public static final Setting<Integer> WAL_FILE_BYTES =
      Setting.ofInt(
          "log.wal.file.bytes",
          8 * MIB,
          4 * KIB,
          1024 * MIB,
          "The size at which the write-ahead log continues in another file.");
  public static final Setting<Integer> CACHE_BYTES =
      Setting.ofInt(
          "log.cache.bytes",
          64 * MIB,
          KIB,
          Integer.MAX_VALUE,
          "The most off-heap memory that holds recent batches, or a quarter of the JVM's direct memory if that is less. It is allocated as traffic requires. Appends pause while half of it is unsynced.");
  public static final Setting<Duration> CACHE_RETENTION =
      Setting.ofMillis(
          "log.cache.retention.ms",
          60_000,
          0,
          "The age at which cached batches are replaced instead of growing the cache. A batch that has left the cache before a checkpoint has moved it costs a system call to read.");
  public static final Setting<Integer> CHECKPOINT_BYTES =
      Setting.ofInt(
          "log.checkpoint.bytes",
          32 * MIB,
          4 * KIB,
          1024 * MIB,
          "How much write-ahead log accumulates before a checkpoint moves it to a segment. Under heavy load, or with many partitions or producers, a checkpoint covers up to four times as much. With a small heap and small batches it covers less.");
  public static final Setting<Duration> CHECKPOINT_INTERVAL =
      Setting.ofMillis(
          "log.checkpoint.interval.ms",
          60_000,
          1,
          "The longest time from a change to the next checkpoint, which also frees the disk space of deleted records.");
  public static final Setting<Integer> INDEX_INTERVAL_BYTES =
      Setting.ofInt(
          "log.index.interval.bytes",
          32 * KIB,
          1,
          16 * MIB,
          "How much of a partition's data in a segment shares one index entry and one checksum.");
  public static final Setting<Integer> MAX_EXTENTS =
      Setting.ofInt(
          "log.index.max.extents",
          64,
          2,
          65_536,
          "The most in-memory index entries per partition. Beyond it, adjacent entries are merged.");
  public static final Setting<Integer> SEGMENT_BYTES =
      Setting.ofInt(
          "log.segment.bytes",
          256 * MIB,
          16 * KIB,
          1024 * MIB,
          "The size up to which segments are merged. Keep it at or below half of log.disk.min.free.bytes, so that a full disk has room to rewrite one.");
  public static final Setting<Integer> SEGMENT_MERGE_THRESHOLD =
      Setting.ofInt(
          "log.segment.merge.threshold",
          1024,
          1,
          Integer.MAX_VALUE,
          "The segment count above which the smallest adjacent segments are merged up to log.segment.bytes. Below it, they are merged up to 1/32 of that size or of the store, whichever is less. Merges pause while the broker has written more than 2.6 bytes for each that it stored.");
  public static final Setting<Integer> CLEANER_MIN_DEAD_PERCENT =
      Setting.ofInt(
          "log.cleaner.min.dead.percent",
          25,
          1,
          100,
          "The share of deleted records at which a segment is rewritten. A lower value frees space earlier and copies more.");
  public static final Setting<Integer> CLEANER_BYTES_PER_SECOND =
      Setting.ofInt(
          "log.cleaner.io.max.bytes.per.second",
          64 * MIB,
          KIB,
          Integer.MAX_VALUE,
          "The rate at which the background cleaner reads segments. Compaction may also read three times the bytes that are appended.");
  public static final Setting<Integer> CLEANER_MAX_KEYS =
      Setting.ofInt(
          "log.cleaner.max.keys",
          8_000_000,
          1,
          100_000_000,
          "How many distinct new keys one compaction of a partition covers at most. A key takes about 21 bytes, and all of them at most a tenth of the heap.");
  public static final Setting<Long> MIN_FREE_BYTES =
      Setting.ofLong(
          "log.disk.min.free.bytes",
          512L * MIB,
          0,
          Long.MAX_VALUE,
          "The free disk space below which appends are refused, so that checkpoints can still complete and free space.");
  public static final Setting<Duration> PRODUCER_EXPIRATION =
      Setting.ofMillis(
          "producer.id.expiration.ms",
          86_400_000,
          1,
          "How long a partition remembers an idempotent producer after its last batch. Only the time in which the broker runs counts.");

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
          CACHE_BYTES,
          CACHE_RETENTION,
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
}
