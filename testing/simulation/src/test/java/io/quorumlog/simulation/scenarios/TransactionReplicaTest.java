package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.coordinator.state.ProducerIdentity;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.CommittedReader;
import io.quorumlog.simulation.client.OffsetRequests;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient;
import io.quorumlog.simulation.client.TransactionRequests;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.ReadableLog;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every replica gives a {@code read_committed} consumer the same records, however it got them. */
class TransactionReplicaTest {
  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder()
              .voterCount(3)
              .setting("log.retention.check.interval.ms", 200)
              .setting("log.checkpoint.interval.ms", 200)
              .setting("log.scrub.interval.ms", 3000)
              .setting("log.index.interval.bytes", 64)
              .setting("log.cache.retention.ms", 0));
  private final SimulatedClient client =
      scenario.cluster.createUncheckedClient(Duration.ofSeconds(3));

  @BeforeEach
  void stopCheckingHistory() {
    scenario.cluster.stopCheckingHistory();
  }

  @Test
  void waitingCachedAndDiskReadsListTheSameAbortedTransaction() {
    var producer = new Producer("a");
    producer.writeValue("aborted");
    Pending<Outcome<FetchResponseData>> waiting = startFetch(2000);
    scenario.runForMillis(500);
    assertThat(waiting.isDone()).isFalse();
    producer.endTransaction(false);

    FetchResponseData.PartitionData expected = waitForPartition(waiting);
    assertThat(expected.lastStableOffset()).isEqualTo(2);
    assertThat(expected.abortedTransactions())
        .singleElement()
        .matches(aborted -> aborted.firstOffset() == 0);
    assertThat(waitForPartition(startFetch(0))).isEqualTo(expected);
    scenario.runForMillis(2000);
    List.of(1, 2, 3).forEach(scenario::crashAndFence);
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    assertThat(waitForPartition(startFetch(0))).isEqualTo(expected);
  }

  @Test
  void listsNoOffsetAtOrAboveAnOpenTransaction() {
    var producer = new Producer("a");
    producer.writeValue("open");

    assertThat(listOffset(-1, IsolationLevel.READ_UNCOMMITTED)).isEqualTo(1);
    assertThat(listOffset(-1, IsolationLevel.READ_COMMITTED)).isZero();
    assertThat(listOffset(0, IsolationLevel.READ_UNCOMMITTED)).isZero();
    assertThat(listOffset(0, IsolationLevel.READ_COMMITTED)).isEqualTo(-1);
    producer.endTransaction(true);
    assertThat(listOffset(-1, IsolationLevel.READ_COMMITTED)).isEqualTo(2);
    assertThat(listOffset(0, IsolationLevel.READ_COMMITTED)).isZero();
  }

  @Test
  void recompressedBatchStaysInItsTransaction() {
    changeTopic("compression.type", "zstd");
    var producer = new Producer("a");
    producer.writeValue("aborted");
    producer.endTransaction(false);

    assertThat(readCommittedValues()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replicaThatHasMissedCompactedMarkerLeadsWithItsOutcome(boolean isCommit) {
    enableCompaction();
    var producer = new Producer("a");
    producer.writeValue("first");
    scenario.crashAndFence(3);
    producer.endTransaction(isCommit);
    producer.writeValue("second");
    producer.endTransaction(true);
    scenario.cluster.waitUntil(
        "the markers are compacted",
        () -> ((PartitionLog) scenario.getLog(1)).getCompactedOffset() == 4);

    scenario.startBrokers(3);
    scenario.waitUntilConverged();
    moveReplicas(3, 4, 5);

    List<String> expected = isCommit ? List.of("first", "second") : List.of("second");
    assertThat(readCommittedValues()).isEqualTo(expected);
    scenario.runForMillis(5000);
    assertThat(scenario.getLog(3).listAbortedTransactions(0, 4)).isEmpty();
    assertThat(readCommittedValues()).isEqualTo(expected);
  }

  @Test
  void movedPartitionKnowsTransactionsWhoseFirstRecordsAreDeleted() {
    var aborted = new Producer("a");
    var open = new Producer("b");
    aborted.writeValue("deleted-1");
    open.writeValue("deleted-2");
    aborted.writeValue("aborted");
    open.writeValue("committed");
    aborted.endTransaction(false);
    this.<DeleteRecordsResponseData>repeatUntilSuccess(
        callback -> client.deleteRecords(1, scenario.partition, 2, callback));

    moveReplicas(4, 5);
    assertThat(listOffset(-1, IsolationLevel.READ_COMMITTED)).isEqualTo(2);
    open.endTransaction(true);
    assertThat(readCommittedValues()).containsExactly("committed");
  }

  @Test
  void damagedReplicasRepairEachOtherAndHideAbortedRecords() {
    var producer = new Producer("a");
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      producer.writeValue("value-" + index);
      producer.endTransaction(index % 2 == 0);
      if (index % 2 == 0) {
        expected.add("value-" + index);
      }
      scenario.runForMillis(1000);
    }
    List.of(1, 2, 3).forEach(scenario::crashAndFence);
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      corruptValue(brokerId, "value-" + brokerId);
    }
    scenario.startStoppedNodes();
    scenario.cluster.waitUntil(
        "a range is repaired", () -> scenario.getEventCount("storage.range_patched") > 0);
    scenario.waitUntilConverged();

    assertThat(readCommittedValues()).isEqualTo(expected);
  }

  @Test
  void laterCommitExcludesTransactionWhoseAbortMarkerAnElectionHasLost() {
    var producer = new Producer("a");
    abortTransactionWithoutBroker3(producer);
    producer.writeValue("lost");
    electBroker3Uncleanly();

    producer.endTransaction(true);

    assertThat(readCommittedValues()).isEmpty();
    producer.writeValue("committed");
    producer.endTransaction(true);
    assertThat(readCommittedValues()).containsExactly("committed");
  }

  @Test
  void laterCommitOfOriginalProtocolExcludesTransactionWhoseAbortMarkerAnElectionHasLost() {
    var producer = new Producer("a", /* usesVersion2= */ false);
    abortTransactionWithoutBroker3(producer);
    // A new coordinator would repeat the abort marker until the next transaction has begun.
    producer.addPartition();
    electBroker3Uncleanly();

    producer.writeValue("committed");
    producer.endTransaction(true);

    assertThat(readCommittedValues()).containsExactly("committed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitOfOriginalProtocolWhoseBatchesAreLostExcludesAbortedTransaction(boolean restarts) {
    var producer = new Producer("a", /* usesVersion2= */ false);
    producer.commitTransactionElsewhere();
    abortTransactionWithoutBroker3(producer);
    commitLostTransaction(restarts ? new Producer("a", /* usesVersion2= */ false) : producer);
  }

  @Test
  void commitOfRestartedProducerWhoseBatchesAreLostExcludesItsFirstTransaction() {
    abortTransactionWithoutBroker3(new Producer("a", /* usesVersion2= */ false));
    commitLostTransaction(new Producer("a", /* usesVersion2= */ false));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void ongoingTransactionSurvivesUncleanElection(boolean usesVersion2, boolean writesAgain) {
    changeTopic("min.insync.replicas", "1");
    moveReplicas(1, 3);
    var producer = new Producer("a", usesVersion2);
    producer.writeValue("first");
    producer.endTransaction(true);
    producer.commitTransactionElsewhere();
    producer.writeValue("before");
    new RecoveryScenario(scenario).crashAndForget(3);
    var other = new Producer("b");
    other.writeValue("lost");
    electBroker3Uncleanly();

    if (writesAgain) {
      producer.writeValue("after");
    }
    producer.endTransaction(true);

    assertThat(readCommittedValues())
        .isEqualTo(List.of("first", "before", "after").subList(0, writesAgain ? 3 : 2));
  }

  /** Flink's resumed producer has negotiated no protocol version. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumedCommitOfVersion2SurvivesUncleanElection(boolean hasEarlierMarker) {
    changeTopic("min.insync.replicas", "1");
    moveReplicas(1, 3);
    var producer = new Producer("a");
    if (hasEarlierMarker) {
      producer.writeValue("aborted");
      producer.endTransaction(false);
    }
    producer.commitTransactionElsewhere();
    producer.writeValue("precommitted");
    new RecoveryScenario(scenario).crashAndForget(3);
    electBroker3Uncleanly();

    var resumed = new TransactionRequests(client, "a", /* usesVersion2= */ false);
    this.<ProducerIdentity>repeatUntilSuccess(
        callback ->
            resumed.endTransaction(producer.getCoordinatorId(), producer.identity, true, callback));
    scenario.runForMillis(1000);

    assertThat(readCommittedValues()).containsExactly("precommitted");
  }

  @Test
  void groupReadsStableOffsetAfterElectionHasLostAbortMarker() {
    Producer producer = loseAbortMarkerOfOffset();

    var successor = new Producer(producer.requests.transactionalId());

    assertThat(successor.readStableOffset()).isEqualTo(-1);
  }

  @Test
  void offsetResetReplacesPendingOffsetWhoseMarkerAnElectionHasLost() {
    Producer producer = loseAbortMarkerOfOffset();

    this.<Long>repeatUntilSuccess(
        callback ->
            new OffsetRequests(client, 3).commitOffset("group", scenario.partition, 0, callback));

    assertThat(producer.readStableOffset()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonedTransactionThatItsCoordinatorHasLostIsAborted(boolean usesVersion2) {
    moveReplicas(4, 5);
    var first = new Producer("b", usesVersion2);
    moveOffsetsPartition("b", List.of(1, 2, 3));
    moveOffsetsPartition("group", List.of(4, 5));
    first.writeValue("first");
    first.endTransaction(true);
    scenario.runForMillis(1000);
    scenario.crashAndFence(3);
    var lost = new Producer("b", usesVersion2);
    lost.writeValue("abandoned");
    lost.sendOffset();
    electBroker3ForOffsetsPartition("b");

    var successor = new Producer("b", usesVersion2);
    successor.writeValue("committed");
    successor.endTransaction(true);

    assertThat(readCommittedValues()).containsExactly("first", "committed");
    assertThat(successor.readStableOffset()).isEqualTo(-1);
  }

  @Test
  void openTransactionOfAnotherCoordinatorSurvivesUncleanElectionOfOffsetsPartition() {
    moveReplicas(4, 5);
    var producer = new Producer("a");
    assertThat(getOffsetsPartition("b"))
        .isNotIn(getOffsetsPartition("a"), getOffsetsPartition("group"));
    moveOffsetsPartition("a", List.of(4, 5));
    moveOffsetsPartition("group", List.of(4, 5));
    moveOffsetsPartition("b", List.of(1, 2, 3));
    producer.writeValue("committed");
    producer.sendOffset();
    scenario.crashAndFence(3);
    electBroker3ForOffsetsPartition("b");

    producer.endTransaction(true);

    assertThat(readCommittedValues()).containsExactly("committed");
    assertThat(producer.readStableOffset()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transactionCommitsAfterElectionThatLostNothingOfItsCoordinator(boolean usesVersion2) {
    Producer producer = createProducerOnBroker3(usesVersion2);
    producer.writeValue("committed");
    producer.sendOffset();
    stopBroker3AfterCommit();
    electBroker3ForOffsetsPartition("b");

    producer.endTransaction(true);

    assertThat(readCommittedValues()).containsExactly("first", "committed");
    assertThat(producer.readStableOffset()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedCommitSucceedsAfterElectionThatLostNothing(boolean usesVersion2) {
    Producer producer = createProducerOnBroker3(usesVersion2);
    producer.writeValue("committed");
    producer.sendOffset();
    stopBroker3AfterCommit();
    electBroker3ForOffsetsPartition("b");

    assertThat(producer.sendCommit()).isEqualTo(Errors.NONE);
    scenario.runForMillis(1000);

    assertThat(producer.sendCommit()).as("a retry after a lost response").isEqualTo(Errors.NONE);
    // A Java producer that has learned of version 2 meanwhile asks for this within its commit.
    ProducerIdentity next =
        repeatUntilSuccess(
            callback -> producer.requests.initProducer(3, producer.identity, 600_000, callback));
    Outcome<Boolean> nextTransaction =
        scenario.callClient(callback -> producer.requests.addGroup(3, next, "group", callback));
    assertThat(nextTransaction.error()).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(readCommittedValues()).containsExactly("first", "committed");
    assertThat(producer.readStableOffset()).isEqualTo(1);
  }

  /** Flink's resumed producer has not negotiated the protocol version. */
  @Test
  void resumedProducerCommitsTransactionOfVersion2AfterElectionThatLostNothing() {
    Producer producer = createProducerOnBroker3(/* usesVersion2= */ true);
    producer.commitTransactionElsewhere();
    producer.writeValue("committed");
    stopBroker3AfterCommit();
    electBroker3ForOffsetsPartition("b");

    this.<ProducerIdentity>repeatUntilSuccess(
        callback ->
            new TransactionRequests(client, "b", /* usesVersion2= */ false)
                .endTransaction(3, producer.identity, true, callback));

    scenario.runForMillis(1000);
    assertThat(readCommittedValues()).containsExactly("first", "committed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitOfTransactionThatItsCoordinatorHasLostIsFenced(boolean isFirstCommitted) {
    Producer producer = createProducerOnBroker3(/* usesVersion2= */ false);
    producer.writeValue("ended");
    stopBroker3AfterCommit();
    producer.endTransaction(isFirstCommitted);
    producer.writeValue("unknown");
    electBroker3ForOffsetsPartition("b");

    assertThat(producer.sendCommit()).isEqualTo(Errors.PRODUCER_FENCED);

    scenario.runForMillis(1000);
    assertThat(readCommittedValues())
        .isEqualTo(List.of("first", "ended").subList(0, isFirstCommitted ? 2 : 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitOfInstanceWhoseSuccessorItsCoordinatorHasLostIsFenced(boolean usesVersion2) {
    Producer producer = createProducerOnBroker3(usesVersion2);
    producer.writeValue("aborted");
    stopBroker3AfterCommit();
    var successor = new Producer("b", usesVersion2);
    assertThat(successor.identity.epoch()).isGreaterThan(producer.identity.epoch());
    electBroker3ForOffsetsPartition("b");

    assertThat(producer.sendCommit()).isEqualTo(Errors.PRODUCER_FENCED);
  }

  @Test
  void repeatedCommitOfVersion2SucceedsAfterItsCoordinatorHasLostTheOutcome() {
    Producer producer = createProducerOnBroker3(/* usesVersion2= */ true);
    producer.writeValue("committed");
    stopBroker3AfterCommit();
    assertThat(producer.sendCommit()).isEqualTo(Errors.NONE);
    electBroker3ForOffsetsPartition("b");

    assertThat(producer.sendCommit()).isEqualTo(Errors.NONE);

    assertThat(readCommittedValues()).containsExactly("first", "committed");
  }

  /** The lost participant asks the coordinators after the commit, or before it if that is late. */
  @ParameterizedTest
  @CsvSource({
    "false, false, false",
    "false, false, true",
    "false, true, false",
    "true, false, false",
    "true, true, false",
    "true, true, true"
  })
  void transactionWhoseParticipantItsCoordinatorHasLostDoesNotCommitInPart(
      boolean usesVersion2, boolean losesPartition, boolean isCommitLate) {
    Producer producer = createProducerOnBroker3(usesVersion2);
    List<Runnable> steps = List.of(() -> producer.writeValue("aborted"), producer::sendOffset);
    steps.get(losesPartition ? 1 : 0).run();
    stopBroker3AfterCommit();
    steps.get(losesPartition ? 0 : 1).run();
    loseBrokers1And2();
    startOffsetsPartitionMove("b", List.of(3, 4));
    scenario.runForMillis(isCommitLate ? 10_000 : 0);

    assertThat(producer.sendCommit()).isEqualTo(Errors.PRODUCER_FENCED);

    scenario.runForMillis(10_000);
    assertThat(readCommittedValues()).containsExactly("first");
    assertThat(producer.readStableOffset()).isEqualTo(-1);
  }

  @Test
  @ExpectedToFail("no surviving replica differs from one after an election that has lost nothing")
  void commitOfTransactionThatItsCoordinatorAndAllItsPartitionsHaveLostIsFenced() {
    Producer producer = createProducerOnBroker3(/* usesVersion2= */ false);
    changeTopic("min.insync.replicas", "1");
    moveReplicas(1, 2, 3);
    producer.writeValue("aborted");
    stopBroker3AfterCommit();
    producer.endTransaction(false);
    producer.writeValue("lost");
    electBroker3ForOffsetsPartition("b");

    assertThat(producer.sendCommit()).isEqualTo(Errors.PRODUCER_FENCED);
  }

  @Test
  void forcedAbortIsRefusedWhileACoordinatorHasTheTransactionOrIsUnavailable() {
    var producer = new Producer("a");
    moveOffsetsPartition("a", List.of(5));
    producer.writeValue("committed");
    assertThat(producer.forceAbort()).isEqualTo(Errors.CONCURRENT_TRANSACTIONS);
    scenario.crashAndFence(5);
    assertThat(producer.forceAbort()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();

    producer.endTransaction(true);

    assertThat(readCommittedValues()).containsExactly("committed");
  }

  @Test
  void forcedAbortEndsTransactionWhoseMarkerAnElectionHasLost() {
    var producer = new Producer("a", /* usesVersion2= */ false);
    abortTransactionWithoutBroker3(producer);
    // The coordinator completes the transaction.
    scenario.runForMillis(1000);
    electBroker3Uncleanly();

    assertThat(producer.forceAbort()).isEqualTo(Errors.NONE);

    assertThat(readCommittedValues()).isEmpty();
  }

  /**
   * Returns a producer that has committed one record. Its coordinator has replicas on brokers 1 to
   * 3, and its participants on brokers 4 and 5.
   */
  private Producer createProducerOnBroker3(boolean usesVersion2) {
    moveReplicas(4, 5);
    var producer = new Producer("b", usesVersion2);
    moveOffsetsPartition("b", List.of(1, 2, 3));
    moveOffsetsPartition("group", List.of(4, 5));
    producer.writeValue("first");
    producer.endTransaction(true);
    return producer;
  }

  private void stopBroker3AfterCommit() {
    scenario.runForMillis(1000);
    scenario.crashAndFence(3);
  }

  /** Broker 3 must be stopped. Brokers 1 and 2 lose their replicas. */
  private void electBroker3ForOffsetsPartition(String key) {
    loseBrokers1And2();
    moveOffsetsPartition(key, List.of(3, 4));
    assertThat(scenario.cluster.getCoordinatorId(key)).isEqualTo(3);
  }

  private void loseBrokers1And2() {
    scenario.runForMillis(5000);
    List.of(1, 2).forEach(scenario::crashAndFence);
    scenario.startBrokers(3);
    scenario.runForMillis(5000);
    List.of(1, 2).forEach(new RecoveryScenario(scenario)::confirmStoppedAndUnregister);
    scenario.electUncleanLeaders();
  }

  /** Elects broker 3, which has an aborted transaction's offset but not its marker. */
  private Producer loseAbortMarkerOfOffset() {
    var producer = new Producer("b");
    assertThat(getOffsetsPartition("b")).isNotEqualTo(getOffsetsPartition("group"));
    moveOffsetsPartition("b", List.of(4, 5));
    moveOffsetsPartition("group", List.of(1, 2, 3));
    producer.sendOffset();
    var recovery = new RecoveryScenario(scenario);
    recovery.crashAndForget(3);
    producer.endTransaction(false);
    assertThat(producer.readStableOffset()).isEqualTo(-1);
    electBroker3ForOffsetsPartition("group");
    return producer;
  }

  private TopicPartition getOffsetsPartition(String key) {
    TopicImage topic =
        Objects.requireNonNull(scenario.cluster.getImage().getTopic(TopicImage.OFFSETS_TOPIC_NAME));
    return new TopicPartition(
        TopicImage.OFFSETS_TOPIC_NAME,
        GroupRouter.computePartitionIndex(key, topic.getPartitionCount()));
  }

  private void moveOffsetsPartition(String key, List<Integer> brokerIds) {
    startOffsetsPartitionMove(key, brokerIds);
    scenario.runForMillis(3000);
  }

  private void startOffsetsPartitionMove(String key, List<Integer> brokerIds) {
    this.<AlterPartitionReassignmentsResponseData>repeatUntilSuccess(
        callback ->
            new AdminRequests(client, 4)
                .reassignPartition(getOffsetsPartition(key), brokerIds, callback));
  }

  private void commitLostTransaction(Producer producer) {
    producer.writeValue("lost");
    electBroker3Uncleanly();

    producer.endTransaction(true);

    assertThat(readCommittedValues()).isEmpty();
  }

  /** Leaves broker 3 with the transaction's record but not its marker, and the ISR as broker 1. */
  private void abortTransactionWithoutBroker3(Producer producer) {
    changeTopic("min.insync.replicas", "1");
    moveReplicas(1, 3);
    producer.writeValue("aborted");
    new RecoveryScenario(scenario).crashAndForget(3);
    producer.endTransaction(false);
  }

  private void electBroker3Uncleanly() {
    scenario.crashAndFence(1);
    scenario.startBrokers(3);
    scenario.runForMillis(5000);
    new RecoveryScenario(scenario).confirmStoppedAndUnregister(1);
    scenario.electUncleanLeaders();
    assertThat(scenario.waitForLeader()).isEqualTo(3);
  }

  private void enableCompaction() {
    changeTopic("cleanup.policy", "compact");
    changeTopic("segment.ms", "1");
    changeTopic("min.cleanable.dirty.ratio", "0");
    changeTopic("delete.retention.ms", "0");
  }

  private void changeTopic(String key, String value) {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, scenario.partition.topic());
    this.<IncrementalAlterConfigsResponseData>repeatUntilSuccess(
        callback -> new AdminRequests(client, 4).changeConfig(topic, key, value, callback));
    scenario.runForMillis(100);
  }

  /** The first of {@code brokerIds} leads afterwards. */
  private void moveReplicas(Integer... brokerIds) {
    this.<AlterPartitionReassignmentsResponseData>repeatUntilSuccess(
        callback ->
            new AdminRequests(client, 4)
                .reassignPartition(scenario.partition, List.of(brokerIds), callback));
    scenario.waitForIsr(Arrays.stream(brokerIds).mapToInt(Integer::intValue).toArray());
    scenario.electLeaders(4, ElectionType.PREFERRED);
    scenario.waitUntilConverged();
    assertThat(scenario.waitForLeader()).isEqualTo(brokerIds[0]);
  }

  private void corruptValue(int brokerId, String value) {
    SimulatedDisk disk = scenario.getDisk(brokerId);
    for (String path : disk.listPaths()) {
      int position =
          new String(disk.readDurableBytes(path), StandardCharsets.ISO_8859_1).indexOf(value);
      if (path.contains("records/segment-") && position >= 0) {
        disk.flipBit(path, position);
      }
    }
  }

  private List<String> readCommittedValues() {
    ReadableLog log = scenario.getLog(scenario.waitForLeader());
    var reader = new CommittedReader(client, scenario.partition, 300, log.getStartOffset());
    while (reader.getNextOffset() < log.getEndOffset()) {
      assertThat(log.getStableOffset()).isEqualTo(log.getEndOffset());
      this.<FetchResponseData.PartitionData>repeatUntilSuccess(
          callback -> reader.fetchValues(scenario.waitForLeader(), "", callback));
    }
    return reader.getValues();
  }

  private Pending<Outcome<FetchResponseData>> startFetch(int maxWaitMillis) {
    var request =
        new FetchRequestData()
            .setIsolationLevel(IsolationLevel.READ_COMMITTED.id())
            .setMaxWaitMs(maxWaitMillis)
            .setMinBytes(1)
            .setTopics(
                List.of(
                    new FetchRequestData.FetchTopic()
                        .setTopic(scenario.partition.topic())
                        .setPartitions(
                            List.of(
                                new FetchRequestData.FetchPartition()
                                    .setPartitionMaxBytes(1 << 20)))));
    int leaderId = scenario.waitForLeader();
    return scenario.startOperation(
        callback -> client.sendRequest(leaderId, request, 12, FetchResponseData.class, callback));
  }

  private static FetchResponseData.PartitionData waitForPartition(
      Pending<Outcome<FetchResponseData>> fetch) {
    return fetch.waitForResult().getResult().responses().getFirst().partitions().getFirst();
  }

  private long listOffset(long timestampMillis, IsolationLevel isolationLevel) {
    var request =
        new ListOffsetsRequestData()
            .setReplicaId(-1)
            .setIsolationLevel(isolationLevel.id())
            .setTopics(
                List.of(
                    new ListOffsetsRequestData.ListOffsetsTopic()
                        .setName(scenario.partition.topic())
                        .setPartitions(
                            List.of(
                                new ListOffsetsRequestData.ListOffsetsPartition()
                                    .setTimestamp(timestampMillis)))));
    int leaderId = scenario.waitForLeader();
    var result =
        this.<ListOffsetsResponseData>repeatUntilSuccess(
                callback ->
                    client.sendRequest(
                        leaderId, request, 8, ListOffsetsResponseData.class, callback))
            .topics()
            .getFirst()
            .partitions()
            .getFirst();
    assertThat(result.errorCode()).isZero();
    return result.offset();
  }

  private <T> T repeatUntilSuccess(Consumer<Consumer<Outcome<T>>> request) {
    Outcome<T> outcome = scenario.callClient(request);
    for (int attempt = 0; attempt < 20 && !outcome.isSuccess(); attempt++) {
      scenario.runForMillis(200);
      outcome = scenario.callClient(request);
    }
    assertThat(outcome.error()).isEqualTo(Errors.NONE);
    return outcome.getResult();
  }

  /** A producer with {@code transaction.version=2}, unless it is created with the original one. */
  private final class Producer {
    private final TransactionRequests requests;
    private ProducerIdentity identity;
    private int nextSequence;

    Producer(String transactionalId) {
      this(transactionalId, /* usesVersion2= */ true);
    }

    Producer(String transactionalId, boolean usesVersion2) {
      requests = new TransactionRequests(client, transactionalId, usesVersion2);
      identity =
          repeatUntilSuccess(
              callback ->
                  requests.initProducer(
                      getCoordinatorId(), ProducerIdentity.NONE, 600_000, callback));
    }

    void addPartition() {
      TransactionReplicaTest.this.<Boolean>repeatUntilSuccess(
          callback ->
              requests.addPartition(getCoordinatorId(), identity, scenario.partition, callback));
    }

    /** Runs a transaction that has only an offset, and so leaves no marker in the partition. */
    void commitTransactionElsewhere() {
      sendOffset();
      endTransaction(true);
    }

    long readStableOffset() {
      return repeatUntilSuccess(
          callback ->
              requests.readStableOffset(
                  scenario.cluster.getCoordinatorId("group"),
                  "group",
                  scenario.partition,
                  callback));
    }

    void sendOffset() {
      if (!requests.usesVersion2()) {
        TransactionReplicaTest.this.<Boolean>repeatUntilSuccess(
            callback -> requests.addGroup(getCoordinatorId(), identity, "group", callback));
      }
      TransactionReplicaTest.this.<Boolean>repeatUntilSuccess(
          callback ->
              requests.commitOffset(
                  scenario.cluster.getCoordinatorId("group"),
                  identity,
                  "group",
                  scenario.partition,
                  1,
                  callback));
    }

    void writeValue(String value) {
      if (!requests.usesVersion2()) {
        addPartition();
      }
      TransactionReplicaTest.this.<Long>repeatUntilSuccess(
          callback ->
              requests.produceValue(
                  scenario.waitForLeader(),
                  identity,
                  scenario.partition,
                  nextSequence,
                  value,
                  callback));
      nextSequence++;
    }

    void endTransaction(boolean isCommit) {
      long producerId = identity.producerId();
      identity =
          repeatUntilSuccess(
              callback ->
                  requests.endTransaction(getCoordinatorId(), identity, isCommit, callback));
      nextSequence = requests.usesVersion2() ? 0 : nextSequence;
      scenario.cluster.waitUntil(
          "the marker is committed",
          () ->
              scenario.getLog(scenario.getState().leaderId()) instanceof PartitionLog log
                  && log.findOpenTransaction(producerId) == null
                  && log.getHighWatermark() == log.getEndOffset());
    }

    /** Repeats a commit request until its result is final, and keeps the producer's identity. */
    Errors sendCommit() {
      for (int attempt = 0; attempt < 100; attempt++) {
        Outcome<ProducerIdentity> outcome =
            scenario.callClient(
                callback -> requests.endTransaction(getCoordinatorId(), identity, true, callback));
        if (outcome.isSuccess() || outcome.error() == Errors.PRODUCER_FENCED) {
          return outcome.error();
        }
        scenario.runForMillis(20);
      }
      throw new AssertionError("the commit has no final result");
    }

    Errors forceAbort() {
      var topic =
          new WriteTxnMarkersRequestData.WritableTxnMarkerTopic()
              .setName(scenario.partition.topic())
              .setPartitionIndexes(List.of(0));
      var request =
          new WriteTxnMarkersRequestData()
              .setMarkers(
                  List.of(
                      new WriteTxnMarkersRequestData.WritableTxnMarker()
                          .setProducerId(identity.producerId())
                          .setProducerEpoch(identity.epoch())
                          .setTopics(List.of(topic))));
      SimulatedClient operator = scenario.cluster.createUncheckedClient(Duration.ofSeconds(10));
      int leaderId = scenario.waitForLeader();
      WriteTxnMarkersResponseData response =
          repeatUntilSuccess(
              callback ->
                  operator.sendRequest(
                      leaderId, request, 1, WriteTxnMarkersResponseData.class, callback));
      return Errors.forCode(
          response.markers().getFirst().topics().getFirst().partitions().getFirst().errorCode());
    }

    private int getCoordinatorId() {
      return scenario.cluster.getCoordinatorId(requests.transactionalId());
    }
  }
}
