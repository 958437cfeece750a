package io.quorumlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.CommittedEpoch;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.TransactionMarker;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.RecoveryState;
import io.quorumlog.replication.TestCluster.Pending;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.storage.AbortedTransaction;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogStore;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.StateSnapshot;
import io.quorumlog.storage.state.RecentMarkers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which batches and markers a leader accepts, with this test as the coordinator. */
class TransactionAdmissionTest {
  private static final long PRODUCER_ID = 7;

  private TestCluster cluster = new TestCluster(1, 3, Map.of());
  private PartitionId partition = cluster.createPartition(1, 2, 3);
  private final ArrayDeque<ObjIntConsumer<Errors>> verifications = new ArrayDeque<>();
  private int leaderId = 1;
  private long producerId = PRODUCER_ID;
  private short producerEpoch;
  private @Nullable CommittedEpoch committedEpoch;

  /** Whether batches get no additional marker, as under a leader of release 0.7.0. */
  private boolean omitsPreviousMarker;

  @Test
  void verifiesOnlyTheFirstBatchAndKeepsTheOrder() {
    List<Pending<Errors>> appends = List.of(startAppend(0), startAppend(1), startAppend(2));
    assertThat(getLog().getEndOffset()).isZero();
    answerVerification(Errors.NONE, 1);

    assertThat(appends).map(Pending::waitForResult).containsOnly(Errors.NONE);
    assertThat(startAppend(3).waitForResult()).isEqualTo(Errors.NONE);
    assertThat(verifications).isEmpty();
    assertThat(getLog().getStableOffset()).isZero();
    writeMarker(PRODUCER_ID, 1, true);
    assertThat(getLog().getStableOffset()).isEqualTo(5);
  }

  /** A Java 3.9 producer reuses the sequence of a batch that timed out, after it has aborted. */
  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void acknowledgesNoBatchAsDuplicateOfAnEndedTransaction(int batchCount) {
    openTransaction(0, 1);
    for (int sequence = 1; sequence < batchCount; sequence++) {
      assertThat(startAppend(sequence).waitForResult()).isEqualTo(Errors.NONE);
    }
    assertThat(startAppend(batchCount - 1).waitForResult()).isEqualTo(Errors.NONE);
    writeMarker(PRODUCER_ID, 1, false);

    assertThat(startAppend(0).waitForResult()).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    openTransaction(batchCount, 2);
    assertThat(startAppend(0).waitForResult()).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(startAppend(batchCount).waitForResult()).isEqualTo(Errors.NONE);
    assertThat(getLog().getEndOffset()).isEqualTo(batchCount + 2);
  }

