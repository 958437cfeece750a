package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterBuilder;
import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.ProducerBatch;
import io.quorumlog.simulation.replica.ProducerAgreement;
import io.quorumlog.storage.PartitionLog;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Producers whose state the brokers have evicted from memory. */
class SpilledProducerTest {
  private static final int PRODUCER_COUNT = 300;

  /** More than one chunk holds. */
  private static final int SNAPSHOT_PRODUCER_COUNT = 1100;

  private Scenario scenario = new Scenario(createBuilder());

  @Test
  void newLeaderRecognizesRetriesAndAppendsPipelinedBatchesInOrder() {
    List<ProducerBatch> batches =
        IntStream.range(0, PRODUCER_COUNT).mapToObj(id -> createBatch(id, 0)).toList();
    batches.forEach(batch -> scenario.startProduce(1, batch, false).waitForResult());
    scenario.crashAndFence(1);
    int leaderId = scenario.waitForLeaderOtherThan(1);
    scenario.runForMillis(1000);

    for (int id = 0; id < PRODUCER_COUNT; id++) {
      assertThat(scenario.startProduce(leaderId, batches.get(id), true).waitForResult().getResult())
          .isEqualTo(id);
    }
    long lookupCount = scenario.getEventCount("storage.producer_lookup");
    var pipelined =
        IntStream.rangeClosed(1, 5)
            .mapToObj(sequence -> scenario.startProduce(leaderId, createBatch(0, sequence), false))
            .toList();

    assertThat(pipelined)
        .map(append -> append.waitForResult().getResult() - PRODUCER_COUNT)
        .containsExactly(0L, 1L, 2L, 3L, 4L);
    assertThat(lookupCount).isGreaterThan(PRODUCER_COUNT / 2);
    assertThat(scenario.getEventCount("storage.producer_lookup")).isGreaterThan(lookupCount);
  }

  /** With further producers, a merge meets the loss before a lookup does. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3 * PRODUCER_COUNT})
  void leaderThatLostItsProducerFilesStoresNoRetryTwice(int furtherProducerCount) {
    List<ProducerBatch> batches = produceFirstBatches(0, PRODUCER_COUNT);
    truncateProducerFiles(1);
    produceFirstBatches(PRODUCER_COUNT, furtherProducerCount);

    for (int id = 0; id < PRODUCER_COUNT; id++) {
      assertThat(produceWithRetries(batches.get(id))).isEqualTo(id);
    }
    scenario.runForMillis(20_000);
    scenario.waitForIsr(1, 2, 3);

    assertThat(scenario.getEventCount("replication.log_reset")).isPositive();
    assertThat(scenario.cluster.getLeaderId(scenario.partition)).isEqualTo(1);
    for (int id = 0; id < PRODUCER_COUNT; id++) {
      assertThat(produceWithRetries(batches.get(id))).isEqualTo(id);
    }
  }

  @Test
  void acceptsWritesAfterAllReplicasLostTheirProducerFiles() {
    produceFirstBatches(0, PRODUCER_COUNT);
    List.of(1, 2, 3).forEach(this::truncateProducerFiles);

    for (int id = 0; id < PRODUCER_COUNT; id++) {
      assertThat(produceWithRetries(createBatch(id, 1))).isEqualTo(PRODUCER_COUNT + id);
    }
    scenario.runForMillis(20_000);
    scenario.waitForIsr(1, 2, 3);
  }

  @Test
  void leaderAloneInItsIsrRebuildsLostProducers() {
    List<ProducerBatch> batches = produceFirstBatches(0, PRODUCER_COUNT);
    List.of(2, 3).forEach(scenario::crashAndFence);
    scenario.waitForIsr(1);
    truncateProducerFiles(1);
    var store = scenario.cluster.getBroker(1).findBrokerNode().getLogStore();
    store.openLog(scenario.partitionId).checkSequenceOnDisk(0, (short) 0, 0, 0, _ -> {});
    scenario.runForMillis(10_000);

    scenario.startBrokers(2, 3);
    scenario.waitForIsr(1, 2, 3);

    assertThat(scenario.cluster.getLeaderId(scenario.partition)).isEqualTo(1);
    for (int id = 0; id < PRODUCER_COUNT; id++) {
      assertThat(produceWithRetries(batches.get(id))).isEqualTo(id);
    }
  }

  /** After a rebuild, about a third of the seeds store the retry again. */
  @Test
  void leaderAloneInItsIsrRecognizesRetryOfDeletedBatchAfterLosingProducers() {
    for (int seed = 1; seed <= 20; seed++) {
      scenario = new Scenario(createBuilder().build(new Simulator(seed)));
      checkRetryOfDeletedBatchAfterLosingProducers();
    }
  }

