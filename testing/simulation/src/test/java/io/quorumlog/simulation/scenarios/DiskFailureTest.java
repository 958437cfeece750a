package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.StartupException;
import io.quorumlog.replication.Replica;
import io.quorumlog.simulated.Halt;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.UnsyncedSurvival;
import io.quorumlog.simulation.client.SimulatedClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * I/O errors, stalls and power losses that have lost records or blocked partitions in other
 * systems.
 */
class DiskFailureTest {
  /**
   * More writes are queued behind the one that fails, and the disk works again for them
   * (KAFKA-10778).
   */
  @ParameterizedTest
  @CsvSource({"1, WRITE", "1, SYNC", "2, WRITE", "2, SYNC"})
  void acknowledgesNothingMoreAfterFirstIoError(int brokerId, SimulatedDisk.Operation operation) {
    var scenario = new Scenario();
    scenario.simulator.allowHalts(halt -> halt.cause() instanceof IOException);
    scenario.produceValues("before");
    scenario.getDisk(brokerId).failNext(operation, 1);

    var appends =
        Scenario.createValues("queued", 10).stream()
            .map(value -> scenario.startProduce(1, value))
            .toList();
    scenario.cluster.waitUntil(
        "the broker halts", () -> !scenario.getMachine(brokerId).isRunning());
    scenario.cluster.waitUntil(
        "it has left the ISR", () -> !scenario.getState().isInSync(brokerId));

    assertThat(appends).noneMatch(append -> append.isDone() && append.waitForResult().isSuccess());
    scenario.waitForLeaderOtherThan(brokerId);
    scenario.produceValues("after");
    List<String> values = scenario.cluster.readCommittedValues(scenario.partition);
    scenario.startBrokers(brokerId);
    scenario.assertReplicasHold(values);
  }

  @Test
  void brokersOutlastFullDisksAndResume() {
    var scenario = new Scenario();
    scenario.produceValues("before");
    List.of(1, 2, 3).forEach(brokerId -> scenario.getDisk(brokerId).setFull(true));
    scenario.startProduce(1, "x".repeat(200_000));
    scenario.runForMillis(120_000);
    assertThat(scenario.getEventCount("storage.wal_awaits_disk_space")).isPositive();
    assertThat(scenario.simulator.getHalts()).isEmpty();

    List.of(1, 2, 3).forEach(brokerId -> scenario.getDisk(brokerId).setFull(false));

    scenario.runForMillis(10_000);
    scenario.waitForIsr(1, 2, 3);
    scenario.produceValues("after");
    List<String> values = scenario.cluster.readCommittedValues(scenario.partition);
    assertThat(values).startsWith("before").endsWith("after");
    scenario.assertReplicasHold(values);
  }

  /** Workloads read the cluster's image while no controller can start. */
  @Test
  void keepsClusterImageWhileEveryControllerFailsToStart() {
    var scenario = new Scenario();
    for (var controller : scenario.cluster.getControllers()) {
      controller.getMachine().crash();
      controller.getMachine().getDisk().failNext(SimulatedDisk.Operation.READ, 1);
      assertThatThrownBy(controller::start).isInstanceOf(StartupException.class);
    }

    assertThat(scenario.getState().leaderId()).isEqualTo(1);
  }

  /** A failed start must leave nothing that makes the next one skip recovery (KAFKA-13773). */
  @Test
  void recoversFullyAfterFailedStartOnFullDisk() {
    var scenario = new Scenario();
    scenario.simulator.allowHalts(halt -> halt.cause() instanceof IOException);
    List<String> values = Scenario.createValues("acknowledged", 20);
    scenario.produceValues(values);
    scenario.getMachine(1).losePower();
    // Only the recovery of broker 1 can supply the records. Brokers 2 and 3 stop before they can
    // form an ISR without it, after which its election would need an operator.
    for (int brokerId : List.of(2, 3)) {
      scenario.getMachine(brokerId).crash();
      scenario.getDisk(brokerId).wipe();
    }
    failStartOnFullDisk(scenario);

    scenario.startStoppedNodes();

    scenario.assertReplicasHold(values);
  }

