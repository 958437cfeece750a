package io.quorumlog.coordinator.group;

import io.quorumlog.coordinator.state.ClassicMembership;
import io.quorumlog.coordinator.state.StoredGroup;

/**
 * A group as ListGroups reports it.
 *
 * @param groupType the group protocol, such as {@link #CLASSIC_TYPE}
 * @param protocolType what the members coordinate, such as "consumer" or "connect"
 */
public record GroupSummary(
    String groupId, String groupType, String protocolType, String stateName) {
  public static final String CLASSIC_TYPE = "classic";
  public static final String CONSUMER_TYPE = "consumer";

  /** Summarizes a group without members. */
  public static GroupSummary summarizeEmptyGroup(StoredGroup group) {
    return new GroupSummary(
        group.getGroupId(),
        group.getMembership() instanceof ClassicMembership ? CLASSIC_TYPE : CONSUMER_TYPE,
        group.getMembership().protocolType(),
        ClassicMembership.Phase.EMPTY.getStateName());
  }
}
