package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.OffsetRequests;
import io.quorumlog.simulation.replica.ReplicaInvariants;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Moves of the partition on brokers 1, 2 and 3, under faults and throttles. */
class ReassignmentTest {
  private static final ConfigResource TOPIC =
      new ConfigResource(ConfigResource.Type.TOPIC, "orders");

  private final Scenario scenario = new Scenario();
  private final List<String> values = new ArrayList<>();

  @BeforeEach
  void produceBacklog() {
    ReplicaInvariants.install(scenario.cluster);
    produceValues(40);
  }

  @Test
  void movesAllReplicasAndDeletesTheOldLogs() {
    assertThat(reassign(5, 4)).isEqualTo(Errors.NONE);
    waitForReplicas(5, 4);

    assertThat(scenario.getState().leaderId()).isEqualTo(5);
    produceValues(1);
    scenario.assertReplicasHold(values);
    for (int brokerId : List.of(1, 2, 3)) {
      assertThat(hasLog(brokerId)).as("log on broker %d", brokerId).isFalse();
    }
  }

  @Test
  void staysWritableWhileTheReplicationFactorGrowsFromOne() {
    reassign(1);
    waitForReplicas(1);
    changeConfig(AdminRequests.ALL_BROKERS, "replica.reassignment.rate", "2000");
    reassign(1, 4, 5);

    produceValues(3);
    assertThat(scenario.getState().isInSync(4)).isFalse();
    waitForReplicas(1, 4, 5);
    scenario.assertReplicasHold(values);
  }

  @Test
  void keepsOldReplicaUntilItsReplacementIsInSync() {
    scenario.crashAndFence(4);
    reassign(1, 2, 4);
    scenario.runForMillis(10_000);
    assertThat(scenario.getState().isInSync(3)).isTrue();

    scenario.startBrokers(4);
    waitForReplicas(1, 2, 4);
    scenario.assertReplicasHold(values);
  }

  @Test
  void keepsInSyncReplicaWhileTheTargetLacksTheMinimum() {
    scenario.crashAndFence(2);
    reassign(1, 2);
    scenario.runForMillis(10_000);
    assertThat(scenario.getState().isInSync(3)).isTrue();
    produceValues(1);

    scenario.startBrokers(2);
    waitForReplicas(1, 2);
    scenario.assertReplicasHold(values);
  }

  @Test
  void removesNoReplicaInFavorOfOneThatHasFailedUnnoticed() {
    scenario.getMachine(3).losePower();
    scenario.getDisk(3).wipe();
    reassign(3);
    scenario.runForMillis(2000);
    assertThat(scenario.getState().replicas()).containsExactly(1, 2, 3);

    scenario.startBrokers(3);
    waitForReplicas(3);
    scenario.assertReplicasHold(values);
  }

  @Test
  void completesAfterControllerFailover() {
    changeConfig(AdminRequests.ALL_BROKERS, "replica.reassignment.rate", "10000");
    reassign(4, 2, 3);
    scenario.waitForActiveController().getMachine().losePower();
    assertThat(scenario.getState().reassignment()).isNotNull();

    waitForReplicas(4, 2, 3);
    scenario.startStoppedNodes();
    scenario.assertReplicasHold(values);
  }

  @Test
  void cancellationRestoresTheOriginalReplicasAfterRedirection() {
    scenario.crashAndFence(5);
    reassign(4, 5, 1);
    scenario.waitForIsr(1, 2, 3, 4);
    reassign(5, 4);

    assertThat(cancel()).isEqualTo(Errors.NONE);
    waitForReplicas(1, 2, 3);
    assertThat(cancel()).isEqualTo(Errors.NO_REASSIGNMENT_IN_PROGRESS);
    scenario.startBrokers(5);
    scenario.assertReplicasHold(values);
    assertThat(hasLog(4)).isFalse();
  }

  @Test
  void refusesCancellationWhileThePartitionReliesOnAnAddedReplica() {
    scenario.crashAndFence(5);
    reassign(1, 4, 5);
    scenario.waitForIsr(1, 2, 3, 4);
    scenario.crashAndFence(2);
    scenario.crashAndFence(3);

    assertThat(cancel()).isEqualTo(Errors.INVALID_REPLICA_ASSIGNMENT);
    produceValues(1);
  }

