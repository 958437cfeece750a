package io.quorumlog.coordinator.transaction;

import io.quorumlog.common.CommittedEpoch;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.TransactionMarker;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireTag;
import io.quorumlog.coordinator.state.Participants;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request to the leader of a partition, on behalf of a transaction. Each may be repeated. */
public sealed interface LeaderCall {
  /** Asks the transaction's coordinator to check or add participants. */
  @WireTag(1)
  record Verify(TransactionVerifier.Claim claim, Participants participants) implements LeaderCall {}

  /**
   * Ends a transaction in a partition. See {@link io.quorumlog.replication.Replica#appendMarker}.
   */
  @WireTag(2)
  record MarkPartition(
      PartitionId partitionId,
      TransactionMarker marker,
      @Since(FeatureLevels.TRANSACTION_RECOVERY) @Nullable CommittedEpoch committedEpoch)
      implements LeaderCall {}

  /** Commits or discards the offsets that a transaction has sent to a group. */
  @WireTag(3)
  record MarkGroup(String groupId, TransactionMarker marker) implements LeaderCall {}

  /**
   * Asks the coordinator of one offsets partition for an open transaction of {@code producerId}
   * that has {@code participants}. The result is its number, or INVALID_TXN_STATE if there is none.
   */
  @WireTag(4)
  @Since(FeatureLevels.TRANSACTION_RECOVERY)
  record FindTransaction(int partitionIndex, long producerId, Participants participants)
      implements LeaderCall {}

  /** Asks whether a participant has the transaction, as {@link ParticipantChecks} describes. */
  @WireTag(5)
  @Since(FeatureLevels.TRANSACTION_RECOVERY)
  record CheckPartition(PartitionId partitionId, TransactionKey key) implements LeaderCall {}

  /** Like {@link CheckPartition}, for a group. */
  @WireTag(6)
  @Since(FeatureLevels.TRANSACTION_RECOVERY)
  record CheckGroup(String groupId, TransactionKey key) implements LeaderCall {}

  /** Asks a broker to confirm that it has the transaction only in {@code participants}. */
  @WireTag(7)
  @Since(FeatureLevels.TRANSACTION_RECOVERY)
  record CheckBroker(int brokerId, TransactionKey key, Participants participants)
      implements LeaderCall {}

  /** Returns whether the call is repeated until it succeeds, and has no transaction number. */
  default boolean isMarker() {
    return this instanceof MarkPartition || this instanceof MarkGroup;
  }

  /** Serves the calls that reach a broker. */
  @FunctionalInterface
  interface Handler {
    void handleCall(LeaderCall call, Consumer<TransactionVerifier.Verification> callback);
  }
}
