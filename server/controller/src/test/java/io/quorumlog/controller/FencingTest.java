package io.quorumlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulated.SimulatedMachine;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker failures, and the observations that each one needs. All times are simulated. */
class FencingTest {
  @Test
  void movesAllLeadershipsOfCrashedBrokerInOneBatchWithinMilliseconds() {
    // Only a broker's peers can succeed it, so an even result needs all others as peers.
    var cluster = new ControlPlane(1, 3, 6, Map.of("replica.placement.peer.count", "8"));
    cluster.waitForResult(cluster.startTopicCreation(cluster.getBroker(2), 600));
    long endOffset = cluster.getImage().getEndOffset();

    cluster.getBroker(1).machine.crash();
    cluster.waitForState(1, State.FENCED, 10);

    assertThat(cluster.getImage().getEndOffset()).isEqualTo(endOffset + 1);
    assertThat(cluster.listPartitions())
        .allMatch(state -> !state.isInSync(1) && state.isInSync(state.leaderId()));
    Map<Integer, Long> leaderCounts =
        cluster.listPartitions().stream()
            .collect(Collectors.groupingBy(PartitionState::leaderId, Collectors.counting()));
    assertThat(Collections.max(leaderCounts.values()) - Collections.min(leaderCounts.values()))
        .isLessThan(30);
  }

  @Test
  void fencesBrokersThatCrashTogetherInOneBatch() {
    var cluster = new ControlPlane(2, 3, 6);
    long endOffset = cluster.getImage().getEndOffset();

    cluster.getBroker(1).machine.crash();
    cluster.getBroker(2).machine.crash();
    cluster.waitForState(1, State.FENCED, 10);

    assertThat(cluster.hasState(2, State.FENCED)).isTrue();
    assertThat(cluster.getImage().getEndOffset()).isEqualTo(endOffset + 1);
  }

  @Test
  void fencesSilentBrokerAndRestoresItsLeadershipAfterItResumes() {
    var cluster = new ControlPlane(3, 5, 3);
    PartitionId partitionId = cluster.createPartition(1, 2, 3);

    cluster.getBroker(1).machine.pause();
    cluster.runForMillis(290);
    assertThat(cluster.hasState(1, State.ACTIVE)).isTrue();
    cluster.waitForState(1, State.FENCED, 120);
    assertThat(cluster.getPartition(partitionId).leaderId()).isIn(2, 3);

    cluster.runForMillis(100);
    cluster.getBroker(1).machine.resume();
    cluster.waitForState(1, State.ACTIVE, 200);
    // The pause was a delay above the session timeout, which suspends the failback for 5 to 10 s.
    cluster.runForMillis(4500);
    assertThat(cluster.getPartition(partitionId).isInSync(1)).isTrue();
    assertThat(cluster.getPartition(partitionId).leaderId()).isIn(2, 3);
    cluster.waitUntil(
        "the preferred replica leads",
        5500,
        () -> cluster.getPartition(partitionId).leaderId() == 1);
  }

  @Test
  void restoresLeadershipPromptlyToBrokerThatWasOnlyCutOff() {
    var cluster = new ControlPlane(3, 5, 3);
    PartitionId partitionId = cluster.createPartition(1, 2, 3);
    var network = cluster.simulator.getNetwork();

    network.partition(cluster.controllerMachines, cluster.getBrokerMachines(1));
    cluster.waitForState(1, State.FENCED, 410);
    assertThat(cluster.getPartition(partitionId).leaderId()).isIn(2, 3);

    network.heal();
    cluster.waitForState(1, State.ACTIVE, 1000);
    cluster.waitUntil(
        "the preferred replica leads",
        2000,
        () -> cluster.getPartition(partitionId).leaderId() == 1);
  }

  @Test
  void extendsSessionOnlyAfterDelaysOfTheSameBroker() {
    var cluster = new ControlPlane(21, 5, 9);
    delayHeartbeats(cluster, 2, 3, 4);
    cluster.getBroker(1).machine.pause();
    cluster.getBroker(2).machine.pause();
    cluster.waitForState(1, State.FENCED, 410);
    cluster.runForMillis(100);
    assertThat(cluster.hasState(2, State.ACTIVE)).isTrue();
    cluster.waitForState(2, State.FENCED, 510);

    cluster.runForMillis(60_000);
    cluster.getBroker(3).machine.pause();
    cluster.waitForState(3, State.FENCED, 410);
  }

  /**
   * A pause of 215 ms delays a heartbeat by 115 to 215 ms, which gives a timeout of exactly 900 ms.
   * It runs from the next heartbeat, which is due within 100 ms.
   */
  @ParameterizedTest
  @CsvSource({"50, 900", "11000, 900", "28000, 900", "60000, 300"})
  void fencesBrokerThatHasBeenLateAtItsExactTimeout(int idleMillis, int expectedTimeoutMillis) {
    var cluster = new ControlPlane(21, 3, 4);
    SimulatedMachine machine = cluster.getBroker(1).machine;
    machine.pause();
    cluster.runForMillis(215);
    machine.resume();
    cluster.runForMillis(idleMillis);

    machine.pause();

    cluster.runForMillis(expectedTimeoutMillis - 1);
    assertThat(cluster.getFencingCount()).isZero();
    cluster.waitForState(1, State.FENCED, 111);
  }

