package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.storage.CompactionPolicy;
import io.quorumlog.storage.OffsetRange;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.file.FileNames;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compacted logs beside patches, other logs' damage and other logs' compactions. */
class CompactionIsolationTest {
  private static final int INDEX_ENTRY_BYTES = 56;
  private static final CompactionPolicy DIRTY_POLICY =
      new CompactionPolicy(1, Long.MAX_VALUE, Long.MIN_VALUE, 1, 0);
  private static final CompactionPolicy OVERDUE_POLICY =
      new CompactionPolicy(1, Long.MAX_VALUE, 1, 1, 1);

  private final StoreHarness harness = new StoreHarness(1);

  @Test
  void compactsPatchInSeveralPassesWithinKeyLimit() {
    harness.startStore();
    ByteBuf values = appendRecords(0, true, IntStream.range(0, 30).toArray());
    appendRecords(0, false, IntStream.range(0, 30).toArray());
    harness.waitForCheckpoint();
    compactLog(0);
    harness.setValue(StorageSettings.CLEANER_MAX_KEYS, 10);
    harness.restartAfterPowerLoss();
    harness.<Long>waitForResult(
        callback -> harness.openLog(0).patchRange(0, values, 0, 0, callback::accept));

    for (int firstOffset = 0; firstOffset < 30; firstOffset += 10) {
      assertThat(readOffsets(0)).isEqualTo(LongStream.range(firstOffset, 60).boxed().toList());
      compactLog(0);
      harness.restartAfterPowerLoss();
    }
    compactLog(0);

    assertThat(readOffsets(0)).as("only the last record stays").containsExactly(59L);
  }

  @Test
  void compactsOtherLogsOfJobBesideUnopenableSegment() {
    harness.startStore();
    appendRecords(2, true, 0, 0);
    harness.waitForCheckpoint();
    String path = harness.listPaths(FileNames.SEGMENT_PREFIX).getLast();
    harness.restartAfterPowerLoss();
    harness.disk.setLookupError(path, "Permission denied");
    List.of(0, 1, 3).forEach(index -> appendRecords(index, true, 0, 0));
    harness.waitForCheckpoint();

    // The first request starts a step at once, and the others then share a job.
    List.of(0, 1, 2, 3).forEach(index -> harness.openLog(index).requestCompaction(DIRTY_POLICY));
    harness.waitForCheckpoint();
    harness.waitForCheckpoint();

    List.of(0, 1, 3).forEach(index -> assertThat(readOffsets(index)).containsExactly(1L));
    assertThat(harness.damageReports).isEmpty();
    harness.disk.setLookupError(path, null);
    assertThat(readOffsets(2)).containsExactly(0L, 1L);
    compactLog(2);
    assertThat(readOffsets(2)).containsExactly(1L);
  }

