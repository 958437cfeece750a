package io.quorumlog.coordinator.partition;

import io.quorumlog.coordinator.state.GroupStore;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/**
 * The committed state of an offsets partition, on a leader that knows the acknowledged offsets, or
 * membership, of the group that it was found for.
 */
public interface CommittedGroups {
  GroupStore getStore();

  /**
   * Reports NONE if no other leader had acknowledged a write when this method was called, so that
   * {@link #getStore} is up to date.
   */
  void confirmLeadership(Consumer<Errors> callback);
}
