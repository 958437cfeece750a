package io.quorumlog.coordinator.transaction;

import io.quorumlog.replication.Replica;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/** Aborts a transaction in one partition without a marker from its coordinator. */
@FunctionalInterface
public interface ForcedAborts {
  /**
   * Like {@link Replica#abortTransaction}, but reports CONCURRENT_TRANSACTIONS while a coordinator
   * has the transaction, and COORDINATOR_NOT_AVAILABLE while one does not answer. Below feature
   * level 9 they cannot be asked, and it aborts unchecked.
   */
  void abortIfOrphaned(
      Replica leader, long producerId, short producerEpoch, Consumer<Errors> callback);
}