  /** Nothing shows that the ISR committed no record without broker 1, so an operator elects it. */
  @Test
  void keepsRecordsOfFormerIsrMemberAfterFailedStartOnFullDisk() {
    var scenario = new Scenario();
    scenario.simulator.allowHalts(halt -> halt.cause() instanceof IOException);
    List<String> values = Scenario.createValues("acknowledged", 20);
    scenario.produceValues(values);
    scenario.getMachine(1).losePower();
    failStartOnFullDisk(scenario);
    scenario.cluster.waitUntil(
        "broker 1 is in neither the ISR nor the ELR",
        () -> !scenario.getState().isInSync(1) && scenario.getState().elrMask() == 0);

    for (int brokerId : List.of(2, 3)) {
      scenario.getMachine(brokerId).crash();
      scenario.getDisk(brokerId).wipe();
    }
    scenario.startStoppedNodes();
    scenario.assertStaysLeaderless();
    new RecoveryScenario(scenario).confirmReplacedProcesses();
    assertThat(scenario.electUncleanLeaders()).containsOnly(Errors.NONE);

    scenario.assertReplicasHold(values);
  }

  private static void failStartOnFullDisk(Scenario scenario) {
    scenario.getDisk(1).setFull(true);
    try {
      scenario.startBrokers(1);
      scenario.cluster.waitUntil(
          "a write finds no space",
          () ->
              scenario.getEventCount("runtime.write_awaits_disk_space")
                      + scenario.getEventCount("storage.wal_awaits_disk_space")
                  > 0);
      scenario.getMachine(1).crash();
    } catch (StartupException e) {
      assertThat(e).hasMessageContaining("No space left");
    }
    scenario.getDisk(1).setFull(false);
  }

  /**
   * All nodes lose power between any two disk operations of the leader, across WAL files and
   * checkpoints (KAFKA-3968, KAFKA-16541, Jepsen's report on NATS 2.12.1).
   */
  @ParameterizedTest
  @EnumSource(names = {"NONE", "RANDOM"})
  void keepsAcknowledgedRecordsOnEveryDiskWhenAllNodesLosePower(UnsyncedSurvival survival) {
    var scenario =
        new Scenario(
            Scenario.createBuilder()
                .voterCount(3)
                .brokerCount(3)
                .setting("log.wal.file.bytes", 16_384)
                .setting("log.checkpoint.bytes", 4096));
    for (int operationCount = 0; operationCount < 50; operationCount++) {
      int leaderId = scenario.waitForLeader();
      scenario
          .getDisk(leaderId)
          .interruptOperation(
              operationCount,
              () ->
                  scenario
                      .cluster
                      .getNodes()
                      .forEach(node -> node.getMachine().losePower(survival)));
      List<String> acknowledgedValues = new ArrayList<>();
      while (scenario.getMachine(leaderId).isRunning()) {
        String value = "sent-at-" + scenario.simulator.getNanos();
        if (scenario.startProduce(leaderId, value).waitForResult().isSuccess()) {
          acknowledgedValues.add(value);
        }
      }

      // Without links between the brokers, each log shows what its own disk kept.
      scenario.cutLink(1, 2);
      scenario.cutLink(1, 3);
      scenario.cutLink(2, 3);
      scenario.startStoppedNodes();
      for (int brokerId : List.of(1, 2, 3)) {
        scenario.waitForReplica(brokerId);
        assertThat(scenario.readLog(brokerId)).containsAll(acknowledgedValues);
      }
      scenario.network.heal();
      scenario.waitUntilConverged();
    }

    assertThat(scenario.getEventCount("storage.checkpoint_written")).isGreaterThan(10);
    assertThat(scenario.getEventCount("storage.wal_damage_found")).isZero();
    scenario.assertReplicasHold(scenario.cluster.readCommittedValues(scenario.partition));
  }

  /**
   * One replica loses power while a second is paused and the third is cut off (Jepsen's report on
   * NATS 2.12.1).
   */
  @Test
  void keepsAcknowledgedRecordWhenOneReplicaLosesPowerDuringPauseAndPartition() {
    var scenario = new Scenario();
    scenario.cluster.isolateNode(scenario.cluster.getBroker(3));
    scenario.produceValues("acknowledged");
    scenario.getMachine(1).pause();
    scenario.getMachine(2).losePower(UnsyncedSurvival.NONE);
    assertThat(scenario.getLog(3).getEndOffset()).isZero();

    scenario.network.heal();
    scenario.startBrokers(2);

    // Only broker 1 could reveal a rollback of broker 2, and broker 3 must never lead.
    scenario.assertStaysLeaderless();
    // No replica can have sent the record again, so it has survived the power loss on this disk.
    assertThat(scenario.readLog(2)).containsExactly("acknowledged");
    scenario.getMachine(1).resume();
    assertThat(scenario.waitForLeader()).isIn(1, 2);
    scenario.assertReplicasHold("acknowledged");
  }

