package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataFootprint;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.replica.ReplicaInvariants;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The partition on brokers 1, 2 and 3, in a cluster that repairs after 10 s. */
class ReplicaRepairTest {
  private final Scenario scenario =
      new Scenario(Scenario.createBuilder().setting("replica.repair.delay.ms", 10_000));

  @BeforeEach
  void produceRecord() {
    ReplicaInvariants.install(scenario.cluster);
    scenario.produceValues("first");
  }

  @Test
  void rebuildsAllReplicasOfBrokerThatStaysDownAcrossControllerFailover() {
    scenario.crashAndFence(1);
    scenario.runForMillis(7000);
    scenario.waitForActiveController().getMachine().crash();
    scenario.runForMillis(2000);
    assertThat(scenario.getState().replicas()).containsExactly(1, 2, 3);

    scenario.runForMillis(5000);
    assertThat(scenario.cluster.getImage().listPartitionsOfBroker(1)).isEmpty();
    assertThat(scenario.getState().selectReplicas(scenario.getState().isrMask())).hasSize(3);
    scenario.startStoppedNodes();
    scenario.assertReplicasHold("first");
  }

  @Test
  void rebuildsNoMoreReplicasThanHeapsAllow() {
    ClusterImage before = scenario.cluster.getImage();
    List<Integer> receiverIds = List.of(2, 3, 4, 5);
    for (int brokerId : receiverIds) {
      int maxCount = before.listPartitionsOfBroker(brokerId).size() + (brokerId == 5 ? 1 : 0);
      long limitBytes =
          MemoryBudget.computeStoredStateBytes(
              maxCount, MetadataFootprint.estimateImage(before) + 500);
      scenario.getMachine(brokerId).crash();
      scenario
          .getMachine(brokerId)
          .setMemoryBudget(new MemoryBudget(limitBytes * 8 / 5, 128L << 20));
      scenario.startStoppedNodes();
      scenario.runForMillis(5000);
    }

    scenario.crashAndFence(1);
    scenario.runForMillis(30_000);

    ClusterImage after = scenario.cluster.getImage();
    assertThat(receiverIds)
        .map(
            id ->
                after.listPartitionsOfBroker(id).size() - before.listPartitionsOfBroker(id).size())
        .containsExactly(0, 0, 0, 1);
    assertThat(after.listPartitionsOfBroker(1)).isNotEmpty();
  }

  /** Brokers 1 and 4 are the only ones of their rack. */
  @Test
  void rebuildsReplicaInItsRackOnSlowBroker() {
    var racked =
        new Scenario(
            Scenario.createBuilder().rackCount(3).setting("replica.repair.delay.ms", 10_000));
    racked.produceValues("first");
    racked.crashAndFence(1);
    racked.getMachine(4).setSendDelay(Duration.ofMillis(100));
    racked.runForMillis(9500);
    assertThat(racked.cluster.getImage().getSlowBrokerIds()).containsExactly(4);

    racked.runForMillis(15_000);

    assertThat(racked.cluster.getImage().getSlowBrokerIds()).containsExactly(4);
    assertThat(racked.getState().replicas()).containsExactlyInAnyOrder(2, 3, 4);
  }

  @Test
  void rebuildsReplicaInItsRackOnBrokerThatReachesOnlyStandbys() {
    var racked =
        new Scenario(
            Scenario.createBuilder().rackCount(3).setting("replica.repair.delay.ms", 10_000));
    racked.produceValues("first");
    racked.network.partition(
        List.of(racked.getMachine(4)), List.of(racked.waitForActiveController().getMachine()));
    racked.runForMillis(20_000);

    racked.crashAndFence(1);
    racked.runForMillis(25_000);

    assertThat(racked.getState().replicas()).containsExactlyInAnyOrder(2, 3, 4);
  }

  @Test
  void startsTheDelayAgainWhenTheBrokerReturns() {
    for (int round = 0; round < 3; round++) {
      scenario.crashAndFence(1);
      scenario.runForMillis(7000);
      scenario.startBrokers(1);
      scenario.waitUntilConverged();
    }
    assertThat(scenario.getState().replicas()).containsExactly(1, 2, 3);
  }

  @Test
  void repairsNothingDuringMassOutageNorRightAfterIt() {
    scenario.crashAndFence(1);
    scenario.crashAndFence(2);
    scenario.runForMillis(30_000);
    scenario.startBrokers(2);
    scenario.runForMillis(7000);
    assertThat(scenario.getState().replicas()).containsExactly(1, 2, 3);

    scenario.runForMillis(8000);
    assertThat(scenario.getState().replicas()).hasSize(3).doesNotContain(1);
  }

  @Test
  void startsTheDelayAgainAfterMassOutageOnStandbysToo() {
    scenario.crashAndFence(1);
    scenario.crashAndFence(2);
    scenario.runForMillis(30_000);
    scenario.startBrokers(2);
    scenario.runForMillis(1000);

    scenario.waitForActiveController().getMachine().crash();

    scenario.runForMillis(6000);
    assertThat(scenario.getState().replicas()).containsExactly(1, 2, 3);
    scenario.runForMillis(8000);
    assertThat(scenario.getState().replicas()).hasSize(3).doesNotContain(1);
  }

  @Test
  void leavesBrokerAloneThatIsUnderMaintenance() {
    scenario.<IncrementalAlterConfigsResponseData>callClient(
        callback ->
            new AdminRequests(scenario.client, 1)
                .changeConfig(
                    new ConfigResource(ConfigResource.Type.BROKER, "1"),
                    "replica.repair.enable",
                    "false",
                    callback));
    scenario.crashAndFence(1);
    scenario.runForMillis(30_000);

    assertThat(scenario.getState().replicas()).containsExactly(1, 2, 3);
  }
}