  @Test
  void refusesNewTransactionWhileAFollowerIsAtItsMemoryLimit() {
    cluster.crashAndFence(2);
    cluster.getMachine(2).setMemoryBudget(new MemoryBudget(2 << 20, 128 << 20));
    cluster.restartBroker(2);
    cluster.waitForIsr(partition, 1, 2, 3);
    cluster.getBroker(2).runtime().setFeatureLevel(FeatureLevels.LATEST);
    LogStore followerStore = cluster.getBroker(2).store();
    int sequence = 0;
    int excessCount = 0;
    Errors error;
    while ((error = appendFirstBatch(sequence)) == Errors.NONE) {
      writeMarker(PRODUCER_ID, ++sequence, false);
      // Aborts at a fixed distance would take no further memory.
      writeOtherMarkers(sequence % 2);
      assertThat(sequence).as("aborted transactions").isLessThan(20_000);
      excessCount += followerStore.isAcceptingTransactions() ? 0 : 1;
      assertThat(excessCount).as("transactions above the follower's limit").isLessThan(20);
    }

    assertThat(error).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(cluster.getBroker(1).store().isAcceptingTransactions())
        .as("the leader's own capacity")
        .isTrue();
    cluster.crashAndFence(2);
    cluster.waitForIsr(partition, 1, 3);
    cluster.runMillis(200);
    openTransaction(sequence, sequence + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void newTransactionWaitsWhileOpenOnesFillTheMemoryOfAReplica(int smallBrokerId) {
    cluster = new TestCluster(1, 3, Map.of());
    cluster.getMachine(smallBrokerId).setMemoryBudget(new MemoryBudget(2 << 20, 128 << 20));
    cluster.restartBroker(smallBrokerId);
    partition = cluster.createPartition(1, 2, 3);
    List<Long> openIds = new ArrayList<>();
    Errors error = Errors.NONE;
    for (; error == Errors.NONE && openIds.size() < 1000; producerId++) {
      openIds.add(producerId);
      Pending<Errors> append = startAppend(0);
      if (!append.isDone()) {
        answerVerification(Errors.NONE, 1);
      }
      error = append.waitForResult();
    }
    assertThat(error).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);

    openIds.forEach(openId -> writeMarker(openId, 1, true));
    cluster.runMillis(200);
    openTransaction(0, 1);
  }

  @Test
  void clockThatIsAheadDoesNotDateAMarker() {
    cluster.getMachine(1).getClock().jumpWallClock(Duration.ofDays(365));
    cluster.runMillis(2000);

    writeMarker(PRODUCER_ID, 1, true);

    long nowMillis = cluster.getBroker(2).loop().getWallClockMillis();
    ByteBuf marker = Unpooled.buffer();
    cluster
        .<Boolean>callReplica(
            1,
            partition,
            (_, pending) ->
                getLog()
                    .readFromDisk(
                        0,
                        1,
                        1000,
                        slice -> {
                          Objects.requireNonNull(slice).writeTo(marker);
                          pending.complete(true);
                        }))
        .waitForResult();
    assertThat(marker.getLong(BatchHeader.MAX_TIMESTAMP))
        .isBetween(nowMillis - 1000, nowMillis + 1000);
  }

  @Test
  void refusesBatchThatItsCoordinatorDoesNotKnow() {
    Pending<Errors> append = startAppend(0);
    answerVerification(Errors.INVALID_TXN_STATE, 0);

    assertThat(append.waitForResult()).isEqualTo(Errors.INVALID_TXN_STATE);
    assertThat(getLog().getEndOffset()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, RecentMarkers.PRODUCER_COUNT})
  void refusesVerifiedBatchThatItsMarkerHasOvertaken(int otherMarkerCount) {
    Pending<Errors> append = startAppend(0);
    writeMarker(PRODUCER_ID, 1, false);
    writeOtherMarkers(otherMarkerCount);
    answerVerification(Errors.NONE, 1);

    assertThat(append.waitForResult()).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(getLog().getStableOffset()).isEqualTo(getLog().getEndOffset());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, RecentMarkers.PRODUCER_COUNT})
  void delayedMarkerEndsNoLaterTransactionAtTheNextLeader(int otherMarkerCount) {
    openTransaction(0, 1);
    writeMarker(PRODUCER_ID, 1, true);
    openTransaction(1, 2);
    writeMarker(PRODUCER_ID, 2, true);
    writeOtherMarkers(otherMarkerCount);
    writeMarker(PRODUCER_ID, 1, true);
    openTransaction(2, 3);
    long firstOffset = getLog().getEndOffset() - 1;
    writeOtherMarkers(otherMarkerCount);
    replaceLeader();

    writeMarker(PRODUCER_ID, 2, true);
    assertThat(getLog().getStableOffset()).isEqualTo(firstOffset);
    writeMarker(PRODUCER_ID, 3, false);
    assertThat(getLog().listAbortedTransactions(0, getLog().getEndOffset()))
        .map(AbortedTransaction::firstOffset)
        .containsExactly(firstOffset);
  }

  @Test
  void acknowledgesRepeatedMarkerOnlyOnceTheFirstIsCommitted() {
    openTransaction(0, 1);
    cluster.setQuorumReachable(false);
    cluster.cutLinks(1, 3);
    List<Pending<Errors>> markers =
        List.of(startMarker(PRODUCER_ID, 1, true), startMarker(PRODUCER_ID, 1, true));
    cluster.runMillis(50);
    assertThat(markers).noneMatch(Pending::isDone);
    assertThat(getLog().getEndOffset()).isEqualTo(2);
    assertThat(getLog().getStableOffset()).isZero();
  }

  @Test
  void markerWithHigherEpochFencesTheProducer() {
    openTransaction(0, 1);
    producerEpoch = 1;
    writeMarker(PRODUCER_ID, 1, false);
    replaceLeader();

    producerEpoch = 0;
    assertThat(startAppend(1).waitForResult()).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
    producerEpoch = 1;
    openTransaction(0, 2);
    writeMarker(PRODUCER_ID, 1, false);
    assertThat(getLog().getStableOffset()).isEqualTo(2);
  }

  @Test
  void refusesOtherBatchesOfProducerWithOpenTransaction() {
    openTransaction(0, 1);
    ByteBuf plain = TestBatches.createBatch(1, PRODUCER_ID, 1, 1, 0);
    assertThat(cluster.startAppend(1, partition, plain).waitForResult().error())
        .isEqualTo(Errors.INVALID_TXN_STATE);

    producerEpoch = 1;
    Pending<Errors> append = startAppend(0);
    answerVerification(Errors.NONE, 2);
    assertThat(append.waitForResult()).isEqualTo(Errors.INVALID_TXN_STATE);
  }