  /** A sync does not return, on the leader or on a follower (KAFKA-15046). */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void givesUpLeadershipAndIsrMembershipWhileDiskIsStalled(int brokerId) {
    var scenario = new Scenario();
    scenario.produceValues("before");
    scenario.getDisk(brokerId).setStalled(true);
    var append = scenario.startProduce(1, "stalled");
    scenario.runForMillis(100);
    assertThat(append.isDone()).isFalse();

    var otherClient = scenario.cluster.createClient(Duration.ofMillis(200));
    assertThat(
            scenario
                .<SimulatedClient.Leader>callClient(
                    callback -> otherClient.findLeader(brokerId, scenario.partition, callback))
                .isSuccess())
        .isTrue();
    scenario.simulator.waitUntil(
        "the broker has left the ISR",
        Duration.ofSeconds(3),
        () -> !scenario.getState().isInSync(brokerId));
    scenario.waitForLeaderOtherThan(brokerId);
    scenario.produceValues("during");
    scenario.runForMillis(30_000);
    assertThat(scenario.getState().isInSync(brokerId)).isFalse();

    scenario.getDisk(brokerId).setStalled(false);
    scenario.assertReplicasHold("before", "stalled", "during");
  }

  @Test
  void fencesTwoOfThreeBrokersWhoseDisksStallTogether() {
    var scenario =
        new Scenario(Scenario.createBuilder().brokerCount(3).setting("min.insync.replicas", 1));
    scenario.produceValues("before");
    List.of(1, 2).forEach(brokerId -> scenario.getDisk(brokerId).setStalled(true));
    scenario.startProduce(1, "stalled");

    scenario.simulator.waitUntil(
        "broker 3 leads", Duration.ofSeconds(4), () -> scenario.getState().leaderId() == 3);

    scenario.produceValues("during");
    List.of(1, 2).forEach(brokerId -> scenario.getDisk(brokerId).setStalled(false));
    scenario.assertReplicasHold("before", "stalled", "during");
  }

  /**
   * A follower throws in the middle of applying a leader's frame, and the leader is then paused.
   */
  @Test
  void neverElectsFollowerWhoseAppendThrew() {
    var scenario = new Scenario();
    var failure = new IllegalStateException("failure injected into an append");
    scenario.simulator.allowHalts(halt -> failure.equals(halt.cause()));
    scenario
        .getReplica(2)
        .addListener(
            new Replica.Listener() {
              @Override
              public void handleHighWatermarkAdvance(Replica replica) {
                throw failure;
              }

              @Override
              public void handleRoleChange(Replica replica) {}
            });

    scenario.produceValues("first", "second", "third");
    assertThat(scenario.simulator.getHalts())
        .extracting(Halt::machine)
        .containsExactly(scenario.getMachine(2));
    scenario.getMachine(1).pause();

    assertThat(scenario.waitForLeaderOtherThan(1)).isEqualTo(3);
    scenario.getMachine(1).resume();
    scenario.startBrokers(2);
    scenario.assertReplicasHold("first", "second", "third");
  }

  /**
   * Whichever request caused the mutation, the server must not treat its failure as the client's.
   */
  @Test
  void escalatesAnyExceptionInLeaderMutationToInvariantViolation() {
    Replica leader = new Scenario().getReplica(1);

    assertThatThrownBy(() -> leader.appendBatch(Unpooled.EMPTY_BUFFER, (_, _, _) -> {}))
        .isInstanceOf(InvariantViolationException.class)
        .hasCauseInstanceOf(IndexOutOfBoundsException.class);
    assertThatThrownBy(
            () ->
                leader.deleteRecordsBefore(
                    0,
                    _ -> {
                      throw new IllegalStateException("injected");
                    }))
        .isInstanceOf(InvariantViolationException.class)
        .hasCauseInstanceOf(IllegalStateException.class);
  }
}
