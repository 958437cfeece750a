package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.check.DurableMetadataLog;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All nodes except broker 3 are restored from a backup, and run before the metadata recovery. */
class HiddenDivergenceTest {
  private final Scenario scenario = new Scenario(RecoveryScenario.createBuilder());

  @Test
  void keepsRecordsOfBrokerThatWasNotRestored() throws IOException {
    assertThat(recoverAfterRestore(/* damagesMetadata= */ false)).contains("second");
  }

  @Test
  @ExpectedToFail(
      value = "the readable part of its metadata log is a prefix of the restored history",
      withExceptions = AssertionError.class)
  void keepsRecordsOfThatBrokerIfItsMetadataLogIsDamaged() throws IOException {
    assertThat(recoverAfterRestore(/* damagesMetadata= */ true)).contains("second");
  }

  /** Returns the values of the leader's log. */
  private List<String> recoverAfterRestore(boolean damagesMetadata) throws IOException {
    var loss = new MetadataLoss(scenario);
    scenario.produceValues("first");
    scenario.runForMillis(5000);
    shutDownBrokers(3, 2, 1);
    Map<ClusterNode, SimulatedDisk.Snapshot> backupsByNode = new LinkedHashMap<>();
    scenario.cluster.getNodes().stream()
        .filter(node -> node.getId() != 3)
        .forEach(node -> backupsByNode.put(node, node.getMachine().getDisk().takeSnapshot()));
    long backupEndPosition = scenario.getDisk(3).getWrittenBytes(DurableMetadataLog.PATH);
    scenario.startBrokers(1, 2, 3);
    scenario.waitForIsr(1, 2, 3);
    scenario.produceValues("second");
    loss.emptyControllers();
    if (damagesMetadata) {
      scenario.getDisk(3).flipBit(DurableMetadataLog.PATH, backupEndPosition + 20);
    }
    backupsByNode.forEach((node, backup) -> node.getMachine().getDisk().restoreSnapshot(backup));
    backupsByNode.keySet().forEach(scenario::startNode);
    scenario.waitForActiveController();
    scenario.waitForIsr(1, 2);
    scenario.runForMillis(5000);
    shutDownBrokers(2, 1);
    loss.emptyControllers();

    loss.recoverMetadata(Set.of());
    scenario.startStoppedNodes();
    scenario.runForMillis(10_000);
    return scenario.readLog(scenario.waitForLeader());
  }

  private void shutDownBrokers(int... brokerIds) {
    for (int brokerId : brokerIds) {
      ClusterNode broker = scenario.cluster.getBroker(brokerId);
      broker.shutDown();
      scenario.cluster.waitUntil("the broker has stopped", () -> !broker.getMachine().isRunning());
      scenario.runForMillis(2000);
    }
  }
}
