package io.quorumlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.controllerclient.QuorumStatus;
import io.quorumlog.controllerclient.message.ControllerRequest.Origin;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulated.SimulatedMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Controller faults delay metadata changes, and change no partition. All times are simulated. */
class ControllerFailoverTest {
  @Test
  void completesRequestSoonAfterActiveControllerCrashes() {
    var cluster = new ControlPlane(1, 5, 3);
    cluster.getActiveMachine().crash();
    List<Boolean> results = cluster.startTopicCreation(cluster.getBroker(1), 3);

    cluster.waitUntil("the topic is created", 100, () -> !results.isEmpty());
    assertThat(results).containsExactly(true);
  }

  @Test
  void deliversRequestToWinnerBeforeItIsActive() {
    var cluster = new ControlPlane(1, 5, 3);
    List<Boolean> results = crashActiveControllerAndWaitForHeldRequest(cluster);
    assertThat(cluster.findActiveMachine()).isEmpty();

    cluster.waitUntil("the topic is created", 200, () -> !results.isEmpty());
    assertThat(results).containsExactly(true);
  }

  @Test
  void completesHeldRequestWhenWinnerNeverBecomesActive() {
    var cluster = new ControlPlane(1, 5, 3);
    List<SimulatedMachine> winners = new ArrayList<>();
    cluster.simulator.addEventListener(
        eventName -> {
          if (eventName.startsWith("raft.elected_by_") && winners.isEmpty()) {
            winners.add(cluster.simulator.getCurrentMachine());
            cluster.simulator.getNetwork().partition(winners, cluster.controllerMachines);
          }
        });
    List<Boolean> results = crashActiveControllerAndWaitForHeldRequest(cluster);

    cluster.waitUntil("the topic is created", 800, () -> !results.isEmpty());
    assertThat(results).containsExactly(true);
    assertThat(winners).doesNotContain(cluster.getActiveMachine());
  }

  /** The request is already on the connection to the frozen controller, which never closes. */
  @Test
  void resendsRequestAsSoonAsFrozenControllerIsReplaced() {
    var cluster = new ControlPlane(2, 5, 3);
    SimulatedMachine frozen = cluster.getActiveMachine();
    frozen.pause();
    List<Boolean> results = cluster.startTopicCreation(cluster.getBroker(1), 3);

    cluster.waitUntil(
        "another controller is active",
        450,
        () -> cluster.findActiveMachine().filter(machine -> !machine.equals(frozen)).isPresent());
    cluster.waitUntil("the topic is created", 50, () -> !results.isEmpty());
    assertThat(results).containsExactly(true);
  }

  /**
   * A controller that wakes from a long pause has missed heartbeats, and its leadership may be
   * over. Neither may fence anybody.
   */
  @Test
  void fencesNobodyAfterControllerPauses() {
    for (int controllerCount : new int[] {1, 3}) {
      var cluster = new ControlPlane(3, controllerCount, 3);
      List<PartitionState> partitions = cluster.listPartitions();
      for (long pauseMillis : new long[] {250, 400, 900, 5000}) {
        SimulatedMachine paused = cluster.getActiveMachine();
        paused.pause();
        cluster.runForMillis(pauseMillis);
        paused.resume();
        cluster.runForMillis(2000);
      }
      assertThat(cluster.getFencingCount()).isZero();
      assertThat(cluster.listPartitions()).isEqualTo(partitions);
    }
  }

  /**
   * The deposed leader still receives every broker's heartbeats, and they must find its successor
   * by themselves.
   */
  @Test
  void followsNewLeaderWhenOldOneIsCutOffFromVotersOnly() {
    var cluster = new ControlPlane(4, 5, 3);
    cluster
        .simulator
        .getNetwork()
        .partition(List.of(cluster.getActiveMachine()), cluster.controllerMachines);
    List<Boolean> results = cluster.startTopicCreation(cluster.getBroker(1), 3);

    cluster.waitUntil("the topic is created", 600, () -> !results.isEmpty());
    cluster.runForMillis(2000);
    assertThat(results).containsExactly(true);
    assertThat(cluster.getFencingCount()).isZero();
  }

  @Test
  void changesNothingWhileControllersAreCutOffFromFleetOrWhenBrokersReconnectOneByOne() {
    var cluster = new ControlPlane(5, 3, 5);
    List<PartitionState> partitions = cluster.listPartitions();
    var network = cluster.simulator.getNetwork();
    network.partition(cluster.controllerMachines, cluster.getBrokerMachines(1, 2, 3, 4, 5));
    cluster.runForMillis(5000);

    network.heal();
    network.partition(cluster.controllerMachines, cluster.getBrokerMachines(5));
    cluster.runForMillis(900);
    network.heal();
    cluster.runForMillis(3000);

    assertThat(cluster.getFencingCount()).isZero();
    assertThat(cluster.listPartitions()).isEqualTo(partitions);
  }

  /** Heartbeats that are lost on the way to the active controller still reach the standbys. */
  @Test
  void servesBrokerThatReachesOnlyStandbys() {
    var cluster = new ControlPlane(6, 3, 3);
    SimulatedMachine firstLeader = cluster.getActiveMachine();
    cluster.simulator.getNetwork().partition(List.of(firstLeader), cluster.getBrokerMachines(1));
    cluster.runForMillis(6000);

    assertThat(cluster.getFencingCount()).isZero();
    List<Boolean> results = cluster.startTopicCreation(cluster.getBroker(1), 3);
    cluster.waitUntil("the topic is created", 100, () -> !results.isEmpty());
    assertThat(results).containsExactly(true);
    assertThat(cluster.getActiveMachine()).isEqualTo(firstLeader);
  }

