package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.replication.Replica;
import io.quorumlog.simulated.UnsyncedSurvival;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.OffsetRequests;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.ProducerBatch;
import io.quorumlog.simulation.client.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failovers that have misled clients, or duplicated or blocked their writes, in other systems. */
class ClientRecoveryTest {
  private static final String GROUP_ID = "billing";

  /** Each seed gives the timeouts of the broker's peers and controllers another order. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void namesItselfInNoResponseAfterItsFirstRefusedWrite(long seed) {
    var scenario = new Scenario(Scenario.createBuilder().seed(seed));
    scenario.runForMillis(7 * seed);
    scenario.cluster.isolateNode(scenario.cluster.getBroker(1));
    var write = scenario.startProduce(1, "refused");
    var metadataClient = scenario.cluster.createClient(Duration.ofSeconds(3));

    boolean wasRefused;
    Outcome<SimulatedClient.Leader> response;
    do {
      wasRefused = write.isDone();
      response =
          scenario.callClient(
              callback -> metadataClient.findLeader(1, scenario.partition, callback));
    } while (!wasRefused);

    assertThat(write.waitForResult().error()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(response.isSuccess()).isFalse();
  }

  /** Clients reach a leader that the cluster does not, and ask it who leads (KIP-343). */
  @Test
  void stopsNamingItselfAsLeaderWhileIsolated() {
    var scenario = new Scenario();
    scenario.cluster.isolateNode(scenario.cluster.getBroker(1));
    int leaderId = scenario.waitForLeaderOtherThan(1);

    assertThat(scenario.startProduce(1, "refused").waitForResult().error())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(scenario.cluster.getBroker(1).getImage().getEndOffset())
        .isLessThan(scenario.cluster.getImage().getEndOffset());
    // An unknown leader and a closed connection make a client ask another broker.
    assertThat(findLeader(scenario, 1).error()).isEqualTo(Errors.LEADER_NOT_AVAILABLE);
    scenario.runForMillis(10);
    assertThat(findLeader(scenario, 1).error()).isEqualTo(Errors.LEADER_NOT_AVAILABLE);
    assertThat(scenario.getEventCount("admin.leaders_withheld")).isEqualTo(2);
    assertThat(findLeader(scenario, 4).getResult().brokerId()).isEqualTo(leaderId);
    scenario.produceValues("accepted");
  }

