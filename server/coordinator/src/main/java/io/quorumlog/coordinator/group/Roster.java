package io.quorumlog.coordinator.group;

import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** How requests identify a group's members, which is the same in both group protocols. */
public interface Roster {
  boolean containsMember(String memberId);

  /** Returns the id of the member that has {@code instanceId} now, or null. */
  @Nullable String findStaticMemberId(@Nullable String instanceId);

  /**
   * Checks that a request comes from a current member, and not from a replaced static one
   * (KIP-345).
   */
  default Errors validateMember(String memberId, @Nullable String instanceId) {
    if (instanceId == null) {
      return containsMember(memberId) ? Errors.NONE : Errors.UNKNOWN_MEMBER_ID;
    }
    String currentId = findStaticMemberId(instanceId);
    if (currentId == null) {
      return Errors.UNKNOWN_MEMBER_ID;
    }
    return currentId.equals(memberId) ? Errors.NONE : Errors.FENCED_INSTANCE_ID;
  }

  /** An administrator names a static member by its instance id alone. */
  default String resolveMemberId(MemberIdentity identity) {
    String staticId = findStaticMemberId(identity.groupInstanceId());
    return identity.memberId().isEmpty() && staticId != null ? staticId : identity.memberId();
  }

  /** Returns whether {@code memberId} is a member, or {@code instanceId} a static one. */
  default boolean hasMember(String memberId, @Nullable String instanceId) {
    return containsMember(memberId) || findStaticMemberId(instanceId) != null;
  }
}
