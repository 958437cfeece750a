package io.quorumlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.IsrProposal;
import io.quorumlog.controllerclient.IsrProposal.Outcome;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.runtime.Service;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Proposals share requests and entries, and each partition still has its own outcome. */
class GroupedIsrProposalTest {
  private static final int LARGE_BROKER_COUNT = 80;

  @ParameterizedTest
  @ValueSource(ints = {8, 9})
  void decidesEachPartitionOfGroupByItsOwnEpochs(int level) {
    ControlPlane cluster = startCluster(3, level);
    List<PartitionId> ledIds = listLedPartitions(cluster, createTopic(cluster, 600), 1);
    ScriptedBroker leader = cluster.getBroker(1);
    List<IsrProposal> shrinks = ledIds.stream().map(id -> leader.createProposal(id, 1, 2)).toList();
    // Every fifth partition advances its epoch and keeps its ISR, so it stays in its group.
    sendProposals(
        cluster,
        IntStream.range(0, ledIds.size())
            .filter(index -> index % 5 == 0)
            .mapToObj(index -> leader.createProposal(ledIds.get(index), 1, 2, 3))
            .toList());
    List<IsrProposal> proposals = new ArrayList<>();
    List<Outcome> expectedOutcomes = new ArrayList<>();
    for (int index = 0; index < shrinks.size(); index++) {
      IsrProposal shrink = shrinks.get(index);
      proposals.add(
          switch (index % 5) {
            case 1 -> addToEpochs(shrink, 1, 0);
            case 2 -> addToEpochs(shrink, 0, 1);
            case 3 -> leader.createProposal(shrink.partitionId(), 1, 2, 3);
            default -> shrink;
          });
      expectedOutcomes.add(
          switch (index % 5) {
            case 0 -> Outcome.SUPERSEDED;
            case 1, 2 -> Outcome.REFUSED;
            default -> Outcome.COMMITTED;
          });
    }
    IsrProposal last = shrinks.getLast();
    for (PartitionId absentId :
        List.of(
            new PartitionId(last.partitionId().topicId(), 600),
            new PartitionId(last.partitionId().topicId(), 6000),
            new PartitionId(new UUID(1, 1), 0))) {
      proposals.add(new IsrProposal(absentId, 0, 0, last.isr()));
      expectedOutcomes.add(Outcome.SUPERSEDED);
    }
    proposals.add(shrinks.get(4));
    expectedOutcomes.add(Outcome.SUPERSEDED);

    assertThat(sendProposals(cluster, proposals)).isEqualTo(expectedOutcomes);

    assertThat(ledIds).hasSizeGreaterThan(2 * Long.SIZE);
    for (int index = 0; index < ledIds.size(); index++) {
      PartitionState state = cluster.getPartition(ledIds.get(index));
      assertThat(state.isInSync(3)).isEqualTo(index % 5 != 4);
      assertThat(state.partitionEpoch() - shrinks.get(index).partitionEpoch())
          .isEqualTo(index % 5 == 1 || index % 5 == 2 ? 0 : 1);
    }
  }

  @Test
  void refusesOnlyPartitionsOfOtherLeaders() {
    ControlPlane cluster = startCluster(3, 9);
    TopicImage topic = createTopic(cluster, 100);
    List<PartitionId> ids =
        IntStream.range(0, 100).mapToObj(index -> new PartitionId(topic.getId(), index)).toList();

    assertThat(
            sendProposals(
                cluster,
                ids.stream().map(id -> cluster.getBroker(1).createProposal(id, 1, 2)).toList()))
        .contains(Outcome.COMMITTED, Outcome.REFUSED)
        .isEqualTo(
            ids.stream()
                .map(id -> topic.getLeaderId(id.partitionIndex()))
                .map(leaderId -> leaderId == 1 ? Outcome.COMMITTED : Outcome.REFUSED)
                .toList());
  }

  @Test
  void spreadsHandedOverGroupOverItsFollowers() {
    ControlPlane cluster = startCluster(3, 9);
    TopicImage topic = createTopic(cluster, 600);
    ScriptedBroker leader = cluster.getBroker(1);

    sendProposals(
        cluster,
        listLedPartitions(cluster, topic, 1).stream()
            .map(id -> leader.createProposal(id, 2, 3))
            .toList());

    assertThat(listLedPartitions(cluster, topic, 1)).isEmpty();
    assertThat(listLedPartitions(cluster, topic, 2)).hasSizeBetween(290, 310);
  }

  @Test
  void sendsFewBytesPerPartition() {
    ControlPlane cluster = startCluster(3, 9);
    ScriptedBroker leader = cluster.getBroker(1);
    List<IsrProposal> proposals =
        listLedPartitions(cluster, createTopic(cluster, 3000), 1).stream()
            .map(id -> leader.createProposal(id, 1, 2))
            .toList();
    var byteCount = new AtomicLong();
    cluster
        .simulator
        .getNetwork()
        .addSendListener(
            (service, frame) ->
                byteCount.addAndGet(service == Service.CONTROLLER ? frame.length : 0));

    assertThat(sendProposals(cluster, proposals)).containsOnly(Outcome.COMMITTED);

    assertThat(byteCount.get()).isLessThan(4L * proposals.size());
  }

