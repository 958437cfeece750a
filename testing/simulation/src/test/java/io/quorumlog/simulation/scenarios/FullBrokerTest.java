package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.ProducerBatch;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** The partition on brokers 1, 2 and 3, and brokers whose free space is near the reserve. */
class FullBrokerTest {
  private static final long RESERVE_BYTES = 64 << 20;

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder()
              .setting("log.disk.min.free.bytes", RESERVE_BYTES)
              .setting("leader.failback.delay.ms", 1000)
              .setting("replica.repair.delay.ms", 10_000));

  private final List<TopicPartition> probes =
      IntStream.rangeClosed(1, 5)
          .mapToObj(
              brokerId -> scenario.cluster.createPartition("probe-" + brokerId, List.of(brokerId)))
          .toList();
  private int probeCount;

  @Test
  void pausesMoveToBrokerThatIsShortOfSpace() {
    scenario.produceValues("first");
    setFreeBytes(4, RESERVE_BYTES * 5 / 4);
    scenario.<AlterPartitionReassignmentsResponseData>callClient(
        callback ->
            new AdminRequests(scenario.client, 1)
                .reassignPartition(scenario.partition, List.of(1, 2, 4), callback));
    scenario.runForMillis(10_000);
    assertThat(scenario.getLog(4).getSizeBytes()).isZero();
    setFreeBytes(4, 10 * RESERVE_BYTES);
    assertThat(scenario.getState().replicas()).containsExactly(1, 2, 4);
    scenario.assertReplicasHold("first");
  }

  @Test
  void discardsUnfinishedCopyOnFullBroker() {
    startThrottledCopy();
    setFreeBytes(4, RESERVE_BYTES * 9 / 10);
    scenario.cluster.waitUntil(
        "the copy is discarded", () -> scenario.getLog(4).getSizeBytes() == 0);
    assertThat(scenario.getState().isInSync(3)).isTrue();
  }

  @Test
  void keepsCopyThatTheLeaderMayHaveProposedForTheIsr() {
    startThrottledCopy();
    scenario.getControllerMachines().forEach(machine -> machine.crash());
    scenario.runForMillis(120_000);
    assertThat(scenario.getLog(4).getEndOffset()).isEqualTo(200);
    setFreeBytes(4, RESERVE_BYTES * 9 / 10);
    assertThat(scenario.getEventCount("storage.disk_nearly_full")).isPositive();
    scenario.produceValues("later");
    scenario.runForMillis(1000);
    assertThat(scenario.readLog(4)).hasSize(201);
  }

  @Test
  void createsTopicThatNeedsTheFullBroker() {
    setFreeBytes(4, RESERVE_BYTES * 9 / 10);
    var request = new CreateTopicsRequestData();
    request
        .topics()
        .add(
            new CreateTopicsRequestData.CreatableTopic()
                .setName("wide")
                .setNumPartitions(5)
                .setReplicationFactor((short) 5));
    var outcome =
        scenario.<CreateTopicsResponseData>callClient(
            callback ->
                scenario.client.sendRequest(
                    1, request, 7, CreateTopicsResponseData.class, callback));
    assertThat(outcome.getResult().topics().find("wide").errorCode()).isZero();
  }

  @Test
  void electsTheIsrMemberThatAcceptsProducers() {
    setFreeBytes(2, RESERVE_BYTES * 9 / 10);
    scenario.crashAndFence(1);
    assertThat(scenario.getState().leaderId()).isEqualTo(3);
    scenario.produceValues("after");
  }

  @Test
  void movesLeadershipOffFullBrokerUntilItHasSpace() {
    setFreeBytes(1, RESERVE_BYTES * 9 / 10);
    assertThat(scenario.getState().leaderId()).isNotEqualTo(1);
    int leaderEpoch = scenario.getState().leaderEpoch();
    scenario.waitForActiveController().getMachine().crash();
    scenario.runForMillis(10_000);
    assertThat(scenario.getState().leaderEpoch()).isEqualTo(leaderEpoch);
    scenario.produceValues("while-full");
    setFreeBytes(1, 10 * RESERVE_BYTES);
    scenario.runForMillis(5000);
    assertThat(scenario.getState().leaderId()).isEqualTo(1);
  }

  @Test
  void keepsLeadershipOffBrokerWhoseFreeSpaceOscillatesAroundTheReserve() {
    setFreeBytes(1, RESERVE_BYTES * 9 / 10);
    int leaderEpoch = scenario.getState().leaderEpoch();
    for (int round = 0; round < 3; round++) {
      setFreeBytes(1, RESERVE_BYTES * 11 / 10);
      setFreeBytes(1, RESERVE_BYTES * 9 / 10);
    }
    assertThat(scenario.getState().leaderEpoch()).isEqualTo(leaderEpoch);

    setFreeBytes(1, RESERVE_BYTES * 11 / 10);
    scenario.runForMillis(60_000);
    assertThat(scenario.getState().leaderId()).isEqualTo(1);
  }

  @Test
  void keepsTheLeaderIfAllReplicasAreFull() {
    List.of(2, 3, 1).forEach(brokerId -> setFreeBytes(brokerId, RESERVE_BYTES * 9 / 10));
    int leaderEpoch = scenario.getState().leaderEpoch();
    scenario.runForMillis(10_000);
    assertThat(scenario.getState().leaderEpoch()).isEqualTo(leaderEpoch);
  }

  @Test
  void refusesPreferredElectionOfFullBroker() {
    setFreeBytes(1, RESERVE_BYTES * 9 / 10);
    scenario.waitForLeaderOtherThan(1);
    assertThat(scenario.getState().isInSync(1)).isTrue();
    int leaderEpoch = scenario.getState().leaderEpoch();

    assertThat(scenario.electLeaders(4, ElectionType.PREFERRED))
        .contains(Errors.PREFERRED_LEADER_NOT_AVAILABLE);
    assertThat(scenario.getState().leaderEpoch()).isEqualTo(leaderEpoch);
  }

  /** The election compares only the logs, so the preferred replica wins it. */
  @Test
  void movesLeadershipOffFullBrokerAfterOperatorElection() {
    scenario.produceValues("first");
    setFreeBytes(1, RESERVE_BYTES * 9 / 10);
    new RecoveryScenario(scenario).losePower(1, 2, 3);
    scenario.waitForIsr();
    scenario.startBrokers(1, 2);
    scenario.assertStaysLeaderless();

    new RecoveryScenario(scenario).confirmStopped(3);
    scenario.electUncleanLeaders();
    assertThat(scenario.waitForLeader()).isOne();
    scenario.runForMillis(1000);

    assertThat(scenario.getState().leaderId()).isEqualTo(2);
  }

  @Test
  void repairsOnlyToBrokerWithSpace() {
    scenario.produceValues("first");
    List.of(4, 5).forEach(brokerId -> setFreeBytes(brokerId, RESERVE_BYTES * 5 / 4));
    scenario.crashAndFence(1);
    scenario.runForMillis(20_000);
    assertThat(scenario.getState().replicas()).containsExactly(1, 2, 3);
    setFreeBytes(5, 10 * RESERVE_BYTES);
    scenario.runForMillis(15_000);
    assertThat(scenario.getState().replicas()).containsExactly(5, 2, 3);
  }

  private void startThrottledCopy() {
    scenario.produceValues(Scenario.createValues("value", 200));
    var requests = new AdminRequests(scenario.client, 1);
    scenario.<IncrementalAlterConfigsResponseData>callClient(
        callback ->
            requests.changeConfig(
                AdminRequests.ALL_BROKERS, "replica.reassignment.rate", "2000", callback));
    scenario.<AlterPartitionReassignmentsResponseData>callClient(
        callback -> requests.reassignPartition(scenario.partition, List.of(1, 2, 4), callback));
    scenario.runForMillis(3000);
    assertThat(scenario.getLog(4).getSizeBytes()).isPositive();
  }

  /** Also writes to a partition of that broker, which makes it measure its disk. */
  private void setFreeBytes(int brokerId, long freeBytes) {
    var disk = scenario.getDisk(brokerId);
    disk.setCapacityBytes(
        disk.listPaths().stream().mapToLong(disk::getSizeBytes).sum() + freeBytes);

    scenario.runForMillis(1500);
    scenario
        .startProduce(
            brokerId,
            new ProducerBatch(
                probes.get(brokerId - 1), List.of("probe-" + probeCount++), 0, Acks.ALL, null),
            false)
        .waitForResult();
    scenario.runForMillis(6000);
  }
}
