package io.quorumlog.coordinator;

import static io.quorumlog.coordinator.TransactionClient.TIMEOUT_MILLIS;
import static io.quorumlog.coordinator.TransactionClient.startInstance;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.coordinator.state.ProducerIdentity;
import io.quorumlog.coordinator.state.StoredTransaction;
import io.quorumlog.coordinator.state.TransactionRecord;
import io.quorumlog.metadata.MetadataRecord;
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
  private final TransactionClient client;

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

  /** KAFKA-17754. */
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

  private List<String> listIds(ListTransactionsRequestData request) {
    return fixture
        .sendRequest(request, 2, new ListTransactionsResponseData())
        .waitForResponse()
        .transactionStates()
        .stream()
        .map(ListTransactionsResponseData.TransactionState::transactionalId)
        .toList();
  }

  private long readStableOffset() {
    fixture.runForMillis(100);
    return reader.readOffset(0);
  }
}
