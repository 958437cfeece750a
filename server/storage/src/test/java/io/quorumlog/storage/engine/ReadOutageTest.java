package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.StartupException;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.PartitionLog.SequenceCheck;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.file.UnreadableFiles;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A device that fails all reads and then recovers loses nothing. */
class ReadOutageTest {
  private final StoreHarness harness = new StoreHarness(1);

  @BeforeEach
  void startStore() {
    harness.startStore();
  }

  @Test
  void checkpointKeepsCommittedBatches() {
    harness.disk.startReadOutageAt(harness.listPaths(FileNames.WAL_PREFIX).getLast());
    List<TestBatch> batches = harness.appendSynced(0, 1, 100);
    harness.openLog(0).advanceHighWatermark(1);

    endOutageAfterCheckpointAttempts();

    assertIntactAfterRestart(batches);
  }

  @Test
  void checkpointKeepsBatchesOfTailFile() {
    List<TestBatch> batches = harness.appendSynced(0, 3, 100);
    harness.waitForCheckpoint();
    harness.disk.startReadOutageAt(harness.listPaths(FileNames.TAIL_PREFIX).getLast());
    harness.appendSynced(1, 1, 100);

    endOutageAfterCheckpointAttempts();

    assertIntactAfterRestart(batches);
  }

  @Test
  void refusesToStartDuringOutageAndKeepsWal() {
    List<TestBatch> batches = harness.appendSynced(0, 3, 100);
    harness.disk.startReadOutageAt(harness.listPaths(FileNames.WAL_PREFIX).getFirst());

    assertThatThrownBy(harness::restartAfterPowerLoss).isInstanceOf(StartupException.class);
    harness.disk.endReadOutage();

    assertIntactAfterRestart(batches);
  }

  @Test
  void mergeKeepsSpilledProducers() {
    harness.setValue(StorageSettings.SCRUB_INTERVAL, 60_000);
    harness.restartAfterPowerLoss();
    int producerCount = 2_000;
    for (int producerId = 0; producerId < producerCount; producerId++) {
      harness.openLog(0).appendBatches(createFirstBatch(producerId).encode());
    }
    harness.openLog(0).advanceHighWatermark(producerCount);
    harness.waitForCheckpoint();
    harness.disk.startReadOutageAt(harness.listPaths(FileNames.PRODUCERS_PREFIX).getFirst());

    harness.simulator.runFor(harness.settings.get(StorageSettings.SCRUB_INTERVAL));
    assertThat(harness.disk.endReadOutage()).as("whether a read has failed").isTrue();
    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();

    assertThat(harness.checkSequence(harness.openLog(0), createFirstBatch(0)))
        .isInstanceOf(SequenceCheck.Duplicate.class);
  }

  @Test
  void checkpointRetainsWalFileWithBadSector() {
    harness.appendSynced(0, 1, 100);
    String path = markBadWalSector();

    harness.appendCheckpointed(0, 20, 100);
    harness.waitForCheckpoint();
    assertIsRetained(path);
    harness.restartAfterPowerLoss();

    assertIsRetained(path);
  }

  @Test
  void startUpRetainsWalFileWithBadSector() {
    harness.appendSynced(0, 3, 100);
    String path = markBadWalSector();

    harness.restartAfterPowerLoss();
    harness.restartAfterPowerLoss();

    assertIsRetained(path);
  }

  @Test
  @ExpectedToFail("nothing reads a retained WAL file back")
  void servesBatchesOfWalSectorThatRecoversAfterAllRetries() {
    List<TestBatch> batches = harness.appendSynced(0, 3, 100);
    markBadWalSector();
    harness.restartAfterPowerLoss();

    harness.listPaths("").forEach(harness.disk::clearBadSectors);

    assertIntactAfterRestart(batches);
  }

  private static TestBatch createFirstBatch(int producerId) {
    return new TestBatch(producerId, 0, producerId, (short) 0, 0, List.of(1L), 1);
  }

  private String markBadWalSector() {
    String path = harness.listPaths(FileNames.WAL_PREFIX).getLast();
    harness.disk.markBadSector(path, 0);
    return path;
  }

  private void assertIsRetained(String path) {
    assertThat(harness.listPaths(UnreadableFiles.PREFIX))
        .containsExactly(path.replace("/", "/" + UnreadableFiles.PREFIX));
  }

  /** The first attempt fails in the WAL replay. The second skips that, and copies the batches. */
  private void endOutageAfterCheckpointAttempts() {
    long writtenCount = harness.simulator.getEventCount("storage.checkpoint_written");
    harness.simulator.waitUntil(
        "one checkpoint is written or two have failed",
        () ->
            harness.simulator.getEventCount("storage.checkpoint_written") > writtenCount
                || harness.simulator.getEventCount("storage.checkpoint_failed") == 2);
    assertThat(harness.disk.endReadOutage()).as("whether a read has failed").isTrue();
    harness.waitForCheckpoint();
    assertThat(harness.simulator.getEventCount("storage.checkpoint_written"))
        .isGreaterThan(writtenCount);
  }

  private void assertIntactAfterRestart(List<TestBatch> batches) {
    harness.restartAfterPowerLoss();
    harness.assertContents(0, batches);
    assertThat(harness.openLog(0).getDamage()).isEqualTo(PartitionLog.Damage.NONE);
  }
}