  @Test
  void slowDisksDoNotExtendTheSession() {
    var cluster = new ControlPlane(23, 5, 9);
    List.of(1, 2, 3, 4)
        .forEach(id -> cluster.getBroker(id).syncStallNanos = Duration.ofMillis(200).toNanos());
    cluster.runForMillis(500);
    cluster.getBroker(1).machine.pause();
    cluster.waitForState(1, State.FENCED, 410);
  }

  /** The processes of a rack end over 40 ms, or lose power together. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fencesRackInFewBatches(boolean losesPower) {
    var cluster = new ControlPlane(24, 5, 120);
    long batchCount = cluster.simulator.getEventCount("controller.fencing_batch");

    for (int brokerId = 1; brokerId <= 40; brokerId++) {
      if (losesPower) {
        cluster.getBroker(brokerId).machine.losePower();
      } else {
        cluster.getBroker(brokerId).machine.crash();
        cluster.runForMillis(1);
      }
    }
    cluster.waitUntil("the rack is fenced", 410, () -> cluster.getFencingCount() == 40);

    assertThat(cluster.simulator.getEventCount("controller.fencing_batch") - batchCount)
        .isBetween(1L, 5L);
  }

  /** Every node applies a batch in one task, and holds its changes meanwhile. */
  @Test
  void boundsFencingBatchByReplicas() {
    var cluster = new ControlPlane(24, 3, 12);
    for (int index = 0; index < 15; index++) {
      cluster.waitForResult(cluster.startTopicCreation(cluster.getBroker(12), 10_000));
    }
    assertThat(cluster.getImage().getPartitionCount()).isGreaterThanOrEqualTo(150_000);
    long batchCount = cluster.simulator.getEventCount("controller.fencing_batch");

    cluster.getBrokerMachines(1, 2, 3, 4).forEach(SimulatedMachine::losePower);
    cluster.waitUntil("the rack is fenced", 4000, () -> cluster.getFencingCount() == 4);

    assertThat(cluster.simulator.getEventCount("controller.fencing_batch") - batchCount)
        .isGreaterThanOrEqualTo(2);
  }

  @Test
  void choosesNoSuspectedSuccessor() {
    var cluster = new ControlPlane(25, 3, 6);
    List<PartitionId> partitionIds =
        IntStream.range(0, 10).mapToObj(_ -> cluster.createPartition(1, 2, 3)).toList();
    cluster.getBroker(2).machine.losePower();
    cluster.runForMillis(200);

    cluster.getBroker(1).machine.crash();
    cluster.waitForState(1, State.FENCED, 10);

    assertThat(cluster.hasState(2, State.ACTIVE)).isTrue();
    assertThat(partitionIds).allMatch(id -> cluster.getPartition(id).leaderId() == 3);
  }

  @Test
  void fencesCrashedBrokerAtOnceDuringCongestion() {
    var cluster = new ControlPlane(22, 5, 9);
    delayHeartbeats(cluster, 2, 3, 4);
    cluster.getBroker(1).machine.crash();
    cluster.waitForState(1, State.FENCED, 10);
  }

  private static void delayHeartbeats(ControlPlane cluster, int... brokerIds) {
    cluster.getBrokerMachines(brokerIds).forEach(SimulatedMachine::pause);
    cluster.runForMillis(200);
    cluster.getBrokerMachines(brokerIds).forEach(SimulatedMachine::resume);
    cluster.runForMillis(50);
  }

  @Test
  void toleratesShortPausesAndConnectionResets() {
    var cluster = new ControlPlane(4, 3, 3);
    for (int round = 0; round < 12; round++) {
      ScriptedBroker broker = cluster.getBroker(1 + round % 3);
      broker.machine.pause();
      cluster.runForMillis(200);
      broker.machine.resume();
      cluster.runForMillis(70);
      cluster.controllerMachines.forEach(
          controller ->
              cluster.simulator.getNetwork().resetConnections(controller, broker.machine));
      cluster.runForMillis(70);
    }
    assertThat(cluster.getFencingCount()).isZero();
  }

  @Test
  void fencesNobodyUnderRandomPausesAndRetransmissionDelays() {
    var cluster = new ControlPlane(13, 5, 6);
    cluster.simulator.getNetwork().setDelaySpikes(0.01, Duration.ofMillis(220));
    RandomGenerator random = cluster.simulator.createRandom();
    List<SimulatedMachine> machines = cluster.simulator.getMachines();
    for (int round = 0; round < 400; round++) {
      SimulatedMachine machine = machines.get(random.nextInt(machines.size()));
      machine.pause();
      cluster.runForMillis(200);
      machine.resume();
      cluster.runForMillis(random.nextInt(60, 400));
    }
    assertThat(cluster.getFencingCount()).isZero();
  }