  /** The leaders propose 0.25 ms apart, which is about the time of a commit. */
  @Test
  void commitsProposalsOfAllLeadersInTwoEntries() {
    ControlPlane cluster = startCluster(LARGE_BROKER_COUNT, 9);
    List<TopicImage> topics =
        IntStream.range(0, 40).mapToObj(_ -> createTopic(cluster, 500)).toList();
    long startOffset = cluster.getImage().getEndOffset();
    List<Outcome> outcomes = new ArrayList<>();

    for (ScriptedBroker leader : cluster.brokers) {
      List<IsrProposal> proposals =
          topics.stream()
              .flatMap(topic -> listLedPartitions(cluster, topic, leader.id).stream())
              .map(id -> leader.createProposal(id, cluster.getPartition(id).replicas()))
              .toList();
      leader.<Boolean>startOperation(
          (session, _) -> session.proposeIsrChanges(proposals, outcomes::addAll));
      cluster.simulator.runFor(Duration.ofNanos(250_000));
    }
    cluster.waitUntil("all are answered", 50, () -> outcomes.size() == 20_000);

    assertThat(outcomes).containsOnly(Outcome.COMMITTED);
    assertThat(cluster.getImage().getEndOffset() - startOffset).isLessThanOrEqualTo(2);
  }

  /** Both proposals are in one call, as they are after a fencing. */
  @Test
  void commitsReleaseBeforeProposalForWhichNoWriteWaits() {
    ControlPlane cluster = startCluster(LARGE_BROKER_COUNT, 9);
    PartitionId waitingId = cluster.createPartition(1, 2, 3);
    PartitionId otherId = cluster.createPartition(1, 2, 4);
    ScriptedBroker leader = cluster.getBroker(1);
    cluster.getBroker(3).machine.crash();
    cluster.waitForState(3, State.FENCED, 1000);
    cluster.runForMillis(100);
    assertThat(cluster.getPartition(waitingId).elrMask()).isNotZero();
    List<IsrProposal> proposals =
        List.of(leader.createProposal(otherId, 1, 2, 4), leader.createProposal(waitingId, 1, 2));

    List<List<Outcome>> outcomes =
        leader.startOperation(
            (session, callback) -> session.proposeIsrChanges(proposals, callback));

    cluster.waitUntil(
        "the ELR is released", 5, () -> cluster.getPartition(waitingId).elrMask() == 0);
    assertThat(cluster.getPartition(otherId).partitionEpoch())
        .isEqualTo(proposals.getFirst().partitionEpoch());
    assertThat(cluster.waitForResult(outcomes))
        .containsExactly(Outcome.COMMITTED, Outcome.COMMITTED);
  }

  @Test
  void completesLingeringProposalAcrossControllerCrash() {
    ControlPlane cluster = startCluster(LARGE_BROKER_COUNT, 9);
    PartitionId partitionId = cluster.createPartition(1, 2, 3);
    cluster.simulator.schedule(Duration.ofMillis(10), cluster.getActiveMachine()::crash);

    assertThat(
            sendProposals(
                cluster, List.of(cluster.getBroker(1).createProposal(partitionId, 1, 2, 3))))
        .containsExactly(Outcome.COMMITTED);
  }

  private static ControlPlane startCluster(int brokerCount, int level) {
    var cluster =
        new ControlPlane(
            1, 3, brokerCount, Map.of("simulated.feature.level.max", Integer.toString(level)));
    cluster.brokers.forEach(broker -> broker.expandsIsrs = false);
    return cluster;
  }

  private static TopicImage createTopic(ControlPlane cluster, int partitionCount) {
    String name =
        "topic"
            + cluster.getImage().getTopics().stream()
                .filter(topic -> topic.getName().startsWith("topic"))
                .count();
    cluster.waitForResult(cluster.startTopicCreation(cluster.getBroker(1), partitionCount));
    cluster.runForMillis(50);
    return Objects.requireNonNull(cluster.getImage().getTopic(name));
  }

  private static List<PartitionId> listLedPartitions(
      ControlPlane cluster, TopicImage topic, int leaderId) {
    return IntStream.range(0, topic.getPartitionCount())
        .mapToObj(index -> new PartitionId(topic.getId(), index))
        .filter(id -> cluster.getPartition(id).leaderId() == leaderId)
        .toList();
  }

  private static IsrProposal addToEpochs(
      IsrProposal proposal, int leaderEpochIncrement, int partitionEpochIncrement) {
    return new IsrProposal(
        proposal.partitionId(),
        proposal.leaderEpoch() + leaderEpochIncrement,
        proposal.partitionEpoch() + partitionEpochIncrement,
        proposal.isr());
  }

  private static List<Outcome> sendProposals(ControlPlane cluster, List<IsrProposal> proposals) {
    return cluster.waitForResult(
        cluster
            .getBroker(1)
            .<List<Outcome>>startOperation(
                (session, callback) -> session.proposeIsrChanges(proposals, callback)));
  }
}
