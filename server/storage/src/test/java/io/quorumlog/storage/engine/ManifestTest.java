package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.file.FileNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each round gives ten logs one more extent. */
class ManifestTest {
  private static final int LOG_COUNT = 10;

  private final StoreHarness harness = new StoreHarness(1);
  private final List<List<TestBatch>> batchesByLog =
      IntStream.range(0, LOG_COUNT).<List<TestBatch>>mapToObj(_ -> new ArrayList<>()).toList();

  @Test
  void writesAsLittleForTenTimesTheExtents() {
    startStore(FeatureLevels.LATEST);
    runRounds(10);
    long earlyBytes = runRounds(20) / 20;
    runRounds(120);

    long lateBytes = runRounds(100) / 100;

    assertThat(lateBytes).isLessThan(earlyBytes * 3 / 2);
    assertThat(harness.listPaths(FileNames.MANIFEST_PREFIX)).hasSize(2);
    assertContentsAfterPowerLoss();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void repairsEitherCopyAtStartUp(int copyIndex) {
    startStore(FeatureLevels.LATEST);
    runRounds(5);
    List<String> paths = harness.listPaths(FileNames.MANIFEST_PREFIX);

    harness.disk.flipBit(paths.get(copyIndex), 20);
    harness.restartAfterPowerLoss();
    harness.deleteFile(paths.get(1 - copyIndex));

    assertContentsAfterPowerLoss();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void startsWithDamagedInodeOfEitherCopy(int copyIndex) {
    startStore(FeatureLevels.LATEST);
    runRounds(5);

    harness.disk.setLookupError(
        harness.listPaths(FileNames.MANIFEST_PREFIX).get(copyIndex), "Input/output error");

    assertContentsAfterPowerLoss();
    runRounds(2);
    assertContentsAfterPowerLoss();
  }

  @Test
  void reportsLossOfBothCopies() {
    startStore(FeatureLevels.LATEST);
    runRounds(5);

    harness.listPaths(FileNames.MANIFEST_PREFIX).forEach(path -> harness.disk.flipBit(path, 20));
    harness.restartAfterPowerLoss();

    assertThat(harness.openLog(0).hasLostTail()).isTrue();
  }

  @Test
  void keepsEveryBatchAfterPowerLossAtEachOperationOfCheckpoint() {
    startStore(FeatureLevels.LATEST);
    for (int operationCount = 0; operationCount < 30; operationCount++) {
      runRounds(1 + operationCount % 3);
      appendToAllLogs();
      harness.disk.interruptOperation(operationCount, harness.machine::losePower);
      harness.simulator.runFor(StoreHarness.CHECKPOINT_INTERVAL.plusSeconds(1));
      harness.disk.cancelInterruption();

      assertContentsAfterPowerLoss();
    }
  }

  @Test
  void dropsExtentsOfDeletedAndResetLogs() {
    startStore(FeatureLevels.LATEST);
    runRounds(20);

    harness.store.deleteLog(StoreHarness.getPartitionId(3));
    harness.openLog(4).resetTo(0);
    batchesByLog.get(3).clear();
    batchesByLog.get(4).clear();
    harness.waitForCheckpoint();
    runRounds(1);

    assertContentsAfterPowerLoss();
  }

  @Test
  void writesNoManifestBelowItsFeatureLevel() {
    startStore(FeatureLevels.MANIFEST_FILES - 1);

    runRounds(5);

    assertThat(harness.listPaths(FileNames.MANIFEST_PREFIX)).isEmpty();
  }

  @Test
  void reproducesAnyListFromItsDifference() {
    var random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      List<Integer> previous = random.ints(random.nextInt(8), 0, 6).boxed().toList();
      List<Integer> current = random.ints(random.nextInt(8), 0, 6).boxed().toList();
      List<Integer> elements = new ArrayList<>(previous);

      ListDiff.compareLists(previous, current, Comparator.naturalOrder()).applyTo(elements);

      assertThat(elements).isEqualTo(current);
    }
  }

  private void startStore(int featureLevel) {
    harness.setValue(StorageSettings.MAX_EXTENTS, 200);
    // No segments are merged, so each round writes the same records.
    harness.setValue(StorageSettings.SEGMENT_BYTES, 16 << 10);
    harness.startStore();
    harness.store.raiseFeatureLevel(featureLevel);
  }

  /** Returns how many bytes the checkpoints have written beside their segments. */
  private long runRounds(int roundCount) {
    long writtenBytes = 0;
    for (int round = 0; round < roundCount; round++) {
      appendToAllLogs();
      writtenBytes +=
          harness.sumFileBytes(FileNames.SEGMENT_PREFIX) - harness.disk.getTotalWrittenBytes();
      harness.waitForCheckpoint();
      writtenBytes +=
          harness.disk.getTotalWrittenBytes() - harness.sumFileBytes(FileNames.SEGMENT_PREFIX);
    }
    return writtenBytes;
  }

  private void appendToAllLogs() {
    for (int index = 0; index < LOG_COUNT; index++) {
      var log = harness.openLog(index);
      TestBatch batch = TestBatch.createPlain(log.getEndOffset(), 0, 1000);
      batchesByLog.get(index).add(batch);
      log.appendBatches(batch.encode());
      log.advanceHighWatermark(batch.getEndOffset());
    }
    harness.simulator.runFor(Duration.ofMillis(300));
    harness.syncStore();
  }

  private void assertContentsAfterPowerLoss() {
    harness.restartAfterPowerLoss();
    assertThat(harness.store.hasLostSyncedData()).isFalse();
    for (int index = 0; index < LOG_COUNT; index++) {
      harness.assertContents(index, batchesByLog.get(index));
    }
  }
}
