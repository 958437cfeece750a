package io.quorumlog.coordinator.group;

import io.quorumlog.coordinator.state.ClassicMembership;
import io.quorumlog.coordinator.state.StoredGroup;
import java.util.Locale;

/**
 * A group as ListGroups reports it.
 *
 * @param protocolType what the members coordinate, such as "consumer" or "connect"
 */
public record GroupSummary(String groupId, Type groupType, String protocolType, String stateName) {
  /** The group protocol. */
  public enum Type {
    CLASSIC,
    CONSUMER;

    public String getWireName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Summarizes a group without members. */
  public static GroupSummary summarizeEmptyGroup(StoredGroup group) {
    return new GroupSummary(
        group.getGroupId(),
        group.getMembership() instanceof ClassicMembership ? Type.CLASSIC : Type.CONSUMER,
        group.getMembership().protocolType(),
        ClassicMembership.Phase.EMPTY.getStateName());
  }
}
