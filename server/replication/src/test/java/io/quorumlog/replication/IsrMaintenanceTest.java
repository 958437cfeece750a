package io.quorumlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.simulated.SimulatedMachine;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** When a leader shrinks, expands and hands over its ISR, and when it must not. */
class IsrMaintenanceTest {
  private final TestCluster cluster = new TestCluster(2, 3, Map.of());
  private final PartitionId partition = cluster.createPartition(1, 2, 3);

  /** The committed shrink releases a waiting append, with no further traffic. */
  @Test
  void releasesWaitingAppendWhenSilentFollowerIsRemoved() {
    cluster.getMachine(3).pause();

    assertThat(cluster.startAppend(1, partition, 10).waitForResult(Duration.ofMillis(450)).error())
        .isEqualTo(Errors.NONE);
    assertThat(cluster.getIsr(partition)).containsExactly(1, 2);
    cluster.getMachine(3).resume();
    cluster.assertReplicasHold(partition, 10);
  }

  @Test
  void removesFollowerWithStalledDiskFromAllWrittenPartitionsInOneRequest() {
    List<PartitionId> partitions =
        cluster.createTopic(Collections.nCopies(50, new int[] {1, 2, 3}));
    cluster.getMachine(2).getDisk().setStalled(true);
    partitions.forEach(partitionId -> cluster.startAppend(1, partitionId, 10));
    cluster.appendValues(partition, 10);
    assertThat(partitions)
        .allMatch(partitionId -> cluster.getIsr(partitionId).equals(List.of(1, 3)));
    assertThat(cluster.getBroker(1).session().getProposalRequestCount()).isEqualTo(1);
  }

  @Test
  void keepsStalledFollowerInIdlePartitionsUntilWriteOrMaximumLagTime() {
    PartitionId idle = cluster.createPartition(1, 2, 3);
    cluster.runMillis(100);
    cluster.getMachine(3).pause();
    cluster.runMillis(2_000);
    assertThat(cluster.getBroker(1).session().getProposalRequestCount()).isZero();
    assertThat(cluster.confirmLeadership(1, idle)).isTrue();

    assertThat(cluster.startAppend(1, partition, 10).waitForResult(Duration.ofMillis(100)).error())
        .isEqualTo(Errors.NONE);
    assertThat(cluster.getIsr(partition)).containsExactly(1, 2);
    assertThat(cluster.getIsr(idle)).containsExactly(1, 2, 3);

    cluster.runMillis(8_500);
    assertThat(cluster.getIsr(idle)).containsExactly(1, 2);
  }

  /** The link delivers steadily, but more slowly than it is written to, and no window fills. */
  @Test
  void removesFollowerThatFallsBehindByTheMaximumLagTime() {
    for (int elapsedMillis = 0; elapsedMillis < 32_000; elapsedMillis += 20) {
      cluster
          .simulator
          .getNetwork()
          .delayConnections(
              cluster.getMachine(1), cluster.getMachine(3), Duration.ofMillis(elapsedMillis / 2));
      cluster.startAppend(1, partition, elapsedMillis);
      cluster.runMillis(20);
    }

    assertThat(cluster.getIsr(partition)).containsExactly(1, 2);
    assertThat(cluster.startAppend(1, partition, 1).waitForResult(Duration.ofMillis(50)).error())
        .isEqualTo(Errors.NONE);
  }

  @Test
  void waitsForSlowFollowerThatTheMinimumIsrNeeds() {
    PartitionId pair = cluster.createPartition(1, 2);
    cluster.appendValues(pair, 10);
    cluster.getMachine(2).getDisk().setStalled(true);
    var append = cluster.startAppend(1, pair, 11);
    cluster.runMillis(1_500);
    assertThat(cluster.getIsr(pair)).containsExactly(1, 2);

    cluster.getMachine(2).getDisk().setStalled(false);
    assertThat(append.waitForResult().error()).isEqualTo(Errors.NONE);

    cluster.getMachine(2).getDisk().setStalled(true);
    append = cluster.startAppend(1, pair, 12);
    assertThat(append.waitForResult(Duration.ofSeconds(11)).error())
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
  }