  @Test
  void leaderAloneInItsIsrRebuildsProducersForEmptyFollowers() {
    loseProducersOfDeletedBatches();
    assertThat(scenario.getEventCount("storage.producers_rebuilt")).isZero();
    List.of(2, 3).forEach(brokerId -> scenario.getDisk(brokerId).wipe());

    scenario.startBrokers(2, 3);
    scenario.waitForIsr(1, 2, 3);

    assertThat(produceWithRetries(createBatch(PRODUCER_COUNT, 0))).isEqualTo(PRODUCER_COUNT);
  }

  @Test
  void leaderAloneInItsIsrWaitsForElrMemberAlthoughLaggingFollowerReturnsFirst() {
    scenario.crashAndFence(3);
    scenario.waitForIsr(1, 2);
    List<ProducerBatch> batches = loseProducersOfDeletedBatches(List.of(2));
    scenario.startBrokers(3);
    scenario.runForMillis(10_000);

    scenario.startBrokers(2);
    scenario.waitForIsr(1, 2, 3);

    assertThat(scenario.getEventCount("storage.producers_rebuilt")).isZero();
    for (int id = 0; id < PRODUCER_COUNT; id++) {
      assertThat(produceWithRetries(batches.get(id))).isEqualTo(id);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderAloneInItsIsrRebuildsProducersForLaggingFollowerIfElrMemberIsLost(boolean isEmptied) {
    scenario.crashAndFence(3);
    scenario.waitForIsr(1, 2);
    loseProducersOfDeletedBatches(List.of(2));
    scenario.startBrokers(3);

    if (isEmptied) {
      scenario.getDisk(2).wipe();
      scenario.startBrokers(2);
    } else {
      new RecoveryScenario(scenario).confirmStoppedAndUnregister(2);
    }

    scenario.cluster.waitUntil("broker 3 is in sync", () -> scenario.getState().isInSync(3));
    assertThat(produceWithRetries(createBatch(PRODUCER_COUNT, 0))).isEqualTo(PRODUCER_COUNT);
  }

  @Test
  void leaderAloneInItsIsrRebuildsProducersForReassignmentThatRemovesElrMember() {
    scenario.crashAndFence(3);
    scenario.waitForIsr(1, 2);
    loseProducersOfDeletedBatches(List.of(2));
    scenario.startBrokers(3);
    scenario.runForMillis(5000);

    new AdminRequests(scenario.client, 1)
        .reassignPartition(scenario.partition, List.of(1, 3, 4), _ -> {});

    scenario.waitForIsr(1, 3, 4);
    assertThat(produceWithRetries(createBatch(PRODUCER_COUNT, 0))).isEqualTo(PRODUCER_COUNT);
  }

  @Test
  void leaderAloneInItsIsrRebuildsProducersIfElrMemberHasLostItsProducersToo() {
    scenario.crashAndFence(3);
    scenario.waitForIsr(1, 2);
    loseProducersOfDeletedBatches(List.of(2));
    truncateProducerFiles(2);

    scenario.startBrokers(2, 3);
    scenario.runForMillis(20_000);

    scenario.waitForIsr(1, 2, 3);
    assertThat(produceWithRetries(createBatch(PRODUCER_COUNT, 0))).isEqualTo(PRODUCER_COUNT);
  }

  @Test
  void leaderAloneInItsIsrRebuildsProducersForWrites() {
    loseProducersOfDeletedBatches();

    lowerMinIsr();

    assertThat(produceWithRetries(createBatch(PRODUCER_COUNT, 0))).isEqualTo(PRODUCER_COUNT);
  }

  @Test
  @ExpectedToFail("no reachable replica knows the batch, which looks like a producer's first")
  void soleWritableReplicaRecognizesRetriesOfDeletedBatchesAfterLosingProducers() {
    for (int seed = 1; seed <= 20; seed++) {
      scenario = new Scenario(createBuilder().seed(seed));
      List<ProducerBatch> batches = loseProducersOfDeletedBatches();

      lowerMinIsr();

      for (int id = 0; id < PRODUCER_COUNT; id++) {
        assertThat(produceWithRetries(batches.get(id))).isEqualTo(id);
      }
    }
  }

  private void lowerMinIsr() {
    new RecoveryScenario(scenario).configureTopic("min.insync.replicas", "1");
  }

  private void checkRetryOfDeletedBatchAfterLosingProducers() {
    List<ProducerBatch> batches = loseProducersOfDeletedBatches();
    scenario.startBrokers(2, 3);
    scenario.waitForIsr(1, 2, 3);

    assertThat(produceWithRetries(batches.getFirst())).isZero();
  }

  private List<ProducerBatch> loseProducersOfDeletedBatches() {
    return loseProducersOfDeletedBatches(List.of(2, 3));
  }

  /** Leaves broker 1 alone in the ISR, by a crash of {@code followerIds}. */
  private List<ProducerBatch> loseProducersOfDeletedBatches(List<Integer> followerIds) {
    List<ProducerBatch> batches = produceFirstBatches(0, PRODUCER_COUNT);
    scenario.client.deleteRecords(1, scenario.partition, PRODUCER_COUNT, _ -> {});
    scenario.runForMillis(1000);
    followerIds.forEach(scenario::crashAndFence);
    scenario.waitForIsr(1);
    truncateProducerFiles(1);
    getPartitionLog(1).checkSequenceOnDisk(0, (short) 0, 0, 0, _ -> {});
    scenario.runForMillis(10_000);
    return batches;
  }

  @Test
  void replicaThatFindsItsLossWithoutLeaderCopiesProducersFromTheNextOne() {
    List<ProducerBatch> batches = produceFirstBatches(0, PRODUCER_COUNT);
    truncateProducerFiles(1);
    new RecoveryScenario(scenario).crashAndForget(1);
    List.of(2, 3).forEach(scenario::crashAndFence);
    scenario.startBrokers(1);
    scenario.runForMillis(1000);
    var log =
        scenario.cluster.getBroker(1).findBrokerNode().getLogStore().openLog(scenario.partitionId);
    log.checkSequenceOnDisk(0, (short) 0, 0, 0, _ -> {});
    scenario.runForMillis(5000);
    assertThat(log.hasLostProducers()).isTrue();

    scenario.startBrokers(2, 3);
    scenario.waitForIsr(1, 2, 3);
    scenario.runForMillis(20_000);

    assertThat(scenario.cluster.getLeaderId(scenario.partition)).isEqualTo(1);
    assertThat(scenario.getEventCount("storage.producers_rebuilt")).isZero();
    for (int id = 0; id < PRODUCER_COUNT; id++) {
      assertThat(produceWithRetries(batches.get(id))).isEqualTo(id);
    }
  }

  @Test
  void replicaThatCrashesDuringSnapshotJoinsIsrWithAllProducers() {
    List<ProducerBatch> batches = produceFirstBatches(0, SNAPSHOT_PRODUCER_COUNT);
    interruptSnapshotToSecondBroker();
    List.of(3, 1).forEach(scenario::crashAndFence);

    scenario.startBrokers(2);
    scenario.assertStaysLeaderless();
    assertThat(getPartitionLog(2).needsSnapshot()).isTrue();
    scenario.simulator.addInvariantCheck(
        () ->
            assertThat(scenario.getState().isInSync(2) && getPartitionLog(2).needsSnapshot())
                .isFalse());
    scenario.startBrokers(1, 3);
    new ProducerAgreement(scenario.cluster).checkPartition(scenario.partition);

    List.of(3, 1).forEach(scenario::crashAndFence);
    assertThat(scenario.waitForLeaderOtherThan(1)).isEqualTo(2);
    scenario.startBrokers(3);
    scenario.waitForIsr(2, 3);
    for (int id = 0; id < SNAPSHOT_PRODUCER_COUNT; id += 50) {
      assertThat(produceWithRetries(batches.get(id))).isEqualTo(id);
    }
  }

  @Test
  void uncleanLeaderWithIncompleteSnapshotRebuildsItsProducers() {
    produceFirstBatches(0, SNAPSHOT_PRODUCER_COUNT);
    interruptSnapshotToSecondBroker();
    List.of(3, 1).forEach(scenario::crashAndFence);
    List.of(3, 1).forEach(brokerId -> scenario.getDisk(brokerId).wipe());
    scenario.startBrokers(1, 2, 3);
    scenario.assertStaysLeaderless();

    new AdminRequests(scenario.client, 2).confirmReplacedProcesses(scenario.cluster.getImage());
    scenario.runForMillis(200);
    scenario.electUncleanLeaders(2);

    assertThat(scenario.waitForLeader()).isEqualTo(2);
    assertThat(produceWithRetries(createBatch(SNAPSHOT_PRODUCER_COUNT, 0)))
        .isEqualTo(SNAPSHOT_PRODUCER_COUNT);
    assertThat(scenario.getEventCount("storage.producers_rebuilt")).isOne();
    new ProducerAgreement(scenario.cluster).checkPartition(scenario.partition);
  }

  /**
   * Deletes all records, so that only the snapshot distinguishes broker 2's log from the others.
   */
  private void interruptSnapshotToSecondBroker() {
    scenario.client.deleteRecords(1, scenario.partition, SNAPSHOT_PRODUCER_COUNT, _ -> {});
    scenario.cluster.waitUntil(
        "the records are deleted", () -> scenario.getLog(3).getStartOffset() > 0);
    scenario.crashAndFence(2);
    scenario.getDisk(2).wipe();
    scenario.startBrokers(2);
    scenario.waitForReplica(2);
    var store = scenario.cluster.getBroker(2).findBrokerNode().getLogStore();
    scenario.cluster.waitUntil("the snapshot has started", getPartitionLog(2)::needsSnapshot);
    scenario.cutLink(1, 2);
    scenario.network.resetConnections(scenario.getMachine(1), scenario.getMachine(2));
    long position = store.getAppendedPosition();
    scenario.cluster.waitUntil("its start is synced", () -> store.getSyncedPosition() >= position);
    scenario.getMachine(2).crash();
    scenario.network.heal();
  }

  private PartitionLog getPartitionLog(int brokerId) {
    return (PartitionLog) scenario.getLog(brokerId);
  }

  private static ClusterBuilder createBuilder() {
    return Scenario.createBuilder()
        .voterCount(3)
        .setting("log.cache.bytes", 2048)
        .setting("leader.failback.delay.ms", 1000);
  }

  private List<ProducerBatch> produceFirstBatches(int firstProducerId, int producerCount) {
    List<ProducerBatch> batches =
        IntStream.range(firstProducerId, firstProducerId + producerCount)
            .mapToObj(id -> createBatch(id, 0))
            .toList();
    batches.forEach(this::produceWithRetries);
    return batches;
  }

  private long produceWithRetries(ProducerBatch batch) {
    for (int attempt = 0; attempt < 100; attempt++) {
      int leaderId = scenario.cluster.getLeaderId(scenario.partition);
      if (leaderId > 0) {
        var outcome = scenario.startProduce(leaderId, batch, true).waitForResult();
        if (outcome.isSuccess()) {
          return outcome.getResult();
        }
      }
      scenario.runForMillis(100);
    }
    throw new AssertionError("100 attempts failed for " + batch);
  }

  private void truncateProducerFiles(int brokerId) {
    scenario.runForMillis(1000);
    var disk = scenario.getDisk(brokerId);
    assertThat(disk.listPaths())
        .filteredOn(path -> path.contains("records/producers-"))
        .isNotEmpty()
        .allSatisfy(path -> disk.truncateFile(path, 0));
  }

  private ProducerBatch createBatch(int producerId, int sequence) {
    return scenario.createBatch(
        "value-%d-%d".formatted(producerId, sequence),
        new Observation.ProducerSequence(producerId, sequence));
  }
}
