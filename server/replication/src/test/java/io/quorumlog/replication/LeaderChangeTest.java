package io.quorumlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.LocalReplicas.ReplicaPosition;
import io.quorumlog.runtime.Service;
import io.quorumlog.simulated.SimulatedNetwork;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Truncation, fencing and producer state across leader changes. */
class LeaderChangeTest {
  private final TestCluster cluster = new TestCluster(1, 3, Map.of());
  private final PartitionId partition = cluster.createPartition(1, 2, 3);

  /** A follower that restarts with a stale high watermark must not truncate to it (KIP-101). */
  @Test
  void keepsAcknowledgedRecordAboveRestartedFollowersHighWatermark() {
    cluster.crashAndFence(3);
    cluster.appendValues(partition, 10);
    assertThat(cluster.getBroker(2).getLog(partition).getHighWatermark()).isZero();
    cluster.getMachine(2).losePower();
    cluster.getMachine(1).crash();
    cluster.restartBroker(2);
    cluster.controller.fenceBroker(1);
    cluster.waitForLeader(partition, 2);

    cluster.restartBroker(3);
    cluster.getMachine(1).getDisk().wipe();
    cluster.restartBroker(1);
    cluster.assertReplicasHold(partition, 10);
  }

  /**
   * The follower's last epoch is unknown to the leader, so both step back to a shared one
   * (KIP-279).
   */
  @Test
  void reconcilesLogsWhoseLastEpochsAreUnknownToEachOther() {
    cluster.appendValues(partition, 10);
    cluster.cutLinks(1, 2, 3);
    cluster.cutLinks(2, 3);
    appendUnreplicated(2, 20);
    appendUnreplicated(1, 11, 12);
    appendUnreplicated(2, 21, 22, 23);
    cluster.controller.moveLeader(partition, 1);
    cluster.simulator.getNetwork().heal();

    cluster.appendValues(partition, 13);
    cluster.assertReplicasHold(partition, 10, 11, 12, 13);
    assertThat(cluster.getEventCount("epoch_probed")).isPositive();
  }

  /**
   * The length of a divergent tail is not progress: it moves neither the high watermark nor the
   * ISR.
   */
  @Test
  void ignoresDivergentTailOfFollower() {
    cluster.appendValues(partition, 10);
    cluster.cutLinks(1, 2, 3);
    appendUnreplicated(1, 11, 12, 13);
    cluster.getMachine(1).getDisk().setStalled(true);
    cluster.controller.changePartition(partition, 2, 1, 2);
    cluster.controller.fenceBroker(3);
    cluster.waitForLeader(partition, 2);
    cluster.getBroker(2).session().setProposalsHeld(true);
    TestCluster.Pending<TestCluster.AppendResult> append = cluster.startAppend(2, partition, 20);
    cluster.simulator.getNetwork().heal();
    cluster.runMillis(200);

    assertThat(append.isDone()).isFalse();
    assertThat(cluster.getBroker(2).getLog(partition).getHighWatermark()).isLessThanOrEqualTo(1);
    cluster.getMachine(1).getDisk().setStalled(false);
    assertThat(append.waitForResult()).isEqualTo(new TestCluster.AppendResult(Errors.NONE, 1));
    cluster.controller.activateBroker(3);
    cluster.getBroker(2).session().setProposalsHeld(false);
    cluster.assertReplicasHold(partition, 10, 20);
  }

