package io.quorumlog.coordinator.partition;

import io.quorumlog.coordinator.state.StoredGroup;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.jspecify.annotations.Nullable;

/**
 * The stored members of one offsets partition whose request to leave has not succeeded. Clients do
 * not repeat that request, and it fails for as long as the partition is below its min ISR.
 */
public final class PendingLeaves {
  private final Function<String, @Nullable StoredGroup> groupLookup;
  private final Map<String, Map<String, MemberIdentity>> identitiesByGroup = new HashMap<>();

  PendingLeaves(Function<String, @Nullable StoredGroup> groupLookup) {
    this.groupLookup = groupLookup;
  }

  /** Adds those of {@code identities} that have the id of a stored member. */
  public void addMembers(String groupId, List<MemberIdentity> identities) {
    StoredGroup group = groupLookup.apply(groupId);
    Set<String> storedIds = group == null ? Set.of() : group.getMembership().collectMemberIds();
    for (MemberIdentity identity : identities) {
      if (storedIds.contains(identity.memberId())) {
        identitiesByGroup
            .computeIfAbsent(groupId, _ -> new TreeMap<>())
            .put(
                identity.memberId(),
                new MemberIdentity()
                    .setMemberId(identity.memberId())
                    .setGroupInstanceId(identity.groupInstanceId()));
      }
    }
  }

  public void removeMember(String groupId, String memberId) {
    Map<String, MemberIdentity> identities = identitiesByGroup.get(groupId);
    if (identities != null && identities.remove(memberId) != null && identities.isEmpty()) {
      identitiesByGroup.remove(groupId);
    }
  }

  /** Forgets the members of {@code groupId} that are no longer stored, and returns the others. */
  public List<MemberIdentity> retainStoredMembers(String groupId) {
    Map<String, MemberIdentity> identities = identitiesByGroup.remove(groupId);
    if (identities != null) {
      addMembers(groupId, List.copyOf(identities.values()));
    }
    return List.copyOf(identitiesByGroup.getOrDefault(groupId, Map.of()).values());
  }

  void clear() {
    identitiesByGroup.clear();
  }
}
