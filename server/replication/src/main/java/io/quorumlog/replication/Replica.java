package io.quorumlog.replication;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.CommittedEpoch;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.TransactionMarker;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.RemoteSummary;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One partition's replica. The object stays the same until the partition leaves this broker. */
public interface Replica {
  int NO_BROKER = -1;

  PartitionId getPartitionId();

  /**
   * Returns whether this replica leads, and has learned of no later leader epoch from the log or
   * from a peer. It is false for an {@linkplain #isUnconfirmedLeader unconfirmed leader}, and may
   * then become true again in the same epoch.
   */
  boolean isLeader();

  /**
   * Returns whether this replica would lead, but reaches neither a controller quorum nor all the
   * followers that could succeed it. It may serve committed records, and nothing else.
   */
  default boolean isUnconfirmedLeader() {
    return false;
  }

  /**
   * Returns whether this replica lost its leadership to a later epoch in the last {@code
   * periodNanos}.
   */
  default boolean wasDeposedWithin(long periodNanos) {
    return false;
  }

  /**
   * Returns the id of an ISR member that matches {@code filter}, follows this leader without delay
   * and has all committed records, and sends it the high watermark. Returns {@link #NO_BROKER} if
   * there is none.
   */
  default int selectReadableFollower(Predicate<BrokerRegistration> filter) {
    return NO_BROKER;
  }

  /**
   * Returns whether this replica may serve consumers as a follower: its log is a prefix of the
   * current leader's, and it is in sync as far as it can know. After a true result the leader sends
   * high watermarks without delay, and the listeners are told when the result changes.
   */
  default boolean admitFollowerRead() {
    return false;
  }

  /** Returns the least that a connected follower of this leader has reported. */
  default GroupCapacity findFollowerGroupCapacity() {
    return GroupCapacity.AVAILABLE;
  }

  /** Returns the leader epoch in the applied metadata. */
  int getLeaderEpoch();

  /**
   * Returns whether this leader's high watermark has reached the start of its epoch, so that it
   * covers all acknowledged records (KIP-207).
   */
  boolean isHighWatermarkCurrent();

  /**
   * Returns the log. Consumers may read only below its high watermark, which followers also
   * maintain.
   */
  ReadableLog getLog();

  /**
   * Appends one validated batch as the leader: checks its producer sequence, writes the base offset
   * and leader epoch into {@code batch}, and copies it. The callback may run before this method
   * returns.
   *
   * <p>Success is reported once the whole ISR has synced the batch in this leader epoch, also for a
   * duplicate. Successes are reported in log order. There is no timeout; the caller has its own. An
   * append that was already replicated may succeed shortly after the leadership has ended.
   */
  void appendBatch(ByteBuf batch, AppendCallback callback);

