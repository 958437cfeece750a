package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.FreePorts;
import io.quorumlog.operations.ConnectionOptions;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The procedures of docs/controllers.md and docs/upgrades.md, on real processes. */
class ClusterMembershipTest {
  @TempDir Path parentDirectory;
  private final int basePort = FreePorts.findBasePort(8);

  @AfterEach
  void killNodes() throws Exception {
    new ClusterProcesses(getDirectory()).killNodes(getDirectory().readManifest().nodes());
  }

  @Test
  void refusesUnknownFeatureLevelAndReplacesEveryController() throws Exception {
    runCluster("start --controllers 1 --brokers 1 --base-port " + basePort).getSuccessfulOutput();
    runTool("TopicCommand", "--create --topic parcels").getSuccessfulOutput();
    Commands.Result refusal =
        runTool(
            "FeatureCommand", "upgrade --feature quorumlog.version=" + (FeatureLevels.LATEST + 1));
    assertThat(refusal.exitStatus()).isNotZero();
    assertThat(refusal.output())
        .contains(
            "controller 9001 supports 6 to %d; broker 1 supports 6 to %d"
                .formatted(FeatureLevels.LATEST, FeatureLevels.LATEST));

    runCluster("add-node --role controller --id 9002").getSuccessfulOutput();
    try (Admin admin = ConnectionOptions.connectTo("127.0.0.1:" + basePort)) {
      admin.removeRaftVoter(9002, Uuid.ZERO_UUID).all().get();
    }
    runCluster("status").assertFailsWith("Controller 9002 is no voter");
    runCluster("add-node --role controller --id 9002").getSuccessfulOutput();
    runCluster("remove-node 9001").getSuccessfulOutput();
    runCluster("remove-node 9002").assertFailsWith("A quorum has 1 to 10 voters");
    runCluster("remove-node 1").assertFailsWith("broker 1 still has");

    runCluster("stop").getSuccessfulOutput();
    runCluster("start").getSuccessfulOutput();
    runCluster("add-node --role broker --rack west").getSuccessfulOutput();
    assertThat(runCluster("status").getSuccessfulOutput())
        .containsPattern("2 +broker +serving .* west")
        .doesNotContainPattern("9001 +controller");
    runCluster("remove-node 2").getSuccessfulOutput();
    runTool("TopicCommand", "--delete --topic parcels").getSuccessfulOutput();
    assertThat(runTool("FeatureCommand", "describe").getSuccessfulOutput())
        .containsPattern("quorumlog.version.*FinalizedVersionLevel: " + FeatureLevels.LATEST);
  }

  private ClusterDirectory getDirectory() {
    return new ClusterDirectory(parentDirectory.resolve("cluster"));
  }

  private Commands.Result runCluster(String arguments) throws Exception {
    return Commands.runQuorumlog(
        Stream.concat(
                Stream.of(("cluster " + arguments).split(" ", -1)),
                Stream.of("--dir", getDirectory().path().toString()))
            .toArray());
  }

  private Commands.Result runTool(String toolName, String arguments) throws Exception {
    return Commands.runKafkaTool(
        "",
        toolName,
        (Object[])
            "--bootstrap-server 127.0.0.1:%d %s".formatted(basePort, arguments).split(" ", -1));
  }
}
