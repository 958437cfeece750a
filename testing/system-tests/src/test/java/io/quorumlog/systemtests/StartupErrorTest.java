package io.quorumlog.systemtests;

import io.quorumlog.launcher.FreePorts;
import io.quorumlog.launcher.TemporaryCluster;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node or command that cannot start exits with a message that names the cause. */
class StartupErrorTest extends SharedClusterTest {
  @TempDir Path dataDirectory;

  @Test
  void namesUnknownKey() throws Exception {
    runBroker("log.retention.hourz=1")
        .assertFailsWith("unknown configuration key 'log.retention.hourz'");
  }

  @Test
  void namesBootstrapServerThatRefusesConnections() throws Exception {
    try (var unusedSocket = new Socket()) {
      unusedSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      String server = "localhost:" + unusedSocket.getLocalPort();

      Commands.runQuorumlog("safe-to-stop", 1, "--bootstrap-server", server)
          .assertFailsWith("cannot connect to", server, "--bootstrap-server");
    }
  }

  @Test
  void namesInvalidValue() throws Exception {
    runBroker("node.id=seven").assertFailsWith("'seven'", "node.id", "expected an integer");
  }

  @Test
  void explainsMissingClusterSecret() throws Exception {
    runBroker("cluster.secret.file=").assertFailsWith("cluster.secret.file", "create-secret");
  }

  @Test
  void refusesPasswordOnCommandLine() throws Exception {
    runBroker("ssl.key.password=example").assertFailsWith("ssl.key.password", "--config");
  }

  @Test
  void refusesSecondClusterOnSamePorts(@TempDir Path otherDirectory) throws Exception {
    Commands.runQuorumlog(
            "cluster",
            "start",
            "--dir",
            otherDirectory.resolve("cluster"),
            "--base-port",
            cluster.getNode(1).port())
        .assertFailsWith("in use by another process");
  }

  @Test
  void refusesRelativeDataDirectoryFromWrongWorkingDirectory() throws Exception {
    Commands.runQuorumlog("broker", "--config", cluster.getDirectory().getConfigFile(1))
        .assertFailsWith("log.dirs=data does not exist in the working directory");
  }

  @Test
  void namesClientPortInUse() throws Exception {
    int usedPort = cluster.getNode(1).port();
    runBroker(
            "listeners=PLAINTEXT://127.0.0.1:%d,INTERNAL://127.0.0.1:%d"
                .formatted(usedPort, FreePorts.findBasePort(1)))
        .assertFailsWith("127.0.0.1:" + usedPort, "in use");
  }

  @Test
  void namesInternalPortInUse() throws Exception {
    int usedPort = cluster.getNode(1).port();
    runBroker(
            "listeners=PLAINTEXT://127.0.0.1:%d,INTERNAL://127.0.0.1:%d"
                .formatted(FreePorts.findBasePort(1), usedPort))
        .assertFailsWith("127.0.0.1:" + usedPort, "in use");
  }

  @Test
  void namesLockedDirectory() throws Exception {
    runBroker("log.dirs=" + cluster.getNode(1).dataDir())
        .assertFailsWith(cluster.getNode(1).dataDir(), "locked");
  }

  @Test
  void namesOwnerOfForeignDirectory() throws Exception {
    try (TemporaryCluster other = TemporaryCluster.start(1, 1, Map.of())) {
      other.getProcesses().stopCluster();
      String foreignDirectory = "log.dirs=" + other.getNode(1).dataDir();

      runBroker(foreignDirectory).assertFailsWith("belongs to", "node.id=1", "node.id=7");
      runBroker(foreignDirectory, "node.id=1").assertFailsWith("cluster");
    }
  }

  /** Runs a further broker of the shared cluster, which is valid apart from {@code overrides}. */
  private Commands.Result runBroker(String... overrides) throws Exception {
    int basePort = FreePorts.findBasePort(2);
    List<String> arguments =
        new ArrayList<>(
            List.of("broker", "--config", cluster.getDirectory().getConfigFile(1).toString()));
    Stream.concat(
            Stream.of(
                "node.id=7",
                "log.dirs=" + dataDirectory,
                "listeners=PLAINTEXT://127.0.0.1:%d,INTERNAL://127.0.0.1:%d"
                    .formatted(basePort, basePort + 1)),
            Stream.of(overrides))
        .forEach(setting -> arguments.addAll(List.of("--set", setting)));
    return Commands.runQuorumlog(arguments.toArray());
  }
}
