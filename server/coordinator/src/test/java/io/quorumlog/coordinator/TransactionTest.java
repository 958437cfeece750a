package io.quorumlog.coordinator;

import static io.quorumlog.coordinator.TransactionClient.TIMEOUT_MILLIS;
import static io.quorumlog.coordinator.TransactionClient.startInstance;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.state.GroupStore;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.coordinator.state.ProducerIdentity;
import io.quorumlog.coordinator.state.StoredTransaction;
import io.quorumlog.coordinator.state.TransactionRecord;
import io.quorumlog.coordinator.state.TransactionStore;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.RecoveryState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.runtime.MemoryBudget;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The coordinator's side of transactions. Only groups get markers here, since no partition runs.
 */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class TransactionTest {
  private final CoordinatorFixture fixture =
      new CoordinatorFixture(
          1,
          Map.of(
              "offsets.retention.minutes",
              "1",
              "offsets.retention.check.interval.ms",
              "1000",
              "transactional.id.expiration.ms",
              "100000",
              "offsets.checkpoint.interval.bytes",
              "512"));
  private final GroupClient reader = new GroupClient(fixture, "group");
  private final boolean usesVersion2;
  private TransactionClient client;

  TransactionTest(boolean usesVersion2) {
    this.usesVersion2 = usesVersion2;
    client = startInstance(fixture, "transfers", usesVersion2);
    reader.requiresStable = true;
  }

  @ParameterizedTest
  @CsvSource({"true, 2", "false, 1"})
  void keepsOffsetUnstableUntilItsTransactionEnds(boolean isCommit, long expectedOffset) {
    client.commitTransaction(1);
    assertThat(client.sendOffset(2)).isEqualTo(Errors.NONE);
    assertThat(reader.fetchOffset(0).error()).isEqualTo(Errors.UNSTABLE_OFFSET_COMMIT);
    assertThat(client.member.readOffset(0)).isEqualTo(1);
    assertThat(reader.readOffset(1)).isEqualTo(-1);

    assertThat(client.endTransaction(isCommit)).isEqualTo(Errors.NONE);
    assertThat(readStableOffset()).isEqualTo(expectedOffset);
  }

  @Test
  void newInstanceAbortsAndFencesItsPredecessor() {
    client.sendOffset(5);
    TransactionClient successor = startInstance(fixture, "transfers", usesVersion2);

    assertThat(reader.readOffset(0)).isEqualTo(-1);
    assertThat(client.endTransaction(true)).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(client.endTransaction(false)).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(client.initProducer()).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(TransactionClient.waitForOffsetCommit(client.startOffsetCommit(6)))
        .isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
    successor.commitTransaction(1);
  }

  @Test
  void repeatedEpochIncrementReturnsTheSameEpoch() {
    ProducerIdentity first = client.producer;
    client.sendOffset(5);
    assertThat(client.initProducer()).isEqualTo(Errors.NONE);
    client.producer = first;
    assertThat(client.initProducer()).isEqualTo(Errors.NONE);

    assertThat(client.producer).isEqualTo(first.withNextEpoch());
    assertThat(reader.readOffset(0)).isEqualTo(-1);
  }

  @Test
  void refusesOffsetsOfMemberFromEarlierGeneration() {
    GroupClient.rebalanceGroup(client.member);
    int generation = client.member.generation;
    GroupClient.rebalanceGroup(new GroupClient(fixture, "group"), client.member);
    assertThat(client.sendOffset(5)).isEqualTo(Errors.NONE);

    client.member.generation = generation;
    assertThat(client.sendOffset(6)).isEqualTo(Errors.ILLEGAL_GENERATION);
  }

  @Test
  void refusesOffsetsOfPartitionThatMemberHasLostInItsCurrentEpoch() {
    var members =
        List.of(new ConsumerClient(fixture, "first"), new ConsumerClient(fixture, "second"));
    ConsumerClient.convergeGroup(members);

    for (ConsumerClient member : members) {
      assertThat(sendOffsetAs(member))
          .isEqualTo(
              member.getFirstPartitionIndex() == 0 ? Errors.NONE : Errors.ILLEGAL_GENERATION);
    }
  }

  @Test
  void refusesOffsetsOfRegainedPartitionUntilMemberHasReportedIt() {
    var member = new ConsumerClient(fixture, "first");
    ConsumerClient.convergeGroup(List.of(member));
    member.memberEpoch = 0;
    member.owned = PartitionSet.EMPTY;
    member.sendHeartbeat();
    assertThat(member.getFirstPartitionIndex()).isZero();
    assertThat(sendOffsetAs(member)).isEqualTo(Errors.ILLEGAL_GENERATION);

    member.sendHeartbeat();
    assertThat(sendOffsetAs(member)).isEqualTo(Errors.NONE);
    fixture.failOver();
    assertThat(sendOffsetAs(member)).isEqualTo(Errors.NONE);
  }

  @Test
  void acceptsOffsetsOfUnreportedPartitionWhosePositionMemberHasFetched() {
    fixture.clientSoftwareName = "apache-kafka-java";
    var member = new ConsumerClient(fixture, "first");
    while (member.owned.isEmpty()) {
      assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    }
    member.fetchPositions();

    assertThat(sendOffsetAs(member)).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @CsvSource({
    "true, false, 3, ILLEGAL_GENERATION",
    "true, true, 5, ILLEGAL_GENERATION",
    "false, false, 5, ILLEGAL_GENERATION",
    "false, false, 3, ILLEGAL_GENERATION",
    "true, false, -1, ILLEGAL_GENERATION",
    "true, true, -1, NONE",
    "false, false, -1, NONE"
  })
  void refusesOutdatedPositionOfPartitionThatMemberHasRegainedAndReported(
      boolean fetchesBeforeLoss, boolean fetchesAfterLoss, long interimOffset, Errors expected) {
    fixture.clientSoftwareName = "apache-kafka-java";
    var member = new ConsumerClient(fixture, "first");
    ConsumerClient.convergeGroup(List.of(member));
    if (fetchesBeforeLoss) {
      member.fetchPositions();
    }
    fixture.runForMillis(50_000); // The session expires, and the group is released.
    if (interimOffset >= 0) {
      client.commitTransaction(interimOffset);
    }
    assertThat(readStableOffset()).isEqualTo(interimOffset);
    member.memberEpoch = 0;
    member.owned = PartitionSet.EMPTY;
    ConsumerClient.convergeGroup(List.of(member));
    if (fetchesAfterLoss) {
      member.fetchPositions();
    }

    assertThat(sendOffsetAs(member)).isEqualTo(expected);
    assertThat(client.endTransaction(false)).isEqualTo(Errors.NONE);
    assertThat(sendOffsetAs(member)).as("the next transaction").isEqualTo(Errors.NONE);
  }

  @Test
  void refusesOutdatedPositionOfPartitionThatMemberHasRevokedAndRegained() {
    assertThat(sendOffsetAs(regainPartitions("apache-kafka-java", 3)))
        .isEqualTo(Errors.ILLEGAL_GENERATION);
  }

  @Test
  void refusalOfOutdatedPositionDoesNotApplyToAnotherProducer() {
    ConsumerClient member = regainPartitions("apache-kafka-java", 3);
    client = startInstance(fixture, "refused", usesVersion2);
    assertThat(sendOffsetAs(member)).isEqualTo(Errors.ILLEGAL_GENERATION);

    client = startInstance(fixture, "next", usesVersion2);
    assertThat(sendOffsetAs(member)).isEqualTo(Errors.NONE);
  }

  @Test
  void acceptsRepeatedOffsetOfPartitionThatLibrdkafkaHasRegainedAndAdvanced() {
    ConsumerClient member = regainPartitions("librdkafka", 3);
    assertThat(sendOffsetAs(member)).isEqualTo(Errors.NONE);
    assertThat(client.endTransaction(true)).isEqualTo(Errors.NONE);
    assertThat(readStableOffset()).isEqualTo(5);

    assertThat(sendOffsetAs(member)).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void refusesOutdatedPositionAfterFailover(boolean fetchesAfterLoss, boolean readsCheckpoint) {
    fixture.applyMetadata(new MetadataRecord.SetFeatureLevel(FeatureLevels.LATEST));
    ConsumerClient member = regainPartitions("apache-kafka-java", 3);
    if (fetchesAfterLoss) {
      member.fetchPositions();
    }
    if (readsCheckpoint) {
      long endOffset = fixture.getReplica(1).getLog().getEndOffset();
      var other = new GroupClient(fixture, "other");
      IntStream.range(0, 200).forEach(offset -> other.commitOffset(1, offset));
      assertThat(fixture.getReplica(1).getLog().getStartOffset()).isGreaterThan(endOffset);
      fixture.restartBroker(fixture.getFollowerId());
    }
    fixture.runForMillis(100);
    fixture.failOver();

    assertThat(sendOffsetAs(member))
        .isEqualTo(fetchesAfterLoss ? Errors.NONE : Errors.ILLEGAL_GENERATION);
    fixture.runForMillis(100);
    fixture.failOver();
    assertThat(sendOffsetAs(member))
        .as("a retry after a lost response")
        .isEqualTo(fetchesAfterLoss ? Errors.NONE : Errors.ILLEGAL_GENERATION);
    assertThat(client.endTransaction(false)).isEqualTo(Errors.NONE);
    fixture.failOver();
    assertThat(sendOffsetAs(member)).as("the next transaction").isEqualTo(Errors.NONE);
  }

  @Test
  @ExpectedToFail("below level 9, a member's lost partitions are not replicated")
  void refusesOutdatedPositionAfterFailoverBelowLevel9() {
    fixture.applyMetadata(
        new MetadataRecord.SetFeatureLevel(FeatureLevels.REPLICATES_MEMBER_POSITIONS - 1));
    ConsumerClient member = regainPartitions("apache-kafka-java", 3);
    fixture.runForMillis(100);
    fixture.failOver();

    assertThat(sendOffsetAs(member)).isEqualTo(Errors.ILLEGAL_GENERATION);
  }

  @ParameterizedTest
  @CsvSource({"55, ILLEGAL_GENERATION", "65, NONE"})
  void forgetsLostPartitionsOfMemberThatWasAbsentForAnHour(long absenceMinutes, Errors expected) {
    fixture.applyMetadata(new MetadataRecord.SetFeatureLevel(FeatureLevels.LATEST));
    fixture.clientSoftwareName = "apache-kafka-java";
    var member = new ConsumerClient(fixture, "first");
    ConsumerClient.convergeGroup(List.of(member));
    member.fetchPositions();
    fixture.runForMillis(Duration.ofMinutes(absenceMinutes).toMillis());
    fixture.failOver();
    member.memberEpoch = 0;
    member.owned = PartitionSet.EMPTY;
    ConsumerClient.convergeGroup(List.of(member));
    assertThat(client.initProducer()).isEqualTo(Errors.NONE);

    assertThat(sendOffsetAs(member)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(longs = {5, 7})
  void refusesOutdatedPositionOfLibrdkafka(long interimOffset) {
    assertThat(sendOffsetAs(regainPartitions("librdkafka", interimOffset)))
        .isEqualTo(Errors.ILLEGAL_GENERATION);
  }

  /** Java's fetch is that of a call of {@code position} or {@code committed}. */
  @ParameterizedTest
  @CsvSource({
    "librdkafka, false",
    "librdkafka, true",
    "apache-kafka-java, false",
    "apache-kafka-java, true"
  })
  void refusesOutdatedPositionAboveTheCommittedOffset(String softwareName, boolean changesLeader) {
    fixture.applyMetadata(new MetadataRecord.SetFeatureLevel(FeatureLevels.LATEST));
    ConsumerClient member = regainPartitions(softwareName, 3, /* sendsOffsetsMeanwhile= */ false);
    member.fetchPositions();
    if (changesLeader) {
      fixture.runForMillis(100);
      fixture.failOver();
    }

    assertThat(sendOffsetAs(member)).isEqualTo(Errors.ILLEGAL_GENERATION);
    assertThat(sendOffsetAs(member)).as("a retry").isEqualTo(Errors.ILLEGAL_GENERATION);
    assertThat(client.endTransaction(false)).isEqualTo(Errors.NONE);
    assertThat(sendOffsetAs(member)).as("the next transaction").isEqualTo(Errors.NONE);
  }

  @Test
  void refusesOutdatedPositionWhileTheInterimOffsetIsPending() {
    var member = new ConsumerClient(fixture, "first");
    ConsumerClient.convergeGroup(List.of(member));
    member.topicNames = List.of("other");
    ConsumerClient.convergeGroup(List.of(member));
    startInstance(fixture, "interim", usesVersion2).sendOffset(3);
    member.topicNames = List.of(CoordinatorFixture.TOPIC);
    ConsumerClient.convergeGroup(List.of(member));

    assertThat(sendOffsetAs(member)).isEqualTo(Errors.ILLEGAL_GENERATION);
  }

  @Test
  @ExpectedToFail("the offsets equal those of a member that has polled since its loss")
  void refusesOutdatedPositionInALaterTransactionOfOnePoll() {
    assertThat(sendOffsetAs(regainPartitions("librdkafka", 3)))
        .isEqualTo(Errors.ILLEGAL_GENERATION);
  }

  @Test
  void acceptsOffsetsOfTopicOutsideTheSubscription() {
    fixture.createTopic("other", 1);
    var member = new ConsumerClient(fixture, "first");
    member.topicNames = List.of("other");
    ConsumerClient.convergeGroup(List.of(member));

    assertThat(sendOffsetAs(member)).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevels.TRANSACTION_RECOVERY - 1, FeatureLevels.TRANSACTION_RECOVERY})
  void issuesNewProducerIdAfterUncleanElection(int featureLevel) {
    fixture.applyMetadata(new MetadataRecord.SetFeatureLevel(featureLevel));
    client.commitTransaction(1);
    electUncleanly();

    TransactionClient successor = startInstance(fixture, "transfers", usesVersion2);

    assertThat(successor.producer.producerId()).isNotEqualTo(client.producer.producerId());
    fixture.failOver();
    successor.commitTransaction(2);
    assertThat(readStableOffset()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runningInstanceCanOnlyEndItsOpenTransactionAfterUncleanElection(boolean isOpen) {
    fixture.applyMetadata(new MetadataRecord.SetFeatureLevel(FeatureLevels.LATEST));
    client.commitTransaction(1);
    if (isOpen) {
      client.sendOffset(2);
    }
    electUncleanly();
    fixture.failOver();
    fixture.fenceFollowers();

    assertThat(client.addGroup()).isEqualTo(Errors.PRODUCER_FENCED);
    // In the original protocol, only a partition can show which transaction the producer means.
    boolean commits = isOpen && usesVersion2;
    assertThat(client.endTransaction(true))
        .isEqualTo(commits ? Errors.NONE : Errors.PRODUCER_FENCED);
    if (isOpen && !commits) {
      assertThat(client.endTransaction(false)).isEqualTo(Errors.NONE);
    }
    assertThat(readStableOffset()).isEqualTo(commits ? 2 : 1);
    assertThat(client.addGroup()).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(client.initProducer()).isEqualTo(Errors.PRODUCER_FENCED);
  }

  @Test
  void refusesCommitOfLibrdkafkaThatMayBeForLostTransaction() {
    assertThat(commitAfterUncleanElection("librdkafka")).isEqualTo(Errors.PRODUCER_FENCED);
    fixture.runForMillis(TIMEOUT_MILLIS + 1000);
    assertThat(readStableOffset()).isEqualTo(-1);
  }

  @Test
  void refusesCommitOfJavaThatMayBeForLostTransaction() {
    assertThat(commitAfterUncleanElection("apache-kafka-java")).isEqualTo(Errors.PRODUCER_FENCED);
  }

  @Test
  void fencedInstanceStaysFencedAfterItsIdHasExpired() {
    startInstance(fixture, "transfers", usesVersion2);
    fixture.runForMillis(103_000);

    assertThat(client.addGroup()).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
    assertThat(client.initProducer()).isEqualTo(Errors.PRODUCER_FENCED);
  }

  @Test
  void fencedInstanceStaysFencedAfterManyIdsHaveExpired() {
    startInstance(fixture, "transfers", usesVersion2);
    for (int index = 0; index < 512; index++) {
      startInstance(fixture, "other-" + index, usesVersion2);
    }
    fixture.runForMillis(103_000);

    assertThat(client.initProducer()).isEqualTo(Errors.PRODUCER_FENCED);
  }

  @Test
  void lastInstanceResumesAfterManyIdsOfSingleTransactionsHaveExpired() {
    client.commitTransaction(1);
    client.commitTransaction(2);
    for (int index = 0; index < 600; index++) {
      startInstance(fixture, "other-" + index, usesVersion2).commitTransaction(2);
    }
    fixture.runForMillis(103_000);

    assertThat(client.addGroup()).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
    assertThat(client.initProducer()).isEqualTo(Errors.NONE);
  }

  @Test
  void instanceOfSingleTransactionResumesAfterManyReusedIdsHaveExpired() {
    for (int index = 0; index < 520; index++) {
      TransactionClient other = startInstance(fixture, "other-" + index, usesVersion2);
      other.commitTransaction(1);
      other.commitTransaction(2);
    }
    client = startInstance(fixture, "last", usesVersion2);
    client.commitTransaction(3);
    fixture.runForMillis(103_000);

    assertThat(client.addGroup()).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
    assertThat(client.initProducer()).isEqualTo(Errors.NONE);
  }

  @Test
  void lastInstanceResumesAfterItsIdHasExpired() {
    client.commitTransaction(1);
    fixture.runForMillis(103_000);

    assertThat(client.addGroup()).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
    ProducerIdentity expired = client.producer;
    assertThat(client.initProducer()).isEqualTo(Errors.NONE);
    client.producer = expired;
    assertThat(client.initProducer()).as("a retry after a lost response").isEqualTo(Errors.NONE);
    client.commitTransaction(2);
    assertThat(readStableOffset()).isEqualTo(2);
  }

  @Test
  void checkpointKeepsTombstoneOfExpiredId() {
    var store = new GroupStore();
    TransactionStore transactions = store.getTransactions();
    transactions.applyRecord(
        new TransactionRecord.SetTransaction(
            StoredTransaction.createEmpty("idle", client.producer, null, TIMEOUT_MILLIS, 0)));
    transactions.applyRecord(new TransactionRecord.AgeTransactionalIds(1, 0));

    GroupStore restored =
        GroupStore.decodeCheckpoint(store.captureCheckpoint(FeatureLevels.LATEST).get());

    assertThat(restored.getTransactions().getExpiredIds().findTombstone("idle"))
        .isNotNull()
        .isEqualTo(transactions.getExpiredIds().findTombstone("idle"));
  }

  @Test
  void idDoesNotExpireEarlyAfterFailover() {
    var slowFixture =
        new CoordinatorFixture(
            1,
            Map.of(
                "offsets.retention.check.interval.ms",
                "30000",
                "transactional.id.expiration.ms",
                "27000"));
    slowFixture.runForMillis(5000);
    slowFixture.restartBroker(slowFixture.getFollowerId());
    slowFixture.runForMillis(24_000);
    TransactionClient idle = startInstance(slowFixture, "idle", usesVersion2);
    slowFixture.runForMillis(2000);
    slowFixture.failOver();

    slowFixture.runForMillis(24_000);
    assertThat(idle.describeTransaction().transactionState()).isEqualTo("Empty");
    slowFixture.runForMillis(45_000);
    assertThat(idle.addGroup()).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
  }

  /** KAFKA-17754. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 300"})
  void delayedInitDoesNotFenceItsRepetition(boolean changesLeader, int otherIdCount) {
    fixture.clientSoftwareName = "apache-kafka-java";
    long oldConnectionNanos = fixture.openConnection();
    fixture.runForMillis(1);
    var instance = TransactionClient.startInstance(fixture, "transfers", usesVersion2);
    for (int index = 0; index < otherIdCount; index++) {
      TransactionClient.startInstance(fixture, "other-" + index, usesVersion2);
    }
    instance.sendOffset(2);
    if (changesLeader) {
      fixture.failOver();
    }

    fixture.connectionOpenNanos = oldConnectionNanos;
    new TransactionClient(fixture, "transfers", usesVersion2).startInit();
    fixture.connectionOpenNanos = null;
    fixture.runForMillis(100);

    assertThat(instance.describeTransaction().transactionState()).isEqualTo("Ongoing");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedEndDoesNotEndTheNextTransaction(boolean changesLeader) {
    long oldConnectionNanos = fixture.openConnection();
    ProducerIdentity oldProducer = client.producer;
    fixture.runForMillis(1);
    client.commitTransaction(1);
    client.sendOffset(2);
    if (changesLeader) {
      fixture.failOver();
    }

    fixture.connectionOpenNanos = oldConnectionNanos;
    client.producer = oldProducer;
    client.startEnd(true);
    fixture.runForMillis(100);

    assertThat(client.describeTransaction().transactionState()).isEqualTo("Ongoing");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedOffsetDoesNotReplaceThatOfTheNextTransaction(boolean changesLeader) {
    long oldConnectionNanos = fixture.openConnection();
    var delayed = new TransactionClient(fixture, "transfers", usesVersion2);
    delayed.producer = client.producer;
    fixture.runForMillis(1);
    client.commitTransaction(1);
    client.sendOffset(2);
    if (changesLeader) {
      fixture.failOver();
    }

    fixture.connectionOpenNanos = oldConnectionNanos;
    delayed.startOffsetCommit(1);
    fixture.connectionOpenNanos = null;
    fixture.runForMillis(100);
    client.endTransaction(true);

    assertThat(readStableOffset()).isEqualTo(2);
  }

  /** KafkaJS does not close the connection of a request that has timed out. */
  @Test
  void delayedOffsetOfKafkaJsDoesNotReplaceOneThatAnInterimCoordinatorHasStored() {
    fixture.isKafkaJs = true;
    long oldConnectionNanos = fixture.openConnection();
    var delayed = new TransactionClient(fixture, "transfers", usesVersion2);
    delayed.producer = client.producer;
    fixture.runForMillis(1);
    client.commitTransaction(1);
    fixture.failOver();
    client.sendOffset(2);
    fixture.failOver();
    fixture.failOver();

    fixture.connectionOpenNanos = oldConnectionNanos;
    delayed.startOffsetCommit(1);
    fixture.connectionOpenNanos = null;
    fixture.runForMillis(1000);
    client.endTransaction(true);

    assertThat(readStableOffset()).isEqualTo(2);
  }

  /** KafkaJS keeps one connection to each broker, and does not repeat TxnOffsetCommit. */
  @Test
  @ExpectedToFail(
      value = "the offset may be a delayed one that precedes the interim coordinator's",
      withExceptions = AssertionError.class)
  void acceptsOffsetOfKafkaJsAfterGroupReturnsToEarlierCoordinator() {
    fixture.isKafkaJs = true;
    var kafkaJs = startInstance(fixture, "kafkajs", /* usesVersion2= */ false);
    long connectionNanos = fixture.openConnection();
    fixture.runForMillis(1);
    fixture.failOver();
    kafkaJs.sendOffset(1).maybeThrow();
    fixture.failOver();
    fixture.failOver();

    fixture.connectionOpenNanos = connectionNanos;
    var call = kafkaJs.startOffsetCommit(2);
    fixture.runForMillis(1000);

    assertThat(call.isConnected()).isTrue();
    assertThat(TransactionClient.waitForOffsetCommit(call)).isEqualTo(Errors.NONE);
  }

  /** The delays cover every order of the verification, the decision and the marker. */
  @Test
  void offsetsThatRaceWithAnAbortDoNotStayPending() {
    for (int delayMicros = 0; delayMicros < 4000; delayMicros += 100) {
      client.sendOffset(1);
      var delayed = new TransactionClient(fixture, "transfers", usesVersion2);
      delayed.producer = client.producer;
      fixture.connectionOpenNanos = fixture.openConnection();
      fixture.simulator.schedule(
          Duration.ofNanos(1000L * delayMicros), () -> delayed.startOffsetCommit(2));
      assertThat(client.endTransaction(false)).isEqualTo(Errors.NONE);

      assertThat(readStableOffset()).isEqualTo(-1);
    }
  }

  /** The retry must succeed whether or not the first request's record has survived. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void commitsAfterFailoverDuringEnd(int survivingCount) {
    client.sendOffset(5);
    fixture.runForMillis(100);
    fixture.partition.setStalled(true);
    client.startEnd(true);
    fixture.changeLeader(survivingCount);
    fixture.partition.setStalled(false);
    fixture.runForMillis(100);

    assertThat(client.endTransaction(true)).isEqualTo(Errors.NONE);
    assertThat(readStableOffset()).isEqualTo(5);
    client.commitTransaction(6);
  }

  @Test
  void deposedCoordinatorReportsNoOutcome() {
    ProducerIdentity first = client.producer;
    client.commitTransaction(1);
    fixture.runForMillis(100);
    fixture.partition.confirmsLeadership = false;

    client.producer = first;
    assertThat(client.endTransaction(true)).isEqualTo(Errors.NOT_COORDINATOR);
  }

  /** KAFKA-16352. The marker for the partition ends only with its topic. */
  @Test
  void completesPreparedTransactionAfterLeadershipReturns() {
    client.sendOffset(5);
    assertThat(client.addPartitions(CoordinatorFixture.TOPIC, 0)).containsExactly(Errors.NONE);
    assertThat(client.endTransaction(true)).isEqualTo(Errors.NONE);
    IntStream.range(0, 3).forEach(_ -> fixture.failOver());
    assertThat(client.describeTransaction().transactionState()).isEqualTo("PrepareCommit");
    assertThat(client.addGroup()).isEqualTo(Errors.CONCURRENT_TRANSACTIONS);

    fixture.applyMetadata(new MetadataRecord.DeleteTopic(fixture.topicId));
    assertThat(client.addGroup()).isEqualTo(Errors.NONE);
  }

  @Test
  void timeoutContinuesAcrossFailoversAndIgnoresTheWallClock() {
    client.sendOffset(5);
    fixture.machine.getClock().jumpWallClock(Duration.ofDays(1));
    for (int count = 0; count < 4; count++) {
      fixture.runForMillis(TIMEOUT_MILLIS / 5);
      fixture.failOver();
    }
    assertThat(reader.fetchOffset(0).error()).isEqualTo(Errors.UNSTABLE_OFFSET_COMMIT);
    fixture.runForMillis(TIMEOUT_MILLIS / 5);

    assertThat(readStableOffset()).isEqualTo(-1);
    assertThat(client.endTransaction(true)).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(client.initProducer()).as("the same instance recovers").isEqualTo(Errors.NONE);
    client.commitTransaction(6);
  }

  @Test
  void refusedWritesConsumeNoEpochAndKeepGroups() {
    client.sendOffset(5);
    ProducerIdentity first = client.producer;
    fixture.partition.belowMinIsr = true;
    assertThat(new TransactionClient(fixture, "transfers", usesVersion2).initProducer())
        .isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    fixture.runForMillis(2 * TIMEOUT_MILLIS);
    fixture.partition.belowMinIsr = false;
    fixture.runForMillis(1000);

    assertThat(client.describeTransaction().producerEpoch())
        .isEqualTo(first.withNextEpoch().epoch());
    assertThat(readStableOffset()).isEqualTo(-1);
    assertThat(fixture.simulator.getEventCount("coordinator.membership_write_failed")).isZero();
  }

  /** KAFKA-18660 and KAFKA-20090. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesProducerIdAfterTheLastEpoch(boolean timesOut) {
    var last = new ProducerIdentity(1000, (short) (Short.MAX_VALUE - 1));
    fixture.partition.storeRecord(
        new TransactionRecord.SetTransaction(
            StoredTransaction.createEmpty(
                "transfers", last, null, TIMEOUT_MILLIS, Integer.MAX_VALUE)),
        FeatureLevels.LATEST);
    fixture.runForMillis(100);
    client.producer = last;
    assertThat(client.sendOffset(5)).isEqualTo(Errors.NONE);
    if (timesOut) {
      fixture.runForMillis(TIMEOUT_MILLIS + 100);
    } else {
      client.startEnd(true).waitForResponse();
      assertThat(client.endTransaction(true)).as("a retry").isEqualTo(Errors.NONE);
    }
    assertThat(readStableOffset()).isEqualTo(timesOut ? -1 : 5);

    assertThat(client.initProducer()).isEqualTo(Errors.NONE);
    assertThat(client.producer.producerId()).isNotEqualTo(last.producerId());
    client.commitTransaction(6);
    assertThat(readStableOffset()).isEqualTo(6);
  }

  @Test
  void laterOffsetStaysWhicheverMarkerComesFirst() {
    TransactionClient other = startInstance(fixture, "other", usesVersion2);
    client.sendOffset(5);
    other.commitTransaction(6);
    client.endTransaction(true);
    assertThat(readStableOffset()).isEqualTo(6);

    client.sendOffset(7);
    assertThat(reader.commitOffset(0, 8)).isEqualTo(Errors.NONE);
    client.endTransaction(true);
    assertThat(readStableOffset()).isEqualTo(8);
  }

  /** KAFKA-19163. */
  @Test
  void keepsGroupAndIdWhileTheirTransactionIsOpen() {
    client.timeoutMillis = 900_000;
    client.initProducer();
    client.sendOffset(5);
    fixture.runForMillis(200_000);
    assertThat(client.endTransaction(true)).isEqualTo(Errors.NONE);
    assertThat(readStableOffset()).isEqualTo(5);

    fixture.runForMillis(99_000);
    assertThat(reader.describeGroup().errorCode()).isEqualTo(Errors.GROUP_ID_NOT_FOUND.code());
    assertThat(client.describeTransaction().transactionState()).isEqualTo("CompleteCommit");
    fixture.runForMillis(4000);
    assertThat(client.addGroup()).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
  }

  @Test
  void restoresOpenTransactionFromCheckpoint() {
    client.sendOffset(5);
    var other = new GroupClient(fixture, "other");
    IntStream.range(0, 100).forEach(offset -> other.commitOffset(1, offset));
    fixture.runForMillis(100);
    assertThat(fixture.getReplica(1).getLog().getStartOffset()).isGreaterThan(10);
    fixture.restartBroker(fixture.getFollowerId());
    fixture.runForMillis(100);
    fixture.failOver();

    assertThat(reader.fetchOffset(0).error()).isEqualTo(Errors.UNSTABLE_OFFSET_COMMIT);
    assertThat(client.endTransaction(true)).isEqualTo(Errors.NONE);
    assertThat(readStableOffset()).isEqualTo(5);
  }

  @Test
  void refusesNewIdsAtTheMemoryLimitAndServesStoredOnesAndGroups() {
    fixture.machine.setMemoryBudget(new MemoryBudget(2_000_000, 2_000_000));
    fixture.restartBroker(fixture.getFollowerId());
    fixture.failOver();

    int idCount = 0;
    Errors error;
    do {
      error =
          new TransactionClient(fixture, idCount + "t".repeat(1000), usesVersion2).initProducer();
    } while (error == Errors.NONE && ++idCount < 1000);

    assertThat(error).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(idCount).isGreaterThan(10);
    client.commitTransaction(5);
    assertThat(new GroupClient(fixture, "new").commitOffset(0, 1)).isEqualTo(Errors.NONE);
  }

  @Test
  void refusesInvalidRequests() {
    assertThat(client.endTransaction(true)).isEqualTo(Errors.INVALID_TXN_STATE);
    assertThat(client.addPartitions(CoordinatorFixture.TOPIC, 0, 99))
        .containsExactly(Errors.OPERATION_NOT_ATTEMPTED, Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(client.addPartitions(TopicImage.OFFSETS_TOPIC_NAME, 0))
        .containsExactly(Errors.TOPIC_AUTHORIZATION_FAILED);
    assertThat(new TransactionClient(fixture, "", usesVersion2).initProducer())
        .isEqualTo(Errors.INVALID_REQUEST);
    client.timeoutMillis = 900_001;
    assertThat(client.initProducer()).isEqualTo(Errors.INVALID_TRANSACTION_TIMEOUT);
  }

  @Test
  void filtersListedTransactions() {
    startInstance(fixture, "idle", usesVersion2);
    client.sendOffset(5);
    fixture.runForMillis(2000);

    assertThat(listIds(new ListTransactionsRequestData()))
        .containsExactlyInAnyOrder("transfers", "idle");
    assertThat(listIds(new ListTransactionsRequestData().setStateFilters(List.of("Empty"))))
        .containsExactly("idle");
    assertThat(listIds(new ListTransactionsRequestData().setDurationFilter(1000)))
        .containsExactly("transfers");
    assertThat(listIds(new ListTransactionsRequestData().setTransactionalIdPattern("i.*")))
        .containsExactly("idle");
    assertThat(
            listIds(
                new ListTransactionsRequestData()
                    .setProducerIdFilters(List.of(client.producer.producerId()))))
        .containsExactly("transfers");
  }

  @Test
  void listsNoIdsWhileAnOffsetsPartitionHasNoLeader() {
    // The broker learns of the change only from the barrier.
    fixture.metadataCatchUp =
        () ->
            fixture.applyMetadata(
                new MetadataRecord.ChangePartitions(
                    fixture.getReplica(1).getPartitionId().topicId(),
                    List.of(
                        new MetadataRecord.PartitionChange(
                            0, PartitionState.NO_LEADER, true, 0, 0b111, 0))));
    fixture.targetBrokerId = 2;

    assertThat(startListing("").waitForResponse().errorCode())
        .isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE.code());
  }

  @Test
  void refusesPatternThatIsTooExpensiveForOneId() {
    startInstance(fixture, "a".repeat(32_000), usesVersion2);

    assertThat(startListing(".*a.{500}").waitForResponse().errorCode())
        .isEqualTo(Errors.INVALID_REGULAR_EXPRESSION.code());
    assertThat(startListing("a.*").waitForResponse().transactionStates()).hasSize(1);
  }

  @Test
  void matchesPatternInTurnsWithOtherRequests() {
    IntStream.range(0, 10)
        .forEach(index -> startInstance(fixture, index + "a".repeat(30_000), usesVersion2));

    var expensive = startListing("[0-4]a{150}.*|b");
    startListing("").waitForResponse();

    assertThat(expensive.isCompleted()).isFalse();
    assertThat(expensive.waitForResponse().transactionStates()).hasSize(5);
  }

  private Call<ListTransactionsResponseData> startListing(String pattern) {
    return fixture.sendRequest(
        new ListTransactionsRequestData().setTransactionalIdPattern(pattern),
        2,
        new ListTransactionsResponseData());
  }

  private List<String> listIds(ListTransactionsRequestData request) {
    return fixture
        .sendRequest(request, 2, new ListTransactionsResponseData())
        .waitForResponse()
        .transactionStates()
        .stream()
        .map(ListTransactionsResponseData.TransactionState::transactionalId)
        .toList();
  }

  /**
   * Returns a member that has lost and regained all partitions, and has fetched no offset since.
   */
  private ConsumerClient regainPartitions(String softwareName, long interimOffset) {
    return regainPartitions(softwareName, interimOffset, /* sendsOffsetsMeanwhile= */ true);
  }

  private ConsumerClient regainPartitions(
      String softwareName, long interimOffset, boolean sendsOffsetsMeanwhile) {
    fixture.clientSoftwareName = softwareName;
    var member = new ConsumerClient(fixture, "first");
    ConsumerClient.convergeGroup(List.of(member));
    member.fetchPositions();
    member.topicNames = List.of("other");
    ConsumerClient.convergeGroup(List.of(member));
    client.commitTransaction(interimOffset);
    assertThat(readStableOffset()).isEqualTo(interimOffset);
    if (sendsOffsetsMeanwhile) {
      assertThat(sendOffsetAs(member)).isEqualTo(Errors.NONE);
      assertThat(client.endTransaction(false)).isEqualTo(Errors.NONE);
    }
    member.topicNames = List.of(CoordinatorFixture.TOPIC);
    ConsumerClient.convergeGroup(List.of(member));
    assertThat(member.getFirstPartitionIndex()).isZero();
    return member;
  }

  private Errors sendOffsetAs(ConsumerClient member) {
    client.member.memberId = member.memberId;
    client.member.generation = member.memberEpoch;
    return client.sendOffset(5);
  }

  /** Leaves the state that the loss of an abort and of the next transaction's start leaves too. */
  private Errors commitAfterUncleanElection(String softwareName) {
    fixture.clientSoftwareName = softwareName;
    fixture.applyMetadata(new MetadataRecord.SetFeatureLevel(FeatureLevels.LATEST));
    TransactionClient running = startInstance(fixture, "running", /* usesVersion2= */ false);
    assertThat(running.sendOffset(1)).isEqualTo(Errors.NONE);
    electUncleanly();
    return running.endTransaction(true);
  }

  private void electUncleanly() {
    fixture.runForMillis(100);
    PartitionId partitionId = fixture.getReplica(1).getPartitionId();
    int leaderEpoch = fixture.getReplica(1).getLeaderEpoch() + 1;
    fixture.applyMetadata(
        new MetadataRecord.SetRecoveryStates(
            List.of(new RecoveryState(partitionId, leaderEpoch, null))));
    fixture.failOver();
  }

  private long readStableOffset() {
    fixture.runForMillis(100);
    return reader.readOffset(0);
  }
}
