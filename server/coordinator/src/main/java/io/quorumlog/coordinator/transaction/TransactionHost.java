package io.quorumlog.coordinator.transaction;

import io.quorumlog.coordinator.state.GroupStore;
import io.quorumlog.coordinator.state.TransactionRecord;
import io.quorumlog.replication.GroupCapacity;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/** What the leader of an offsets partition provides to its transactions. */
public interface TransactionHost {
  GroupStore getStore();

  /**
   * Appends {@code record}, and calls {@code callback} in a later task. An appended record is
   * applied unless the host closes first, even if the callback has reported an error.
   *
   * @return the log's end offset after the record, or -1 if it was not appended
   */
  long appendRecord(TransactionRecord record, Consumer<Errors> callback);

  /** Reports NONE if no other leader had acknowledged a write when this method was called. */
  void confirmLeadership(Consumer<Errors> callback);

  /** Returns the last leader epoch whose leader may have lacked acknowledged records, if any. */
  int getUncleanLeaderEpoch();

  /** Returns whether that epoch began at a feature level at which transactional ids record it. */
  boolean hasLossAtRecordingLevel();

  boolean isClosed();

  /** Returns the least capacity among the followers, which must hold whatever is admitted. */
  GroupCapacity findFollowerCapacity();
}
