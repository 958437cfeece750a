package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.UnsyncedSurvival;
import io.quorumlog.simulation.client.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/**
 * Leader changes that have lost acknowledged records, or left replicas different, in other systems.
 */
class LogDivergenceTest {
  /** The only surviving copy lies above its replica's high watermark (KIP-101). */
  @Test
  void keepsRecordAboveHighWatermarkOfRestartedFollower() {
    var scenario = new Scenario();
    scenario.crashAndFence(3);
    scenario.produceValues("acknowledged");
    assertThat(scenario.getLog(2).getHighWatermark()).isZero();

    scenario.getMachine(2).losePower(UnsyncedSurvival.NONE);
    scenario.getMachine(1).crash();
    scenario.getDisk(1).wipe();
    scenario.startBrokers(1, 2, 3);

    assertThat(scenario.waitForLeaderOtherThan(1)).isEqualTo(2);
    scenario.assertReplicasHold("acknowledged");
  }

  /** An empty follower is level with the new leader's stale high watermark (KAFKA-7128). */
  @Test
  void admitsNoFollowerThatHasReachedOnlyAStaleHighWatermark() {
    var scenario =
        new Scenario(
            Scenario.createBuilder()
                .setting("replica.chunk.bytes", 512)
                .setting("replica.window.bytes", 2048));
    scenario.crashAndFence(3);
    List<String> values = Scenario.createValues("acknowledged", 30);
    // The leader's own sync completes last, so all values commit at once.
    scenario.getDisk(1).setStalled(true);
    var appends = values.stream().map(value -> scenario.startProduce(1, value)).toList();
    scenario.runForMillis(200);
    scenario.network.block(scenario.getMachine(1), scenario.getMachine(2));
    scenario.getDisk(1).setStalled(false);
    assertThat(appends).allMatch(append -> append.waitForResult().isSuccess());
    scenario.crashAndFence(1);
    assertThat(scenario.waitForLeader()).isEqualTo(2);
    assertThat(scenario.getLog(2).getHighWatermark()).isZero();

    scenario.getDisk(3).setSyncLatency(Duration.ofMillis(20), Duration.ofMillis(20));
    scenario.startBrokers(3);
    scenario.waitForIsr(2, 3);
    scenario.getMachine(2).crash();

    assertThat(scenario.waitForLeaderOtherThan(2)).isEqualTo(3);
    assertThat(scenario.readLog(3)).isEqualTo(values);
  }

  /** A proposal to add a follower arrives after that follower has lost its disk (KIP-903). */
  @Test
  void refusesDelayedExpansionToFollowerThatWasWipedMeanwhile() {
    var scenario =
        new Scenario(
            Scenario.createBuilder()
                .setting("broker.session.timeout.ms", 10_000)
                .setting("controller.response.timeout.ms", 10_000));
    scenario.produceValues("acknowledged");
    scenario.cutLink(1, 3);
    scenario.waitForIsr(1, 2);
    scenario.cluster.waitUntil(
        "broker 3 is no candidate", () -> scenario.getState().unverifiedMask() == 0);
    LongSupplier expansionCount =
        () -> scenario.getMachine(1).getEventCount("replication.expansion_proposed");
    long initialCount = expansionCount.getAsLong();
    scenario.network.heal();
    // Broker 3 proposes expansions too, for the offsets partitions that it leads.
    scenario.cluster.waitUntil(
        "broker 1 proposes an expansion", () -> expansionCount.getAsLong() > initialCount);
    scenario
        .getControllerMachines()
        .forEach(controller -> scenario.network.block(scenario.getMachine(1), controller));
    PartitionState proposalBase = scenario.getState();

    scenario.cutLink(1, 3);
    scenario.crashAndFence(3);
    scenario.getDisk(3).wipe();
    scenario.startBrokers(3);
    scenario.cluster.waitUntil("broker 3 is active again", () -> !scenario.cluster.isFenced(3));
    // The leader counts the proposed member, which shows that the proposal is still pending.
    var append = scenario.startProduce(1, "waiting");
    scenario.runForMillis(200);
    assertThat(append.isDone()).isFalse();
    // The partition epoch still matches, so only the broker epoch tells the proposal is stale.
    assertThat(scenario.getState()).isEqualTo(proposalBase);
    scenario
        .getControllerMachines()
        .forEach(controller -> scenario.network.unblock(scenario.getMachine(1), controller));
    assertThat(append.waitForResult().isSuccess()).isTrue();

    assertThat(scenario.getState().isInSync(3)).isFalse();
    scenario.crashAndFence(1);
    assertThat(scenario.waitForLeader()).isEqualTo(2);
    scenario.network.heal();
    scenario.startBrokers(1);
    scenario.assertReplicasHold("acknowledged", "waiting");
  }

  /**
   * The last ISR member returns without its newest records while the others are cut off (KIP-966).
   */
  @Test
  void doesNotReelectLastIsrMemberThatLostItsTail() {
    var scenario = new Scenario();
    SimulatedDisk.Snapshot diskWithoutRecord = scenario.getDisk(1).takeSnapshot();
    scenario.produceValues("acknowledged");
    scenario.cluster.isolateNode(scenario.cluster.getBroker(2));
    scenario.waitForIsr(1, 3);
    scenario.cluster.isolateNode(scenario.cluster.getBroker(3));
    scenario.waitForIsr(1);
    scenario.runForMillis(10);
    assertThat(scenario.startProduce(1, "below-min-isr").waitForResult().error())
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);

