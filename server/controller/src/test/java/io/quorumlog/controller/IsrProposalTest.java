package io.quorumlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.IsrProposal;
import io.quorumlog.controllerclient.IsrProposal.Outcome;
import io.quorumlog.controllerclient.LocalReplicas;
import io.quorumlog.controllerclient.message.ControllerRequest;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** ISR changes through the session of broker 1, which leads a partition on brokers 1, 2 and 3. */
class IsrProposalTest {
  private final ControlPlane cluster = new ControlPlane(1, 3, 3);
  private final PartitionId partitionId = cluster.createPartition(1, 2, 3);
  private final ScriptedBroker leader = cluster.getBroker(1);

  @BeforeEach
  void disableExpansion() {
    cluster.brokers.forEach(broker -> broker.expandsIsrs = false);
  }

  @Test
  void commitsProposalOnce() {
    IsrProposal shrink = leader.createProposal(partitionId, 1, 2);

    assertThat(sendProposal(shrink)).isEqualTo(Outcome.COMMITTED);
    assertThat(sendProposal(shrink)).isEqualTo(Outcome.SUPERSEDED);
    assertThat(getIsr()).containsExactly(1, 2);
    assertThat(cluster.getPartition(partitionId).leaderEpoch()).isZero();
  }

  /** The progress that the leader saw belongs to a process whose disk has since been emptied. */
  @Test
  void refusesMemberThatRestartedAfterProposalWasMade() {
    sendProposal(leader.createProposal(partitionId, 1, 2));
    cluster.runForMillis(500);
    sendProposal(
        IsrProposal.create(
            leader.getImage(),
            partitionId,
            cluster.getPartition(partitionId),
            0b011,
            /* walPositions= */ _ -> 1));
    cluster.runForMillis(4000);
    IsrProposal delayedExpansion = leader.createProposal(partitionId, 1, 2, 3);
    cluster.getBroker(3).machine.crash();
    cluster.getBroker(3).machine.getDisk().wipe();
    cluster.getBroker(3).startProcess();
    cluster.runForMillis(500);
    assertThat(cluster.hasState(3, State.ACTIVE)).isTrue();
    assertThat(cluster.getPartition(partitionId).partitionEpoch())
        .isEqualTo(delayedExpansion.partitionEpoch());

    assertThat(sendProposal(delayedExpansion)).isEqualTo(Outcome.SUPERSEDED);
    assertThat(getIsr()).containsExactly(1, 2);
  }

  @Test
  void neverCommitsDuplicateOfProposalWithFencedMember() {
    cluster.getBroker(3).machine.pause();
    cluster.runForMillis(500);
    IsrProposal expansion = leader.createProposal(partitionId, 1, 2, 3);
    assertThat(sendProposal(expansion)).isEqualTo(Outcome.SUPERSEDED);

    cluster.getBroker(3).machine.resume();
    cluster.waitForState(3, State.ACTIVE, 300);

    assertThat(sendProposal(expansion)).isEqualTo(Outcome.SUPERSEDED);
    assertThat(getIsr()).containsExactly(1, 2);
  }

