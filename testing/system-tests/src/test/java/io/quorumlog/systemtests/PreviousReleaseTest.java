package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.Release;
import io.quorumlog.common.wire.MessageLevels;
import io.quorumlog.launcher.ClusterConfigurator;
import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.FreePorts;
import io.quorumlog.launcher.Topology;
import io.quorumlog.operations.ConnectionOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Compares this build with the commit in {@code testing/previous-release}. */
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class PreviousReleaseTest {
  /** Frequent checkpoints and snapshots make each release read the other's. */
  @Test
  void upgradesAndRollsBack(@TempDir Path directory) throws Exception {
    VerifyCommandTest.requireNamespaces();
    String report =
        Commands.runQuorumlog(
                "verify",
                "--out",
                directory,
                "--seed=1",
                "--controllers=3",
                "--brokers=3",
                "--failover-bound-ms=10000",
                "--set=log.checkpoint.interval.ms=1000",
                "--set=metadata.log.max.entries.between.snapshots=20",
                "--upgrade-from=" + buildPreviousRelease().resolve("bin/quorumlog"),
                "--kinds=KILL_BROKER_AND_ACTIVE_CONTROLLER,CUT_RANDOM_LINKS")
            .getSuccessfulOutput();

    assertThat(report)
        .containsSubsequence("UPGRADE", "ROLL_BACK", "UPGRADE")
        .containsPattern("HELD +No send fails")
        .doesNotContain("VIOLATED");
    for (NodeEntry node : new ClusterDirectory(directory).readManifest().nodes()) {
      String startKinds =
          Files.readAllLines(new ClusterDirectory(directory).getLogFile(node.id())).stream()
              .filter(line -> line.endsWith("event=node_started"))
              .map(line -> line.contains("release " + Release.NUMBER) ? "new " : "old ")
              .collect(Collectors.joining());
      assertThat(startKinds).as("starts of node %d", node.id()).matches("((old )+(new )+){2}");
    }
  }

  /** Each release's command queries the nodes of the other, and restarts them. */
  @Test
  void commandsUpgradeAndRollBack(@TempDir Path directory) throws Exception {
    List<String> previous = List.of(buildPreviousRelease().resolve("bin/quorumlog").toString());
    try {
      Commands.runProgram(
              "",
              previous,
              "cluster",
              "start",
              "--dir",
              directory,
              "--controllers=1",
              "--brokers=2",
              "--base-port",
              FreePorts.findBasePort(5))
          .getSuccessfulOutput();

      assertThat(
              Commands.runQuorumlog("upgrade", "--dir", directory, "--ignore-unreplicated")
                  .getSuccessfulOutput())
          .contains("3 of 3 nodes run release " + Release.NUMBER);
      assertThat(
              Commands.runProgram(
                      "",
                      previous,
                      "upgrade",
                      "--rollback",
                      "--dir",
                      directory,
                      "--ignore-unreplicated")
                  .getSuccessfulOutput())
          .contains("3 of 3 nodes run release")
          .doesNotContain("nodes run release " + Release.NUMBER);
    } finally {
      Commands.runQuorumlog("cluster", "stop", "--dir", directory);
    }
  }

  @Test
  void upgradesNodeWithSecondDiskAsWhole(@TempDir Path directory) throws Exception {
    List<String> previous = List.of(buildPreviousRelease().resolve("bin/quorumlog").toString());
    var cluster = new ClusterDirectory(directory);
    int secondId = BrokerIds.deriveBrokerId(3, 1);
    new ClusterConfigurator(cluster)
        .createCluster(
            Topology.createLocal(1, 3).planNodes(FreePorts.findBasePort(14), 3),
            _ -> true,
            Map.of());
    Path configFile = cluster.getConfigFile(3);
    Files.writeString(
        configFile,
        Files.readString(configFile)
            .replaceFirst("(?m)^log.dirs=.*$", "log.dirs=data,disk\nlog.dirs.port.step=7"));
    try (Admin admin = ConnectionOptions.connectTo(cluster.readManifest().bootstrapServers())) {
      Commands.runProgram("", previous, "cluster", "start", "--dir", directory)
          .getSuccessfulOutput();
      Clients.waitUntil(
          "4 brokers are active", () -> admin.describeCluster().nodes().get().size() == 4);
      admin.createTopics(List.of(new NewTopic("single", Map.of(0, List.of(secondId))))).all().get();

      Commands.runQuorumlog("upgrade", "--dir", directory, "--dry-run", 3)
          .assertFailsWith("nodes [2000000301] cannot stop without an outage");

      admin.deleteTopics(List.of("single")).all().get();
      Files.move(cluster.getDataDirectory(secondId), directory.resolve("unmounted"));
      ProcessHandle.of(cluster.readManifest().getNode(3).pid())
          .orElseThrow()
          .children()
          .filter(child -> child.info().commandLine().orElse("").contains("--directory-index=1"))
          .forEach(ProcessHandle::destroyForcibly);
      Clients.waitUntil(
          "3 brokers are active", () -> admin.describeCluster().nodes().get().size() == 3);

      assertThat(
              Commands.runQuorumlog("upgrade", "--rollback", "--dir", directory, 3)
                  .getSuccessfulOutput())
          .containsOnlyOnce("Restarting");
    } finally {
      Commands.runQuorumlog("cluster", "stop", "--dir", directory);
    }
  }

  /** {@link WireFormatTest} accepts any layout whose expected file was replaced. */
  @Test
  void keepsEveryReleasedLayout() throws Exception {
    Path resources = Path.of("testing/system-tests/src/test/resources");
    Path previousResources = buildPreviousRelease().resolve(resources);

    for (int level = MessageLevels.MIN_READABLE; level <= FeatureLevels.LATEST; level++) {
      String fileName = "wire-formats-%d.txt".formatted(level);
      if (level < FeatureLevels.LATEST || Files.exists(previousResources.resolve(fileName))) {
        assertThat(Files.readAllLines(previousResources.resolve(fileName)))
            .as("released layouts of level %d that have changed", level)
            .filteredOn(
                Predicate.not(
                    Files.readAllLines(Path.of("../..").resolve(resources).resolve(fileName))
                        ::contains))
            .isEmpty();
      }
    }
  }

  private static Path buildPreviousRelease() throws Exception {
    return Path.of(
        Commands.runProgram("", List.of("../../bin/build-previous-release"))
            .getSuccessfulOutput()
            .strip());
  }
}
