package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.coordinator.state.ProducerIdentity;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.TransactionRequests;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A producer that was fenced after the backup, and outlives the restore of all nodes. */
class RestoredTransactionTest {
  private static final String TRANSACTIONAL_ID = "billing";

  private final Scenario scenario = new Scenario(Scenario.createBuilder().brokerCount(3));
  private final TransactionRequests requests =
      new TransactionRequests(scenario.client, TRANSACTIONAL_ID, /* usesVersion2= */ false);

  @Test
  void fencedProducerStaysFencedAfterRestoreInPlace() throws IOException {
    var metadataLoss = new MetadataLoss(scenario);
    ProducerIdentity predecessor = startInstance();
    ProducerIdentity successor = restoreNodesAfterStartOfInstance(metadataLoss);
    metadataLoss.recoverMetadata(Set.of());
    startNodes();

    assertThat(addPartition(predecessor)).isEqualTo(Errors.PRODUCER_FENCED);
    ProducerIdentity restarted = startInstance();
    assertThat(restarted).isNotEqualTo(successor);
    assertThat(addPartition(restarted)).isEqualTo(Errors.NONE);
  }

  @Test
  @ExpectedToFail(
      value = "only recover-metadata distinguishes a restore of all nodes from a restart",
      withExceptions = AssertionError.class)
  void fencedProducerStaysFencedAfterRestoreWithoutMetadataRecovery() {
    var metadataLoss = new MetadataLoss(scenario);
    ProducerIdentity predecessor = startInstance();
    restoreNodesAfterStartOfInstance(metadataLoss);
    startNodes();

    assertThat(addPartition(predecessor)).isEqualTo(Errors.PRODUCER_FENCED);
  }

  /** Returns the instance that has started after the backup. Leaves all nodes stopped. */
  private ProducerIdentity restoreNodesAfterStartOfInstance(MetadataLoss metadataLoss) {
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      ClusterNode broker = scenario.cluster.getBroker(brokerId);
      broker.shutDown();
      scenario.cluster.waitUntil("the broker has stopped", () -> !broker.getMachine().isRunning());
    }
    List<ClusterNode> nodes = scenario.cluster.getNodes();
    List<SimulatedDisk.Snapshot> backups =
        nodes.stream().map(node -> node.getMachine().getDisk().takeSnapshot()).toList();
    startNodes();
    ProducerIdentity successor = startInstance();

    metadataLoss.emptyControllers();
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).getMachine().getDisk().restoreSnapshot(backups.get(index));
    }
    return successor;
  }

  private void startNodes() {
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    scenario.runForMillis(2000);
  }

  private ProducerIdentity startInstance() {
    return scenario
        .<ProducerIdentity>callClient(
            callback ->
                requests.initProducer(getCoordinatorId(), ProducerIdentity.NONE, 60_000, callback))
        .getResult();
  }

  private Errors addPartition(ProducerIdentity producer) {
    Outcome<Boolean> outcome =
        scenario.callClient(
            callback ->
                requests.addPartition(getCoordinatorId(), producer, scenario.partition, callback));
    return outcome.error();
  }

  private int getCoordinatorId() {
    return scenario.cluster.getCoordinatorId(TRANSACTIONAL_ID);
  }
}
