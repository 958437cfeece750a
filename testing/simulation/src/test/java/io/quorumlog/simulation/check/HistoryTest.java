package io.quorumlog.simulation.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.simulation.check.Observation.Acknowledged;
import io.quorumlog.simulation.check.Observation.CommittedOffsetRead;
import io.quorumlog.simulation.check.Observation.ControllerActivated;
import io.quorumlog.simulation.check.Observation.EndOffsetRead;
import io.quorumlog.simulation.check.Observation.Existence;
import io.quorumlog.simulation.check.Observation.Fetched;
import io.quorumlog.simulation.check.Observation.GroupJoined;
import io.quorumlog.simulation.check.Observation.LeaderAssigned;
import io.quorumlog.simulation.check.Observation.LogRead;
import io.quorumlog.simulation.check.Observation.MetadataApplied;
import io.quorumlog.simulation.check.Observation.OffsetCommitted;
import io.quorumlog.simulation.check.Observation.OwnershipConfirmed;
import io.quorumlog.simulation.check.Observation.PartitionsAssigned;
import io.quorumlog.simulation.check.Observation.ProducerSequence;
import io.quorumlog.simulation.check.Observation.RecordsDeleted;
import io.quorumlog.simulation.check.Observation.StoredRecord;
import io.quorumlog.simulation.check.Observation.TopicChanged;
import io.quorumlog.simulation.check.Observation.TopicGrown;
import io.quorumlog.simulation.check.Observation.TopicsListed;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Each checker must accept a history up to its last observation, and reject that one. */
class HistoryTest {
  private static final TopicPartition ORDERS = new TopicPartition("orders", 0);

  @Test
  void rejectsALostAcknowledgedRecord() {
    expectViolation(
        DurabilityChecker.class,
        createAck(0, "a"),
        createAck(1, "b"),
        new LogRead(ORDERS, 0, List.of(createRecord(0, "a"))));
  }

  @Test
  void rejectsALostConsumedRecord() {
    expectViolation(
        DurabilityChecker.class,
        createFetch(0, createRecord(0, "a")),
        new LogRead(ORDERS, 0, List.of()));
  }

  @Test
  void rejectsTwoValuesAtOneOffset() {
    expectViolation(
        LogAgreementChecker.class, createAck(0, "a"), createFetch(0, createRecord(0, "b")));
  }

  @Test
  void rejectsADuplicatedRecord() {
    expectViolation(
        LogAgreementChecker.class, createFetch(0, createRecord(0, "a"), createRecord(1, "a")));
  }

  @Test
  void rejectsAFetchThatSkipsAnOffset() {
    expectViolation(LogAgreementChecker.class, createFetch(0, createRecord(1, "b")));
  }

  @Test
  void rejectsReorderedRecordsOfAnIdempotentProducer() {
    expectViolation(
        ProducerOrderChecker.class,
        new Acknowledged(ORDERS, 0, "second", 1, true, new ProducerSequence(7, 1), 0, 10),
        new Acknowledged(ORDERS, 1, "first", 1, true, new ProducerSequence(7, 0), 0, 10));
  }

  @Test
  void rejectsAnAcknowledgementByABrokerThatDoesNotLeadTheEpoch() {
    expectViolation(
        LeaderEpochChecker.class,
        new LeaderAssigned(new UUID(0, 1), ORDERS, 0, 2),
        createAck(0, "a"),
        new LogRead(ORDERS, 0, List.of(createRecord(0, "a"))));
  }

  @Test
  void rejectsTwoLeadersOfOneEpochInATopicWhoseNameIsReused() {
    expectViolation(
        LeaderEpochChecker.class,
        new LeaderAssigned(new UUID(0, 1), ORDERS, 0, 1),
        new LeaderAssigned(new UUID(0, 2), ORDERS, 0, 2),
        new LeaderAssigned(new UUID(0, 1), ORDERS, 0, 2));
  }

  @Test
  void rejectsAnEndOffsetBelowAnEarlierAcknowledgement() {
    expectViolation(
        FreshnessChecker.class,
        createAck(0, "a"),
        new EndOffsetRead(ORDERS, 0, 5),
        new EndOffsetRead(ORDERS, 0, 11));
  }

  @Test
  void rejectsAnOverwrittenCommittedOffset() {
    expectViolation(
        CommittedOffsetChecker.class,
        new OffsetCommitted("group", 1, false, false),
        new OffsetCommitted("group", 2, true, true),
        new CommittedOffsetRead("group", 1),
        new CommittedOffsetRead("group", 2));
  }

  @Test
  void rejectsATimedOutCommitThatReplacesALaterOne() {
    expectViolation(
        CommittedOffsetChecker.class,
        new OffsetCommitted("group", 1, false, true),
        new OffsetCommitted("group", 2, true, true),
        new CommittedOffsetRead("group", 1));
  }

