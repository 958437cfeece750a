package io.quorumlog.coordinator.consumer;

import io.netty.buffer.ByteBufUtil;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.group.GroupLimits;
import io.quorumlog.coordinator.group.Roster;
import io.quorumlog.coordinator.state.ConsumerMembership.Member;
import io.quorumlog.coordinator.state.ConsumerMembership.Profile;
import io.quorumlog.coordinator.state.ConsumerMembership.Progress;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.TopicOffsets;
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
final class ConsumerRoster implements Roster {
  /** Covers a member's epochs, timeouts and length prefixes in a record. */
  private static final long MEMBER_OVERHEAD_BYTES = 128;

  private final Map<String, Member> membersById = new TreeMap<>();
  private final Map<String, String> memberIdsByInstanceId = new HashMap<>();
  private final Map<PartitionId, Owner> owners = new HashMap<>();
  private final Set<String> changedMemberIds = new TreeSet<>();

  /**
   * The member that holds a partition.
   *
   * @param firstEpoch the member epoch from which this coordinator has seen it hold the partition
   */
  private record Owner(String memberId, int firstEpoch) {}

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

  Member getExistingMember(String memberId) {
    return Objects.requireNonNull(membersById.get(memberId));
  }

  @Override
  public boolean containsMember(String memberId) {
    return membersById.containsKey(memberId);
  }

  @Override
  public @Nullable String findStaticMemberId(@Nullable String instanceId) {
    return memberIdsByInstanceId.get(instanceId);
  }

  boolean isOwned(PartitionId partition) {
    return owners.containsKey(partition);
  }

  /**
   * Returns whether a member has held all partitions of {@code offsets} without interruption since
   * {@code memberEpoch} (KIP-1251).
   */
  boolean hasHeldSince(String memberId, int memberEpoch, List<TopicOffsets> offsets) {
    for (TopicOffsets topic : offsets) {
      for (int partitionIndex : topic.partitionIndexes()) {
        Owner owner = owners.get(new PartitionId(topic.topicId(), partitionIndex));
        if (owner == null
            || !owner.memberId().equals(memberId)
            || owner.firstEpoch() > memberEpoch) {
          return false;
        }
      }
    }
    return true;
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
    if (member.profile().instanceId() != null) {
      memberIdsByInstanceId.put(member.profile().instanceId(), member.memberId());
    }
    updateOwners(previous == null ? Progress.INITIAL : previous.progress(), member);
  }

  void removeMember(Member member) {
    membersById.remove(member.memberId());
    changedMemberIds.add(member.memberId());
    memberIdsByInstanceId.remove(member.profile().instanceId());
    member.progress().listHeldPartitions().forEach(owners::remove);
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

  private void updateOwners(Progress previous, Member member) {
    Map<PartitionId, Owner> previousOwners = new HashMap<>();
    for (PartitionId partition : previous.listHeldPartitions()) {
      previousOwners.put(partition, owners.remove(partition));
    }
    int memberEpoch = member.progress().memberEpoch();
    // Joining again fences the commits of the member's earlier epochs.
    if (previous.memberEpoch() <= ConsumerMessages.JOIN_EPOCH) {
      previousOwners.clear();
    }
    var newOwner = new Owner(member.memberId(), memberEpoch);
    for (PartitionId partition : member.progress().listHeldPartitions()) {
      Owner other = owners.put(partition, previousOwners.getOrDefault(partition, newOwner));
      if (other != null) {
        throw new InvariantViolationException(
            "partition=%s is held by both memberId=%s and memberId=%s"
                .formatted(partition, other.memberId(), member.memberId()));
      }
    }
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