    scenario.getMachine(1).losePower();
    scenario.getDisk(1).restoreSnapshot(diskWithoutRecord);
    scenario.startBrokers(1);
    scenario.assertStaysLeaderless();
    assertThat(scenario.getLog(1).getEndOffset()).isZero();

    scenario.network.heal();
    assertThat(scenario.waitForLeader()).isIn(2, 3);
    scenario.assertReplicasHold("acknowledged");
  }

  /**
   * A deposed leader returns with more records than its successor, all of them divergent
   * (KAFKA-13141).
   */
  @Test
  void countsNoDivergentTailAsProgress() {
    var scenario = new Scenario();
    appendUnreplicatedValuesOnIsolatedLeader(scenario, 5);
    int leaderId = scenario.waitForLeaderOtherThan(1);
    scenario.produceValues("first");
    // The other follower stops, so only the deposed leader could complete the next commit.
    int followerId = leaderId == 2 ? 3 : 2;
    scenario.getMachine(followerId).pause();
    assertThat(scenario.startProduce(leaderId, "second").waitForResult().isSuccess()).isFalse();
    assertThat(scenario.getLog(1).getEndOffset())
        .isGreaterThan(scenario.getLog(leaderId).getEndOffset());

    scenario.network.heal();
    scenario.cluster.waitUntil(
        "broker 1 counts",
        () -> scenario.getState().isInSync(1) || scenario.getLog(leaderId).getHighWatermark() > 1);

    assertThat(scenario.readLog(1)).containsExactly("first", "second");
    scenario.getMachine(followerId).resume();
    scenario.assertReplicasHold("first", "second");
  }

  /**
   * A leader's batches are delivered after it has truncated them and stored a later epoch
   * (KAFKA-18723).
   */
  @Test
  void ignoresBatchesThatArriveAfterTheirSenderTruncatedThem() {
    var scenario = new Scenario();
    appendUnreplicatedValuesOnIsolatedLeader(scenario, 3);
    int leaderId = scenario.waitForLeaderOtherThan(1);
    SimulatedMachine follower = scenario.getMachine(leaderId == 2 ? 3 : 2);
    scenario.produceValues("current");

    scenario.network.heal();
    scenario.network.block(scenario.getMachine(1), follower);
    scenario.waitForIsr(1, 2, 3);
    assertThat(scenario.getEventCount("replication.log_truncated")).isPositive();
    scenario.network.unblock(scenario.getMachine(1), follower);
    scenario.runForMillis(100);

    scenario.assertReplicasHold("current");
  }

  /** The new leader's high watermark is below an end offset that a client has seen (KIP-207). */
  @Test
  void neverReportsLowerEndOffsetAfterLeaderChange() {
    var scenario = new Scenario();
    var append = scenario.startProduce(1, "acknowledged");
    scenario.cluster.waitUntil(
        "both followers have the record",
        () -> scenario.getLog(2).getEndOffset() == 1 && scenario.getLog(3).getEndOffset() == 1);
    scenario.network.block(scenario.getMachine(1), scenario.getMachine(2));
    scenario.network.block(scenario.getMachine(1), scenario.getMachine(3));
    assertThat(append.waitForResult().isSuccess()).isTrue();
    assertThat(readEndOffset(scenario, 1).getResult()).isEqualTo(1);

    scenario.cutLink(2, 3);
    scenario.getMachine(1).crash();
    int leaderId = scenario.waitForLeaderOtherThan(1);
    assertThat(scenario.getLog(leaderId).getHighWatermark()).isZero();

    assertThat(readEndOffset(scenario, leaderId).error().exception())
        .isInstanceOf(RetriableException.class);
    scenario.network.heal();
    scenario.waitForIsr(2, 3);
    // The controllers have committed the ISR, but the leader may not have applied it yet.
    long deadlineNanos = scenario.simulator.getNanos() + Duration.ofMillis(10).toNanos();
    Outcome<Long> outcome = readEndOffset(scenario, scenario.waitForLeader());
    while (outcome.error() == Errors.OFFSET_NOT_AVAILABLE
        && scenario.simulator.getNanos() < deadlineNanos) {
      outcome = readEndOffset(scenario, scenario.waitForLeader());
    }
    assertThat(outcome.getResult()).isEqualTo(1);
  }

  private static void appendUnreplicatedValuesOnIsolatedLeader(Scenario scenario, int valueCount) {
    scenario.cluster.isolateNode(scenario.cluster.getBroker(1));
    var appends =
        Scenario.createValues("divergent", valueCount).stream()
            .map(value -> scenario.startProduce(1, value))
            .toList();
    assertThat(appends).noneMatch(append -> append.waitForResult().isSuccess());
    assertThat(scenario.getLog(1).getEndOffset()).isEqualTo(valueCount);
  }

  private static Outcome<Long> readEndOffset(Scenario scenario, int brokerId) {
    return scenario.callClient(
        callback -> scenario.client.readEndOffset(brokerId, scenario.partition, callback));
  }
}
