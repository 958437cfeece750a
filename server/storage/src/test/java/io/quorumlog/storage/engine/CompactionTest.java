package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.runtime.SliceScheduler;
import io.quorumlog.storage.CompactionPolicy;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.ReadableLog.TimestampSearch;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.cleaner.CompactionPermit;
import io.quorumlog.storage.cleaner.CompactionRequest;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.state.ProducerHistory;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Random keyed writes in every codec, with retention and with compactions that power losses
 * interrupt.
 */
class CompactionTest {
  private static final int PARTITION_COUNT = 2;
  private static final CompactionPolicy REMOVE_TOMBSTONES =
      new CompactionPolicy(1, Long.MAX_VALUE, Long.MIN_VALUE, 1, 0);

  private record KeyedRecord(
      long offset, long timestampMillis, String key, @Nullable String value) {}

  @Test
  void keepsLatestRecordOfEachKeyAcrossPowerLosses() {
    for (int seed = 0; seed < 30; seed++) {
      try {
        runSeed(seed);
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed=" + seed, e);
      }
    }
  }

  /** The first log has adopted the checkpoint that lists both compactions, but the last has not. */
  @Test
  void readsEachLogFromItsOwnSegmentsWhileCheckpointIsAppliedInSlices() {
    StoreHarness harness = new StoreHarness(1);
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, 32 << 20);
    harness.startStore();
    int logCount = 2 * SliceScheduler.UNITS_PER_SLICE;
    for (int index = 1; index < logCount - 1; index++) {
      harness.appendSynced(index, 1, 1_000);
      harness.openLog(index).advanceHighWatermark(1);
    }
    harness.waitForCheckpoint();
    // These two logs share a segment that their compactions make obsolete.
    PartitionLog firstLog = harness.openLog(0);
    PartitionLog lastLog = harness.openLog(logCount - 1);
    SimpleRecord record = new SimpleRecord(0, new byte[1], new byte[1_000]);
    for (PartitionLog log : List.of(firstLog, lastLog)) {
      log.appendBatches(
          Unpooled.wrappedBuffer(
              MemoryRecords.withRecords(0, Compression.NONE, 0, record, record).buffer()));
      log.advanceHighWatermark(log.getEndOffset());
    }
    harness.waitForCheckpoint();
    long initialBytes = firstLog.getSizeBytes();
    firstLog.requestCompaction(REMOVE_TOMBSTONES);
    lastLog.requestCompaction(REMOVE_TOMBSTONES);
    harness.simulator.waitUntil(
        "the first log is compacted", () -> firstLog.getSizeBytes() < initialBytes);
    List<Long> expectedSizes = List.of(firstLog.getSizeBytes(), initialBytes);
    assertThat(lastLog.getSizeBytes()).isEqualTo(initialBytes);

    List<Long> readSizes = new ArrayList<>();
    for (PartitionLog log : List.of(firstLog, lastLog)) {
      log.readFromDisk(
          0,
          log.getEndOffset(),
          Integer.MAX_VALUE,
          slice -> readSizes.add(slice == null ? 0L : slice.getSizeBytes()));
    }
    harness.simulator.waitUntil("both reads have ended", () -> readSizes.size() == 2);