  @Test
  void toleratesLongPauseOfBrokerThatHasJustStarted() {
    var cluster = new ControlPlane(5, 3, 3);
    ScriptedBroker newBroker = cluster.createBroker(4, "broker4");
    newBroker.startProcess();
    cluster.waitForState(4, State.ACTIVE, 500);

    newBroker.machine.pause();
    cluster.runForMillis(1000);
    newBroker.machine.resume();
    cluster.runForMillis(1000);

    assertThat(cluster.getFencingCount()).isZero();
  }

  /**
   * A broker whose sync never completes keeps sending heartbeats, but must not keep its
   * leaderships.
   */
  @Test
  void fencesBrokerWithStalledDiskUntilItRecovers() {
    var cluster = new ControlPlane(6, 3, 3);
    cluster.getBroker(1).syncStallNanos = TimeUnit.SECONDS.toNanos(3);
    cluster.waitForState(1, State.FENCED, 350);
    cluster.runForMillis(1000);
    assertThat(cluster.listPartitions()).noneMatch(state -> state.isInSync(1));

    cluster.getBroker(1).syncStallNanos = 0;
    cluster.waitForState(1, State.ACTIVE, 200);
  }

  @Test
  void keepsBrokersWhenAllDisksStall() {
    var cluster = new ControlPlane(7, 3, 3);
    cluster.brokers.forEach(broker -> broker.syncStallNanos = TimeUnit.SECONDS.toNanos(3));
    cluster.runForMillis(1000);
    assertThat(cluster.getFencingCount()).isZero();
  }

  @Test
  void fencesSilentMajorityOnlyWhenPeersCannotReachItEither() {
    var cluster = new ControlPlane(8, 3, 3);
    cluster.getBroker(3).reachablePeerIds = new int[] {1, 2};
    cluster
        .simulator
        .getNetwork()
        .partition(cluster.controllerMachines, cluster.getBrokerMachines(1, 2));
    cluster.runForMillis(3000);
    assertThat(cluster.getFencingCount()).isZero();

    cluster.getBroker(3).reachablePeerIds = new int[0];
    cluster.getBroker(3).unreachablePeerIds = new int[] {1, 2};
    cluster.waitForState(1, State.FENCED, 200);
    assertThat(cluster.hasState(2, State.FENCED)).isTrue();
  }

  @Test
  void fencesBrokerThatReachesPeersButNoController() {
    var cluster = new ControlPlane(9, 3, 3);
    cluster.getBroker(2).reachablePeerIds = new int[] {1, 3};
    cluster
        .simulator
        .getNetwork()
        .partition(cluster.controllerMachines, cluster.getBrokerMachines(1));

    cluster.waitUntil(
        "the broker notices the cut",
        700,
        () -> !cluster.getBroker(1).getSession().isQuorumReachable());
    cluster.runForMillis(2000);
    assertThat(cluster.getFencingCount()).isZero();
    cluster.waitForState(1, State.FENCED, 700);
  }

  @Test
  void fencesBrokerThatFailsTogetherWithActiveController() {
    var cluster = new ControlPlane(10, 5, 3);
    cluster.getActiveMachine().losePower();
    cluster.getBroker(1).machine.losePower();

    cluster.waitForState(1, State.FENCED, 700);
    assertThat(cluster.getFencingCount()).isEqualTo(1);
  }

  /**
   * The request leaves at the instant of the crash, and cannot overtake the closing of the
   * connection.
   */
  @ParameterizedTest
  @ValueSource(longs = {11, 12, 13, 14, 15, 16, 17, 18, 19, 20})
  void includesCrashInMetadataBarrier(long seed) {
    var cluster = new ControlPlane(seed, 3, 3);
    cluster.simulator.getNetwork().setDelay(Duration.ofNanos(250_000), Duration.ofNanos(250_000));
    ScriptedBroker survivor = cluster.getBroker(2);
    cluster.getBroker(1).machine.crash();

    List<State> states =
        survivor.startOperation(
            (session, callback) ->
                session.waitForCurrentMetadata(
                    TimeUnit.SECONDS.toNanos(1),
                    _ ->
                        callback.accept(
                            Objects.requireNonNull(survivor.getImage().getBroker(1)).state())));

    assertThat(cluster.waitForResult(states)).isEqualTo(State.FENCED);
  }

  @Test
  void movesLeadershipsBeforeControlledShutdownCompletes() {
    var cluster = new ControlPlane(12, 3, 3);
    PartitionId partitionId = cluster.createPartition(1, 2, 3);
    ScriptedBroker broker = cluster.getBroker(1);

    List<ClusterImage> images =
        broker.startOperation(
            (session, callback) ->
                session.requestControlledShutdown(() -> callback.accept(broker.getImage())));
    cluster.waitUntil("the shutdown completes", 10, () -> !images.isEmpty());
    assertThat(Objects.requireNonNull(images.getFirst().getPartition(partitionId)).isInSync(1))
        .isFalse();

    cluster.runForMillis(500);
    assertThat(cluster.hasState(1, State.SHUTTING_DOWN)).isTrue();
    broker.machine.crash();
    cluster.waitForState(1, State.FENCED, 10);
  }
}
