package io.quorumlog.coordinator.partition;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The times of the last requests of one offsets partition's members, from a revert until their
 * groups are restored. The log cannot provide them, because it refuses silences below the min ISR.
 */
final class LastContacts {
  private final Map<String, Map<String, Long>> contactNanosByGroup = new HashMap<>();

  /** Takes ownership of {@code nanosByMemberId}. */
  void putGroup(String groupId, Map<String, Long> nanosByMemberId) {
    contactNanosByGroup.put(groupId, nanosByMemberId);
  }

  /** Ignores a member without an entry. */
  void recordContact(String groupId, String memberId, long nowNanos) {
    Map<String, Long> nanosByMemberId = contactNanosByGroup.get(groupId);
    if (nanosByMemberId != null) {
      nanosByMemberId.replace(memberId, nowNanos);
    }
  }

  @Nullable Long findContactNanos(String groupId, String memberId) {
    return contactNanosByGroup.getOrDefault(groupId, Map.of()).get(memberId);
  }

  void removeGroup(String groupId) {
    contactNanosByGroup.remove(groupId);
  }

  void retainGroups(Set<String> groupIds) {
    contactNanosByGroup.keySet().retainAll(groupIds);
  }

  void clear() {
    contactNanosByGroup.clear();
  }
}
