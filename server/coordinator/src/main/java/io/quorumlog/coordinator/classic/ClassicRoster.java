package io.quorumlog.coordinator.classic;

import io.netty.buffer.ByteBufUtil;
import io.quorumlog.coordinator.group.GroupLimits;
import io.quorumlog.coordinator.group.MemberSessions;
import io.quorumlog.coordinator.group.Roster;
import io.quorumlog.coordinator.state.ClassicMembership.Profile;
import io.quorumlog.coordinator.state.ClassicMembership.Protocol;
import io.quorumlog.coordinator.state.HeapSizes;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The members of a classic group, in joining order, and the rules for admitting one. */
final class ClassicRoster implements Roster {
  /** Covers a member's id, timeouts and length prefixes in a membership record. */
  private static final long MEMBER_OVERHEAD_BYTES = 256;

  private final Map<String, ClassicMember> membersById = new LinkedHashMap<>();
  private final Map<String, ClassicMember> membersByInstanceId = new HashMap<>();

  /** How many members support each protocol. */
  private final Map<String, Integer> supportCounts = new HashMap<>();

  private final MemberSessions sessions;
  private long metadataBytes;
  private long profileHeapBytes;

  ClassicRoster(MemberSessions sessions) {
    this.sessions = sessions;
  }

  Collection<ClassicMember> getMembers() {
    return membersById.values();
  }

  /** Returns the size of the members without their assignments. */
  long getProfileHeapBytes() {
    return profileHeapBytes;
  }

  boolean isEmpty() {
    return membersById.isEmpty();
  }

  @Nullable ClassicMember getMember(String memberId) {
    return membersById.get(memberId);
  }

  @Nullable ClassicMember getStaticMember(@Nullable String instanceId) {
    return instanceId == null ? null : membersByInstanceId.get(instanceId);
  }

  List<ClassicMember> selectMembers(Predicate<ClassicMember> condition) {
    return getMembers().stream().filter(condition).toList();
  }

  @Override
  public boolean containsMember(String memberId) {
    return membersById.containsKey(memberId);
  }

  @Override
  public @Nullable String findStaticMemberId(@Nullable String instanceId) {
    ClassicMember member = getStaticMember(instanceId);
    return member == null ? null : member.memberId;
  }

  /**
   * Checks that a member with {@code profile} may be added, or may take the position of {@code
   * replaced}.
   */
  Errors validateAdmission(Profile profile, @Nullable ClassicMember replaced, GroupLimits limits) {
    int otherMemberCount = membersById.size() - (replaced == null ? 0 : 1);
    long otherBytes = metadataBytes - (replaced == null ? 0 : computeSizeBytes(replaced.profile));
    if ((replaced == null && otherMemberCount >= limits.maxMemberCount())
        || otherBytes + computeSizeBytes(profile) > limits.maxMetadataBytes()) {
      return Errors.GROUP_MAX_SIZE_REACHED;
    }
    for (Protocol protocol : profile.protocols()) {
      int replacedCount =
          replaced != null && replaced.findMetadata(protocol.name()) != null ? 1 : 0;
      if (supportCounts.getOrDefault(protocol.name(), 0) - replacedCount == otherMemberCount) {
        return Errors.NONE;
      }
    }
    return Errors.INCONSISTENT_GROUP_PROTOCOL;
  }

  ClassicMember addMember(String memberId, Profile profile) {
    ClassicMember member = new ClassicMember(memberId, profile, sessions);
    membersById.put(memberId, member);
    if (profile.instanceId() != null) {
      membersByInstanceId.put(profile.instanceId(), member);
    }
    countProfile(profile, 1);
    return member;
  }

  void removeMember(ClassicMember member) {
    membersById.remove(member.memberId);
    member.endSession();
    if (member.isStatic()) {
      membersByInstanceId.remove(member.profile.instanceId());
    }
    countProfile(member.profile, -1);
  }

  /** Replaces a member's profile with one that has the same instance id. */
  void updateProfile(ClassicMember member, Profile profile) {
    countProfile(member.profile, -1);
    member.profile = profile;
    countProfile(profile, 1);
  }

  /**
   * Each member votes for its first protocol that all support. Admission ensures that there is one.
   */
  String selectProtocol() {
    Map<String, Integer> voteCounts = new LinkedHashMap<>();
    for (ClassicMember member : getMembers()) {
      for (Protocol protocol : member.profile.protocols()) {
        if (supportCounts.getOrDefault(protocol.name(), 0) == membersById.size()) {
          voteCounts.merge(protocol.name(), 1, Integer::sum);
          break;
        }
      }
    }
    return Collections.max(voteCounts.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  long getRebalanceTimeoutNanos() {
    return TimeUnit.MILLISECONDS.toNanos(
        getMembers().stream()
            .mapToInt(member -> member.profile.rebalanceTimeoutMillis())
            .max()
            .orElse(0));
  }

  private void countProfile(Profile profile, int increment) {
    metadataBytes += increment * computeSizeBytes(profile);
    profileHeapBytes += increment * HeapSizes.estimateClassicProfile(profile);
    for (Protocol protocol : profile.protocols()) {
      supportCounts.merge(
          protocol.name(),
          increment,
          (count, change) -> count + change == 0 ? null : count + change);
    }
  }

  private static long computeSizeBytes(Profile profile) {
    long sizeBytes =
        MEMBER_OVERHEAD_BYTES
            + ByteBufUtil.utf8Bytes(profile.clientId())
            + ByteBufUtil.utf8Bytes(Objects.requireNonNullElse(profile.instanceId(), ""));
    for (Protocol protocol : profile.protocols()) {
      sizeBytes += Long.BYTES + ByteBufUtil.utf8Bytes(protocol.name()) + protocol.metadata().length;
    }
    return sizeBytes;
  }
}