  /** A cancellation would keep brokers 2 and 3 without their eligibility. */
  @Test
  void refusesCancellationOfMoveToSoleIsrMemberAfterElrRelease() {
    scenario.crashAndFence(2);
    scenario.crashAndFence(3);
    assertThat(scenario.getState().elrMask()).isNotZero();
    reassign(1);
    scenario.cluster.waitUntil("the ELR is released", () -> scenario.getState().elrMask() == 0);

    assertThat(cancel()).isEqualTo(Errors.INVALID_REPLICA_ASSIGNMENT);
    waitForReplicas(1);
    produceValues(1);
    scenario.startBrokers(2, 3);
    scenario.assertReplicasHold(values);
  }

  /** A refusal would let the move complete, which deletes the logs of brokers 2 and 3. */
  @Test
  void keepsLogsAtNewTargetAfterElrRelease() {
    loseSoleIsrMemberAfterNewTarget();

    assertThat(scenario.getState().replicas()).containsExactly(1, 2, 3);
    assertThat(scenario.getLog(2).getEndOffset()).isEqualTo(values.size());
  }

  @Test
  @ExpectedToFail("the metadata does not record that nothing was committed since the release")
  void electsReleasedElrMemberAfterNewTarget() {
    loseSoleIsrMemberAfterNewTarget();

    assertThat(scenario.getState().leaderId()).isIn(2, 3);
  }

  /** Unlike in the previous test, broker 3 lacks records. The metadata does not show that. */
  @Test
  void electsNoOutdatedReplicaAfterNewTarget() {
    scenario.crashAndFence(3);
    produceValues(5);
    scenario.runForMillis(5000);
    scenario.crashAndFence(2);
    reassign(1);
    scenario.cluster.waitUntil("the ELR is released", () -> scenario.getState().elrMask() == 0);
    assertThat(reassign(1, 2, 3)).isEqualTo(Errors.NONE);
    scenario.crashAndFence(1);
    scenario.startBrokers(3);
    scenario.runForMillis(5000);

    assertThat(scenario.getState().leaderId()).isNotEqualTo(3);
  }

  private void loseSoleIsrMemberAfterNewTarget() {
    scenario.crashAndFence(2);
    scenario.crashAndFence(3);
    reassign(1);
    scenario.cluster.waitUntil("the ELR is released", () -> scenario.getState().elrMask() == 0);
    assertThat(reassign(1, 2, 3)).isEqualTo(Errors.NONE);
    scenario.crashAndFence(1);
    scenario.startBrokers(2, 3);
    scenario.runForMillis(5000);
  }

  @Test
  void cancelsMoveToSoleIsrMemberBeforeElrRelease() {
    scenario.crashAndFence(2);
    scenario.crashAndFence(3);
    scenario.getMachine(1).losePower();
    assertThat(sendReassignment(4, scenario.partition, List.of(1))).isEqualTo(Errors.NONE);
    assertThat(scenario.getState().isMovingToSoleIsrMember()).isTrue();

    assertThat(sendReassignment(4, scenario.partition, null)).isEqualTo(Errors.NONE);
    assertThat(scenario.getState().leaderId()).isOne();
    scenario.startBrokers(2, 3);
    scenario.waitForIsr(2, 3);
    assertThat(scenario.readLog(scenario.waitForLeader())).isEqualTo(values);
  }

  /** Broker 4 has acknowledged every record, and has long left the ISR when the others fail. */
  @Test
  void keepsAddedReplicaOfLeaderlessPartition() {
    scenario.crashAndFence(5);
    reassign(1, 4, 5);
    scenario.waitForIsr(1, 2, 3, 4);
    new RecoveryScenario(scenario).crashAndForget(4);
    List.of(1, 2, 3).forEach(scenario::crashAndFence);
    scenario.startBrokers(4, 5);
    scenario.runForMillis(3000);

    assertThat(sendReassignment(4, scenario.partition, null))
        .isEqualTo(Errors.INVALID_REPLICA_ASSIGNMENT);
    assertThat(sendReassignment(4, scenario.partition, List.of(1, 2, 5))).isEqualTo(Errors.NONE);

    scenario.runForMillis(1000);
    assertThat(scenario.readLog(4)).isEqualTo(values);
    scenario.startBrokers(1, 2, 3);
    waitForReplicas(1, 2, 5);
    scenario.assertReplicasHold(values);
  }