  /**
   * Five batches are replicated, and the leader dies before it answers any (Redpanda issue 3039).
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsOriginalOffsetsForRetriedBatches(boolean followersRestart) {
    var scenario = new Scenario();
    List<String> values = Scenario.createValues("once", 5);
    List<ProducerBatch> batches = createIdempotentBatches(scenario, values);
    scenario.getDisk(1).setStalled(true);
    var appends = batches.stream().map(batch -> scenario.startProduce(1, batch, false)).toList();
    scenario.runForMillis(200);
    assertThat(scenario.getLog(2).getEndOffset()).isEqualTo(5);
    scenario.getMachine(1).losePower(UnsyncedSurvival.NONE);
    scenario.getDisk(1).setStalled(false);
    if (followersRestart) {
      scenario.getMachine(2).losePower();
      scenario.getMachine(3).losePower();
    }
    scenario.startStoppedNodes();
    assertThat(appends).noneMatch(append -> append.waitForResult().isSuccess());
    scenario.waitForLeaderOtherThan(1);
    scenario.waitUntilConverged();

    for (int index = 0; index < batches.size(); index++) {
      assertThat(
              scenario
                  .startProduce(scenario.waitForLeader(), batches.get(index), true)
                  .waitForResult()
                  .getResult())
          .isEqualTo(index);
    }

    assertThat(scenario.getEventCount("replication.duplicate_batch")).isEqualTo(5);
    scenario.assertReplicasHold(values);
  }

  /** The Java producer writes on through the new leader while one batch waits at the old one. */
  @Test
  void answersRetryThatManyLaterBatchesHaveOvertaken() {
    var scenario = new Scenario();
    scenario.client.announceSoftware("apache-kafka-java", "4.4.0");
    List<String> values = Scenario.createValues("once", 40);
    List<ProducerBatch> batches = createIdempotentBatches(scenario, values);
    assertThat(scenario.startProduce(1, batches.getFirst(), false).waitForResult().isSuccess())
        .isTrue();
    scenario.crashAndFence(1);
    int leaderId = scenario.waitForLeaderOtherThan(1);
    assertThat(batches.subList(1, 40))
        .allMatch(
            batch -> scenario.startProduce(leaderId, batch, false).waitForResult().isSuccess());

    assertThat(
            scenario.startProduce(leaderId, batches.getFirst(), true).waitForResult().getResult())
        .isZero();
    assertThat(scenario.startProduce(leaderId, batches.get(1), true).waitForResult().error())
        .isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER);
    scenario.startStoppedNodes();
    scenario.assertReplicasHold(values);
  }

  /**
   * A sequence error would make librdkafka raise its epoch and duplicate its other batches
   * (librdkafka issue 4953).
   */
  @Test
  void answersRetriablyWhenItsOwnRefusalCausedSequenceGap() {
    var scenario = new Scenario();
    List<String> values = List.of("stored", "refused", "pipelined");
    List<ProducerBatch> batches = createIdempotentBatches(scenario, values);
    assertThat(scenario.startProduce(1, batches.get(0), false).waitForResult().isSuccess())
        .isTrue();
    scenario.crashAndFence(3);
    scenario.crashAndFence(2);
    scenario.runForMillis(100);
    assertThat(scenario.startProduce(1, batches.get(1), false).waitForResult().error())
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    scenario.startBrokers(2, 3);
    scenario.waitUntilConverged();

    assertThat(scenario.startProduce(1, batches.get(2), false).waitForResult().error())
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(scenario.startProduce(1, batches.get(2), true).waitForResult().error())
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    // A batch that returns without its predecessor has a permanent gap, which is reported.
    assertThat(scenario.startProduce(1, batches.get(2), true).waitForResult().error())
        .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);

    assertThat(batches)
        .allMatch(batch -> scenario.startProduce(1, batch, true).waitForResult().isSuccess());
    scenario.assertReplicasHold(values);
  }

  /** The old leader refuses a batch, and the next one reaches the new leader first. */
  @Test
  void answersRetriablyWhenFormerLeaderCausedSequenceGap() {
    var scenario = new Scenario();
    List<String> values = List.of("stored", "lost", "pipelined", "also pipelined");
    List<ProducerBatch> batches = createIdempotentBatches(scenario, values);
    assertThat(scenario.startProduce(1, batches.get(0), false).waitForResult().isSuccess())
        .isTrue();
    scenario.crashAndFence(1);
    int leaderId = scenario.waitForLeader();

    for (int index : new int[] {2, 3, 3, 3}) {
      assertThat(scenario.startProduce(leaderId, batches.get(index), true).waitForResult().error())
          .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    }

    assertThat(batches)
        .allMatch(
            batch -> scenario.startProduce(leaderId, batch, true).waitForResult().isSuccess());
    scenario.startStoppedNodes();
    scenario.assertReplicasHold(values);
  }

  /** Another leader has stored the batches that broker 1 refused in its first leader epoch. */
  @Test
  void countsNoRefusalOfEarlierLeaderEpochTowardSequenceGap() {
    var scenario = new Scenario();
    List<String> values = Scenario.createValues("value", 7);
    List<ProducerBatch> batches = createIdempotentBatches(scenario, values);
    assertThat(scenario.startProduce(1, batches.get(0), false).waitForResult().isSuccess())
        .isTrue();
    for (int index : new int[] {2, 3, 3, 3}) {
      assertThat(scenario.startProduce(1, batches.get(index), true).waitForResult().error())
          .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    }
    scenario.getMachine(1).pause();
    int leaderId = scenario.waitForLeaderOtherThan(1);
    scenario.getMachine(1).resume();
    scenario.waitForIsr(1, 2, 3);
    assertThat(batches.subList(1, 4))
        .allMatch(
            batch -> scenario.startProduce(leaderId, batch, true).waitForResult().isSuccess());
    scenario.electLeaders(4, ElectionType.PREFERRED);
    assertThat(scenario.waitForLeader()).isOne();

    for (int index : new int[] {5, 6, 5, 6}) {
      assertThat(scenario.startProduce(1, batches.get(index), true).waitForResult().error())
          .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    }

    assertThat(batches.subList(4, 7))
        .allMatch(batch -> scenario.startProduce(1, batch, true).waitForResult().isSuccess());
    scenario.assertReplicasHold(values);
  }

  /** The producer's earlier batches went to a deleted topic of the same name. */
  @Test
  void resumesSequenceOfUnknownProducerThatHasNoEarlierBatchToRetry() {
    var scenario = new Scenario();
    List<ProducerBatch> batches =
        createIdempotentBatches(scenario, List.of("elsewhere", "first", "second"));
    for (int index : new int[] {1, 2, 1, 2, 2}) {
      assertThat(scenario.startProduce(1, batches.get(index), true).waitForResult().error())
          .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    }

    assertThat(batches.subList(1, 3))
        .allMatch(batch -> scenario.startProduce(1, batch, true).waitForResult().isSuccess());
    // It was never stored here, so it must not be reported as a duplicate.
    assertThat(scenario.startProduce(1, batches.getFirst(), true).waitForResult().error())
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    scenario.assertReplicasHold("first", "second");
  }

  /** Storing the last batch first would lock out the two that the producer has yet to retry. */
  @Test
  void countsNoRefusalOfDeletedTopicTowardSequenceGap() {
    var scenario = new Scenario();
    List<ProducerBatch> batches =
        createIdempotentBatches(scenario, Scenario.createValues("value", 3));
    for (int index : new int[] {1, 2, 2, 2}) {
      assertThat(scenario.startProduce(1, batches.get(index), true).waitForResult().error())
          .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    }
    // The checkers identify a topic by its name.
    scenario.cluster.stopCheckingHistory();
    Outcome<String> deletion =
        scenario.callClient(
            callback -> new AdminRequests(scenario.client, 4).deleteTopic("orders", callback));
    assertThat(deletion.error()).isEqualTo(Errors.NONE);
    scenario.runForMillis(1000);
    scenario.cluster.createPartition("orders", List.of(1, 2, 3));
    scenario.runForMillis(1000);

    assertThat(scenario.startProduce(1, batches.getLast(), true).waitForResult().error())
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(batches)
        .extracting(batch -> scenario.startProduce(1, batch, true).waitForResult().getResult())
        .containsExactly(0L, 1L, 2L);
  }

  /** A producer's first batch is refused, and its second reaches the leader first (KAFKA-15591). */
  @Test
  void refusesSecondBatchOfNewProducerUntilFirstIsStored() {
    var scenario = new Scenario();
    List<ProducerBatch> batches = createIdempotentBatches(scenario, List.of("first", "second"));
    assertThat(scenario.startProduce(2, batches.getFirst(), false).waitForResult().error())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    scenario.crashAndFence(3);
    scenario.crashAndFence(1);
    scenario.startBrokers(1, 3);
    scenario.waitUntilConverged();
    assertThat(scenario.waitForLeader()).isEqualTo(2);

    assertThat(scenario.startProduce(2, batches.getLast(), false).waitForResult().error())
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);

    assertThat(batches)
        .allMatch(batch -> scenario.startProduce(2, batch, true).waitForResult().isSuccess());
    scenario.assertReplicasHold("first", "second");
  }

  /**
   * Commits span many segments, and every successor has to read them from a slow disk (KAFKA-5600).
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsOnlyLastCommittedOffsetWhileCoordinatorReplaysItsLog(boolean stallsReplay) {
    var scenario =
        new Scenario(
            Scenario.createBuilder()
                .setting("log.checkpoint.bytes", 4096)
                .setting("log.cache.retention.ms", 0));
    int coordinatorId =
        scenario
            .<SimulatedClient.Leader>callClient(
                callback ->
                    new OffsetRequests(scenario.client, 1).findCoordinator(GROUP_ID, callback))
            .getResult()
            .brokerId();
    long lastOffset = 200;
    for (long offset = 1; offset <= lastOffset; offset++) {
      long committedOffset = offset;
      assertThat(
              scenario
                  .<Long>callClient(
                      callback ->
                          new OffsetRequests(scenario.client, coordinatorId)
                              .commitOffset(
                                  GROUP_ID, scenario.partition, committedOffset, callback))
                  .isSuccess())
          .isTrue();
    }
    assertThat(scenario.getDisk(coordinatorId).listPaths())
        .filteredOn(path -> path.contains("segment-"))
        .hasSizeGreaterThan(3);

    if (stallsReplay) {
      // The successor needs no sync to have a current high watermark if that is durable.
      scenario.runForMillis(1000);
    }
    scenario.cluster.getBrokers().forEach(broker -> broker.getMachine().losePower());
    scenario.startStoppedNodes();
    List<Outcome<Long>> outcomes = new ArrayList<>();
    List<Outcome<Long>> coordinatorOutcomes = new ArrayList<>();
    if (stallsReplay) {
      scenario.simulator.addInvariantCheck(
          () ->
              scenario
                  .cluster
                  .getBrokers()
                  .forEach(
                      broker ->
                          broker
                              .getMachine()
                              .getDisk()
                              .setStalled(
                                  findOffsetsReplica(broker) != null
                                      && coordinatorOutcomes.isEmpty())));
    }
    for (int attempt = 0;
        attempt < 5000 && outcomes.stream().noneMatch(Outcome::isSuccess);
        attempt++) {
      for (ClusterNode broker : scenario.cluster.getBrokers()) {
        Consumer<Outcome<Long>> callback = outcomes::add;
        new OffsetRequests(scenario.client, broker.getId())
            .readCommittedOffset(
                GROUP_ID,
                scenario.partition,
                isCoordinatorInOwnImage(broker) && (!stallsReplay || hasCommittedOffsetsLog(broker))
                    ? callback.andThen(coordinatorOutcomes::add)
                    : callback);
      }
      scenario.runForMillis(1);
    }

    assertThat(coordinatorOutcomes)
        .extracting(Outcome::error)
        .containsAnyOf(Errors.COORDINATOR_LOAD_IN_PROGRESS, Errors.NOT_COORDINATOR);
    assertThat(outcomes)
        .filteredOn(Outcome::isSuccess)
        .extracting(Outcome::getResult)
        .containsOnly(lastOffset);
  }

  private static boolean isCoordinatorInOwnImage(ClusterNode broker) {
    TopicImage topic = broker.getImage().getTopic(TopicImage.OFFSETS_TOPIC_NAME);
    return topic != null
        && topic.getLeaderId(GroupRouter.computePartitionIndex(GROUP_ID, topic.getPartitionCount()))
            == broker.getId();
  }

  /** Returns whether only the replay of its log can keep {@code broker} from answering. */
  private static boolean hasCommittedOffsetsLog(ClusterNode broker) {
    Replica replica = findOffsetsReplica(broker);
    return replica != null && replica.isHighWatermarkCurrent();
  }

  private static @Nullable Replica findOffsetsReplica(ClusterNode broker) {
    TopicImage topic = broker.getImage().getTopic(TopicImage.OFFSETS_TOPIC_NAME);
    if (topic == null || !(broker.getNode() instanceof BrokerNode node)) {
      return null;
    }
    int partitionIndex = GroupRouter.computePartitionIndex(GROUP_ID, topic.getPartitionCount());
    return node.getReplicas().getReplica(new PartitionId(topic.getId(), partitionIndex));
  }

  private static List<ProducerBatch> createIdempotentBatches(
      Scenario scenario, List<String> values) {
    long producerId =
        scenario
            .<Long>callClient(callback -> scenario.client.createProducerId(4, callback))
            .getResult();
    return IntStream.range(0, values.size())
        .mapToObj(
            sequence ->
                scenario.createBatch(
                    values.get(sequence), new Observation.ProducerSequence(producerId, sequence)))
        .toList();
  }

  private static Outcome<SimulatedClient.Leader> findLeader(Scenario scenario, int brokerId) {
    return scenario.callClient(
        callback -> scenario.client.findLeader(brokerId, scenario.partition, callback));
  }
}
