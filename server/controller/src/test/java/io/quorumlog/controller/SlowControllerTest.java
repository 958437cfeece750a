package io.quorumlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.IsrProposal;
import io.quorumlog.controllerclient.IsrProposal.Outcome;
import io.quorumlog.controllerclient.message.ControllerRequest;
import io.quorumlog.runtime.Service;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A controller's delay must not raise its load. */
@ParameterizedClass
@ValueSource(ints = {FeatureLevels.REPORTS_BACKLOG - 1, FeatureLevels.LATEST})
class SlowControllerTest {
  private static final int REQUEST_COUNT = 50;
  private static final int REQUEST_PROPOSAL_COUNT = 1024;
  private static final int WINDOW_PROPOSAL_COUNT = 4 * REQUEST_PROPOSAL_COUNT;
  private static final int PROPOSAL_COUNT = REQUEST_COUNT * REQUEST_PROPOSAL_COUNT;

  private final int featureLevel;
  private final ControlPlane cluster;
  private final PartitionId partitionId;
  private final ScriptedBroker leader;
  private final List<Outcome> outcomes = new ArrayList<>();
  private int sentProposalCount;

  SlowControllerTest(int featureLevel) {
    this.featureLevel = featureLevel;
    cluster =
        new ControlPlane(
            1,
            1,
            3,
            Map.of(
                "controller.stall.timeout.ms",
                "60000",
                "simulated.feature.level.max",
                Integer.toString(featureLevel)));
    partitionId = cluster.createPartition(1, 2, 3);
    leader = cluster.getBroker(1);
  }

  @BeforeEach
  void countSentProposals() {
    cluster.brokers.forEach(broker -> broker.expandsIsrs = false);
    cluster
        .simulator
        .getNetwork()
        .addSendListener(
            (service, frame) -> {
              if (service == Service.CONTROLLER) {
                sentProposalCount += countProposals(frame);
              }
            });
  }

  @Test
  void sendsEachProposalOnceToBusyController() {
    int partitionEpoch = cluster.getPartition(partitionId).partitionEpoch();
    cluster.getActiveMachine().stallEventLoop("controller", Duration.ofSeconds(20));
    proposeUnchangedIsrs();

    cluster.runForMillis(19_000);
    assertThat(sentProposalCount).isBetween(1, WINDOW_PROPOSAL_COUNT + getMaxRepeatedCount());
    cluster.waitUntil("all are answered", 5000, () -> outcomes.size() == PROPOSAL_COUNT);

    assertThat(sentProposalCount).isBetween(PROPOSAL_COUNT, PROPOSAL_COUNT + getMaxRepeatedCount());
    assertThat(cluster.getPartition(partitionId).partitionEpoch()).isEqualTo(partitionEpoch + 1);
    // An abandoned connection's copy of the first proposal supersedes the answered one.
    assertThat(outcomes.getFirst())
        .isEqualTo(getMaxRepeatedCount() == 0 ? Outcome.COMMITTED : Outcome.SUPERSEDED);
    assertThat(outcomes.subList(1, PROPOSAL_COUNT)).containsOnly(Outcome.SUPERSEDED);
  }

  @Test
  void sendsEachProposalOnceWhileCommitIsSlow() {
    Duration syncLatency = Duration.ofMillis(1500);
    cluster.getActiveMachine().getDisk().setSyncLatency(syncLatency, syncLatency);
    proposeUnchangedIsrs();

    cluster.waitUntil("all are answered", 60_000, () -> outcomes.size() == PROPOSAL_COUNT);

    assertThat(sentProposalCount).isBetween(PROPOSAL_COUNT, PROPOSAL_COUNT + getMaxRepeatedCount());
  }

  @Test
  void sendsShrinkAheadOfWaitingProposals() {
    IsrProposal shrink = leader.createProposal(cluster.createPartition(1, 2, 3), 1, 2);
    proposeUnchangedIsrs();

    List<List<Outcome>> result =
        leader.startOperation(
            (session, callback) -> session.proposeIsrChanges(List.of(shrink), callback));

    assertThat(cluster.waitForResult(result)).containsExactly(Outcome.COMMITTED);
    assertThat(outcomes).hasSizeLessThan(PROPOSAL_COUNT / 4);
  }

  @Test
  void replacesSilentConnectionToIdleController() {
    proposeUnchangedIsrs();
    cluster.waitUntil("all are answered", 5000, () -> outcomes.size() == PROPOSAL_COUNT);
    cluster
        .simulator
        .getNetwork()
        .delayService(
            leader.machine, cluster.getActiveMachine(), Service.CONTROLLER, Duration.ofMinutes(1));
    proposeUnchangedIsrs();

    cluster.waitUntil("a request is repeated", 1100, () -> outcomes.size() > PROPOSAL_COUNT);

    assertThat(cluster.simulator.getEventCount("session.response_timed_out")).isOne();
  }

  /**
   * Without backlog reports, a broker repeats one window after each response timeout. That timeout
   * doubles from 1 s, so 20 s contain four.
   */
  private int getMaxRepeatedCount() {
    if (featureLevel >= FeatureLevels.REPORTS_BACKLOG) {
      return 0;
    }
    long timeoutCount = cluster.simulator.getEventCount("session.response_timed_out");
    assertThat(timeoutCount).isBetween(1L, 4L);
    return (int) timeoutCount * WINDOW_PROPOSAL_COUNT;
  }

  private void proposeUnchangedIsrs() {
    List<IsrProposal> proposals =
        Collections.nCopies(REQUEST_PROPOSAL_COUNT, leader.createProposal(partitionId, 1, 2, 3));
    for (int index = 0; index < REQUEST_COUNT; index++) {
      leader.<Boolean>startOperation(
          (session, _) -> session.proposeIsrChanges(proposals, outcomes::addAll));
    }
  }

  /** Returns 0 for a response. Every request with proposals here is larger than any response. */
  private static int countProposals(byte[] frame) {
    if (frame.length <= 16 * REQUEST_PROPOSAL_COUNT) {
      return 0;
    }
    ByteBuf message = Unpooled.wrappedBuffer(frame).skipBytes(Integer.BYTES);
    return switch (ControllerRequest.Envelope.CODEC.decodeFully(message).request()) {
      case ControllerRequest.ChangeIsrs changes -> changes.proposals().size();
      case ControllerRequest.ChangeIsrGroups changes ->
          changes.proposals().stream()
              .flatMap(proposal -> proposal.partitions().stream())
              .mapToInt(partitions -> Long.bitCount(partitions.indexMask()))
              .sum();
      default -> 0;
    };
  }
}