  /**
   * At a level without backlog reports, the broker reconnects after 30, 90 and 210 ms. Four copies
   * of all requests would exceed the limit on requests.
   */
  @ParameterizedTest
  @ValueSource(ints = {FeatureLevels.REPORTS_BACKLOG - 1, FeatureLevels.LATEST})
  void refusesNoRequestForCopiesOfProposalsThatWaitForSlowCommit(int featureLevel) {
    var slow =
        new ControlPlane(
            1,
            3,
            3,
            Map.of(
                "controller.response.timeout.ms",
                "30",
                "simulated.feature.level.max",
                Integer.toString(featureLevel)));
    slow.brokers.forEach(broker -> broker.expandsIsrs = false);
    IsrProposal shrink = slow.getBroker(1).createProposal(slow.createPartition(1, 2, 3), 1, 2);
    Duration syncLatency = Duration.ofMillis(300);
    slow.controllerMachines.forEach(
        machine -> machine.getDisk().setSyncLatency(syncLatency, syncLatency));

    List<List<List<Outcome>>> results = new ArrayList<>();
    for (int index = 0; index < 5000; index++) {
      results.add(
          slow.getBroker(1)
              .startOperation(
                  (session, callback) -> session.proposeIsrChanges(List.of(shrink), callback)));
    }
    slow.waitUntil("all are answered", 5000, () -> results.stream().noneMatch(List::isEmpty));

    assertThat(slow.simulator.getEventCount("controller.request_refused")).isZero();
    if (featureLevel < FeatureLevels.REPORTS_BACKLOG) {
      assertThat(slow.simulator.getEventCount("session.response_timed_out")).isGreaterThan(2);
    }
    assertThat(slow.getPartition(shrink.partitionId()).isrMask()).isEqualTo(0b011);
  }

  /** A broker of release 0.8.0 sends all its requests at once, and again on each connection. */
  @Test
  void dropsQueuedRequestsOfBrokerThatHasReconnected() {
    Duration syncLatency = Duration.ofMillis(300);
    cluster.controllerMachines.forEach(
        machine -> machine.getDisk().setSyncLatency(syncLatency, syncLatency));
    var changes =
        new ControllerRequest.ChangeIsrs(
            1,
            cluster.getRegistration(1).brokerEpoch(),
            List.of(leader.createProposal(partitionId, 1, 2)));
    EventLoop loop =
        cluster.simulator.addMachine("sender").start(runtime -> runtime.createEventLoop("main"));

    for (int connectionNumber = 1; connectionNumber <= 4; connectionNumber++) {
      var origin =
          new ControllerRequest.Origin(cluster.getActiveEpoch(), new UUID(1, 1), connectionNumber);
      loop.execute(() -> sendCopies(loop, origin, changes, 5000));
      cluster.runForMillis(30);
    }
    cluster.runForMillis(2000);

    assertThat(cluster.simulator.getEventCount("controller.request_refused")).isZero();
    assertThat(getIsr()).containsExactly(1, 2);
  }

  @Test
  void refusesProposalOfFollower() {
    IsrProposal proposal = leader.createProposal(partitionId, 2);
    List<List<Outcome>> outcomes =
        cluster
            .getBroker(2)
            .startOperation(
                (session, callback) -> session.proposeIsrChanges(List.of(proposal), callback));

    assertThat(cluster.waitForResult(outcomes)).containsExactly(Outcome.REFUSED);
    assertThat(getIsr()).containsExactly(1, 2, 3);
  }

  @Test
  void handsOverLeadershipWhenProposalOmitsLeader() {
    assertThat(sendProposal(leader.createProposal(partitionId, 2, 3))).isEqualTo(Outcome.COMMITTED);

    assertThat(cluster.getPartition(partitionId).leaderId()).isIn(2, 3);
    assertThat(cluster.getPartition(partitionId).leaderEpoch()).isEqualTo(2);
  }

  /**
   * A proposal that is in flight when its controller dies is repeated until the successor answers.
   */
  @Test
  void completesProposalAcrossControllerCrash() {
    cluster.simulator.schedule(Duration.ofNanos(400_000), cluster.getActiveMachine()::crash);

    assertThat(sendProposal(leader.createProposal(partitionId, 1, 2)))
        .isIn(Outcome.COMMITTED, Outcome.SUPERSEDED);
    assertThat(getIsr()).containsExactly(1, 2);
  }

