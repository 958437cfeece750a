package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.file.FileNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A log with four batches in each of two segments, two in a tail file and two in the WAL. */
class StoredLogsTest {
  private final StoreHarness harness = new StoreHarness(1);
  private final List<ByteBuf> batches = new ArrayList<>();
  private final List<String> damage = new ArrayList<>();

  @BeforeEach
  void writeLog() {
    harness.startStore();
    List<TestBatch> written = new ArrayList<>(harness.appendCheckpointed(0, 4, 700));
    written.addAll(harness.appendCheckpointed(0, 4, 700));
    written.addAll(harness.appendSynced(0, 2, 700));
    harness.waitForCheckpoint();
    written.addAll(harness.appendSynced(0, 2, 700));
    harness.machine.losePower();
    written.forEach(batch -> batches.add(batch.encode()));
  }

  @Test
  void countsLogWithoutItsSnapshotAsIncomplete() throws IOException {
    var copy = new StoreHarness(1);
    copy.startStore();
    copy.store.raiseFeatureLevel(FeatureLevels.LATEST);
    copy.openLog(0).resetTo(5);
    copy.openLog(0).setCaughtUpEpoch(3);
    copy.openLog(0).startSnapshot(9);
    copy.closeStore();

    try (var logs = new StoredLogs(copy.disk.openRoot(), Assertions::fail)) {
      assertThat(logs.listLogs().getFirst().damage()).isEqualTo(PartitionLog.Damage.LOST_TAIL);
    }
  }

  @Test
  void readsFromEveryOffset() throws IOException {
    for (int offset = 0; offset <= batches.size(); offset++) {
      assertThat(readBatches(offset, 100)).isEqualTo(batches.subList(offset, batches.size()));
    }
    assertThat(readBatches(1, 2)).isEqualTo(batches.subList(1, 3));
    assertThat(damage).isEmpty();
  }

  @Test
  void continuesAfterCorruptBlock() throws IOException {
    harness.disk.flipBit(harness.listPaths(FileNames.SEGMENT_PREFIX).getFirst(), 1000);

    batches.remove(1);
    assertThat(readBatches(0, 100)).isEqualTo(batches);
    assertThat(damage).singleElement().asString().contains("offsets 1 to 1", "segment-");
  }

  @Test
  void continuesAfterMissingFiles() throws IOException {
    harness.deleteFile(harness.listPaths(FileNames.SEGMENT_PREFIX).getLast());
    harness.deleteFile(harness.listPaths(FileNames.TAIL_PREFIX).getFirst());

    batches.subList(4, 10).clear();
    assertThat(readBatches(0, 100)).isEqualTo(batches);
    assertThat(damage).hasSize(3).first().asString().contains("offsets 4 to 7", "is missing");
  }

  @Test
  void reportsThatMissingWalShortensLog() throws IOException {
    for (String path : harness.listPaths(FileNames.WAL_PREFIX)) {
      harness.deleteFile(path);
    }

    assertThat(readBatches(0, 100)).isEqualTo(batches.subList(0, 10));
    assertThat(damage).singleElement().asString().contains("every log may end early");
  }

  private List<ByteBuf> readBatches(long fromOffset, int maxCount) throws IOException {
    List<ByteBuf> read = new ArrayList<>();
    try (var logs = new StoredLogs(harness.disk.openRoot(), damage::add)) {
      logs.visitBatches(
          StoreHarness.getPartitionId(0),
          fromOffset,
          batch -> read.add(batch) && read.size() < maxCount);
    }
    return read;
  }
}
