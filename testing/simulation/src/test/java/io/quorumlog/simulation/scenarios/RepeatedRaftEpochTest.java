package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.raft.log.LogPosition;
import io.quorumlog.raft.log.StoredMetadataLog;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.MetadataRecoveryProcedure;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.AdminRequests;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All nodes but broker 4 return to a backup, and the controller wins the epoch of the lost entries
 * again. Its log then has the same epochs at the same offsets as that of broker 4.
 */
class RepeatedRaftEpochTest {
  private static final int LATE_BROKER_ID = 4;
  private static final int SNAPSHOT_INTERVAL_ENTRIES = 400;

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder()
              .voterCount(1)
              .brokerCount(4)
              .setting("metadata.log.max.entries.between.snapshots", SNAPSHOT_INTERVAL_ENTRIES));
  private final ClusterNode controller = scenario.cluster.getControllers().getFirst();
  private final ClusterNode lateBroker = scenario.cluster.getBroker(LATE_BROKER_ID);
  private final List<ClusterNode> restoredNodes =
      scenario.cluster.getNodes().stream().filter(node -> !node.equals(lateBroker)).toList();

  /** The controller's log is shorter than the broker's, longer, or replaced by a snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {0, 60, 3 * SNAPSHOT_INTERVAL_ENTRIES})
  void haltsBrokerThatHoldsLostEntries(int entryCount) throws IOException {
    repeatEpoch(entryCount);
    LogPosition lostPosition = readEndPosition(lateBroker);
    scenario.simulator.allowHalts(halt -> halt.machine().equals(lateBroker.getMachine()));

    scenario.startBrokers(LATE_BROKER_ID);
    scenario.runForMillis(5000);

    assertThat(scenario.simulator.getHalts())
        .singleElement()
        .satisfies(
            halt -> assertThat(halt.cause()).hasMessageContaining("lost committed metadata"));
    assertThat(readEndPosition(lateBroker)).isEqualTo(lostPosition);
  }

  @Test
  void recoversMetadataFromBothHistories() throws IOException {
    repeatEpoch(60);
    crashAllNodes();
    scenario.cluster.resetImage();
    List<String> warnings = new ArrayList<>();

    MetadataRecoveryProcedure.recoverMetadata(
        scenario.cluster, scenario.cluster.getNodes(), Set.of(), warnings::add);
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();

    assertThat(warnings).anyMatch(warning -> warning.contains("nodes [4] diverge"));
    assertThat(scenario.cluster.getImage().getTopic("lost")).isNotNull();
  }

  private void repeatEpoch(int entryCount) throws IOException {
    scenario.cluster.stopCheckingHistory();
    scenario.runForMillis(1000);
    crashAllNodes();
    List<SimulatedDisk.Snapshot> backups =
        restoredNodes.stream().map(node -> node.getMachine().getDisk().takeSnapshot()).toList();
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    var lostPartition = scenario.cluster.createPartition("lost", List.of(LATE_BROKER_ID));
    scenario.cluster.produceRecord(LATE_BROKER_ID, lostPartition, "value", Acks.ALL);
    commitEntries(20);
    crashAllNodes();

    scenario.cluster.resetImage();
    for (int index = 0; index < backups.size(); index++) {
      restoredNodes.get(index).getMachine().getDisk().restoreSnapshot(backups.get(index));
    }
    restoredNodes.forEach(scenario::startNode);
    scenario.runForMillis(5000);
    commitEntries(entryCount);
    assertThat(readEndPosition(controller).epoch()).isEqualTo(readEndPosition(lateBroker).epoch());
  }

  private void commitEntries(int entryCount) {
    var admin = new AdminRequests(scenario.client, 1);
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, scenario.partition.topic());
    for (int index = 0; index < entryCount; index++) {
      String value = Integer.toString(1_000_000 + index);
      assertThat(
              scenario
                  .<IncrementalAlterConfigsResponseData>callClient(
                      callback -> admin.changeConfig(topic, "max.message.bytes", value, callback))
                  .error())
          .isEqualTo(Errors.NONE);
    }
    scenario.runForMillis(1000);
  }

  private void crashAllNodes() {
    scenario.cluster.getNodes().forEach(node -> node.getMachine().crash());
  }

  private static LogPosition readEndPosition(ClusterNode node) throws IOException {
    return StoredMetadataLog.readLog(node.getMachine().getDisk().openRoot())
        .entries()
        .getEndPosition();
  }
}