  /**
   * A controller that is cut off from the voters would refuse an epoch that it does not know. That
   * answer must never be sent.
   */
  @Test
  void getsNoOutcomeFromControllerThatCannotConfirmItsLeadership() {
    IsrProposal current = leader.createProposal(partitionId, 1, 2);
    IsrProposal ahead =
        new IsrProposal(
            partitionId, current.leaderEpoch() + 1, current.partitionEpoch() + 1, current.isr());
    cluster
        .simulator
        .getNetwork()
        .partition(cluster.controllerMachines, cluster.controllerMachines);

    List<List<Outcome>> outcomes =
        leader.startOperation(
            (session, callback) -> session.proposeIsrChanges(List.of(ahead), callback));
    cluster.runForMillis(2000);

    assertThat(outcomes).isEmpty();
  }

  @Test
  void electsEligibleReplicaWhenLastIsrMemberDies() {
    sendProposal(leader.createProposal(partitionId, 1, 2));
    cluster.runForMillis(50);
    sendProposal(leader.createProposal(partitionId, 1));

    leader.machine.crash();
    cluster.waitForState(1, State.FENCED, 10);
    cluster.waitUntil(
        "the eligible replica leads", 10, () -> cluster.getPartition(partitionId).leaderId() == 2);

    PartitionState state = cluster.getPartition(partitionId);

    assertThat(state.selectReplicas(state.elrMask())).containsExactly(1);
  }

  @Test
  void electsUndamagedReplicaWhenLeaderResigns() {
    leader.position = new LocalReplicas.ReplicaPosition(0, 10, true);

    assertThat(sendProposal(leader.createProposal(partitionId))).isEqualTo(Outcome.COMMITTED);

    cluster.waitUntil(
        "another replica leads", 20, () -> cluster.getPartition(partitionId).leaderId() > 1);
  }

  /** After a rack's loss, every leader also proposes its unchanged ISRs. */
  @Test
  void decidesShrinkBeforeProposalsForWhichNoWriteWaits() {
    List<List<Outcome>> otherOutcomes = new ArrayList<>();
    List<PartitionId> otherIds =
        IntStream.range(0, 10).mapToObj(_ -> cluster.createPartition(2, 1, 3)).toList();
    ScriptedBroker otherLeader = cluster.getBroker(2);
    for (PartitionId otherId : otherIds) {
      var fullEntry = Collections.nCopies(8192, otherLeader.createProposal(otherId, 2, 1, 3));
      otherLeader.<Boolean>startOperation(
          (session, _) -> session.proposeIsrChanges(fullEntry, otherOutcomes::add));
    }
    cluster.waitUntil("the first request is decided", 1000, () -> !otherOutcomes.isEmpty());

    assertThat(sendProposal(leader.createProposal(partitionId, 1, 2))).isEqualTo(Outcome.COMMITTED);

    assertThat(otherOutcomes).hasSizeLessThan(otherIds.size());
    cluster.waitUntil(
        "all requests are decided", 1000, () -> otherOutcomes.size() == otherIds.size());
  }

  private void sendCopies(
      EventLoop loop, ControllerRequest.Origin origin, ControllerRequest request, int count) {
    Connection connection =
        loop.getNetwork()
            .connect(
                cluster.getActiveId(),
                cluster.getActiveMachine().getInternalEndpoint(),
                Service.CONTROLLER,
                new ConnectionHandler() {
                  @Override
                  public void handleFrame(ByteBuf frame) {}

                  @Override
                  public void handleClose(CloseReason reason) {}
                });
    for (int requestId = 0; requestId < count; requestId++) {
      connection.sendMessage(
          ControllerRequest.Envelope.CODEC,
          new ControllerRequest.Envelope(requestId, origin, request));
    }
  }

  private Outcome sendProposal(IsrProposal proposal) {
    return cluster
        .waitForResult(
            leader.<List<Outcome>>startOperation(
                (session, callback) -> session.proposeIsrChanges(List.of(proposal), callback)))
        .getFirst();
  }

  private int[] getIsr() {
    PartitionState state = cluster.getPartition(partitionId);
    return state.selectReplicas(state.isrMask());
  }
}