    assertThat(readSizes).isEqualTo(expectedSizes);
    assertThat(harness.damageReports).isEmpty();
  }

  /** The worker's copy of the state has a new extent, but not yet the new start offset. */
  @Test
  void reportsNoDamageWhenStartOffsetMovesInsideBatchDuringCheckpoint() {
    StoreHarness harness = new StoreHarness(1);
    harness.startStore();
    harness.appendCheckpointed(0, 3, 10);
    PartitionLog log = harness.openLog(0);
    log.requestCompaction(REMOVE_TOMBSTONES);
    harness.waitForCheckpoint();
    TestBatch batch = new TestBatch(3, 0, -1, (short) -1, -1, List.of(3L, 4L, 5L), 10);
    log.appendBatches(batch.encode());
    log.advanceHighWatermark(6);
    harness.syncStore();
    List<String> segmentPaths = harness.listPaths(FileNames.SEGMENT_PREFIX);
    harness.simulator.waitUntil(
        "the checkpoint writes a segment",
        () -> !segmentPaths.containsAll(harness.listPaths(FileNames.SEGMENT_PREFIX)));

    log.advanceStartOffset(4);
    log.requestCompaction(REMOVE_TOMBSTONES);
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();

    assertThat(harness.damageReports).isEmpty();
    harness.assertContents(0, List.of(batch));
  }

  /** A request can wait while its log is reset and copied again from a compacted leader. */
  @Test
  void reportsNoDamageWhenRequestedOffsetIsInsideGap() {
    StoreHarness harness = new StoreHarness(1);
    harness.startStore();
    List<TestBatch> batches =
        List.of(TestBatch.createPlain(0, 0, 10), TestBatch.createPlain(5, 0, 10));
    harness.openLog(0).appendBatches(TestBatch.encodeAll(batches));
    harness.openLog(0).advanceHighWatermark(6);
    harness.waitForCheckpoint();

    ((WalLogStore) harness.store)
        .getCheckpointer()
        .requestCompaction(
            StoreHarness.getPartitionId(0),
            new CompactionRequest(REMOVE_TOMBSTONES, 3, new CompactionPermit()));
    harness.waitForCheckpoint();

    assertThat(harness.damageReports).isEmpty();
    assertThat(harness.simulator.getEventCount("storage.log_compacted")).isOne();
    harness.assertContents(0, batches);
  }

  @Test
  void agesTombstoneOnlyOnceReadersNoLongerSeeItsValue() {
    StoreHarness harness = new StoreHarness(1);
    harness.startStore();
    appendValue(harness.openLog(0), new byte[1]);
    appendValue(harness.openLog(0), null);
    appendRecord(harness.openLog(0), new byte[2], new byte[1]);
    harness.waitForCheckpoint();
    int retentionSeconds = 4;

    List<Integer> recordCounts = new ArrayList<>();
    for (long nowMillis = 10_000; nowMillis < 70_000; nowMillis += 1000) {
      long cutoffMillis = nowMillis - 1000L * retentionSeconds;
      harness
          .openLog(0)
          .requestCompaction(
              new CompactionPolicy(nowMillis, Long.MAX_VALUE, Long.MIN_VALUE, cutoffMillis, 0));
      harness.simulator.runFor(Duration.ofSeconds(1));
      recordCounts.add(countRecords(harness.readAll(harness.openLog(0))));
    }

    assertThat(recordCounts).startsWith(3).endsWith(1);
    assertThat(recordCounts).filteredOn(count -> count == 2).hasSizeGreaterThan(retentionSeconds);
  }

  /** Without it, kafka-go reads the log again and again, and librdkafka's lag never reaches 0. */
  @Test
  void keepsLastTombstoneUntilRecordFollows() {
    StoreHarness harness = new StoreHarness(1);
    harness.startStore();
    PartitionLog log = harness.openLog(0);
    appendRecord(log, new byte[2], null);
    appendValue(log, new byte[1]);
    appendValue(log, null);
    compactRepeatedly(harness, log);

    assertThat(MemoryRecords.readableRecords(harness.readAll(log).nioBuffer()).records())
        .singleElement()
        .matches(record -> record.offset() == 2);
    assertThat(log.isCompactionDue(REMOVE_TOMBSTONES)).isFalse();

    appendRecord(log, new byte[2], new byte[1]);
    compactRepeatedly(harness, log);
    assertThat(MemoryRecords.readableRecords(harness.readAll(log).nioBuffer()).records())
        .singleElement()
        .matches(record -> record.offset() == 3);
  }

  private static void compactRepeatedly(StoreHarness harness, PartitionLog log) {
    for (int pass = 0; pass < 8; pass++) {
      log.requestCompaction(REMOVE_TOMBSTONES);
      harness.waitForCheckpoint();
    }
  }

  @Test
  void removesTombstoneThatWasDatedByClockThatWasAhead() {
    StoreHarness harness = new StoreHarness(1);
    harness.startStore();
    appendValue(harness.openLog(0), new byte[1]);
    appendValue(harness.openLog(0), null);
    appendRecord(harness.openLog(0), new byte[2], new byte[1]);
    harness.waitForCheckpoint();

    for (long nowMillis = 10_000; nowMillis < 140_000; nowMillis += 1000) {
      long maxNowMillis = nowMillis < 70_000 ? nowMillis + 1_000_000_000_000L : nowMillis;
      var policy =
          new CompactionPolicy(
              maxNowMillis,
              Long.MAX_VALUE,
              Long.MIN_VALUE,
              nowMillis - 4000,
              0,
              Long.MAX_VALUE,
              Long.MAX_VALUE,
              0,
              /* agreedOffset= */ harness.openLog(0).getUndatedTombstoneOffset(),
              true);
      assertThat(harness.openLog(0).isCompactionDue(CompactionPolicy.DISABLED)).isFalse();
      if (harness.openLog(0).isCompactionDue(policy)) {
        harness.openLog(0).requestCompaction(policy);
      }
      harness.simulator.runFor(Duration.ofSeconds(1));
      if (nowMillis == 73_000) {
        assertThat(countRecords(harness.readAll(harness.openLog(0)))).isEqualTo(2);
      }
    }

    assertThat(countRecords(harness.readAll(harness.openLog(0)))).isOne();
  }

  @Test
  void compactsRecordsAfterUnreadableRange() {
    StoreHarness harness = new StoreHarness(1);
    harness.startStore();
    appendValue(harness.openLog(0), new byte[1_000]);
    harness.waitForCheckpoint();
    harness.disk.flipBit(harness.listPaths(FileNames.SEGMENT_PREFIX).getFirst(), 100);
    harness.restartAfterPowerLoss();
    PartitionLog log = harness.openLog(0);
    for (int index = 0; index < 10; index++) {
      appendValue(log, new byte[1_000]);
    }
    harness.waitForCheckpoint();

    log.requestCompaction(REMOVE_TOMBSTONES);
    harness.waitForCheckpoint();

    assertThat(log.getSizeBytes()).isLessThan(3_000);
  }

  /** The topic's policy may have changed while the partition was on another broker. */
  @Test
  void dropsQueuedRequestOfDeletedLog() {
    StoreHarness harness = new StoreHarness(1);
    harness.setValue(StorageSettings.SEGMENT_BYTES, 16_384);
    harness.setValue(StorageSettings.CLEANER_BYTES_PER_SECOND, 4_096);
    harness.startStore();
    harness.appendCheckpointed(0, 50, 1_000);
    harness.appendCheckpointed(2, 2, 10);
    harness.openLog(0).requestCompaction(REMOVE_TOMBSTONES);
    harness.openLog(2).requestCompaction(REMOVE_TOMBSTONES);

    harness.store.deleteLog(StoreHarness.getPartitionId(2));
    appendValue(harness.openLog(2), new byte[1]);
    appendValue(harness.openLog(2), new byte[1]);
    harness.syncStore();
    harness.simulator.runFor(Duration.ofMinutes(10));

    assertThat(countRecords(harness.readAll(harness.openLog(2)))).isEqualTo(2);
  }

  private static void appendValue(PartitionLog log, byte @Nullable [] value) {
    appendRecord(log, new byte[1], value);
  }

  private static void appendRecord(PartitionLog log, byte[] key, byte @Nullable [] value) {
    SimpleRecord record = new SimpleRecord(0, key, value);
    log.appendBatches(
        Unpooled.wrappedBuffer(
            MemoryRecords.withRecords(log.getEndOffset(), Compression.NONE, 0, record).buffer()));
    log.advanceHighWatermark(log.getEndOffset());
  }

  private static int countRecords(ByteBuf batches) {
    int recordCount = 0;
    for (var batch : MemoryRecords.readableRecords(batches.nioBuffer()).batches()) {
      recordCount += batch.countOrNull();
    }
    return recordCount;
  }

  private static void runSeed(int seed) {
    StoreHarness harness = new StoreHarness(seed);
    RandomGenerator random = harness.simulator.createRandom();
    harness.setValue(StorageSettings.SEGMENT_BYTES, 16_384);
    harness.setValue(StorageSettings.SEGMENT_MERGE_THRESHOLD, random.nextInt(1, 10));
    harness.setValue(StorageSettings.CLEANER_MAX_KEYS, random.nextInt(10, 100));
    harness.setValue(StorageSettings.CLEANER_BYTES_PER_SECOND, 4096 << random.nextInt(10));
    harness.startStore();
    List<List<KeyedRecord>> written = List.of(new ArrayList<>(), new ArrayList<>());
    for (int step = 0; step < 120; step++) {
      int partitionIndex = random.nextInt(PARTITION_COUNT);
      PartitionLog log = harness.openLog(partitionIndex);
      appendBatch(log, step / 10, random, written.get(partitionIndex));
      harness.syncStore();
      if (random.nextInt(3) == 0) {
        log.requestCompaction(REMOVE_TOMBSTONES);
        harness.simulator.runFor(Duration.ofMillis(random.nextInt(15_000)));
      }
      if (partitionIndex == 1 && random.nextInt(6) == 0) {
        expireRecords(harness, log, written.get(partitionIndex), random);
      }
      if (random.nextInt(15) == 0) {
        harness.disk.interruptOperation(random.nextInt(30), harness.machine::losePower);
        log.requestCompaction(REMOVE_TOMBSTONES);
        harness.simulator.runFor(Duration.ofSeconds(random.nextInt(15)));
        harness.disk.cancelInterruption();
        harness.restartAfterPowerLoss();
        IntStream.range(0, PARTITION_COUNT)
            .forEach(index -> harness.openLog(index).advanceHighWatermark(Long.MAX_VALUE));
      }
      if (random.nextInt(10) == 0) {
        checkLog(harness, partitionIndex, written.get(partitionIndex), random);
      }
    }
    for (int pass = 0; pass < 60; pass++) {
      harness.openLog(0).requestCompaction(REMOVE_TOMBSTONES);
      harness.waitForCheckpoint();
    }
    Set<KeyedRecord> expectedRecords = new HashSet<>(computeTable(written.getFirst()).values());
    expectedRecords.add(written.getFirst().getLast());
    assertThat(checkLog(harness, 0, written.getFirst(), random))
        .containsExactlyInAnyOrderElementsOf(expectedRecords);

    PartitionLog original = harness.openLog(0);
    PartitionLog copy = harness.openLog(PARTITION_COUNT);
    copy.appendBatches(harness.readAll(original));
    for (int leaderEpoch = 0; leaderEpoch <= original.getLastEpoch(); leaderEpoch++) {
      assertThat(copy.findEpochEnd(leaderEpoch)).isEqualTo(original.findEpochEnd(leaderEpoch));
    }
    for (KeyedRecord record : written.getFirst()) {
      int sequence = (int) record.offset();
      assertThat(
              harness
                  .checkSequence(copy, 1, (short) 0, sequence + 1, sequence + 1)
                  .equals(ProducerHistory.ACCEPTED))
          .isEqualTo(sequence + 1 == original.getEndOffset());
    }
  }

  private static void appendBatch(
      PartitionLog log, int leaderEpoch, RandomGenerator random, List<KeyedRecord> written) {
    long baseOffset = log.getEndOffset();
    SimpleRecord[] records = new SimpleRecord[random.nextInt(1, 8)];
    for (int index = 0; index < records.length; index++) {
      String value =
          random.nextInt(4) == 0
              ? null
              : random.longs(random.nextInt(60)).boxed().toList().toString();
      KeyedRecord record =
          new KeyedRecord(
              baseOffset + index, random.nextLong(10_000), "key-" + random.nextInt(40), value);
      written.add(record);
      records[index] =
          new SimpleRecord(
              record.timestampMillis(),
              record.key().getBytes(StandardCharsets.UTF_8),
              value == null ? null : value.getBytes(StandardCharsets.UTF_8));
    }
    Compression compression = Compression.of(CompressionType.forId(random.nextInt(5))).build();
    log.appendBatches(
        Unpooled.wrappedBuffer(
            MemoryRecords.withIdempotentRecords(
                    baseOffset, compression, 1, (short) 0, (int) baseOffset, leaderEpoch, records)
                .buffer()));
    log.advanceHighWatermark(log.getEndOffset());
  }

  /** Applies retention by time, possibly while a compaction runs. */
  private static void expireRecords(
      StoreHarness harness, PartitionLog log, List<KeyedRecord> written, RandomGenerator random) {
    long cutoffMillis = random.nextLong(9_500);
    long expiredOffset =
        harness.<Long>waitForResult(
            callback -> log.findExpiredOffset(cutoffMillis, callback::accept));
    assertThat(computeTable(written).values())
        .filteredOn(
            record -> record.offset() >= log.getStartOffset() && record.offset() < expiredOffset)
        .allMatch(record -> record.timestampMillis() < cutoffMillis);
    log.advanceStartOffset(expiredOffset);
    harness.syncStore();
  }

  /** Returns the stored records. */
  private static List<KeyedRecord> checkLog(
      StoreHarness harness, int partitionIndex, List<KeyedRecord> written, RandomGenerator random) {
    // A compaction that ends between two reads would make their results incomparable.
    harness.simulator.runFor(Duration.ofMinutes(5));
    PartitionLog log = harness.openLog(partitionIndex);
    List<KeyedRecord> stored = new ArrayList<>();
    for (var batch : MemoryRecords.readableRecords(harness.readAll(log).nioBuffer()).batches()) {
      batch.ensureValid();
      batch.forEach(
          record ->
              stored.add(
                  new KeyedRecord(
                      record.offset(),
                      record.timestamp(),
                      StandardCharsets.UTF_8.decode(record.key()).toString(),
                      record.hasValue()
                          ? StandardCharsets.UTF_8.decode(record.value()).toString()
                          : null)));
    }
    stored.removeIf(record -> record.offset() < log.getStartOffset());
    assertThat(harness.damageReports).isEmpty();
    assertThat(stored).allMatch(record -> record.equals(written.get((int) record.offset())));
    assertThat(computeTable(stored))
        .isEqualTo(computeTable(written.subList((int) log.getStartOffset(), written.size())));
    long timestampMillis = random.nextLong(10_000);
    assertThat(getOffset(harness.findOffsetByTimestamp(log, timestampMillis)))
        .isEqualTo(findFirstOffset(stored, timestampMillis));
    assertThat(getOffset(harness.<TimestampSearch>waitForResult(log::findMaxTimestamp)))
        .isEqualTo(
            findFirstOffset(
                stored, stored.stream().mapToLong(KeyedRecord::timestampMillis).max().orElse(0)));
    return stored;
  }

  private static long findFirstOffset(List<KeyedRecord> records, long timestampMillis) {
    return records.stream()
        .filter(record -> record.timestampMillis() >= timestampMillis)
        .mapToLong(KeyedRecord::offset)
        .findFirst()
        .orElse(-1);
  }

  private static long getOffset(TimestampSearch search) {
    return search instanceof TimestampSearch.Found found ? found.offset() : -1;
  }

  private static Map<String, KeyedRecord> computeTable(List<KeyedRecord> records) {
    Map<String, KeyedRecord> table = new TreeMap<>();
    records.forEach(record -> table.put(record.key(), record));
    table.values().removeIf(record -> record.value() == null);
    return table;
  }
}