  /**
   * Batches that were in flight when their leader was deposed never reach a log of the later epoch.
   */
  @Test
  void dropsDelayedBatchesOfDeposedLeader() {
    cluster.simulator.getNetwork().block(cluster.getMachine(1), cluster.getMachine(3));
    cluster.simulator.getNetwork().block(cluster.getMachine(1), cluster.getMachine(2));
    cluster.getBroker(1).session().setMetadataHeld(true);
    TestCluster.Pending<TestCluster.AppendResult> append = cluster.startAppend(1, partition, 10);
    cluster.controller.changePartition(partition, 2, 2, 3);
    cluster.appendValues(partition, 20);
    cluster.simulator.getNetwork().heal();

    assertThat(append.waitForResult().error()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(cluster.getBroker(1).isLeader(partition)).isFalse();
    cluster.assertReplicasHold(partition, 20);
  }

  /**
   * A new leader does not report its high watermark before that covers its predecessor's (KIP-207).
   */
  @Test
  void reportsHighWatermarkAsCurrentOnlyAtEpochStart() {
    cluster.appendValues(partition, 10);
    cluster.getMachine(3).pause();
    cluster.crashAndFence(1);
    cluster.waitForLeader(partition, 2);
    Replica leader = cluster.getBroker(2).getReplica(partition);
    TestCluster.Pending<Long> confirmedOffset =
        cluster.callReplica(
            2,
            partition,
            (replica, pending) ->
                replica.confirmLeadership(
                    confirmed ->
                        pending.complete(confirmed ? replica.getLog().getHighWatermark() : -1)));
    cluster.runMillis(150);
    assertThat(leader.getLog().getHighWatermark()).isZero();
    assertThat(leader.isHighWatermarkCurrent()).isFalse();
    assertThat(confirmedOffset.isDone()).isFalse();

    cluster.getMachine(3).resume();
    assertThat(confirmedOffset.waitForResult()).isEqualTo(1);
  }

  /**
   * A producer's retry at the new leader gets the original offset, for each of its last five
   * batches.
   */
  @Test
  void recognizesDuplicatesAfterFailover() {
    for (int sequence = 0; sequence < 5; sequence++) {
      cluster.startAppend(1, partition, createSequencedBatch(sequence)).waitForResult();
    }
    cluster.crashAndFence(1);
    cluster.waitForLeader(partition, 2);
    for (int sequence = 0; sequence < 6; sequence++) {
      assertThat(cluster.startAppend(2, partition, createSequencedBatch(sequence)).waitForResult())
          .isEqualTo(new TestCluster.AppendResult(Errors.NONE, sequence));
    }
    assertThat(cluster.startAppend(2, partition, createSequencedBatch(7)).waitForResult().error())
        .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    cluster.restartBroker(1);
    cluster.assertReplicasHold(partition, 0, 1, 2, 3, 4, 5);
  }

  /**
   * Logs are compared by caught-up epoch after a power cut, so nothing may commit before it is
   * recorded.
   */
  @Test
  void countsFollowerOnlyAfterItRecordsCaughtUpEpoch() {
    TestCluster slowCluster =
        new TestCluster(1, 3, Map.of("replica.window.bytes", "1", "replica.chunk.bytes", "1"));
    PartitionId partitionId = slowCluster.createPartition(1, 2, 3);
    slowCluster.cutLinks(1, 3);
    IntStream.range(0, 5).forEach(value -> slowCluster.startAppend(1, partitionId, value));
    slowCluster.runMillis(50);
    slowCluster.crashAndFence(1);

    slowCluster.simulator.waitUntil(
        "the high watermark moves",
        () -> slowCluster.getBroker(2).getLog(partitionId).getHighWatermark() > 0);
    slowCluster.getMachine(3).losePower();
    slowCluster.startUnregistered(3);
    assertThat(slowCluster.getBroker(3).replicas().describeReplica(partitionId))
        .extracting(
            ReplicaPosition::caughtUpEpoch,
            ReplicaPosition::endOffset,
            ReplicaPosition::damaged,
            ReplicaPosition::isHighWatermarkCurrent)
        .containsExactly(1, 5L, false, false);
  }

  @Test
  void keepsDescribedPositionAcrossPowerLossAfterWaitingForSync() {
    cluster.startAppend(1, partition, 20);
    TestBroker follower = cluster.getBroker(3);
    long previousEndOffset = follower.getLog(partition).getEndOffset();
    cluster.simulator.waitUntil(
        "the follower appends the batch",
        () -> follower.getLog(partition).getEndOffset() > previousEndOffset);
    ReplicaPosition position = follower.replicas().describeReplica(partition);
    AtomicBoolean isSynced = new AtomicBoolean();
    follower.loop().execute(() -> follower.replicas().waitForSync(() -> isSynced.set(true)));
    long previousWalPosition = follower.replicas().getSyncedWalPosition();

    cluster.simulator.waitUntil("the sync callback runs", isSynced::get);
    assertThat(follower.replicas().getSyncedWalPosition()).isGreaterThan(previousWalPosition);
    cluster.getMachine(3).losePower();
    cluster.startUnregistered(3);
    assertThat(cluster.getBroker(3).replicas().describeReplica(partition)).isEqualTo(position);
  }

  @Test
  void refusesDeposedLeaderThatReconnects() {
    cluster.getBroker(1).session().setQuorumReachable(false);
    cluster.cutLinks(1, 2, 3);
    cluster.controller.fenceBroker(1);
    cluster.appendValues(partition, 20);
    cluster.runMillis(2_000);
    cluster.simulator.getNetwork().heal();
    cluster.runMillis(2_000);

    assertThat(cluster.getBroker(1).isLeader(partition)).isFalse();
    assertThat(cluster.getEventCount("stale_leader_refused")).isPositive();
    assertThat(cluster.getEventCount("leader_refused")).isZero();
    cluster.appendValues(partition, 21);
  }

  @Test
  void servesAtOnceWhenLeaderLearnsOfEpochBeforeFollower() {
    cluster.getBroker(3).session().setMetadataHeld(true);
    cluster.crashAndFence(1);
    cluster.waitForLeader(partition, 2);

    assertThat(cluster.startAppend(2, partition, 10).waitForResult(Duration.ofMillis(10)).error())
        .isEqualTo(Errors.NONE);
  }

  @Test
  void servesAtOnceWhenFollowerLearnsOfTopicAfterLeader() {
    cluster.getBroker(3).session().setMetadataHeld(true);
    PartitionId newPartition = cluster.createPartition(1, 2, 3);
    TestCluster.Pending<TestCluster.AppendResult> append = cluster.startAppend(1, newPartition, 10);
    cluster.runMillis(500);
    assertThat(append.isDone()).isFalse();

    cluster.getBroker(3).session().setMetadataHeld(false);
    assertThat(append.waitForResult(Duration.ofMillis(10)).error()).isEqualTo(Errors.NONE);
  }

  @Test
  void acknowledgesReplicatedAppendAcrossDeliberateMove() {
    cluster
        .getBrokers()
        .forEach(
            broker ->
                broker
                    .machine()
                    .getDisk()
                    .setSyncLatency(Duration.ofMillis(10), Duration.ofMillis(10)));
    TestCluster.Pending<TestCluster.AppendResult> append = cluster.startAppend(1, partition, 10);
    cluster.runMillis(2);
    cluster.controller.moveLeader(partition, 2);
    cluster.waitForLeader(partition, 2);
    assertThat(append.isDone()).isFalse();

    assertThat(append.waitForResult().error()).isEqualTo(Errors.NONE);
    cluster.assertReplicasHold(partition, 10);
  }

  @Test
  void movesManyLeadershipsWithFewSyncs() {
    List<PartitionId> partitions =
        cluster.createTopic(Collections.nCopies(500, new int[] {1, 2, 3}));
    partitions.forEach(partitionId -> cluster.startAppend(1, partitionId, 10));
    cluster.runMillis(200);
    long syncCount = cluster.getMachine(2).getDisk().getSyncCount();
    cluster.crashAndFence(1);
    cluster.waitForLeader(partitions.getLast(), 2);

    List<TestCluster.Pending<TestCluster.AppendResult>> appends =
        partitions.stream().map(partitionId -> cluster.startAppend(2, partitionId, 20)).toList();
    cluster.runMillis(20);
    assertThat(appends)
        .allMatch(append -> append.isDone() && append.waitForResult().error() == Errors.NONE);
    assertThat(cluster.getMachine(2).getDisk().getSyncCount() - syncCount).isLessThan(15);
  }

  private void appendUnreplicated(int leaderId, long... values) {
    cluster.controller.moveLeader(partition, leaderId);
    cluster.waitForLeader(partition, leaderId);
    Arrays.stream(values).forEach(value -> cluster.startAppend(leaderId, partition, value));
    cluster.runMillis(10);
  }

  @Test
  void deposedLeaderReportsNoFinalErrorFromItsStaleLog() {
    cluster.startAppend(1, partition, createSequencedBatch(0)).waitForResult();
    cluster.getBroker(1).session().setMetadataHeld(true);
    cluster.simulator.getNetwork().isolate(cluster.getMachine(1));
    cluster.controller.fenceBroker(1);
    cluster.waitForLeader(partition, 2);
    cluster.startAppend(2, partition, createSequencedBatch(1)).waitForResult();

    var deletion =
        cluster.<Errors>callReplica(
            1, partition, (replica, pending) -> replica.deleteRecordsBefore(2, pending::complete));
    var append =
        cluster.<Errors>callReplica(
            1,
            partition,
            (replica, pending) ->
                replica.appendBatch(
                    createSequencedBatch(2),
                    new Replica.AppendCallback() {
                      @Override
                      public void completeAppend(
                          Errors error, long baseOffset, long maxTimestampMillis) {
                        pending.complete(error);
                      }

                      @Override
                      public boolean isOldestPendingBatch() {
                        return true;
                      }
                    }));

    assertThat(deletion.waitForResult()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(append.waitForResult()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  private static ByteBuf createSequencedBatch(int sequence) {
    return TestBatches.createBatch(sequence, 77, sequence, 1, 0);
  }

  @Test
  void startsEqualLogsWithoutAskingForTheirPositions() {
    cluster.appendValues(partition, 10);
    cluster.simulator.getNetwork().setDelay(Duration.ofMillis(10), Duration.ofMillis(10));
    cluster.crashAndFence(1);
    cluster.waitForLeader(partition, 2);

    assertThat(cluster.startAppend(2, partition, 11).waitForResult(Duration.ofMillis(30)).error())
        .isEqualTo(Errors.NONE);
    assertThat(cluster.getEventCount("direct_start_refused")).isZero();
  }

  @Test
  void countsNoEntryThatFollowedARefusedDirectStart() {
    cluster.appendValues(partition, 10);
    cluster.cutLinks(1, 3);
    cluster.startAppend(1, partition, 11);
    cluster.runMillis(20);
    cluster.simulator.getNetwork().setDelay(Duration.ofMillis(10), Duration.ofMillis(10));
    cluster.crashAndFence(1);
    cluster.waitForLeader(partition, 2);

    assertThat(cluster.startAppend(2, partition, 12).waitForResult().error())
        .isEqualTo(Errors.NONE);
    assertThat(cluster.getEventCount("direct_start_refused")).isOne();
    assertThat(cluster.getBroker(3).getLog(partition).getEndOffset()).isEqualTo(3);
  }

  /** The acknowledgement of the refused entry must not release the catch-up before the start. */
  @Test
  void sendsNoBacklogThatOvertakesTheStartAfterARefusedDirectStart() {
    SimulatedNetwork network = cluster.simulator.getNetwork();
    cluster.appendValues(partition, 10);
    cluster.cutLinks(1, 3);
    cluster.startAppend(1, partition, 11);
    cluster.runMillis(20);
    // Broker 3 leaves the ISR while its position and its acknowledgement are delayed.
    network.delayService(
        cluster.getMachine(3), cluster.getMachine(2), Service.REPLICATION, Duration.ofMillis(200));
    cluster.crashAndFence(1);
    cluster.waitForLeader(partition, 2);
    cluster.runMillis(20);
    cluster.controller.changePartition(partition, 2, 2);
    cluster.runMillis(20);
    network.delayService(
        cluster.getMachine(2), cluster.getMachine(3), Service.REPLICATION, Duration.ofMillis(250));

    cluster.waitForIsr(partition, 2, 3);
    assertThat(cluster.getEventCount("direct_start_refused")).isOne();
    assertThat(cluster.getEventCount("leader_refused")).isZero();
  }
}
