package io.quorumlog.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.runtime.DiskFile;
import io.quorumlog.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DiskFaultTest {
  private static final int SECTOR_BYTES = 512;

  private final Simulator simulator = new Simulator(1);
  private final SimulatedMachine machine = simulator.addMachine("host");
  private final SimulatedDisk disk = machine.getDisk();

  @Test
  void keepsUnsyncedWritesInACrashButNotInAPowerLoss() throws IOException {
    writeSectors("a", true);
    writeSectors("bc", false);

    machine.crash();
    assertThat(readSectors()).isEqualTo("bc");
    machine.losePower(UnsyncedSurvival.NONE);
    assertThat(readSectors()).isEqualTo("a");
  }

  @Test
  void keepsAnySubsetOfUnsyncedSectors() throws IOException {
    Set<String> outcomes = new HashSet<>();
    for (int round = 0; round < 100; round++) {
      writeSectors("aa", true);
      writeSectors("bb", false);
      machine.losePower();
      outcomes.add(readSectors());
    }

    assertThat(outcomes).containsExactlyInAnyOrder("aa", "ab", "ba", "bb");
  }

  @Test
  void undoesAnUnsyncedRename() throws IOException {
    writeSectors("a", true);
    disk.openRoot().renameFile("data", "renamed");

    machine.losePower(UnsyncedSurvival.NONE);

    assertThat(disk.listPaths()).containsExactly("data");
  }

  @Test
  void mayLoseWritesAfterAFailedSyncAlthoughTheRetrySucceeds() throws IOException {
    Set<String> outcomes = new HashSet<>();
    for (int round = 0; round < 30; round++) {
      writeSectors("a", true);
      disk.failNext(SimulatedDisk.Operation.SYNC, 1);
      assertThatThrownBy(() -> writeSectors("b", true)).isInstanceOf(IOException.class);
      disk.openRoot().openFile("data").sync();
      assertThat(readSectors()).isEqualTo("b");
      machine.losePower(UnsyncedSurvival.ALL);
      outcomes.add(readSectors());
    }

    assertThat(outcomes).containsExactlyInAnyOrder("a", "b");
  }

  @Test
  void rollsBackToASnapshotThatLaterChangesDoNotAffect() throws IOException {
    writeSectors("a", false);
    SimulatedDisk.Snapshot snapshot = disk.takeSnapshot();
    writeSectors("bb", true);
    disk.flipBit("data", 0);
    assertThat(readSectors()).isNotEqualTo("bb");

    disk.restoreSnapshot(snapshot);

    assertThat(readSectors()).isEqualTo("a");
  }

  @Test
  void allowsOnlyOverwritesOnAFullDisk() throws IOException {
    writeSectors("a", true);
    disk.setFull(true);

    writeSectors("b", true);
    assertThatThrownBy(() -> writeSectors("bb", true)).hasMessageContaining("No space left");
  }

  @Test
  void killsAProcessInTheMiddleOfAWorkerTask() {
    NodeRuntime runtime = machine.startProcess();
    List<String> steps = new ArrayList<>();
    disk.interruptOperation(1, machine::crash);

    runtime
        .createEventLoop("main")
        .createWorker("disk")
        .submit(
            () -> {
              DiskFile file = runtime.getDisk().openFile("data");
              steps.add("created");
              file.sync();
              return "synced";
            },
            steps::add,
            _ -> steps.add("failed"));
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(steps).containsExactly("created");
    assertThat(machine.isRunning()).isFalse();
  }

  @Test
  void holdsWorkerResultsWhileStalled() {
    NodeRuntime runtime = machine.startProcess();
    List<Boolean> results = new ArrayList<>();
    disk.setStalled(true);

    runtime
        .createEventLoop("main")
        .createWorker("disk")
        .submit(() -> runtime.getDisk().containsFile("data"), results::add, _ -> {});
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(results).isEmpty();

    disk.setStalled(false);
    simulator.waitUntil("the task has completed", () -> !results.isEmpty());
  }

  /** Fills one sector with each character of {@code pattern}. */
  private void writeSectors(String pattern, boolean sync) throws IOException {
    DiskFile file = disk.openRoot().openFile("data");
    for (int index = 0; index < pattern.length(); index++) {
      file.write(
          (long) index * SECTOR_BYTES,
          StandardCharsets.US_ASCII.encode(
              pattern.substring(index, index + 1).repeat(SECTOR_BYTES)));
    }
    if (sync) {
      file.sync();
      disk.openRoot().syncDirectory();
    }
  }

  private String readSectors() throws IOException {
    ByteBuffer contents = ByteBuffer.allocate((int) disk.getSizeBytes("data"));
    disk.openRoot().openFile("data").read(0, contents);
    StringBuilder pattern = new StringBuilder();
    for (int position = 0; position < contents.capacity(); position += SECTOR_BYTES) {
      pattern.append((char) contents.get(position));
    }
    return pattern.toString();
  }
}
