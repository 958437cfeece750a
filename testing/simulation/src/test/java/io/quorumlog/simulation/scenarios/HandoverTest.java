package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.LeaderlessSummary;
import io.quorumlog.metadata.MetadataFootprint;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicDeletions;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.MetadataRecoveryProcedure;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.AdminRequests;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A name or a partition is needed elsewhere while its replicas reach no other node. */
class HandoverTest {
  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder()
              .voterCount(3)
              .setting("metadata.log.max.entries.between.snapshots", 200)
              .setting("offsets.topic.replication.factor", 5));
  private final RecoveryScenario recovery = new RecoveryScenario(scenario);
  private final AdminRequests admin = new AdminRequests(scenario.client, 4);

  @Test
  void releasesNameOnceTheOldReplicasReconnect() {
    isolateIsr();
    deleteTopic("orders");
    assertThat(createTopic("orders")).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(createTopic("other")).isEqualTo(Errors.NONE);

    scenario.network.heal();
    scenario.waitUntilConverged();

    assertThat(createTopic("orders")).isEqualTo(Errors.NONE);
    assertThat(scenario.cluster.getImage().getHandovers().reservationsByName()).isEmpty();
  }

  @Test
  void keepsReservationThroughUnregistrationLaterDeletionsAndControllerRestarts() {
    isolateIsr();
    deleteTopic("orders");
    recovery.unregisterBroker(1);
    recovery.unregisterBroker(2);
    for (int index = 0; index <= TopicDeletions.MAX_DELETION_COUNT; index++) {
      assertThat(createTopic("temporary-" + index)).isEqualTo(Errors.NONE);
      deleteTopic("temporary-" + index);
    }
    for (ClusterNode controller : scenario.cluster.getControllers()) {
      controller.getMachine().crash();
      scenario.startNode(controller);
      scenario.runForMillis(2000);
    }
    assertThat(scenario.cluster.getImage().getHandovers().reservationsByName())
        .containsOnlyKeys("orders");
    assertThat(createTopic("orders")).isEqualTo(Errors.POLICY_VIOLATION);

    stopAndConfirm(2);

    assertThat(createTopic("orders")).isEqualTo(Errors.NONE);
    assertThat(scenario.startProduce(1, "refused").waitForResult().isSuccess()).isFalse();
  }

  @Test
  void reservesNameWhoseReplicasWereUnregisteredBeforeTheDeletion() {
    isolateIsr();
    recovery.unregisterBroker(1);
    recovery.unregisterBroker(2);
    deleteTopic("orders");
    assertThat(createTopic("orders")).isEqualTo(Errors.POLICY_VIOLATION);

    stopAndConfirm(1);
    stopAndConfirm(2);

    assertThat(createTopic("orders")).isEqualTo(Errors.NONE);
  }

  @Test
  void electsOutsideUnregisteredIsrOnlyAfterConfirmation() {
    isolateIsr();
    recovery.unregisterBroker(1);
    recovery.unregisterBroker(2);
    assertThat(scenario.electUncleanLeaders())
        .containsExactly(Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE);

    stopAndConfirm(1);
    stopAndConfirm(2);

    assertThat(scenario.electUncleanLeaders()).containsExactly(Errors.NONE);
    assertThat(scenario.waitForLeader()).isEqualTo(3);
  }

  @Test
  void dropsConfirmationWhenTheBrokerRestarts() {
    for (int brokerId : List.of(1, 2)) {
      scenario.crashAndFence(brokerId);
      assertThat(confirmStopped(brokerId)).isEqualTo(Errors.NONE);
      scenario.startBrokers(brokerId);
      scenario.waitUntilConverged();
    }
    isolateIsr();
    deleteTopic("orders");

    assertThat(createTopic("orders")).isEqualTo(Errors.POLICY_VIOLATION);
  }

  @Test
  void refusesConfirmationOfActiveOrUnknownBroker() {
    assertThat(confirmStopped(1)).isEqualTo(Errors.INVALID_REQUEST);
    assertThat(confirmStopped(77)).isEqualTo(Errors.BROKER_ID_NOT_REGISTERED);
  }

  @Test
  void refusesConfirmationWhileControllerHearsFencedBroker() {
    scenario.getDisk(1).setStalled(true);
    scenario.startProduce(1, "stalled");
    scenario.cluster.waitUntil("broker 1 is fenced", () -> scenario.cluster.isFenced(1));

    assertThat(confirmStopped(1)).isEqualTo(Errors.INVALID_REQUEST);

    scenario.getMachine(1).crash();
    scenario.runForMillis(2000);
    assertThat(confirmStopped(1)).isEqualTo(Errors.NONE);
  }

  @Test
  @ExpectedToFail("only the command probes for a suspended broker, and needs its kernel to run")
  void refusesConfirmationOfSuspendedBroker() {
    scenario.getMachine(1).pause();
    scenario.runForMillis(10_000);

    assertThat(confirmStopped(1)).isEqualTo(Errors.INVALID_REQUEST);
  }

  @Test
  void refusesConfirmationWhilePeerHearsFencedBroker() {
    scenario.cluster.isolateNode(scenario.cluster.getBroker(1));
    scenario.cluster.waitUntil("broker 1 is fenced", () -> scenario.cluster.isFenced(1));
    scenario.network.heal();
    scenario.network.partition(List.of(scenario.getMachine(1)), scenario.getControllerMachines());
    scenario.runForMillis(10_000);
    assertThat(scenario.cluster.isFenced(1)).isTrue();

    assertThat(confirmStopped(1)).isEqualTo(Errors.INVALID_REQUEST);
  }

  @Test
  void electsCopyOfSoleReplicaOnlyAfterConfirmation() {
    TopicPartition partition = scenario.cluster.createPartition("sole", List.of(1));
    startCopyOfIsolatedBroker1();

    assertThat(scenario.cluster.produceRecord(1, partition, "original", Acks.ALL).isSuccess())
        .isTrue();
    assertThat(scenario.cluster.getLeaderId(partition)).isEqualTo(PartitionState.NO_LEADER);
    assertThat(scenario.electUncleanLeaders())
        .containsExactly(Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE);
    assertThat(
            LeaderlessSummary.summarizePartitions(
                    scenario.cluster.getImage(),
                    List.of(
                        new PartitionId(scenario.cluster.getImage().getTopic("sole").getId(), 0)))
                .describeCause())
        .contains("confirmed as stopped")
        .doesNotContain("have lost data");
    scenario.waitForIsr(1, 2, 3);

    stopAndConfirm(1);

    scenario.cluster.waitUntil(
        "the copy leads", () -> scenario.cluster.getLeaderId(partition) == 1);
  }

  @Test
  void reservesNameWhileOriginalOfCopyMayRun() {
    scenario.cluster.createPartition("before", List.of(1));
    startCopyOfIsolatedBroker1();
    deleteTopic("before");

    assertThat(createTopic("before")).isEqualTo(Errors.POLICY_VIOLATION);
    stopAndConfirm(1);
    assertThat(createTopic("before")).isEqualTo(Errors.NONE);
  }

  @Test
  void electsCopyThatIsOneOfTwoMembersOnlyAfterConfirmation() {
    isolateIsr();
    scenario.cluster.getBroker(1).startCopy(scenario.simulator, "copy");
    scenario.runForMillis(5000);
    assertThat(scenario.cluster.isFenced(1)).isFalse();

    assertThat(scenario.electUncleanLeaders())
        .containsExactly(Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE);
    stopAndConfirm(1);
    assertThat(scenario.electUncleanLeaders()).containsExactly(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void electsCopyAtTheSameAddressOnlyAfterConfirmationOfOneMember(int stoppedId) {
    isolateIsr();
    startCopyAtAddressOfBroker1();

    assertThat(scenario.electUncleanLeaders())
        .containsExactly(Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE);
    stopAndConfirm(stoppedId);
    assertThat(scenario.electUncleanLeaders()).containsExactly(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void electsNoCopyAtTheSameAddressWhileUnregisteredMemberMayRun(int stoppedId) {
    isolateIsr();
    recovery.unregisterBroker(2);
    startCopyAtAddressOfBroker1();

    assertThat(scenario.getState().leaderId()).isEqualTo(PartitionState.NO_LEADER);
    stopAndConfirm(stoppedId);
    scenario.cluster.waitUntil(
        "a broker leads", () -> scenario.getState().leaderId() != PartitionState.NO_LEADER);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void reservesNameAlthoughCopyHasTakenTheAddressOfOneMember(
      boolean startsBeforeDeletion, boolean unregistersOtherMember) {
    isolateIsr();
    if (unregistersOtherMember) {
      recovery.unregisterBroker(2);
    }
    if (startsBeforeDeletion) {
      startCopyAtAddressOfBroker1();
    }
    deleteTopic("orders");
    if (!startsBeforeDeletion) {
      startCopyAtAddressOfBroker1();
    }

    assertThat(createTopic("orders")).isEqualTo(Errors.POLICY_VIOLATION);
    stopAndConfirm(2);
    assertThat(createTopic("orders")).isEqualTo(Errors.NONE);
  }

  @Test
  void electsCloneOnOtherVolumeAtAddressOfSoleReplicaOnlyAfterConfirmation() {
    TopicPartition partition = scenario.cluster.createPartition("sole", List.of(1));
    scenario.cluster.isolateNode(scenario.cluster.getBroker(1));
    scenario.cluster.waitUntil("broker 1 is fenced", () -> scenario.cluster.isFenced(1));
    startCopyAtAddressOfBroker1("clone");

    assertThat(scenario.cluster.getLeaderId(partition)).isEqualTo(PartitionState.NO_LEADER);
    stopAndConfirm(1);
    scenario.cluster.waitUntil(
        "the clone leads", () -> scenario.cluster.getLeaderId(partition) == 1);
  }

  @Test
  @ExpectedToFail("the controllers receive the same messages after a power loss of the replica")
  void electsNoCopyThatHasTakenTheAddressOfSoleReplica() {
    TopicPartition partition = scenario.cluster.createPartition("sole", List.of(1));
    scenario.cluster.stopCheckingHistory();
    scenario.cluster.isolateNode(scenario.cluster.getBroker(1));
    scenario.cluster.waitUntil("broker 1 is fenced", () -> scenario.cluster.isFenced(1));
    startCopyAtAddressOfBroker1();

    assertThat(scenario.cluster.getLeaderId(partition)).isEqualTo(PartitionState.NO_LEADER);
  }

  @Test
  void electsCopyOfCleanlyStoppedBrokerAtOnce() {
    TopicPartition partition = scenario.cluster.createPartition("sole", List.of(1));
    scenario.cluster.getBroker(1).shutDown();
    scenario.cluster.waitUntil(
        "broker 1 has stopped",
        () -> !scenario.getMachine(1).isRunning() && scenario.cluster.isFenced(1));

    scenario.cluster.getBroker(1).startCopy(scenario.simulator, "copy");

    scenario.cluster.waitUntil(
        "the copy leads", () -> scenario.cluster.getLeaderId(partition) == 1);
  }

  /** The controllers cannot tell this from a host name that has moved to another machine. */
  @Test
  void reservesNameAfterEmptyDiskHasTakenTheAddress() {
    scenario.cluster.createPartition("sole", List.of(1));
    scenario.crashAndFence(1);
    deleteTopic("sole");
    scenario.getDisk(1).wipe();
    scenario.startBrokers(1);
    scenario.waitUntilConverged();

    assertThat(createTopic("sole")).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(confirmStopped(1)).isEqualTo(Errors.NONE);
    assertThat(createTopic("sole")).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releasesNameAfterPowerLossAndRestartAtTheSameAddress(boolean isUnregistered) {
    scenario.cluster.createPartition("sole", List.of(1));
    recovery.losePower(1);
    scenario.crashAndFence(1);
    deleteTopic("sole");
    if (isUnregistered) {
      recovery.unregisterBroker(1);
    }
    scenario.startBrokers(1);
    scenario.waitUntilConverged();

    assertThat(createTopic("sole")).isEqualTo(Errors.NONE);
  }

  @Test
  void chargesReservationsToTheMetadataFootprint() {
    isolateIsr();
    deleteTopic("orders");
    ClusterImage reserving = scenario.cluster.getImage();
    ClusterImage released =
        reserving
            .applyRecords(
                reserving.getEndOffset() + 1,
                List.of(new MetadataRecord.ReleaseTopicNames(List.of("orders"))))
            .image();

    assertThat(MetadataFootprint.estimateImage(reserving))
        .isGreaterThan(MetadataFootprint.estimateImage(released) + 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsReservationThroughMetadataRecovery(boolean isDiskReplaced) throws IOException {
    scenario.cluster.createPartition("sole", List.of(1));
    scenario.crashAndFence(1);
    deleteTopic("sole");
    scenario.runForMillis(1000);
    scenario.cluster.getNodes().forEach(node -> node.getMachine().crash());
    if (isDiskReplaced) {
      scenario.getDisk(1).wipe();
      scenario.startBrokers(1);
      scenario.runForMillis(1000);
      scenario.getMachine(1).crash();
    }
    List<ClusterNode> sources =
        scenario.cluster.getNodes().stream()
            .filter(node -> isDiskReplaced || node.getId() != 1)
            .toList();
    scenario.cluster.resetImage();
    MetadataRecoveryProcedure.recoverMetadata(scenario.cluster, sources, Set.of(1), _ -> {});
    sources.forEach(scenario::startNode);
    scenario.runForMillis(10_000);

    assertThat(createTopic("sole")).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(confirmStopped(1)).isEqualTo(Errors.NONE);
    assertThat(createTopic("sole")).isEqualTo(Errors.NONE);
  }

  private void startCopyOfIsolatedBroker1() {
    scenario.cluster.isolateNode(scenario.cluster.getBroker(1));
    scenario.cluster.waitUntil("broker 1 is fenced", () -> scenario.cluster.isFenced(1));
    scenario.cluster.getBroker(1).startCopy(scenario.simulator, "copy");
    scenario.cluster.waitUntil("the copy is active", () -> !scenario.cluster.isFenced(1));
    scenario.runForMillis(5000);
  }

  /** That copy has its original's volume id. */
  private void startCopyAtAddressOfBroker1() {
    startCopyAtAddressOfBroker1("volume");
  }

  /** The copy reaches the nodes that its original does not, and they reach it at that address. */
  private void startCopyAtAddressOfBroker1(String volumeId) {
    SimulatedMachine original = scenario.getMachine(1);
    SimulatedMachine copy =
        scenario
            .cluster
            .getBroker(1)
            .startCopy(
                scenario.simulator,
                "copy",
                original.getHost(),
                disk -> disk.setVolumeIds(List.of(volumeId)))
            .getMachine();
    scenario.network.setDnsRecord(original, copy);
    scenario.network.partition(
        List.of(copy),
        scenario.cluster.getNodes().stream()
            .map(ClusterNode::getMachine)
            .filter(
                machine ->
                    machine.equals(original)
                        || !scenario.network.isLinkUp(machine, scenario.getMachine(4)))
            .toList());
    scenario.cluster.waitUntil("the copy is active", () -> !scenario.cluster.isFenced(1));
    scenario.runForMillis(5000);
  }

  /** Leaves brokers 1 and 2 fenced and running as the whole ISR, and broker 3 active. */
  private void isolateIsr() {
    recovery.crashAndForget(3);
    scenario.runForMillis(3500);
    scenario.network.partition(
        List.of(scenario.getMachine(1), scenario.getMachine(2)),
        scenario.cluster.getNodes().stream()
            .filter(node -> node.getId() > 2)
            .map(ClusterNode::getMachine)
            .toList());
    scenario.startBrokers(3);
    scenario.cluster.waitUntil(
        "only brokers 1 and 2 are fenced",
        () ->
            scenario.cluster.isFenced(1)
                && scenario.cluster.isFenced(2)
                && !scenario.cluster.isFenced(3));
    scenario.runForMillis(1000);
  }

  private void stopAndConfirm(int brokerId) {
    scenario.getMachine(brokerId).crash();
    assertThat(confirmStopped(brokerId)).isEqualTo(Errors.NONE);
  }

  private Errors confirmStopped(int brokerId) {
    return scenario
        .<IncrementalAlterConfigsResponseData>callClient(
            callback -> admin.confirmStopped(brokerId, callback))
        .error();
  }

  private void deleteTopic(String name) {
    // The history's checkers identify a topic by its name.
    scenario.cluster.stopCheckingHistory();
    assertThat(scenario.<String>callClient(callback -> admin.deleteTopic(name, callback)).error())
        .isEqualTo(Errors.NONE);
  }

  private Errors createTopic(String name) {
    var topic =
        new CreatableTopic().setName(name).setNumPartitions(1).setReplicationFactor((short) 2);
    return scenario.<String>callClient(callback -> admin.createTopic(topic, callback)).error();
  }
}