  @Test
  void forcedAbortReleasesConsumersAndLetsTheProducerContinue() {
    openTransaction(0, 1);
    assertThat(abortTransaction(1)).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
    assertThat(abortTransaction(0)).isEqualTo(Errors.NONE);
    assertThat(abortTransaction(0)).isEqualTo(Errors.NONE);
    assertThat(getLog().getStableOffset()).isEqualTo(2);
    assertThat(getLog().listAbortedTransactions(0, 2)).hasSize(1);

    openTransaction(1, 2);
    writeMarker(PRODUCER_ID, 2, true);
    // The forced abort has no number, so a marker of the first transaction precedes the second.
    assertThat(getLog().getStableOffset()).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"7, , false", "8, , true", "9, , false", "9, 0, true"})
  void absentMarkerProvesLossOnlyIfEveryLeaderWritesIt(
      int featureLevel, @Nullable Short epoch, boolean isAborted) {
    inheritTransactionWithoutPreviousMarker(featureLevel);
    committedEpoch = epoch == null ? null : new CommittedEpoch(epoch, /* isReused= */ true);

    writeMarker(PRODUCER_ID, 2, true);

    assertThat(getLog().listOpenTransactions()).isEmpty();
    assertThat(getLog().listAbortedTransactions(0, getLog().getEndOffset()))
        .hasSize(isAborted ? 1 : 0);
  }

  @Test
  void resumedCommitIncludesTransactionAfterMarkerOfEarlierEpochAtLevel8() {
    cluster = new TestCluster(1, 3, Map.of(), FeatureLevels.REPEATS_PREVIOUS_MARKER);
    partition = cluster.createPartition(1, 2, 3);
    writeMarker(PRODUCER_ID, 1, true);
    producerEpoch = 2;
    omitsPreviousMarker = true;
    openTransaction(0, 3);
    electUncleanly();

    writeMarker(PRODUCER_ID, 3, true);

    assertThat(getLog().listOpenTransactions()).isEmpty();
    assertThat(getLog().listAbortedTransactions(0, getLog().getEndOffset())).isEmpty();
  }

  @Test
  @ExpectedToFail("at level 8, a first transaction of the original protocol leaves the same log")
  void resumedCommitIncludesTransactionWithoutPreviousMarkerAtLevel8() {
    inheritTransactionWithoutPreviousMarker(FeatureLevels.REPEATS_PREVIOUS_MARKER);

    writeMarker(PRODUCER_ID, 2, true);

    assertThat(getLog().listAbortedTransactions(0, getLog().getEndOffset())).isEmpty();
  }

  @Test
  void refusesBatchThatMayContinueTransactionOfEarlierRelease() {
    inheritTransactionWithoutPreviousMarker(7);

    Pending<Errors> append = startAppend(1);
    answerVerification(Errors.NONE, 2);

    assertThat(append.waitForResult()).isEqualTo(Errors.INVALID_TXN_STATE);
    assertThat(getLog().listOpenTransactions()).hasSize(1);
  }

  @Test
  void failsHeldBatchesWhenTheLeadershipEnds() {
    Pending<Errors> append = startAppend(0);
    cluster.controller.fenceBroker(1);

    assertThat(append.waitForResult()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void replicaThatMissesDeletedBatchesLearnsTheirTransactions() {
    cluster.crashAndFence(3);
    openTransaction(0, 1);
    assertThat(startAppend(1).waitForResult()).isEqualTo(Errors.NONE);
    cluster.appendValues(partition, 5);
    assertThat(
            cluster
                .<Errors>callReplica(
                    1, partition, (replica, done) -> replica.deleteRecordsBefore(2, done::complete))
                .waitForResult())
        .isEqualTo(Errors.NONE);
    cluster.restartBroker(3);
    cluster.waitForIsr(partition, 1, 2, 3);

    ReadableLog copy = cluster.getBroker(3).getLog(partition);
    assertThat(copy.getStableOffset()).isEqualTo(2);
    writeMarker(PRODUCER_ID, 1, false);
    assertThat(copy.listAbortedTransactions(2, 4))
        .containsExactly(new AbortedTransaction(PRODUCER_ID, 0, 3, 4));
  }

  @Test
  void leaderThatAbandonsItsSnapshotWritesTheAbortMarkerThatItHasMissed() {
    openTransaction(0, 1);
    cluster.runMillis(200);
    cluster.cutLinks(3, 1, 2);
    writeMarker(PRODUCER_ID, 1, false);
    var lagging = (PartitionLog) cluster.getBroker(3).getLog(partition);
    StateSnapshot snapshot = ((PartitionLog) getLog()).openSnapshot(0);
    lagging.startSnapshot(snapshot.getOffset());
    while (snapshot.hasMoreChunks()) {
      snapshot.readChunk(lagging::addSnapshotChunk);
    }
    List.of(1, 2).forEach(cluster::crashAndFence);
    cluster.controller.changePartition(partition, PartitionState.NO_LEADER);
    cluster.runMillis(100);

    cluster.controller.changePartition(partition, 3, 3);
    cluster.waitForLeader(partition, 3);

    assertThat(lagging.listOpenTransactions()).isEmpty();
    assertThat(lagging.listAbortedTransactions(0, 2))
        .containsExactly(new AbortedTransaction(PRODUCER_ID, 0, 1, 2));
  }

  private ReadableLog getLog() {
    return cluster.getBroker(leaderId).getLog(partition);
  }

  private void inheritTransactionWithoutPreviousMarker(int featureLevel) {
    cluster = new TestCluster(1, 3, Map.of(), featureLevel);
    partition = cluster.createPartition(1, 2, 3);
    omitsPreviousMarker = true;
    openTransaction(0, 2);
    omitsPreviousMarker = false;
    electUncleanly();
  }

  private void electUncleanly() {
    replaceLeader();
    int leaderEpoch = cluster.controller.getState(partition).leaderEpoch();
    cluster.controller.commitRecords(
        List.of(
            new MetadataRecord.SetRecoveryStates(
                List.of(new RecoveryState(partition, leaderEpoch, null)))));
    cluster.runMillis(100);
  }

  private void replaceLeader() {
    cluster.crashAndFence(leaderId);
    leaderId = cluster.controller.getState(partition).leaderId();
    cluster.waitForLeader(partition, leaderId);
  }

  private void openTransaction(int baseSequence, int transactionNumber) {
    Pending<Errors> append = startAppend(baseSequence);
    answerVerification(Errors.NONE, transactionNumber);
    assertThat(append.waitForResult()).isEqualTo(Errors.NONE);
  }

  private void answerVerification(Errors error, int transactionNumber) {
    ObjIntConsumer<Errors> callback = verifications.remove();
    cluster.getBroker(leaderId).loop().execute(() -> callback.accept(error, transactionNumber));
  }

  private Pending<Errors> startAppend(int baseSequence) {
    ByteBuf batch =
        TestBatches.createBatch(1, producerId, baseSequence, 1, 0)
            .setShort(BatchHeader.ATTRIBUTES, BatchHeader.TRANSACTIONAL_FLAG)
            .setShort(BatchHeader.PRODUCER_EPOCH, producerEpoch);
    batch.setInt(BatchHeader.CRC, BatchHeader.computeChecksum(batch, 0));
    Pending<Errors> append =
        cluster.callReplica(
            leaderId,
            partition,
            (replica, pending) ->
                replica.appendBatch(
                    batch,
                    new Replica.AppendCallback() {
                      @Override
                      public void completeAppend(Errors error, long offset, long timestampMillis) {
                        pending.complete(error);
                      }

                      @Override
                      public boolean restartsSequencePerTransaction() {
                        return omitsPreviousMarker;
                      }

                      @Override
                      public void verifyTransaction(
                          long takeoverNanos, ObjIntConsumer<Errors> callback) {
                        verifications.add(callback);
                      }
                    }));
    cluster.runMillis(5);
    return append;
  }

  /** Repeats the batch for up to 1 s while it is throttled, as it is just below the limit. */
  private Errors appendFirstBatch(int sequence) {
    for (int retryCount = 0; ; retryCount++) {
      Pending<Errors> append = startAppend(sequence);
      if (!append.isDone()) {
        answerVerification(Errors.NONE, sequence + 1);
      }
      Errors error = append.waitForResult();
      if (error != Errors.NOT_ENOUGH_REPLICAS || retryCount == 10) {
        return error;
      }
      cluster.runMillis(100);
    }
  }

  private void writeOtherMarkers(int count) {
    long firstProducerId = 100 + getLog().getEndOffset();
    for (int index = 0; index < count; index++) {
      writeMarker(firstProducerId + index, 1, true);
    }
  }

  private void writeMarker(long producerId, int transactionNumber, boolean isCommit) {
    assertThat(startMarker(producerId, transactionNumber, isCommit).waitForResult())
        .isEqualTo(Errors.NONE);
  }

  private Pending<Errors> startMarker(long producerId, int transactionNumber, boolean isCommit) {
    var marker = new TransactionMarker(producerId, producerEpoch, transactionNumber, isCommit);
    return cluster.callReplica(
        leaderId,
        partition,
        (replica, pending) -> replica.appendMarker(marker, committedEpoch, pending::complete));
  }

  private Errors abortTransaction(int epoch) {
    return cluster
        .<Errors>callReplica(
            leaderId,
            partition,
            (replica, pending) ->
                replica.abortTransaction(PRODUCER_ID, (short) epoch, pending::complete))
        .waitForResult();
  }
}