  @Test
  void removesStoppingFollowerUnlessTheMinimumIsrNeedsIt() {
    PartitionId pair = cluster.createPartition(1, 3);
    cluster.runMillis(100);
    leaveFollowedIsrs(3);
    cluster.runMillis(200);
    assertThat(cluster.getIsr(partition)).containsExactly(1, 2);

    cluster.appendValues(partition, 10);
    cluster.appendValues(pair, 10);
    cluster.runMillis(500);
    assertThat(cluster.getIsr(partition)).containsExactly(1, 2);
    assertThat(cluster.getIsr(pair)).containsExactly(1, 3);
  }

  @Test
  void keepsFollowerThatStopsTogetherWithItsLeader() {
    cluster.runMillis(100);
    leaveFollowedIsrs(3);
    cluster.runMillis(30);
    leaveFollowedIsrs(1);
    cluster.runMillis(500);
    assertThat(cluster.getIsr(partition)).containsExactly(1, 2, 3);
  }

  private void leaveFollowedIsrs(int brokerId) {
    var broker = cluster.getBroker(brokerId);
    broker.loop().execute(() -> broker.replicas().leaveFollowedIsrs(() -> {}));
  }

  @Test
  void toleratesShortPausesAndSlowSyncs() {
    cluster
        .getBrokers()
        .forEach(
            broker ->
                broker
                    .machine()
                    .getDisk()
                    .setSyncLatency(Duration.ofMillis(50), Duration.ofMillis(50)));
    for (int round = 0; round < 30; round++) {
      SimulatedMachine machine = cluster.getMachine(1 + round % 3);
      TestCluster.Pending<TestCluster.AppendResult> append =
          cluster.startAppend(1, partition, round);
      cluster.runMillis(round * 7L);
      machine.pause();
      cluster.runMillis(200);
      machine.resume();
      assertThat(append.waitForResult().error()).isEqualTo(Errors.NONE);
    }
    assertThat(cluster.getBroker(1).session().getProposalRequestCount()).isZero();
  }

  @Test
  void admitsRestartedFollowerOnceItAcknowledgesPromptly() {
    cluster.crashAndFence(3);
    cluster.restartBroker(3);
    cluster.getMachine(3).getDisk().setSyncLatency(Duration.ofMillis(80), Duration.ofMillis(80));
    for (int value = 0; value < 30; value++) {
      assertThat(
              cluster.startAppend(1, partition, value).waitForResult(Duration.ofMillis(40)).error())
          .isEqualTo(Errors.NONE);
      cluster.runMillis(40);
    }
    assertThat(cluster.getIsr(partition)).containsExactly(1, 2);

    cluster.getMachine(3).getDisk().setSyncLatency(Duration.ofMillis(1), Duration.ofMillis(1));
    cluster.runMillis(800);
    assertThat(cluster.getIsr(partition)).containsExactly(1, 2, 3);
  }

  @Test
  void proposesExpansionsThatBecomeDueOneByOneInFewRequests() {
    List<PartitionId> partitions =
        cluster.createTopic(Collections.nCopies(20, new int[] {1, 2, 3}));
    for (PartitionId partitionId : partitions) {
      cluster.controller.changePartition(partitionId, 1, 1, 2);
      cluster.runMillis(50);
    }
    cluster.waitForIsr(partitions.getLast(), 1, 2, 3);

    assertThat(cluster.getBroker(1).session().getProposalRequestCount()).isBetween(1, 4);
  }

  @Test
  void removesNoFollowerAfterLeadersOwnPause() {
    TestCluster.Pending<TestCluster.AppendResult> append = cluster.startAppend(1, partition, 10);
    cluster.simulator.waitUntil(
        "the batch is appended", () -> cluster.getBroker(1).getLog(partition).getEndOffset() == 1);
    cluster.getMachine(1).pause();
    cluster.runMillis(5_000);
    cluster.getMachine(1).resume();

    assertThat(append.waitForResult().error()).isEqualTo(Errors.NONE);
    cluster.runMillis(2_000);
    assertThat(cluster.getBroker(1).session().getProposalRequestCount()).isZero();
  }

