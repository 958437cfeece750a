package io.quorumlog.systemtests.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.raft.log.StoredMetadataLog;
import io.quorumlog.runtime.system.LockedDirectory;
import io.quorumlog.runtime.system.ReadOnlyDisk;
import io.quorumlog.systemtests.Commands;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@link StoredFormatTest} checks the contents of converted directories. */
class ConvertCommandTest {
  private static final String ADVICE = "run 'quorumlog convert'";

  @TempDir private Path directory;

  @Test
  void nodesRefuseOldFilesAndRepairNone() throws Exception {
    try (var cluster =
        TemporaryCluster.start(1, FormatSample.BROKER_COUNT, FormatSample.SETTINGS)) {
      cluster.getProcesses().killNodes(cluster.getDirectory().readManifest().nodes());
      DataArchives.restoreArchive(
          cluster.getDirectory(), FormatSample.ARCHIVE_DIRECTORY.resolve("format-0.3.zip"));
      Path firstDirectory = cluster.getDirectory().getDataDirectory(1);
      Path secondDirectory = cluster.getDirectory().getDataDirectory(2);

      assertStartFails(cluster, "broker", 2, "checkpoint-a has format version 5", ADVICE);
      assertThat(runConvert(secondDirectory)).contains("checkpoint-a", "checkpoint-b");

      Path snapshot = firstDirectory.resolve("metadata/snapshot-00000000000000000079");
      byte[] oldSnapshot = Files.readAllBytes(snapshot);
      assertThat(runConvert(firstDirectory)).contains(snapshot.toString());
      Files.write(snapshot, oldSnapshot);
      assertStartFails(cluster, "broker", 1, "snapshot at endOffset=79", ADVICE);
      assertThat(snapshot).hasBinaryContent(oldSnapshot);
    }
  }

  @Test
  void controllerRunsLevel5DataOnlyAfterStopIsConfirmed() throws Exception {
    try (var cluster =
        TemporaryCluster.start(1, FormatSample.BROKER_COUNT, FormatSample.SETTINGS)) {
      cluster.getProcesses().killNodes(cluster.getDirectory().readManifest().nodes());
      DataArchives.restoreArchive(
          cluster.getDirectory(), FormatSample.ARCHIVE_DIRECTORY.resolve("format-0.5.zip"));

      Commands.runQuorumlog("convert", cluster.getDirectory().getDataDirectory(9001))
          .assertFailsWith("unregistered and replaced brokers", "--confirm-stopped");

      assertStartFails(
          cluster,
          "controller",
          9001,
          "quorumlog.version=5",
          "supports levels 6 to " + FeatureLevels.LATEST);
    }
  }

  @Test
  void changesNoConvertedOrCurrentFile() throws Exception {
    Path dataDirectory = extractNode("format-0.1.zip", 1);

    assertThat(runConvert(dataDirectory))
        .contains("entries.log", "quorum-state", "snapshot-", "checkpoint-a", "checkpoint-b");
    assertThat(runConvert(dataDirectory)).doesNotContain("Converted", "Skipped");
    for (String archiveName : List.of("format-0.5.zip", "format-0.6.zip")) {
      assertThat(runConvert(extractNode(archiveName, 1))).doesNotContain("Converted", "Skipped");
    }
  }

  @Test
  void leavesDamagedCheckpointCopyToNode() throws Exception {
    Path dataDirectory = extractNode("format-0.1.zip", 1);
    Path damagedFile = dataDirectory.resolve("records/checkpoint-a");
    byte[] damagedBytes = removeLastByte(damagedFile);

    assertThat(runConvert(dataDirectory))
        .contains(
            "Skipped the damaged file " + damagedFile,
            "Converted " + damagedFile.resolveSibling("checkpoint-b"));
    assertThat(damagedFile).hasBinaryContent(damagedBytes);
  }

  @Test
  void keepsMetadataLogIntactOrDamaged() throws Exception {
    Path intactDirectory = extractNode("format-0.1.zip", 9001);
    Path damagedDirectory = intactDirectory.resolve("../../node-2/data").normalize();
    removeLastByte(damagedDirectory.resolve("metadata/entries.log"));

    runConvert(intactDirectory);
    runConvert(damagedDirectory);

    assertThat(findLogDamage(intactDirectory)).isNull();
    assertThat(findLogDamage(damagedDirectory)).isNotNull();
  }

  @Test
  void refusesLockedOrForeignDirectory() throws Exception {
    Path dataDirectory = extractNode("format-0.1.zip", 1);

    Commands.runQuorumlog("convert", "--confirm-stopped", dataDirectory, directory)
        .assertFailsWith("DATA_DIR=" + directory + " is not a node's data directory");
    try (var _ = LockedDirectory.lockDirectory(dataDirectory)) {
      Commands.runQuorumlog("convert", "--confirm-stopped", dataDirectory)
          .assertFailsWith(dataDirectory.toString());
    }
    assertThatThrownBy(() -> findLogDamage(dataDirectory)).hasMessageContaining(ADVICE);
  }

  private Path extractNode(String archiveName, int nodeId) throws Exception {
    Path outputDirectory = directory.resolve(archiveName);
    DataArchives.extractArchive(
        FormatSample.ARCHIVE_DIRECTORY.resolve(archiveName), outputDirectory);
    return outputDirectory.resolve("node-%d/data".formatted(nodeId));
  }

  private static String runConvert(Path dataDirectory) throws Exception {
    return Commands.runQuorumlog("convert", "--confirm-stopped", dataDirectory)
        .getSuccessfulOutput();
  }

  private static void assertStartFails(
      TemporaryCluster cluster, String role, int nodeId, String... fragments) throws Exception {
    Path configFile = cluster.getDirectory().getConfigFile(nodeId);
    Commands.runProgram(
            "",
            List.of("env", "-C"),
            configFile.getParent(),
            ClusterProcesses.getLauncherPath(),
            role,
            "--config",
            configFile)
        .assertFailsWith(fragments);
  }

  private static @Nullable String findLogDamage(Path dataDirectory) throws Exception {
    return StoredMetadataLog.readLog(new ReadOnlyDisk(dataDirectory)).damage();
  }

  private static byte[] removeLastByte(Path file) throws Exception {
    byte[] bytes = Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 1);
    Files.write(file, bytes);
    return bytes;
  }
}
