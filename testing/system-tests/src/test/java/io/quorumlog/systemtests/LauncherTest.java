package io.quorumlog.systemtests;

import static io.quorumlog.systemtests.Commands.runQuorumlog;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.FreePorts;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The {@code cluster} and {@code demo} commands. */
class LauncherTest {
  @TempDir Path parentDirectory;

  private final int basePort = FreePorts.findBasePort(8);

  @AfterEach
  void killRemainingNodes() throws Exception {
    try (Stream<Path> children = Files.list(parentDirectory)) {
      for (ClusterDirectory directory :
          children.map(ClusterDirectory::new).filter(ClusterDirectory::containsCluster).toList()) {
        new ClusterProcesses(directory).killNodes(directory.readManifest().nodes());
      }
    }
  }

  @Test
  void startsStopsAndResumesCluster() throws Exception {
    Path directory = parentDirectory.resolve("my cluster $HOME");
    assertThat(
            runQuorumlog(
                    "cluster",
                    "start",
                    "--dir",
                    directory,
                    "--controllers",
                    1,
                    "--brokers",
                    2,
                    "--base-port",
                    basePort)
                .getSuccessfulOutput())
        .contains("bootstrap.servers=127.0.0.1:" + basePort);
    runQuorumlog("cluster", "start-node", "--dir", directory, 2)
        .assertFailsWith("node 2 is already running");

    runQuorumlog("cluster", "stop-node", "--dir", directory, 2).getSuccessfulOutput();
    Commands.Result status = runQuorumlog("cluster", "status", "--dir", directory);
    assertThat(status.exitStatus()).isOne();
    assertThat(status.output())
        .containsPattern("1 +broker +serving")
        .containsPattern("2 +broker +stopped");

    runQuorumlog("cluster", "start-node", "--dir", directory, 2).getSuccessfulOutput();
    Clients.waitUntil(
        "broker 2 serves",
        () -> runQuorumlog("cluster", "status", "--dir", directory).exitStatus() == 0);

    runQuorumlog("cluster", "stop", "--dir", directory).getSuccessfulOutput();
    assertThat(runQuorumlog("cluster", "status", "--json", "--dir", directory).output())
        .contains("\"stopped\"")
        .doesNotContain("serving", "running");

    runQuorumlog("cluster", "start", "--dir", directory, "--brokers", 3)
        .assertFailsWith("holds a different cluster");
    assertThat(runQuorumlog("cluster", "start", "--dir", directory).getSuccessfulOutput())
        .contains("1 controllers and 2 brokers serve");
  }

  @Test
  void startsEachHostOfTopology() throws Exception {
    Path topology = writeTopology();
    runQuorumlog(
            "cluster",
            "start",
            "--dir",
            parentDirectory.resolve("127.0.0.1"),
            "--topology",
            topology,
            "--host",
            "127.0.0.1")
        .assertFailsWith("same secret", "--secret-file");
    Path secretFile = parentDirectory.resolve("shared.secret");
    runQuorumlog("create-secret", secretFile).getSuccessfulOutput();
    for (String host : List.of("127.0.0.1", "127.0.0.2")) {
      runQuorumlog(
              "cluster",
              "start",
              "--dir",
              parentDirectory.resolve(host),
              "--topology",
              topology,
              "--host",
              host,
              "--secret-file",
              secretFile,
              "--base-port",
              basePort)
          .getSuccessfulOutput();
    }
    assertThat(
            runQuorumlog("cluster", "status", "--dir", parentDirectory.resolve("127.0.0.2"))
                .getSuccessfulOutput())
        .containsPattern("2 +broker +serving .*127.0.0.2:" + (basePort + 1) + " +east");
  }

  @Test
  void killsTheNodesOfAnInterruptedStart() throws Exception {
    // Without the controller's host, the start cannot complete.
    Path topology = writeTopology();
    Path secretFile = parentDirectory.resolve("shared.secret");
    runQuorumlog("create-secret", secretFile).getSuccessfulOutput();
    var directory = new ClusterDirectory(parentDirectory.resolve("cluster"));
    Process start =
        new ProcessBuilder(
                System.getProperty("quorumlog.launcher"),
                "cluster",
                "start",
                "--dir=" + directory.path(),
                "--topology=" + topology,
                "--host=127.0.0.2",
                "--secret-file=" + secretFile,
                "--base-port=" + basePort)
            .start();
    Clients.waitUntil("both brokers are spawned", () -> Files.exists(directory.getLogFile(2)));
    List<ProcessHandle> nodes = start.children().toList();

    start.destroy();

    assertThat(nodes).isNotEmpty();
    Clients.waitUntil(
        "the nodes have exited",
        () -> nodes.stream().allMatch(node -> node.info().commandLine().isEmpty()));
    start.waitFor();
  }

  @Test
  void reportsFailedNodeAndLeavesNothingRunning() throws Exception {
    Path directory = parentDirectory.resolve("cluster");
    try (ServerSocket _ = new ServerSocket(basePort, 1, InetAddress.getLoopbackAddress())) {
      runQuorumlog(
              "cluster",
              "start",
              "--dir",
              directory,
              "--controllers",
              1,
              "--brokers",
              1,
              "--base-port",
              basePort)
          .assertFailsWith("broker 1 exited during start-up", "in use");
    }
    assertThat(runQuorumlog("cluster", "status", "--dir", directory).output())
        .contains("stopped")
        .doesNotContain("serving", "running");
  }

  @Test
  void refusesUnknownKeyBeforeCreatingAnything() throws Exception {
    Path directory = parentDirectory.resolve("cluster");
    runQuorumlog("cluster", "start", "--dir", directory, "--set", "no.such.key=1")
        .assertFailsWith("no.such.key");
    assertThat(directory).doesNotExist();
  }

  private Path writeTopology() throws Exception {
    return Files.writeString(
        parentDirectory.resolve("topology.json"),
        """
        {"hosts": [{"name": "127.0.0.1", "controllers": 1},
                   {"name": "127.0.0.2", "rack": "east", "brokers": 2}]}
        """);
  }
}