  /** Each log has two blocks, and an offset gap before each. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void damagedIndexEntryFailsOnlyItsOwnLog(int entryIndex) {
    harness.startStore();
    List<Integer> partitionIndexes = List.of(0, 2, 4);
    partitionIndexes.forEach(index -> appendRecords(index, true, 0, 0, 1, 1));
    harness.waitForCheckpoint();
    // The first request starts a step at once, and the others then share a job.
    appendRecords(1, true, 0);
    harness.waitForCheckpoint();
    harness.openLog(1).requestCompaction(DIRTY_POLICY);
    partitionIndexes.forEach(index -> harness.openLog(index).requestCompaction(DIRTY_POLICY));
    harness.waitForCheckpoint();
    long indexFileOffset = 3 * harness.openLog(0).getSizeBytes();
    harness.disk.flipBit(
        harness.listPaths(FileNames.SEGMENT_PREFIX).getLast(),
        (int) indexFileOffset + entryIndex * INDEX_ENTRY_BYTES + 19);
    harness.restartAfterPowerLoss();

    for (int index : partitionIndexes) {
      if (index == partitionIndexes.get(entryIndex / 2)) {
        assertThat(harness.readAll(harness.openLog(index))).isNull();
      } else {
        assertThat(readOffsets(index)).containsExactly(1L, 3L);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void compactsOverdueLogDuringLargeCompaction(boolean isLargeLogOverdue) {
    harness.setValue(StorageSettings.SEGMENT_BYTES, 65_536);
    harness.setValue(StorageSettings.CLEANER_BYTES_PER_SECOND, 32_768);
    harness.startStore();
    for (int round = 0; round < 100; round++) {
      appendRecords(0, true, IntStream.range(20 * round, 20 * round + 20).toArray());
    }
    harness.waitForCheckpoint();
    harness.openLog(0).requestCompaction(isLargeLogOverdue ? OVERDUE_POLICY : DIRTY_POLICY);

    int roundCount = 40;
    for (int round = 0; round < roundCount; round++) {
      appendRecords(2, true, 0, 0);
      for (int second = 0; second < 10; second++) {
        harness.openLog(2).requestCompaction(OVERDUE_POLICY);
        harness.simulator.runFor(Duration.ofSeconds(1));
      }
      assertThat(readOffsets(2)).containsExactly(2L * round + 1);
    }

    assertThat(harness.simulator.getEventCount("storage.log_compacted")).isEqualTo(roundCount + 1);
    harness.restartAfterPowerLoss();
    assertThat(readOffsets(0)).isEqualTo(LongStream.range(0, 2_000).boxed().toList());
  }

  /** The damaged extent is a compacted one, and later becomes readable again. */
  @Test
  void keepsTombstoneAfterUnreadableRangeUntilItsValueIsRemoved() {
    harness.startStore();
    appendRecords(0, true, 0, 1);
    harness.waitForCheckpoint();
    compactLog(0);
    String damagedPath = harness.listPaths(FileNames.SEGMENT_PREFIX).getLast();
    harness.disk.markBadSector(damagedPath, 100);
    harness.restartAfterPowerLoss();
    appendRecords(0, false, 0);
    for (int round = 0; round < 5; round++) {
      appendRecords(0, true, 2, 2);
      harness.waitForCheckpoint();
      compactLog(0);
    }
    assertThat(harness.openLog(0).hasUnreadableRange()).isTrue();
    assertThat(harness.openLog(0).getTombstoneHorizon()).isZero();

    harness.disk.clearBadSectors(damagedPath);
    harness.restartAfterPowerLoss();
    harness.openLog(0).markReadable(OffsetRange.ALL);
    harness.waitForCheckpoint();

    assertThat(readOffsets(0)).containsExactly(0L, 1L, 2L, 12L);
    compactLog(0);
    assertThat(readOffsets(0)).containsExactly(1L, 2L, 12L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleLogWithUnreadableUncompactedExtentCausesNoCheckpoints(boolean isOverdue) {
    CompactionPolicy policy = isOverdue ? OVERDUE_POLICY : DIRTY_POLICY;
    harness.startStore();
    appendRecords(0, true, 0, 0);
    harness.waitForCheckpoint();
    String damagedPath = harness.listPaths(FileNames.SEGMENT_PREFIX).getLast();
    harness.disk.markBadSector(damagedPath, 100);
    harness.restartAfterPowerLoss();
    compactWhileDue(policy);
    long checkpointCount = harness.simulator.getEventCount("storage.checkpoint_written");

    compactWhileDue(policy);

    assertThat(harness.simulator.getEventCount("storage.checkpoint_written"))
        .isEqualTo(checkpointCount);
    appendRecords(0, true, 1, 1);
    compactWhileDue(policy);
    harness.disk.clearBadSectors(damagedPath);
    assertThat(readOffsets(0)).containsExactly(0L, 1L, 3L);
    harness.openLog(0).markReadable(OffsetRange.ALL);
    compactWhileDue(policy);
    assertThat(readOffsets(0)).containsExactly(1L, 3L);
  }

  /** Checks partition 0 once in each of five checkpoint intervals. */
  private void compactWhileDue(CompactionPolicy policy) {
    for (int round = 0; round < 5; round++) {
      if (harness.openLog(0).isCompactionDue(policy)) {
        harness.openLog(0).requestCompaction(policy);
      }
      harness.waitForCheckpoint();
    }
  }

  private void compactLog(int partitionIndex) {
    harness.openLog(partitionIndex).requestCompaction(DIRTY_POLICY);
    harness.waitForCheckpoint();
  }

  /** Commits one batch for each of {@code keys}, and returns the batches. */
  private ByteBuf appendRecords(int partitionIndex, boolean hasValue, int... keys) {
    PartitionLog log = harness.openLog(partitionIndex);
    ByteBuf batches = Unpooled.buffer();
    long offset = log.getEndOffset();
    for (int key : keys) {
      var record =
          new SimpleRecord(
              0, ByteBuffer.allocate(4).putInt(key).array(), hasValue ? new byte[700] : null);
      batches.writeBytes(MemoryRecords.withRecords(offset++, Compression.NONE, 0, record).buffer());
    }
    log.appendBatches(batches);
    log.advanceHighWatermark(offset);
    harness.syncStore();
    return batches;
  }

  private List<Long> readOffsets(int partitionIndex) {
    ByteBuf batches = harness.readAll(harness.openLog(partitionIndex));
    assertThat(batches).as("batches of partitionIndex=%d", partitionIndex).isNotNull();
    List<Long> offsets = new ArrayList<>();
    MemoryRecords.readableRecords(batches.nioBuffer())
        .records()
        .forEach(record -> offsets.add(record.offset()));
    return offsets;
  }
}
