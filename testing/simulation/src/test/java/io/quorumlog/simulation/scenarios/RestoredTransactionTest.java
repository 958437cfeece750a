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
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      ClusterNode broker = scenario.cluster.getBroker(brokerId);
      broker.shutDown();
      scenario.cluster.waitUntil("the broker has stopped", () -> !broker.getMachine().isRunning());
    }
    List<ClusterNode> nodes = scenario.cluster.getNodes();
    List<SimulatedDisk.Snapshot> backups =
        nodes.stream().map(node -> node.getMachine().getDisk().takeSnapshot()).toList();
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    scenario.runForMillis(2000);
    ProducerIdentity successor = startInstance();

    metadataLoss.emptyControllers();
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).getMachine().getDisk().restoreSnapshot(backups.get(index));
    }
    metadataLoss.recoverMetadata(Set.of());
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    scenario.runForMillis(2000);

    assertThat(addPartition(predecessor)).isEqualTo(Errors.PRODUCER_FENCED);
    ProducerIdentity restarted = startInstance();
    assertThat(restarted).isNotEqualTo(successor);
    assertThat(addPartition(restarted)).isEqualTo(Errors.NONE);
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
