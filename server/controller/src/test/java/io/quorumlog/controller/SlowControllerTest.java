package io.quorumlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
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

/** A controller's delay must not raise its load. */
class SlowControllerTest {
  private static final int REQUEST_COUNT = 50;
  private static final int REQUEST_PROPOSAL_COUNT = 1024;
  private static final int PROPOSAL_COUNT = REQUEST_COUNT * REQUEST_PROPOSAL_COUNT;

  private final ControlPlane cluster =
      new ControlPlane(1, 1, 3, Map.of("controller.stall.timeout.ms", "60000"));
  private final PartitionId partitionId = cluster.createPartition(1, 2, 3);
  private final ScriptedBroker leader = cluster.getBroker(1);
  private final List<Outcome> outcomes = new ArrayList<>();
  private int sentProposalCount;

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
    cluster.getActiveMachine().stallEventLoop("controller", Duration.ofSeconds(20));
    proposeUnchangedIsrs();

    cluster.runForMillis(19_000);
    assertThat(sentProposalCount).isBetween(1, 4 * REQUEST_PROPOSAL_COUNT);
    cluster.waitUntil("all are answered", 5000, () -> outcomes.size() == PROPOSAL_COUNT);

    assertThat(sentProposalCount).isEqualTo(PROPOSAL_COUNT);
    assertThat(outcomes).containsOnlyOnce(Outcome.COMMITTED).startsWith(Outcome.COMMITTED);
  }

  @Test
  void sendsEachProposalOnceWhileCommitIsSlow() {
    Duration syncLatency = Duration.ofMillis(1500);
    cluster.getActiveMachine().getDisk().setSyncLatency(syncLatency, syncLatency);
    proposeUnchangedIsrs();

    cluster.waitUntil("all are answered", 60_000, () -> outcomes.size() == PROPOSAL_COUNT);

    assertThat(sentProposalCount).isEqualTo(PROPOSAL_COUNT);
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
    return frame.length > 16 * REQUEST_PROPOSAL_COUNT
            && ControllerRequest.Envelope.CODEC
                    .decodeFully(Unpooled.wrappedBuffer(frame).skipBytes(Integer.BYTES))
                    .request()
                instanceof ControllerRequest.ChangeIsrGroups changes
        ? changes.proposals().stream()
            .flatMap(proposal -> proposal.partitions().stream())
            .mapToInt(partitions -> Long.bitCount(partitions.indexMask()))
            .sum()
        : 0;
  }
}
