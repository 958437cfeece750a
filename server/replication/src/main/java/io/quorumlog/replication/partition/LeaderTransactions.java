package io.quorumlog.replication.partition;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.CommittedEpoch;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.TransactionMarker;
import io.quorumlog.replication.Replica;
import io.quorumlog.replication.link.PeerLink;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogStore;
import io.quorumlog.storage.OpenTransaction;
import io.quorumlog.storage.PartitionLog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides, for one leadership, which batches may open or continue a transaction, and which markers
 * may end one. A transaction opens only once its coordinator has promised a marker that has not
 * arrived yet (KIP-890).
 */
final class LeaderTransactions {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderTransactions.class);

  /** No marker precedes the transaction with this number. */
  private static final int FIRST_TRANSACTION_NUMBER = 1;

  private record HeldBatch(ByteBuf batch, Replica.AppendCallback callback) {}

  /** One producer's verification, until its transaction opens or ends. */
  private static final class Verification {
    final short producerEpoch;

    /** The producer's batches, in order, until the coordinator answers. Null afterwards. */
    @Nullable List<HeldBatch> heldBatches;

    int transactionNumber;

    /** The latest marker since the request. The log may forget it before the answer. */
    @Nullable TransactionMarker lastMarker;

    Verification(short producerEpoch) {
      this.producerEpoch = producerEpoch;
    }

    boolean follows(@Nullable TransactionMarker marker) {
      return marker == null || marker.precedes(producerEpoch, transactionNumber);
    }
  }

  private final PartitionServices services;
  private final LeaderState leader;
  private final PartitionLog log;
  private final Map<Long, Verification> verificationsByProducerId = new LinkedHashMap<>(0);

  LeaderTransactions(PartitionServices services, LeaderState leader) {
    this.services = services;
    this.leader = leader;
    this.log = leader.getLog();
  }

  /**
   * Returns whether it has taken over {@code batch} before its sequence check: it waits behind
   * earlier ones, or a marker has fenced its epoch.
   */
  boolean interceptBatch(ByteBuf batch, Replica.AppendCallback callback) {
    long producerId = getProducerId(batch);
    Verification verification = verificationsByProducerId.get(producerId);
    if (verification != null && verification.heldBatches != null) {
      holdBatch(verification.heldBatches, batch, callback);
      return true;
    }
    TransactionMarker lastMarker = log.findLastMarker(producerId);
    if (lastMarker != null && getProducerEpoch(batch) < lastMarker.producerEpoch()) {
      WaitingRequests.failAppend(callback, Errors.INVALID_PRODUCER_EPOCH);
      return true;
    }
    return false;
  }

  /**
   * Returns whether {@code batch}, which has the right sequence, must be appended now. Otherwise it
   * has been refused, or is submitted again after a verification.
   */
  boolean admitBatch(ByteBuf batch, Replica.AppendCallback callback) {
    long producerId = getProducerId(batch);
    short producerEpoch = getProducerEpoch(batch);
    OpenTransaction open = log.findOpenTransaction(producerId);
    if (!BatchHeader.isTransactional(batch, batch.readerIndex())) {
      return open == null || refuseBatch(callback, Errors.INVALID_TXN_STATE);
    }
    if (open != null && open.producerEpoch() >= producerEpoch) {
      if (open.producerEpoch() > producerEpoch) {
        return refuseBatch(callback, Errors.INVALID_PRODUCER_EPOCH);
      }
      return callback.restartsSequencePerTransaction()
          || !predatesUncleanElection(open)
          || admitAfterUncleanElection(open, batch, callback);
    }
    Verification verification = verificationsByProducerId.remove(producerId);
    int loadPercent = findMaxLoadPercent();
    // At the maximum load, the open transactions will make room.
    if (loadPercent < LogStore.MAX_TRANSACTION_LOAD_PERCENT
        && (!log.isAcceptingTransactions() || !areFollowersAcceptingTransactions())) {
      services.environment().runtime().countEvent("replication.transaction_limit");
      return refuseBatch(callback, Errors.POLICY_VIOLATION);
    }
    if (verification == null || verification.producerEpoch != producerEpoch) {
      startVerification(batch, callback);
      return false;
    }
    if (open != null) {
      // No coordinator knows the open transaction, and a commit marker must not include it.
      return refuseBatch(callback, Errors.INVALID_TXN_STATE);
    }
    TransactionMarker lastMarker = log.findLastMarker(producerId);
    if (!verification.follows(lastMarker)) {
      return refuseBatch(callback, Errors.NOT_ENOUGH_REPLICAS);
    }
    if (!services
        .transactionThrottle()
        .admitTransaction(
            producerId,
            verification.transactionNumber,
            loadPercent,
            services.environment().loop().getNanos(),
            services.environment().loop().getWallClockMillis())) {
      services.environment().runtime().countEvent("replication.transaction_throttled");
      return refuseBatch(callback, Errors.NOT_ENOUGH_REPLICAS);
    }
    repeatPreviousMarker(
        producerId, verification, lastMarker, !callback.restartsSequencePerTransaction());
    return true;
  }

  /**
   * Returns whether the original of {@code batch}, at {@code originalOffset}, shares the outcome of
   * its producer's open transaction. Otherwise the producer has reused its sequence after an abort.
   */
  boolean isInOpenTransaction(ByteBuf batch, long originalOffset) {
    OpenTransaction open = log.findOpenTransaction(getProducerId(batch));
    return open != null && open.firstOffset() <= originalOffset;
  }

  /** Returns whether {@code marker} is a repeated or delayed one, which must end nothing. */
  boolean isObsolete(TransactionMarker marker) {
    TransactionMarker lastMarker = log.findLastMarker(marker.producerId());
    OpenTransaction open = log.findOpenTransaction(marker.producerId());
    return (lastMarker != null
            && !lastMarker.precedes(marker.producerEpoch(), marker.transactionNumber()))
        || (open != null && open.producerEpoch() > marker.producerEpoch());
  }

  /**
   * Aborts an open transaction that {@code marker} would commit although it belongs to a later one.
   * An unclean election has then lost its own marker, which may have been an abort.
   */
  void abortEarlierTransaction(TransactionMarker marker, @Nullable CommittedEpoch committedEpoch) {
    OpenTransaction open = log.findOpenTransaction(marker.producerId());
    if (open != null && marker.isCommit() && precedesCommit(open, marker, committedEpoch)) {
      abortWithLostMarker(open, marker.transactionNumber());
    }
  }

  /** Called for each marker of a coordinator, even an obsolete one. */
  void recordMarker(TransactionMarker marker) {
    services
        .transactionThrottle()
        .removeTransaction(marker.producerId(), marker.transactionNumber());
    Verification verification = verificationsByProducerId.get(marker.producerId());
    if (verification == null) {
      return;
    }
    if (verification.heldBatches == null && !verification.follows(marker)) {
      verificationsByProducerId.remove(marker.producerId());
    } else if (verification.lastMarker == null
        || verification.lastMarker.precedes(marker.producerEpoch(), marker.transactionNumber())) {
      verification.lastMarker = marker;
    }
  }

  /** Fails the held batches at the end of the leadership. */
  void close() {
    List<Verification> verifications = List.copyOf(verificationsByProducerId.values());
    verificationsByProducerId.clear();
    verifications.forEach(
        verification ->
            releaseBatches(verification)
                .forEach(held -> refuseBatch(held.callback(), Errors.NOT_LEADER_OR_FOLLOWER)));
  }

  /**
   * In the original protocol, only a verification shows whether a batch belongs to {@code open}.
   */
  private boolean admitAfterUncleanElection(
      OpenTransaction open, ByteBuf batch, Replica.AppendCallback callback) {
    Verification verification = verificationsByProducerId.get(open.producerId());
    if (verification == null || verification.producerEpoch != open.producerEpoch()) {
      startVerification(batch, callback);
      return false;
    }
    if (isNextNumber(open.previousMarker(), verification.transactionNumber)) {
      return true;
    }
    if (leader.getStoredFeatureLevel() < FeatureLevels.REPEATS_PREVIOUS_MARKER) {
      // The batch may or may not belong to the open transaction. Its producer's abort ends both.
      return refuseBatch(callback, Errors.INVALID_TXN_STATE);
    }
    abortWithLostMarker(open, verification.transactionNumber);
    return admitBatch(batch, callback);
  }

  /** Returns whether there is proof that {@code open} is not the transaction of {@code marker}. */
  private boolean precedesCommit(
      OpenTransaction open, TransactionMarker marker, @Nullable CommittedEpoch committedEpoch) {
    if (committedEpoch != null) {
      return committedEpoch.producerEpoch() != open.producerEpoch()
          || (committedEpoch.isReused() && lacksPreviousMarker(open, marker));
    }
    // Otherwise the transaction may be of transaction.version=2, and follow any earlier marker.
    TransactionMarker previous = open.previousMarker();
    boolean isNumberKnown =
        (previous == null ? marker : previous).producerEpoch() == open.producerEpoch();
    // At any other level, a transaction without committedEpoch may be from an earlier release.
    return marker.producerEpoch() > open.producerEpoch() + 1
        || (isNumberKnown
            && leader.getStoredFeatureLevel() == FeatureLevels.REPEATS_PREVIOUS_MARKER
            && lacksPreviousMarker(open, marker));
  }

  private boolean lacksPreviousMarker(OpenTransaction open, TransactionMarker marker) {
    return predatesUncleanElection(open)
        && !isNextNumber(open.previousMarker(), marker.transactionNumber());
  }

  private boolean predatesUncleanElection(OpenTransaction open) {
    DivergedRecords elections = services.divergedRecords();
    return elections.hasHadUncleanElection(leader.getPartitionId())
        && elections.predatesUncleanElection(
            leader.getPartitionId(), log.findEpochOfOffset(open.firstOffset()));
  }

  private void abortWithLostMarker(OpenTransaction open, int laterNumber) {
    LOG.warn(
        "Aborting {} in partition {}: its marker is lost, and its producer is at transactionNumber={}",
        open,
        leader.getPartitionId(),
        laterNumber);
    leader.writeMarker(open.createForcedAbort(), _ -> {});
  }

  /**
   * Returns whether no transaction can lie between {@code marker} and {@code transactionNumber}.
   */
  private static boolean isNextNumber(@Nullable TransactionMarker marker, int transactionNumber) {
    return transactionNumber == FIRST_TRANSACTION_NUMBER
        || (marker != null && marker.transactionNumber() == transactionNumber - 1);
  }

  /**
   * A delayed marker is recognized by the marker before the open transaction. If a replica may have
   * forgotten that one, it is written again. Transactions that share an epoch always follow their
   * predecessor's marker, because nothing else in the log has their number.
   */
  private void repeatPreviousMarker(
      long producerId,
      Verification verification,
      @Nullable TransactionMarker lastMarker,
      boolean sharesEpoch) {
    int previousNumber = verification.transactionNumber - 1;
    boolean isOfEarlierEpoch =
        lastMarker != null && lastMarker.producerEpoch() != verification.producerEpoch;
    if ((sharesEpoch || log.mayHaveForgottenMarkers())
        && !isNextNumber(
            sharesEpoch && isOfEarlierEpoch ? null : lastMarker, verification.transactionNumber)) {
      services.environment().runtime().countEvent("replication.marker_repeated");
      leader.writeMarker(
          new TransactionMarker(
              producerId, verification.producerEpoch, previousNumber, /* isCommit= */ true),
          _ -> {});
    }
  }

  /** A follower stores whatever its leaders admit, and may have many leaders or a smaller heap. */
  private boolean areFollowersAcceptingTransactions() {
    for (FollowerProgress follower : leader.getFollowers()) {
      PeerLink link = follower.getPeer().getLink();
      if (link != null && !link.isPeerAcceptingTransactions()) {
        return false;
      }
    }
    return true;
  }

  private int findMaxLoadPercent() {
    int loadPercent = services.environment().store().getTransactionLoadPercent();
    for (FollowerProgress follower : leader.getFollowers()) {
      PeerLink link = follower.getPeer().getLink();
      if (link != null) {
        loadPercent = Math.max(loadPercent, link.getPeerTransactionLoadPercent());
      }
    }
    return loadPercent;
  }

  private void startVerification(ByteBuf batch, Replica.AppendCallback callback) {
    long producerId = getProducerId(batch);
    var verification = new Verification(getProducerEpoch(batch));
    List<HeldBatch> heldBatches = new ArrayList<>(1);
    holdBatch(heldBatches, batch, callback);
    if (heldBatches.isEmpty()) {
      return;
    }
    verification.heldBatches = heldBatches;
    verificationsByProducerId.put(producerId, verification);
    callback.verifyTransaction(
        leader.startNanos,
        (error, transactionNumber) -> {
          verification.transactionNumber = transactionNumber;
          finishVerification(producerId, verification, error);
        });
  }

  private void finishVerification(long producerId, Verification verification, Errors error) {
    Errors result =
        error == Errors.NONE && !verification.follows(verification.lastMarker)
            ? Errors.NOT_ENOUGH_REPLICAS
            : error;
    if (result != Errors.NONE) {
      verificationsByProducerId.remove(producerId, verification);
    }
    for (HeldBatch held : releaseBatches(verification)) {
      if (!leader.isServing()) {
        refuseBatch(held.callback(), Errors.NOT_LEADER_OR_FOLLOWER);
      } else if (result != Errors.NONE
          && getProducerEpoch(held.batch()) == verification.producerEpoch) {
        refuseBatch(held.callback(), result);
      } else {
        leader.getReplica().appendBatch(held.batch(), held.callback());
      }
    }
  }

  private void holdBatch(
      List<HeldBatch> heldBatches, ByteBuf batch, Replica.AppendCallback callback) {
    ByteBuf copy = services.heldBatches().holdBatch(batch, callback);
    if (copy == null) {
      refuseBatch(callback, Errors.REQUEST_TIMED_OUT);
    } else {
      heldBatches.add(new HeldBatch(copy, callback));
    }
  }

  private List<HeldBatch> releaseBatches(Verification verification) {
    List<HeldBatch> heldBatches =
        verification.heldBatches == null ? List.of() : verification.heldBatches;
    verification.heldBatches = null;
    heldBatches.forEach(held -> services.heldBatches().releaseBatch(held.batch()));
    return heldBatches;
  }

  /** Returns false, as {@link #admitBatch} then does. */
  private static boolean refuseBatch(Replica.AppendCallback callback, Errors error) {
    WaitingRequests.failAppend(callback, error);
    return false;
  }

  private static long getProducerId(ByteBuf batch) {
    return batch.getLong(batch.readerIndex() + BatchHeader.PRODUCER_ID);
  }

  private static short getProducerEpoch(ByteBuf batch) {
    return batch.getShort(batch.readerIndex() + BatchHeader.PRODUCER_EPOCH);
  }
}
