package io.quorumlog.systemtests;

import static io.quorumlog.systemtests.Commands.runQuorumlog;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.ClusterSecrets;
import io.quorumlog.launcher.Directories;
import io.quorumlog.launcher.FreePorts;
import io.quorumlog.launcher.PropertiesFiles;
import io.quorumlog.launcher.Signal;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.node.config.PropertiesReader;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the {@code cluster} commands report is true, and what they refuse changes nothing. */
class LauncherReportsTest {
  @TempDir private Path parentDirectory;

  @Test
  void refusesToAskCopyOnSamePortsOrToUndoRestore() throws Exception {
    var original = new ClusterDirectory(parentDirectory.resolve("original"));
    var copy = new ClusterDirectory(parentDirectory.resolve("copy"));
    try {
      runQuorumlog(
              "cluster",
              "start",
              "--dir",
              original.path(),
              "--brokers=1",
              "--base-port",
              FreePorts.findBasePort(5))
          .getSuccessfulOutput();
      runQuorumlog("cluster", "stop", "--dir", original.path()).getSuccessfulOutput();
      Commands.runProgram("", List.of("cp", "-aL"), original.path(), copy.path())
          .getSuccessfulOutput();
      runQuorumlog("cluster", "start", "--dir", original.path()).getSuccessfulOutput();

      runQuorumlog("cluster", "remove-node", "--dir", copy.path(), 9003)
          .assertFailsWith("is stopped, but another process listens");
      runQuorumlog("decommission", "--dir", copy.path(), 1)
          .assertFailsWith("is stopped, but another process listens");

      runQuorumlog("cluster", "stop", "--dir", original.path()).getSuccessfulOutput();
      Directories.deleteRecursively(copy.getDataDirectory(9003));
      Files.move(original.getDataDirectory(9003), copy.getDataDirectory(9003));
      runQuorumlog("cluster", "start", "--dir", copy.path())
          .assertFailsWith("controllers [9003] have newer metadata");

      // The broker's first disk lies outside the directory, and was not restored either.
      Map<String, String> values = PropertiesReader.readValues(copy.getConfigFile(1));
      Map<String, String> twoDiskValues = new HashMap<>(values);
      twoDiskValues.put("log.dirs", original.getDataDirectory(1) + ",data");
      PropertiesFiles.writeValues(copy.getConfigFile(1), twoDiskValues);
      runQuorumlog("cluster", "start", "--dir", copy.path())
          .assertFailsWith("controllers [9003] have newer metadata");
      PropertiesFiles.writeValues(copy.getConfigFile(1), values);

      Directories.deleteRecursively(copy.getDataDirectory(9003));
      runQuorumlog("cluster", "start", "--dir", copy.path()).getSuccessfulOutput();
    } finally {
      for (ClusterDirectory directory : List.of(original, copy)) {
        if (directory.containsCluster()) {
          new ClusterProcesses(directory).killNodes(directory.readManifest().nodes());
        }
      }
    }
  }

  @Test
  void stopsRenamedClusterAndReportsProcessThatItCannotStop() throws Exception {
    Path original = parentDirectory.resolve("original");
    var renamed = new ClusterDirectory(parentDirectory.resolve("renamed"));
    runQuorumlog(
            "cluster",
            "start",
            "--dir",
            original,
            "--controllers=1",
            "--brokers=1",
            "--base-port",
            FreePorts.findBasePort(3))
        .getSuccessfulOutput();
    List<ProcessHandle> processes = listProcesses(new ClusterDirectory(original));
    try {
      Files.move(original, renamed.path());

      runQuorumlog("cluster", "stop", "--dir", renamed.path()).getSuccessfulOutput();

      assertThat(processes).allMatch(process -> process.info().commandLine().isEmpty());
    } finally {
      processes.forEach(ProcessHandle::destroyForcibly);
    }
    try (var channel =
            FileChannel.open(
                renamed.getDataDirectory(1).resolve(".lock"), StandardOpenOption.WRITE);
        var _ = channel.lock()) {
      runQuorumlog("cluster", "stop", "--dir", renamed.path())
          .assertFailsWith("node 1", "is locked");
    }
  }