  @Test
  void reconcilesReplicaThatWasRemovedAndAddedWhileItsBrokerWasDown() {
    scenario.cutLink(1, 2);
    scenario.cutLink(1, 3);
    scenario.startProduce(1, "never committed");
    scenario.runForMillis(50);
    scenario.crashAndFence(1);
    scenario.network.heal();
    reassign(2, 3);
    waitForReplicas(2, 3);
    produceValues(3);
    reassign(1, 2, 3);

    scenario.startBrokers(1);
    waitForReplicas(1, 2, 3);
    scenario.assertReplicasHold(values);
  }

  /** Otherwise broker 3 would rejoin with its old log, and delete it as an ISR member. */
  @Test
  void admitsNoReplicaThatHasYetToLearnOfItsRemoval() {
    scenario
        .getControllerMachines()
        .forEach(controller -> scenario.network.block(controller, scenario.getMachine(3)));
    reassign(1, 2);
    waitForReplicas(1, 2);
    reassign(1, 2, 3);
    scenario.runForMillis(500);
    assertThat(scenario.getState().isInSync(3)).isFalse();

    scenario.network.heal();
    waitForReplicas(1, 2, 3);
    scenario.assertReplicasHold(values);
  }

  @Test
  void followerThrottleLimitsTheCatchUpUntilItIsRemoved() {
    long sizeBytes = scenario.getLog(1).getSizeBytes();
    changeConfig(TOPIC, "follower.replication.throttled.replicas", "0:4");
    changeConfig(
        new ConfigResource(ConfigResource.Type.BROKER, "4"),
        "follower.replication.throttled.rate",
        Long.toString(sizeBytes / 20));
    reassign(1, 2, 4, 5);
    scenario.runForMillis(10_000);

    assertThat(scenario.getState().isInSync(5)).isTrue();
    assertThat(scenario.getLog(4).getSizeBytes()).isBetween(sizeBytes * 4 / 10, sizeBytes * 6 / 10);
    changeConfig(TOPIC, "follower.replication.throttled.replicas", null);
    scenario.runForMillis(1000);
    assertThat(scenario.getState().replicas()).containsExactly(1, 2, 4, 5);
  }

  @Test
  void leaderThrottleIsSharedByItsFollowers() {
    long sizeBytes = scenario.getLog(1).getSizeBytes();
    changeConfig(TOPIC, "leader.replication.throttled.replicas", "*");
    changeConfig(
        AdminRequests.ALL_BROKERS,
        "leader.replication.throttled.rate",
        Long.toString(sizeBytes / 10));
    reassign(1, 4, 5);
    scenario.runForMillis(10_000);

    assertThat(scenario.getLog(4).getSizeBytes() + scenario.getLog(5).getSizeBytes())
        .isBetween(sizeBytes * 8 / 10, sizeBytes * 12 / 10);
  }

  @Test
  void defaultThrottleLetsMoveEndAlthoughProducersAreFaster() {
    changeConfig(
        AdminRequests.ALL_BROKERS,
        "replica.reassignment.rate",
        Long.toString(scenario.getLog(1).getSizeBytes() / 5));
    reassign(1, 2, 4);
    for (int round = 0; round < 100 && !scenario.getState().isInSync(4); round++) {
      produceValues(3);
      scenario.runForMillis(100);
    }

    assertThat(scenario.getState().isInSync(4)).isTrue();
    assertThat(values).hasSizeGreaterThan(100);
  }

  @Test
  void throttledFollowerRejoinsAlthoughProducersAreFaster() {
    throttleFollowers(scenario.getLog(1).getSizeBytes() / 5);
    scenario.crashAndFence(3);
    produceValues(40);

    scenario.startBrokers(3);
    for (int round = 0; round < 100 && !scenario.getState().isInSync(3); round++) {
      produceValues(3);
      scenario.runForMillis(100);
    }

    assertThat(scenario.getState().isInSync(3)).isTrue();
    assertThat(values).as("the backlog is still throttled").hasSizeGreaterThan(140);
  }

  @Test
  void appliesNoThrottleBelowMinIsr() {
    throttleFollowers(100);
    scenario.crashAndFence(3);
    produceValues(40);
    scenario.crashAndFence(2);

    scenario.startBrokers(3);
    scenario.runForMillis(3000);

    assertThat(scenario.getState().isInSync(3)).isTrue();
  }