  /** A follower that has reached only a new leader's lagging high watermark does not join. */
  @Test
  void admitsFollowerOnlyAtStartOfLeaderEpoch() {
    cluster.crashAndFence(3);
    cluster.appendValues(partition, 10);
    cluster.crashAndFence(1);
    cluster.waitForLeader(partition, 2);
    assertThat(cluster.getBroker(2).getLog(partition).getHighWatermark()).isZero();

    cluster.restartBroker(3);
    cluster.waitForIsr(partition, 2, 3);
    cluster.getMachine(3).losePower();
    cluster.restartBroker(3);
    assertThat(cluster.getBroker(3).store().openLog(partition).getEndOffset()).isEqualTo(1);
    assertThat(cluster.getBroker(3).replicas().describeReplica(partition).caughtUpEpoch())
        .isEqualTo(1);
  }

  /**
   * While a proposal's outcome is unknown, the union of both sets counts; a refusal leads to a new
   * proposal.
   */
  @Test
  void keepsMaximalIsrUntilProposalIsRefusedAndThenProposesAgain() {
    cluster.crashAndFence(3);
    cluster.getBroker(1).session().setProposalsHeld(true);
    cluster.restartBroker(3);
    cluster.simulator.waitUntil(
        "the expansion is proposed", () -> cluster.getEventCount("expansion_proposed") == 1);
    cluster.crashAndFence(3);
    TestCluster.Pending<TestCluster.AppendResult> append = cluster.startAppend(1, partition, 10);
    cluster.runMillis(3_000);
    assertThat(append.isDone()).isFalse();

    cluster.getBroker(1).session().setProposalsHeld(false);
    assertThat(append.waitForResult(Duration.ofMillis(5)).error()).isEqualTo(Errors.NONE);
    assertThat(cluster.getEventCount("proposal_refused")).isEqualTo(1);
    cluster.restartBroker(3);
    cluster.assertReplicasHold(partition, 10);
  }

  /**
   * A follower that is shutting down still replicates, but neither rejoins nor holds the high
   * watermark.
   */
  @Test
  void doesNotWaitForFollowerThatCannotJoin() {
    cluster.controller.deactivateBroker(3, BrokerRegistration.State.SHUTTING_DOWN);
    cluster.appendValues(partition, 10);
    cluster.runMillis(200);
    cluster.getMachine(3).pause();

    assertThat(cluster.startAppend(1, partition, 11).waitForResult(Duration.ofMillis(10)).error())
        .isEqualTo(Errors.NONE);
    assertThat(cluster.getBroker(1).session().getProposalRequestCount()).isZero();
  }

  @Test
  void admitsFollowerOnlyAtHighWatermark() {
    cluster.controller.fenceBroker(3);
    cluster.getMachine(3).getDisk().setStalled(true);
    cluster.appendValues(partition, 10);
    cluster.controller.activateBroker(3);
    cluster.runMillis(2_000);
    assertThat(cluster.getEventCount("expansion_proposed")).isZero();

    cluster.getMachine(3).getDisk().setStalled(false);
    cluster.assertReplicasHold(partition, 10);
  }

  @Test
  void stopsHighWatermarkBelowMinIsr() {
    cluster.crashAndFence(3);
    cluster.getMachine(2).crash();
    TestCluster.Pending<TestCluster.AppendResult> append = cluster.startAppend(1, partition, 10);
    cluster.runMillis(10);
    cluster.controller.fenceBroker(2);

    assertThat(append.waitForResult().error()).isEqualTo(Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
    assertThat(cluster.startAppend(1, partition, 11).waitForResult().error())
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(cluster.getBroker(1).getLog(partition).getHighWatermark()).isZero();
  }

  @Test
  void handsOverWhenNoFollowerIsReachable() {
    cluster.runMillis(2_000);
    cluster.cutLinks(1, 2, 3);

    assertThat(cluster.startAppend(1, partition, 10).waitForResult(Duration.ofSeconds(1)).error())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(cluster.getIsr(partition)).containsExactly(2, 3);
    cluster.appendValues(partition, 20);
    cluster.simulator.getNetwork().heal();
    cluster.assertReplicasHold(partition, 20);
  }
}