  @Test
  void findsProcessAfterItsConfigurationLinkHasChanged() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 1, Map.of())) {
      Path configFile = cluster.getDirectory().getConfigFile(1);
      Path target = Files.move(configFile, configFile.resolveSibling("first.properties"));
      Files.createSymbolicLink(configFile, target);
      cluster.killNode(1);
      cluster.startStoppedNodes();
      Files.delete(configFile);
      Files.createSymbolicLink(
          configFile, Files.move(target, target.resolveSibling("second.properties")));

      runQuorumlog("cluster", "stop", "--dir", cluster.getDirectory().path()).getSuccessfulOutput();

      Clients.waitUntil(
          "broker 1 has exited", () -> !cluster.getProcesses().isRunning(cluster.getNode(1)));
    }
  }

  @Test
  void keepsLinkedConfigurationIfCopyOfRunningClusterIsRefused() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 1, Map.of())) {
      cluster.getProcesses().stopCluster();
      Path configFile = cluster.getDirectory().getConfigFile(1);
      Path target = Files.move(configFile, configFile.resolveSibling("broker.properties"));
      Files.createSymbolicLink(configFile, target);
      String expectedContents = Files.readString(target);
      Path copy = parentDirectory.resolve("copy");
      Commands.runProgram("", List.of("cp", "-a"), cluster.getDirectory().path(), copy)
          .getSuccessfulOutput();
      cluster.getProcesses().startCluster(Duration.ofMinutes(2));

      runQuorumlog("cluster", "start", "--dir", copy, "--set", "max.connections=5")
          .assertFailsWith("is in use by another process");

      assertThat(target).hasContent(expectedContents);
    }
  }

  @Test
  void runsNodesWithUntranslatedSystemErrors() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 1, Map.of())) {
      Path environment = Path.of("/proc/%d/environ".formatted(cluster.getNode(1).pid()));

      assertThat(Files.readString(environment, StandardCharsets.ISO_8859_1).split("\0", -1))
          .contains("LANGUAGE=C");
    }
  }

  @Test
  void runsNodesWithoutReducedAllocationMerges() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 1, Map.of())) {
      assertThat(
              ProcessHandle.of(cluster.getNode(1).pid())
                  .orElseThrow()
                  .info()
                  .arguments()
                  .orElseThrow())
          .contains("-XX:-ReduceAllocationMerges");
    }
  }

  @Test
  void keepsBrokersOfDenseHostThroughHangupAndInterrupt() throws Exception {
    var directory = new ClusterDirectory(parentDirectory.resolve("dense"));
    try {
      Commands.runProgram(
              "",
              List.of(
                  "env",
                  "QUORUMLOG_JAVA_OPTS=-XX:ActiveProcessorCount=1",
                  System.getProperty("quorumlog.launcher")),
              "cluster",
              "start",
              "--dir",
              directory.path(),
              "--controllers=1",
              "--brokers=5",
              "--base-port",
              FreePorts.findBasePort(11))
          .getSuccessfulOutput();
      long pid = directory.readManifest().getNode(1).pid();

      // The kernel discards an ignored signal, so the mask decides without any waiting.
      long ignoredMask =
          Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
              .filter(line -> line.startsWith("SigIgn:"))
              .mapToLong(
                  line -> Long.parseUnsignedLong(line.substring("SigIgn:".length()).strip(), 16))
              .sum();
      assertThat(ignoredMask & 0b11).as("the bits of SIGHUP and SIGINT").isEqualTo(0b11);
    } finally {
      new ClusterProcesses(directory).killNodes(directory.readManifest().nodes());
    }
  }

  @Test
  void showsFrozenControllerAsNotServing() throws Exception {
    try (var cluster = TemporaryCluster.start(3, 1, Map.of())) {
      cluster.getProcesses().signalNodes(List.of(cluster.getNode(9002)), Signal.STOP);

      Commands.Result status =
          runQuorumlog("cluster", "status", "--dir", cluster.getDirectory().path());

      assertThat(status.output()).containsPattern("9002 +controller +running");
      assertThat(status.exitStatus()).isOne();
    }
  }

  @Test
  void refusedCommandsChangeNothing() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 1, Map.of());
        var other = TemporaryCluster.start(1, 1, Map.of())) {
      ClusterDirectory directory = cluster.getDirectory();
      String secret = Files.readString(ClusterSecrets.getSecretFile(directory));
      List<NodeEntry> nodes = directory.readManifest().nodes();
      String directoryOption = "--dir=" + directory.path();
      String otherOption = "--bootstrap-server=" + other.getBootstrapServers();

      runQuorumlog(
              "cluster",
              "start",
              directoryOption,
              "--brokers=2",
              "--secret-file",
              ClusterSecrets.getSecretFile(other.getDirectory()))
          .assertFailsWith("holds a different cluster");
      runQuorumlog(
              "rolling-restart",
              directoryOption,
              otherOption,
              "--ignore-unreplicated",
              "--timeout=10")
          .assertFailsWith("another cluster");
      runQuorumlog("cluster", "remove-node", directoryOption, otherOption, 1)
          .assertFailsWith("another cluster");

      assertThat(ClusterSecrets.getSecretFile(directory)).hasContent(secret);
      assertThat(directory.readManifest().nodes()).isEqualTo(nodes);
    }
  }

  @Test
  void refusesTopologyWithFurtherControllers() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 1, Map.of())) {
      Path topology =
          Files.writeString(
              parentDirectory.resolve("topology.json"),
              """
          {"hosts": [{"name": "127.0.0.1", "controllers": 1, "brokers": 1},
                     {"name": "127.0.0.2", "controllers": 2}]}
          """);

      runQuorumlog(
              "cluster",
              "start",
              "--dir",
              cluster.getDirectory().path(),
              "--topology",
              topology,
              "--host=127.0.0.1")
          .assertFailsWith("makes no controller a voter");
    }
  }

  private static List<ProcessHandle> listProcesses(ClusterDirectory directory) {
    return directory.readManifest().nodes().stream()
        .map(node -> ProcessHandle.of(node.pid()))
        .flatMap(Optional::stream)
        .toList();
  }
}