  private void throttleFollowers(long bytesPerSecond) {
    changeConfig(TOPIC, "follower.replication.throttled.replicas", "*");
    changeConfig(
        AdminRequests.ALL_BROKERS,
        "follower.replication.throttled.rate",
        Long.toString(bytesPerSecond));
  }

  @Test
  void keepsCommittedOffsetsWhenTheOffsetsTopicMoves() {
    var offsets =
        new TopicPartition(
            TopicImage.OFFSETS_TOPIC_NAME, GroupRouter.computePartitionIndex("billing", 2));
    int[] oldIds = scenario.cluster.getState(offsets).replicas();
    int[] newIds =
        IntStream.rangeClosed(1, 5)
            .filter(id -> Arrays.stream(oldIds).noneMatch(oldId -> oldId == id))
            .toArray();
    assertThat(
            scenario
                .<Long>callClient(
                    callback ->
                        new OffsetRequests(scenario.client, oldIds[0])
                            .commitOffset("billing", scenario.partition, 7, callback))
                .isSuccess())
        .isTrue();
    assertThat(
            changeConfig(
                new ConfigResource(ConfigResource.Type.TOPIC, offsets.topic()),
                "leader.replication.throttled.replicas",
                "*"))
        .isEqualTo(Errors.NONE);

    sendReassignment(offsets, Arrays.stream(newIds).boxed().toList());
    scenario.waitUntilConverged();
    scenario.runForMillis(200);

    assertThat(
            scenario
                .<Long>callClient(
                    callback ->
                        new OffsetRequests(scenario.client, newIds[0])
                            .readCommittedOffset("billing", scenario.partition, callback))
                .getResult())
        .isEqualTo(7);
  }

  @Test
  void refusesInvalidTargets() {
    changeConfig(new ConfigResource(ConfigResource.Type.BROKER, "5"), "cordoned.log.dirs", "*");

    assertThat(List.of(reassign(), reassign(1, 1), reassign(1, 9), reassign(1, 5)))
        .containsOnly(Errors.INVALID_REPLICA_ASSIGNMENT);
    assertThat(sendReassignment(new TopicPartition("orders", 1), List.of(1)))
        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(scenario.getState().replicas()).containsExactly(1, 2, 3);
  }

  private void produceValues(int count) {
    List<String> newValues = Scenario.createValues("from" + values.size(), count);
    scenario.produceValues(newValues);
    values.addAll(newValues);
  }

  private Errors reassign(Integer... replicaIds) {
    return sendReassignment(scenario.partition, List.of(replicaIds));
  }

  private Errors cancel() {
    return sendReassignment(scenario.partition, null);
  }

  private Errors sendReassignment(TopicPartition partition, @Nullable List<Integer> replicaIds) {
    return sendReassignment(scenario.waitForLeader(), partition, replicaIds);
  }

  private Errors sendReassignment(
      int brokerId, TopicPartition partition, @Nullable List<Integer> replicaIds) {
    var requests = new AdminRequests(scenario.client, brokerId);
    return scenario
        .<AlterPartitionReassignmentsResponseData>callClient(
            callback -> requests.reassignPartition(partition, replicaIds, callback))
        .error();
  }

  private Errors changeConfig(ConfigResource resource, String key, @Nullable String value) {
    var requests = new AdminRequests(scenario.client, scenario.waitForLeader());
    return scenario
        .<IncrementalAlterConfigsResponseData>callClient(
            callback -> requests.changeConfig(resource, key, value, callback))
        .error();
  }

  private void waitForReplicas(int... brokerIds) {
    scenario.cluster.waitUntil(
        "the replicas are " + Arrays.toString(brokerIds),
        () ->
            scenario.getState().reassignment() == null
                && Arrays.equals(scenario.getState().replicas(), brokerIds));
  }

  private boolean hasLog(int brokerId) {
    UUID topicId = Objects.requireNonNull(scenario.cluster.getImage().getTopic("orders")).getId();
    BrokerNode broker =
        Objects.requireNonNull(scenario.cluster.getBroker(brokerId).findBrokerNode());
    return broker.getLogStore().listPartitions().contains(new PartitionId(topicId, 0));
  }
}