  @Test
  void rejectsALostCommittedOffset() {
    expectViolation(
        CommittedOffsetChecker.class,
        new OffsetCommitted("group", 1, true, true),
        new CommittedOffsetRead("group", -1));
  }

  @Test
  void rejectsDifferentMetadataAtOneOffset() {
    expectViolation(
        MetadataAgreementChecker.class,
        new MetadataApplied(1, createImage(42)),
        new MetadataApplied(2, createImage(42)),
        new MetadataApplied(3, createImage(43)));
  }

  @Test
  void rejectsDeferredObservationWhenCheckingResumes() {
    History history = new History();
    history.recordObservation(new MetadataApplied(1, createImage(42)));
    history.deferChecking();
    history.recordObservation(new MetadataApplied(2, createImage(43)));

    assertThatThrownBy(history::resumeChecking)
        .hasMessageStartingWith(MetadataAgreementChecker.class.getSimpleName());
  }

  @Test
  void rejectsTwoQuorumLeadersInOneEpoch() {
    expectViolation(
        QuorumLeaderChecker.class,
        new ControllerActivated(101, 3),
        new ControllerActivated(102, 3));
  }

  @Test
  void rejectsAnUndoneTopicChange() {
    expectViolation(
        TopicDurabilityChecker.class,
        new TopicChanged("orders", Existence.CREATED),
        new TopicsListed(Map.of()));
    expectViolation(
        TopicDurabilityChecker.class,
        new TopicChanged("orders", Existence.DELETED),
        new TopicsListed(Map.of("orders", 1)));
  }

  @Test
  void rejectsAnUndoneTopicGrowth() {
    expectViolation(
        TopicDurabilityChecker.class,
        new TopicGrown("orders", 2),
        new TopicsListed(Map.of("orders", 1)));
  }

  @Test
  void rejectsAnUndoneRecordDeletion() {
    expectViolation(
        StartOffsetChecker.class,
        new RecordsDeleted(ORDERS, 5, true),
        new LogRead(ORDERS, 4, List.of()));
  }

  @Test
  void rejectsAStartOffsetThatNoClientRequested() {
    expectViolation(
        StartOffsetChecker.class,
        new RecordsDeleted(ORDERS, 5, false),
        new LogRead(ORDERS, 6, List.of()));
  }

  @Test
  void rejectsTwoLeadersOfOneGeneration() {
    expectViolation(
        GroupGenerationChecker.class,
        new GroupJoined("group", 3, "a"),
        new GroupJoined("group", 3, "b"));
  }

  @Test
  void rejectsTwoAssignmentsOfOneGeneration() {
    expectViolation(
        GroupGenerationChecker.class,
        new PartitionsAssigned("group", 3, "a", "first", Set.of(0)),
        new PartitionsAssigned("group", 3, "b", "second", Set.of(1)));
  }

  @Test
  void rejectsTwoOwnersInOneGeneration() {
    expectViolation(
        GroupGenerationChecker.class,
        new PartitionsAssigned("group", 3, "a", "", Set.of(0)),
        new PartitionsAssigned("group", 3, "b", "", Set.of(0, 1)));
  }

  @Test
  void rejectsACommitOfAReplacedOwner() {
    expectViolation(
        PartitionOwnershipChecker.class,
        new OwnershipConfirmed("group", 0, "a", 0, 10),
        new OwnershipConfirmed("group", 0, "b", 20, 30),
        new OwnershipConfirmed("group", 0, "a", 0, 25));
  }

  private static void expectViolation(
      Class<? extends Checker> checker, Observation... observations) {
    History history = new History();
    Arrays.stream(observations, 0, observations.length - 1).forEach(history::recordObservation);
    assertThatThrownBy(() -> history.recordObservation(observations[observations.length - 1]))
        .isInstanceOf(AssertionError.class)
        .hasMessageStartingWith(checker.getSimpleName());
  }

  /** Broker 1 acknowledges at time 10 a record that was sent at time 0. */
  private static Acknowledged createAck(long offset, String value) {
    return new Acknowledged(ORDERS, offset, value, 1, false, null, 0, 10);
  }

  private static Fetched createFetch(long fetchOffset, StoredRecord... records) {
    return new Fetched(ORDERS, fetchOffset, List.of(records), 10);
  }

  private static StoredRecord createRecord(long offset, String value) {
    return new StoredRecord(offset, 0, value);
  }

  private static ClusterImage createImage(int retentionMillis) {
    var config =
        new MetadataRecord.SetBrokerConfig(
            BrokerConfigs.CLUSTER_DEFAULT,
            Map.of("log.retention.ms", Integer.toString(retentionMillis)));
    return ClusterImages.createEmpty().applyRecords(5, List.of(config)).image();
  }
}