  /**
   * Ends the producer's open transaction as the leader, and reports {@link Errors#NONE} once that
   * is committed. A repeated or delayed {@code marker} ends nothing, and has the same result. Every
   * error is retriable. The callback may run at once.
   *
   * @param committedEpoch identifies the batches that {@code marker} commits, or null for an abort
   *     and for a transaction that began below feature level 9
   */
  default void appendMarker(
      TransactionMarker marker,
      @Nullable CommittedEpoch committedEpoch,
      Consumer<Errors> callback) {
    callback.accept(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  /** Aborts the producer's open transaction without its coordinator, if there is one. */
  default void abortTransaction(long producerId, short producerEpoch, Consumer<Errors> callback) {
    callback.accept(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  /**
   * Reports whether this replica still led, with a current high watermark, at some time after the
   * call. It answers within a bounded time. Calls for all partitions share one exchange per peer.
   */
  void confirmLeadership(Consumer<Boolean> callback);

  /**
   * Like {@link #confirmLeadership}, but may also succeed below the min ISR, where a new leader's
   * high watermark cannot become current.
   */
  default void confirmLeaderEpoch(Consumer<Boolean> callback) {
    confirmLeadership(callback);
  }

  /**
   * Raises the earliest offset to at most the high watermark, and reports once the whole ISR has
   * synced that.
   */
  void deleteRecordsBefore(long startOffset, Consumer<Errors> callback);

  /**
   * Applies retention, if this replica leads: deletes the records below {@code earliestOffset}, and
   * leaves those below {@code startOffset} to the object store, which must have them.
   */
  default void expireRecordsBefore(long earliestOffset, long startOffset) {}

  /** Stores {@code summary} on all replicas, if this one leads and the feature level allows it. */
  default void setRemoteSummary(RemoteSummary summary) {}

  /** Returns an earliest offset that the ISR and the ELR have synced under this leader, or 0. */
  default long getCommittedEarliestOffset() {
    return 0;
  }

  /** Adds a listener in constant time. Listeners may be added and removed during a notification. */
  Subscription addListener(Listener listener);

  /** The outcome of an append. */
  @FunctionalInterface
  interface AppendCallback {
    /**
     * Reports an error code that is valid in a Produce response. For {@link Errors#NONE}, the other
     * values describe the stored batch, which for a duplicate is the original.
     */
    void completeAppend(Errors error, long baseOffset, long maxTimestampMillis);

    /**
     * Returns the error that the batch gets unless it is a duplicate, or {@link Errors#NONE} if it
     * may be stored. With an error, the leader reads only the batch's header.
     */
    default Errors getNewBatchError() {
      return Errors.NONE;
    }

    /**
     * Returns whether the producer is known to have no earlier batch to retry. A producer that the
     * log does not know may then start at a sequence other than 0.
     */
    default boolean isOldestPendingBatch() {
      return false;
    }

    /**
     * Returns whether a producer that the log does not know continues at this batch without a
     * refusal, because neither this leader nor a recent one has refused an earlier batch.
     *
     * @param leadershipNanos for how long this replica has led
     */
    default boolean resumesAtOnce(long leadershipNanos) {
      return false;
    }

    /**
     * Returns whether a stored batch keeps waiting for its commit when the ISR falls below its
     * minimum, instead of failing with {@link Errors#NOT_ENOUGH_REPLICAS_AFTER_APPEND}.
     */
    default boolean waitsBelowMinIsr() {
      return false;
    }

    /**
     * Called for a batch that has the sequence numbers of the {@code stored} one. Returns false if
     * it is that batch's duplicate. With true, this append ends without a result: the caller
     * compares the records, and may then append the batch again.
     *
     * @param batch valid only during the call
     */
    default boolean startComparison(ByteBuf batch, PartitionLog.SequenceCheck.Duplicate stored) {
      return false;
    }

    /**
     * Asks the coordinator about a batch that would open a transaction. {@code callback} runs in a
     * later task, with the batch's error or else the number of the marker that will end it.
     *
     * @param takeoverNanos when this leadership began
     */
    default void verifyTransaction(long takeoverNanos, ObjIntConsumer<Errors> callback) {
      throw new InvariantViolationException("a transactional batch has no verifier");
    }

    /**
     * Returns whether each transaction of the producer has a new epoch, and starts at sequence 0.
     */
    default boolean restartsSequencePerTransaction() {
      return false;
    }

    /** Identifies the request, if its client repeats all its batches after the refusal of one. */
    default @Nullable Object getIndivisibleRequest() {
      return null;
    }

    /** Returns the base offsets of the stored batches in which a comparison found other records. */
    default Set<Long> getDifferentBatchOffsets() {
      return Set.of();
    }
  }

  /** Observes one replica. */
  interface Listener {
    /**
     * Called on leaders and followers, before the appends that the advance completes are reported.
     */
    void handleHighWatermarkAdvance(Replica replica);

    /**
     * Called when {@link #isLeader}, the leader epoch or {@link #isHighWatermarkCurrent} changes,
     * {@link #admitFollowerRead} stops being true, or the log is reset or removed.
     */
    void handleRoleChange(Replica replica);
  }

  /** The registration of a {@link Listener}. */
  interface Subscription {
    /** Removes the listener in constant time. */
    void cancel();
  }
}
