package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.AdminRequests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.AddRaftVoterRequestData;
import org.apache.kafka.common.message.AddRaftVoterResponseData;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.UpdateFeaturesResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters whose nodes support different feature levels: this release and its predecessor. */
class FeatureLevelTest {
  private static final int OLD_LEVEL = FeatureLevels.MIN_SUPPORTED;
  private static final int NEW_LEVEL = OLD_LEVEL + 1;

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder()
              .nonVoterCount(1)
              .setting(NodeSettings.SIMULATED_MAX_FEATURE_LEVEL.key(), OLD_LEVEL)
              .setting("metadata.log.max.entries.between.snapshots", 10));
  private final SimulatedCluster cluster = scenario.cluster;
  private final AdminRequests requests = new AdminRequests(scenario.client, 5);

  @ParameterizedTest
  @ValueSource(ints = {101, 105, 106, 1, 4})
  void raisesLevelOnlyAfterLastNodeIsUpgraded(int lastNodeId) {
    List<String> values = new ArrayList<>();
    for (ClusterNode node : cluster.getNodes()) {
      if (node.getId() != lastNodeId) {
        restartNode(node, NEW_LEVEL);
        values.add("after " + node);
        scenario.produceValues(values.getLast());
      }
    }
    assertRefused(NEW_LEVEL, "1 of the nodes", lastNodeId + " supports 6 to 6");

    restartNode(getNode(lastNodeId), NEW_LEVEL);
    assertThat(raiseLevel(true)).isEqualTo(Errors.NONE);
    assertThat(readFinalizedLevel()).isEqualTo(OLD_LEVEL);
    assertThat(raiseLevel(false)).isEqualTo(Errors.NONE);
    assertThat(readFinalizedLevel()).isEqualTo(NEW_LEVEL);
    scenario.assertReplicasHold(values);
  }

  @Test
  void refusesUpgradeWhileVoterOrOldBrokerIsDown() {
    cluster.getNodes().stream()
        .filter(node -> node.getId() != 4)
        .forEach(node -> restartNode(node, NEW_LEVEL));
    scenario.crashAndFence(4);
    getNode(103).getMachine().crash();
    scenario.runForMillis(1000);

    assertRefused(NEW_LEVEL, "controller 103 is not connected", "broker 4 supports 6 to 6");
  }

  @Test
  void raisesLevelWhileDeletedNameIsReserved() {
    cluster.getNodes().forEach(node -> restartNode(node, NEW_LEVEL));
    cluster.createPartition("sole", List.of(1));
    cluster.isolateNode(getNode(1));
    assertThat(
            scenario.<String>callClient(callback -> requests.deleteTopic("sole", callback)).error())
        .isEqualTo(Errors.NONE);

    assertThat(raiseLevel(false)).isEqualTo(Errors.NONE);

    assertThat(cluster.getImage().getHandovers().reservationsByName()).containsKey("sole");
  }

  @Test
  void neverAddsOldControllerThatWasDownDuringUpgrade() {
    ClusterNode oldController = getNode(106);
    cluster.getNodes().stream()
        .filter(node -> !node.equals(oldController))
        .forEach(node -> restartNode(node, NEW_LEVEL));
    oldController.getMachine().crash();
    scenario.runForMillis(100);
    assertThat(raiseLevel(false)).isEqualTo(Errors.NONE);

    oldController.start();
    // It copies the log without applying it.
    oldController.getMachine().stallEventLoop("controller", Duration.ofSeconds(5));
    var request =
        new AddRaftVoterRequestData().setClusterId(null).setVoterId(106).setTimeoutMs(4000);
    request
        .listeners()
        .add(
            new AddRaftVoterRequestData.Listener()
                .setName("CONTROLLER")
                .setHost("controller-106")
                .setPort(9093));

    assertThat(sendRequest(request, 0, AddRaftVoterResponseData.class).errorMessage())
        .contains("Controller 106 supports the feature levels 6 to 6");
  }

  @Test
  void refusesDowngradeAndUnknownLevel() {
    upgradeCluster();

    assertRefused(OLD_LEVEL, "cannot be lowered from 7 to 6");
    assertRefused(NEW_LEVEL + 1, "11 of the nodes");
    assertThat(raiseLevel(false)).as("a repeated request").isEqualTo(Errors.NONE);
  }

  /**
   * With its disk, the node finds the level in its own log. Without, it finds it in a controller's
   * snapshot.
   */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "102, false", "102, true"})
  void haltsOldReleaseInUpgradedCluster(int nodeId, boolean isWiped) {
    upgradeCluster();
    scenario.produceValues("kept");
    scenario.runForMillis(1000);
    ClusterNode node = getNode(nodeId);
    node.getMachine().crash();
    if (isWiped) {
      node.getMachine().getDisk().wipe();
    }
    scenario.simulator.allowHalts(halt -> halt.machine().equals(node.getMachine()));
    node.setMaxFeatureLevel(OLD_LEVEL);
    node.start();
    cluster.waitUntil("the old release halts", () -> !node.getMachine().isRunning());

    assertThat(scenario.simulator.getHalts().getFirst().cause())
        .isInstanceOf(StartupException.class)
        .hasMessageContaining(
            "the cluster is at quorumlog.version=7, but this node supports levels 6 to 6");
    restartNode(node, NEW_LEVEL);
    scenario.assertReplicasHold("kept");
  }

  /**
   * A successor that lacks the record refuses the repeated request, because a voter is now down.
   */
  @ParameterizedTest
  @ValueSource(ints = {200, 400, 600, 800, 1200, 2000})
  void reportsTrueOutcomeAcrossControllerFailover(int crashDelayMicros) {
    cluster.getNodes().forEach(node -> restartNode(node, NEW_LEVEL));
    assertThat(raiseLevel(true)).isEqualTo(Errors.NONE);
    var active = scenario.waitForActiveController().getMachine();
    scenario.simulator.schedule(Duration.ofNanos(1000L * crashDelayMicros), active::crash);

    Errors error = raiseLevel(false);
    // The response can precede the crash.
    cluster.waitUntil("the active controller has crashed", () -> !active.isRunning());
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();

    assertThat(error)
        .isEqualTo(readFinalizedLevel() == OLD_LEVEL ? Errors.INVALID_UPDATE_VERSION : Errors.NONE);
    assertThat(raiseLevel(false)).isEqualTo(Errors.NONE);
    assertThat(readFinalizedLevel()).isEqualTo(NEW_LEVEL);
  }

  private int readFinalizedLevel() {
    var versions =
        sendRequest(
            new ApiVersionsRequestData()
                .setClientSoftwareName("test")
                .setClientSoftwareVersion("1"),
            3,
            ApiVersionsResponseData.class);
    return versions.finalizedFeatures().find(FeatureLevels.FEATURE_NAME).maxVersionLevel();
  }

  private void upgradeCluster() {
    cluster.getNodes().forEach(node -> restartNode(node, NEW_LEVEL));
    assertThat(raiseLevel(false)).isEqualTo(Errors.NONE);
  }

  private void restartNode(ClusterNode node, int maxLevel) {
    if (node.getMachine().isRunning()) {
      node.shutDown();
    }
    cluster.waitUntil(node + " has stopped", () -> !node.getMachine().isRunning());
    node.setMaxFeatureLevel(maxLevel);
    scenario.startNode(node);
    scenario.waitUntilConverged();
  }

  private ClusterNode getNode(int nodeId) {
    return cluster.getNodes().stream()
        .filter(node -> node.getId() == nodeId)
        .findFirst()
        .orElseThrow();
  }

  private Errors raiseLevel(boolean validateOnly) {
    return scenario
        .<UpdateFeaturesResponseData>callClient(
            callback -> requests.raiseFeatureLevel(NEW_LEVEL, validateOnly, callback))
        .error();
  }

  private void assertRefused(int level, String... messageFragments) {
    var response =
        sendRequest(AdminRequests.createFeatureUpdate(level), 0, UpdateFeaturesResponseData.class);
    assertThat(response.errorCode()).isEqualTo(Errors.INVALID_UPDATE_VERSION.code());
    assertThat(response.errorMessage()).contains(messageFragments);
  }

  private <T extends ApiMessage> T sendRequest(
      ApiMessage request, int version, Class<T> responseType) {
    return scenario
        .<T>callClient(
            callback ->
                scenario.client.sendCheckedRequest(
                    requests.brokerId(),
                    request,
                    version,
                    responseType,
                    _ -> Errors.NONE.code(),
                    callback))
        .getResult();
  }
}
