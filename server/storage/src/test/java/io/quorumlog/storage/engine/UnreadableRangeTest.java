package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.storage.OffsetRange;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.state.UnreadableRanges;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log has five segments and extents of ten offsets each. */
class UnreadableRangeTest {
  private final StoreHarness harness = new StoreHarness(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEachRangeAcrossRestartUntilItIsUnmarked(boolean writesCheckpoints) {
    List<String> paths = createLog();
    harness.disk.flipBit(paths.get(1), 100);
    harness.disk.flipBit(paths.get(3), 100);
    harness.restartAfterPowerLoss();
    assertThat(harness.readSlice(harness.openLog(0), 30, 50, 1)).isNull();
    assertThat(harness.readSlice(harness.openLog(0), 11, 50, 1)).isNull();

    for (OffsetRange expected : List.of(new OffsetRange(10, 20), new OffsetRange(30, 40))) {
      restartStore(writesCheckpoints);
      assertThat(harness.openLog(0).getFirstUnreadableRange()).isEqualTo(expected);
      harness.openLog(0).markReadable(expected);
    }

    restartStore(writesCheckpoints);
    assertThat(harness.openLog(0).hasUnreadableRange()).isFalse();
  }

  @Test
  void marksOnlyTheExtentOfMissingSegment() {
    harness.deleteFile(createLog().get(2));
    harness.restartAfterPowerLoss();

    assertThat(harness.openLog(0).getFirstUnreadableRange()).isEqualTo(new OffsetRange(20, 30));
  }

  @Test
  void scrubberFindsAllRangesInOnePass() {
    List<String> paths = createLog();
    harness.disk.flipBit(paths.get(1), 100);
    harness.disk.flipBit(paths.get(3), 100);
    harness.setValue(StorageSettings.SCRUB_INTERVAL, 600_000);
    harness.restartAfterPowerLoss();
    harness.simulator.runFor(Duration.ofSeconds(700));

    harness.openLog(0).markReadable(new OffsetRange(10, 20));
    assertThat(harness.openLog(0).hasUnreadableRange()).isTrue();
    assertThat(harness.openLog(0).getFirstUnreadableRange()).isEqualTo(new OffsetRange(30, 40));
  }

  @Test
  void coversEveryAddedOffsetWithFewRanges() {
    List<Long> offsets = new Random(1).longs(200, 0, 1000).boxed().toList();
    UnreadableRanges ranges = UnreadableRanges.NONE;
    for (long offset : offsets) {
      ranges = ranges.addRange(new OffsetRange(offset, offset + 3));
    }

    assertThat(ranges.ranges()).hasSize(8);
    for (long offset : offsets) {
      assertThat(ranges.findRange(offset)).isNotNull().isEqualTo(ranges.findRange(offset + 2));
    }
  }

  /** Returns the paths of the segments. */
  private List<String> createLog() {
    harness.setValue(StorageSettings.MAX_EXTENTS, 8);
    harness.startStore();
    for (int index = 0; index < 5; index++) {
      harness.appendCheckpointed(0, 10, 100);
    }
    return harness.listPaths(FileNames.SEGMENT_PREFIX);
  }

  private void restartStore(boolean writesCheckpoint) {
    if (writesCheckpoint) {
      harness.waitForCheckpoint();
    }
    harness.syncStore();
    harness.restartAfterPowerLoss();
  }
}
