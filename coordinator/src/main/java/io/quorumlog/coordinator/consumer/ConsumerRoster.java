package io.quorumlog.coordinator.consumer;

import io.netty.buffer.ByteBufUtil;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.group.GroupLimits;
import io.quorumlog.coordinator.state.ConsumerMembership.Member;
import io.quorumlog.coordinator.state.ConsumerMembership.Profile;
import io.quorumlog.coordinator.state.ConsumerMembership.Progress;
import io.quorumlog.coordinator.state.GroupRecord;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members of a consumer group, the owner of each partition, and the changes that have not been
 * written yet.
 */
final class ConsumerRoster {
  /** Covers a member's epochs, timeouts and length prefixes in a record. */
  private static final long MEMBER_OVERHEAD_BYTES = 128;

  private final Map<String, Member> membersById = new TreeMap<>();
  private final Map<PartitionId, String> ownerIds = new HashMap<>();
  private final Set<String> changedMemberIds = new TreeSet<>();

  ConsumerRoster(List<Member> members) {
    members.forEach(this::putMember);
    changedMemberIds.clear();
  }

  Collection<Member> getMembers() {
    return membersById.values();
  }

  @Nullable Member getMember(String memberId) {
    return membersById.get(memberId);
  }

  @Nullable Member findStaticMember(String instanceId) {
    return getMembers().stream()
        .filter(member -> instanceId.equals(member.profile().instanceId()))
        .findFirst()
        .orElse(null);
  }

  boolean isOwned(PartitionId partition) {
    return ownerIds.containsKey(partition);
  }

  /**
   * Returns whether the group stays within its limits if {@code candidate} is added, or takes the
   * position of {@code replaced}.
   */
  boolean hasCapacity(Member candidate, @Nullable Member replaced, GroupLimits limits) {
    long sizeBytes =
        getMembers().stream().mapToLong(ConsumerRoster::computeSizeBytes).sum()
            + computeSizeBytes(candidate)
            - (replaced == null ? 0 : computeSizeBytes(replaced));
    return (replaced != null || membersById.size() < limits.maxMemberCount())
        && sizeBytes <= limits.maxMetadataBytes();
  }

  void putMember(Member member) {
    Member previous = membersById.put(member.memberId(), member);
    if (member.equals(previous)) {
      return;
    }
    changedMemberIds.add(member.memberId());
    if (previous != null) {
      streamHeldPartitions(previous.progress()).forEach(ownerIds::remove);
    }
    streamHeldPartitions(member.progress())
        .forEach(
            partition -> {
              String ownerId = ownerIds.put(partition, member.memberId());
              if (ownerId != null) {
                throw new InvariantViolationException(
                    "partition=%s is held by both memberId=%s and memberId=%s"
                        .formatted(partition, ownerId, member.memberId()));
              }
            });
  }

  void removeMember(Member member) {
    membersById.remove(member.memberId());
    changedMemberIds.add(member.memberId());
    streamHeldPartitions(member.progress()).forEach(ownerIds::remove);
  }

  /** Returns one record with all changes since the last call, or null if there are none. */
  @Nullable GroupRecord takeChanges(String groupId, int groupEpoch) {
    if (changedMemberIds.isEmpty()) {
      return null;
    }
    var record =
        new GroupRecord.ChangeConsumerMembers(
            groupId,
            groupEpoch,
            changedMemberIds.stream().map(membersById::get).filter(Objects::nonNull).toList(),
            changedMemberIds.stream()
                .filter(memberId -> !membersById.containsKey(memberId))
                .toList());
    changedMemberIds.clear();
    return record;
  }

  private static Stream<PartitionId> streamHeldPartitions(Progress progress) {
    return Stream.concat(progress.assigned().stream(), progress.revoking().stream());
  }

  private static long computeSizeBytes(Member member) {
    Profile profile = member.profile();
    Stream<String> strings =
        Stream.of(
            member.memberId(),
            Objects.requireNonNullElse(profile.instanceId(), ""),
            Objects.requireNonNullElse(profile.rackId(), ""),
            profile.clientId(),
            profile.subscription().topicRegex());
    return MEMBER_OVERHEAD_BYTES
        + Stream.concat(strings, profile.subscription().topicNames().stream())
            .mapToLong(text -> 3L + ByteBufUtil.utf8Bytes(text))
            .sum();
  }
}
