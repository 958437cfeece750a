package io.quorumlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.message.Observation;
import io.quorumlog.controllerclient.message.PeerObservation;
import io.quorumlog.metadata.MetadataRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A leader's authority comes from its followers, not from the controllers. */
class AuthorityTest {
  private final TestCluster cluster = new TestCluster(3, 3, Map.of());
  private final PartitionId partition = cluster.createPartition(1, 2, 3);

  @Test
  void servesWithoutControllerMajority() {
    cluster.setQuorumReachable(false);
    cluster.runMillis(60_000);

    cluster.appendValues(partition, 10);
    assertThat(cluster.confirmLeadership(1, partition)).isTrue();
    assertThat(cluster.getBroker(1).replicas().isIsolated()).isFalse();
    cluster.assertReplicasHold(partition, 10);
  }

  @Test
  void refusesWritesUntilLostFollowerReturnsWithoutControllerMajority() {
    cluster.setQuorumReachable(false);
    cluster.cutLinks(3, 1, 2);
    TestCluster.Pending<TestCluster.AppendResult> append = cluster.startAppend(1, partition, 10);
    cluster.runMillis(10_000);
    assertThat(append.waitForResult().error()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(cluster.getBroker(1).getReplica(partition).isUnconfirmedLeader()).isTrue();
    assertThat(listLivePeerIds(1)).containsExactly(2);
    assertThat(cluster.getBroker(1).replicas().listPeerObservations()).hasSize(2);

    cluster.simulator.getNetwork().heal();
    cluster.appendValues(partition, 11);
    cluster.assertReplicasHold(partition, 10, 11);
  }

  @Test
  void failsAndRefusesRequestsWhileIsolated() {
    cluster.getBroker(1).session().setQuorumReachable(false);
    cluster.cutLinks(1, 2, 3);

    assertThat(cluster.startAppend(1, partition, 10).waitForResult(Duration.ofMillis(600)).error())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(cluster.startAppend(1, partition, 11).waitForResult(Duration.ofMillis(1)).error())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(cluster.getBroker(1).replicas().isIsolated()).isTrue();
    cluster.simulator.getNetwork().heal();
    cluster.appendValues(partition, 12);
    cluster.assertReplicasHold(partition, 10, 12);
  }

  @Test
  void isIsolatedWhileOnlyPeersKnowItsSuccessor() {
    cluster.appendValues(partition, 10);
    TestBroker deposed = cluster.getBroker(1);
    deposed.session().setMetadataHeld(true);
    deposed.session().setQuorumReachable(false);
    cluster.controller.fenceBroker(1);
    cluster.runMillis(1_000);
    assertThat(listLivePeerIds(1)).containsExactly(2, 3);
    assertThat(deposed.replicas().isIsolated()).isTrue();

    deposed.session().setMetadataHeld(false);
    deposed.session().setQuorumReachable(true);
    cluster.runMillis(100);
    cluster.setQuorumReachable(false);
    cluster.runMillis(500);
    assertThat(deposed.replicas().isIsolated()).isFalse();
  }

  @Test
  void isNotIsolatedByPeersThatNoticeTheLossOfTheQuorumLater() {
    cluster.runMillis(2_000);
    cluster.getBroker(1).session().setQuorumReachable(false);
    for (int step = 0; step < 100; step++) {
      cluster.runMillis(10);
      if (step == 10) {
        cluster.setQuorumReachable(false);
      }
      assertThat(cluster.getBroker(1).replicas().isIsolated()).isFalse();
    }
  }

  @Test
  void keepsServingAsOnlyReplicaWhileIsolated() {
    PartitionId unreplicated = cluster.createPartition(1);
    cluster.getBroker(1).session().setQuorumReachable(false);
    cluster.cutLinks(1, 2, 3);
    cluster.runMillis(2_000);

    cluster.appendValues(unreplicated, 10);
    assertThat(cluster.confirmLeadership(1, unreplicated)).isTrue();
  }

  @Test
  void doesNotConfirmLeadershipAfterUnnoticedReplacement() {
    cluster.getBroker(1).session().setMetadataHeld(true);
    cluster.cutLinks(1, 2, 3);
    cluster.controller.fenceBroker(1);
    cluster.appendValues(partition, 10);

    assertThat(cluster.getBroker(1).isLeader(partition)).isTrue();
    assertThat(cluster.confirmLeadership(1, partition)).isFalse();
  }

  @Test
  void confirmsLeadershipAtControllerWhenEligibleReplicaIsDown() {
    cluster.crashAndFence(3);
    cluster.crashAndFence(2);
    cluster.runMillis(10);

    assertThat(cluster.confirmLeadership(1, partition)).isTrue();
    assertThat(cluster.getEventCount("confirmation_barrier")).isEqualTo(1);
  }

  @Test
  void doesNothingBeforeRegistrationIsApplied() {
    cluster.appendValues(partition, 10);
    Runnable register = cluster.startUnregistered(1);
    cluster.runMillis(2_000);
    assertThat(cluster.getBroker(1).replicas().getReplica(partition)).isNull();
    assertThat(listLivePeerIds(2)).containsExactly(3);

    register.run();
    cluster.assertReplicasHold(partition, 10);
  }

  @Test
  void deletesLogsOnlyForCommittedDeletions() {
    PartitionId deleted = cluster.createPartition(1, 2, 3);
    cluster.appendValues(partition, 10);
    cluster.appendValues(deleted, 20);
    cluster.crashAndFence(3);
    cluster.controller.commitRecords(List.of(new MetadataRecord.DeleteTopic(deleted.topicId())));
    Runnable register = cluster.startUnregistered(3);
    cluster.runMillis(100);
    assertThat(cluster.getBroker(1).store().listPartitions()).containsExactly(partition);
    assertThat(cluster.getBroker(3).store().listPartitions())
        .containsExactlyInAnyOrder(partition, deleted);

    register.run();
    cluster.runMillis(100);
    assertThat(cluster.getBroker(3).store().listPartitions()).containsExactly(partition);
  }

  private List<Integer> listLivePeerIds(int brokerId) {
    return cluster.getBroker(brokerId).replicas().listPeerObservations().stream()
        .filter(peer -> peer.observation().status() == Observation.Status.ALIVE)
        .map(PeerObservation::brokerId)
        .toList();
  }
}