  @Test
  void changesNothingWhenAllControllersRestart() {
    var cluster = new ControlPlane(7, 3, 3);
    List<PartitionState> partitions = cluster.listPartitions();
    cluster.controllerMachines.forEach(SimulatedMachine::losePower);
    cluster.runForMillis(3000);
    cluster.controllerMachines.forEach(cluster::startController);
    cluster.runForMillis(5000);

    assertThat(cluster.getFencingCount()).isZero();
    assertThat(cluster.listPartitions()).isEqualTo(partitions);
    assertThat(cluster.waitForResult(cluster.startTopicCreation(cluster.getBroker(1), 3))).isTrue();
  }

  @Test
  void delaysFencingAndFailsRequestsWithoutMajority() {
    var cluster = new ControlPlane(8, 3, 4);
    SimulatedMachine active = cluster.getActiveMachine();
    List<SimulatedMachine> standbys =
        cluster.controllerMachines.stream().filter(machine -> !machine.equals(active)).toList();
    standbys.forEach(SimulatedMachine::crash);
    cluster.getBroker(4).machine.crash();

    assertThat(cluster.waitForResult(cluster.startTopicCreation(cluster.getBroker(1), 3)))
        .isFalse();
    assertThat(cluster.hasState(4, State.ACTIVE)).isTrue();
    assertThat(
            cluster.waitForResult(
                cluster
                    .getBroker(1)
                    .<Boolean>startOperation(
                        (session, callback) ->
                            session.waitForCurrentMetadata(1_000_000_000, callback))))
        .isFalse();

    standbys.forEach(cluster::startController);
    cluster.waitForState(4, State.FENCED, 2000);
  }

  @Test
  void completesMoreAdminRequestsThanQueueHolds() {
    var cluster = new ControlPlane(9, 3, 4, Map.of("controller.admin.queue.size", "4"));
    List<List<Boolean>> results =
        IntStream.range(0, 100)
            .mapToObj(_ -> cluster.startTopicCreation(cluster.getBroker(1), 10))
            .toList();
    cluster.getBroker(4).machine.crash();

    cluster.waitForState(4, State.FENCED, 15);
    assertThat(results).allMatch(cluster::waitForResult);
    assertThat(cluster.simulator.getEventCount("controller.request_refused")).isPositive();
  }

  /**
   * A delayed copy of a creation could otherwise bring back a topic that has since been deleted.
   */
  @Test
  void refusesAttemptsFromAbandonedConnectionsAndOtherEpochs() {
    var filter = new OriginFilter(7);
    var channelId = new UUID(1, 1);

    assertThat(filter.admitOrigin(new Origin(7, channelId, 2))).isTrue();
    assertThat(filter.admitOrigin(new Origin(7, channelId, 1))).isFalse();
    assertThat(filter.admitOrigin(new Origin(7, channelId, 2))).isTrue();
    assertThat(filter.admitOrigin(new Origin(6, new UUID(2, 2), 9))).isFalse();
    assertThat(filter.admitOrigin(new Origin(7, new UUID(2, 2), 1))).isTrue();
  }

  /**
   * Some brokers fetch metadata from the frozen controller, and must leave it to apply their
   * results.
   */
  @Test
  void completesRequestsOfAllBrokersSoonAfterFrozenControllerIsReplaced() {
    var cluster = new ControlPlane(12, 3, 12);
    SimulatedMachine frozen = cluster.getActiveMachine();
    frozen.pause();
    List<List<Boolean>> results =
        cluster.brokers.stream().map(broker -> cluster.startTopicCreation(broker, 1)).toList();

    cluster.waitUntil(
        "another controller is active",
        450,
        () -> cluster.findActiveMachine().filter(machine -> !machine.equals(frozen)).isPresent());
    cluster.waitUntil(
        "all topics are created", 50, () -> results.stream().noneMatch(List::isEmpty));
    assertThat(results).allMatch(List::getFirst);
  }

  @Test
  void rejectsMalformedAdminRequest() {
    var cluster = new ControlPlane(10, 1, 3);
    List<Boolean> answered =
        cluster
            .getBroker(1)
            .startOperation(
                (session, callback) ->
                    session.sendAdminRequest(
                        new byte[] {-1, -1},
                        TimeUnit.SECONDS.toNanos(5),
                        response -> callback.accept(response != null)));

    cluster.waitUntil("the request is rejected", 20, () -> !answered.isEmpty());
    assertThat(answered).containsExactly(false);
    assertThat(cluster.waitForResult(cluster.startTopicCreation(cluster.getBroker(1), 3))).isTrue();
  }

  @Test
  void describesVotersAndObservers() {
    var cluster = new ControlPlane(11, 3, 3);
    QuorumStatus status =
        cluster.waitForResult(
            cluster
                .getBroker(1)
                .<QuorumStatus>startOperation(
                    (session, callback) ->
                        session.describeQuorum(
                            TimeUnit.SECONDS.toNanos(1),
                            result -> callback.accept(Objects.requireNonNull(result)))));

    assertThat(status.quorum().voters()).hasSize(3);
    assertThat(status.observers())
        .hasSize(3)
        .allMatch(observer -> observer.endOffset() == status.quorum().commitOffset());
  }

  private static List<Boolean> crashActiveControllerAndWaitForHeldRequest(ControlPlane cluster) {
    Duration syncLatency = Duration.ofMillis(20);
    cluster.controllerMachines.forEach(
        machine -> machine.getDisk().setSyncLatency(syncLatency, syncLatency));
    long heldCount = cluster.simulator.getEventCount("controller.request_held");
    cluster.getActiveMachine().crash();
    List<Boolean> results = cluster.startTopicCreation(cluster.getBroker(1), 3);
    cluster.waitUntil(
        "the winner holds the request",
        200,
        () -> cluster.simulator.getEventCount("controller.request_held") > heldCount);
    return results;
  }
}
