package io.quorumlog.coordinator.transaction;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.TransactionMarker;
import io.quorumlog.common.wire.WireTag;
import io.quorumlog.coordinator.state.Participants;
import java.util.function.Consumer;

/** A request to the leader of a partition, on behalf of a transaction. Each may be repeated. */
public sealed interface LeaderCall {
  /** Asks the transaction's coordinator to check or add participants. */
  @WireTag(1)
  record Verify(TransactionVerifier.Claim claim, Participants participants) implements LeaderCall {}

  /** Ends a transaction in a partition. */
  @WireTag(2)
  record MarkPartition(PartitionId partitionId, TransactionMarker marker) implements LeaderCall {}

  /** Commits or discards the offsets that a transaction has sent to a group. */
  @WireTag(3)
  record MarkGroup(String groupId, TransactionMarker marker) implements LeaderCall {}

  /** Serves the calls that reach a broker. Only a {@link Verify} has a transaction number. */
  @FunctionalInterface
  interface Handler {
    void handleCall(LeaderCall call, Consumer<TransactionVerifier.Verification> callback);
  }
}
