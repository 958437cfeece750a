package io.quorumlog.coordinator.consumer;

import io.netty.buffer.ByteBufUtil;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.coordinator.group.GroupLimits;
import io.quorumlog.coordinator.group.Roster;
import io.quorumlog.coordinator.state.ClassicMembership;
import io.quorumlog.coordinator.state.ConsumerMembership.Member;
import io.quorumlog.coordinator.state.ConsumerMembership.Profile;
import io.quorumlog.coordinator.state.ConsumerMembership.Progress;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.MixedMembership;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.coordinator.state.TopicLists;
import io.quorumlog.coordinator.state.TopicOffsets;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members of a consumer group, the owner of each partition, and the changes that have not been
 * written yet.
 */
final class ConsumerRoster implements Roster {
  /** Covers a member's epochs, timeouts and length prefixes in a record. */
  private static final long MEMBER_OVERHEAD_BYTES = 128;

  /** Bounds the work of a record or a description, which visit each member's topic names. */
  static final int MAX_SUBSCRIPTION_SIZE = 2_000_000;

  private final Map<String, Member> membersById = new TreeMap<>();
  private final Map<String, String> memberIdsByInstanceId = new HashMap<>();
  private final Map<String, ClassicMembership.Profile> classicProfiles;
  private final Map<UUID, Int2ObjectMap<Owner>> ownersByTopic = new HashMap<>();
  private final Set<String> changedMemberIds = new TreeSet<>();
  private final TopicLists topicLists = new TopicLists(ConsumerRoster::computeEncodedBytes);

  /** The encoded size of the members without their topic names. */
  private long metadataBytes;

  private int subscriptionSize;
  private int regexSubscriberCount;

  /**
   * The member that holds a partition.
   *
   * @param firstEpoch the member epoch from which this coordinator has seen it hold the partition
   */
  private record Owner(String memberId, int firstEpoch) {}

  ConsumerRoster(MixedMembership membership) {
    classicProfiles = new TreeMap<>(membership.classicProfiles());
    membership.consumers().members().forEach(this::putMember);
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

  /** Returns the last JoinGroup request of each member that uses the classic protocol. */
  Map<String, ClassicMembership.Profile> getClassicProfiles() {
    return Collections.unmodifiableMap(classicProfiles);
  }

  boolean isClassic(String memberId) {
    return classicProfiles.containsKey(memberId);
  }

  /** Returns the number of members plus the number of topic names that they subscribe to. */
  int getSubscriptionSize() {
    return subscriptionSize;
  }

  boolean hasRegexSubscriber() {
    return regexSubscriberCount > 0;
  }

  /** Returns those of {@code partitions} that no member holds. */
  PartitionSet selectUnowned(PartitionSet partitions) {
    return partitions.selectIndexes(
        (topicId, indexes) -> {
          Int2ObjectMap<Owner> owners = ownersByTopic.get(topicId);
          return owners == null
              ? indexes
              : IntStream.of(indexes).filter(index -> !owners.containsKey(index)).toArray();
        });
  }

  /**
   * Returns whether a member has held all partitions of {@code offsets} without interruption since
   * {@code memberEpoch} (KIP-1251).
   */
  boolean hasHeldSince(String memberId, int memberEpoch, List<TopicOffsets> offsets) {
    for (TopicOffsets topic : offsets) {
      for (int partitionIndex : topic.partitionIndexes()) {
        Owner owner = findOwner(topic.topicId(), partitionIndex);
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
    List<String> replacedNames = replaced == null ? List.of() : replaced.getTopicNames();
    long topicBytes =
        topicLists.getSizeBytes()
            + computeTopicListGrowth(candidate, replaced, ConsumerRoster::computeEncodedBytes);
    long sizeBytes =
        metadataBytes
            + topicBytes
            + computeSizeBytes(candidate)
            - (replaced == null ? 0 : computeSizeBytes(replaced));
    return (replaced != null || membersById.size() < limits.maxMemberCount())
        && subscriptionSize + candidate.getTopicNames().size() - replacedNames.size()
            <= MAX_SUBSCRIPTION_SIZE + membersById.size()
        && sizeBytes <= limits.maxMetadataBytes();
  }

  /**
   * Returns by how much the distinct topic lists grow if {@code candidate} is added or replaces
   * {@code replaced}.
   */
  long computeTopicListGrowth(
      Member candidate, @Nullable Member replaced, ToLongFunction<List<String>> sizeEstimator) {
    List<String> addedNames = candidate.getTopicNames();
    long growthBytes =
        topicLists.countMembers(addedNames) == 0 ? sizeEstimator.applyAsLong(addedNames) : 0;
    if (replaced != null
        && !replaced.getTopicNames().equals(addedNames)
        && topicLists.countMembers(replaced.getTopicNames()) == 1) {
      growthBytes -= sizeEstimator.applyAsLong(replaced.getTopicNames());
    }
    return growthBytes;
  }

  Stream<String> streamTopicNames() {
    return topicLists.streamTopicNames();
  }

  void putMember(Member member) {
    Member previous = membersById.get(member.memberId());
    if (member.equals(previous)) {
      return;
    }
    membersById.put(member.memberId(), topicLists.addMember(member));
    if (previous != null) {
      topicLists.removeMember(previous);
    }
    changedMemberIds.add(member.memberId());
    if (member.profile().instanceId() != null) {
      memberIdsByInstanceId.put(member.profile().instanceId(), member.memberId());
    }
    if (previous == null || !previous.profile().equals(member.profile())) {
      if (previous != null) {
        countProfile(previous, -1);
      }
      countProfile(member, 1);
    }
    if (previous == null || !previous.progress().equals(member.progress())) {
      updateOwners(previous == null ? Progress.INITIAL : previous.progress(), member);
    }
  }

  void putClassicProfile(String memberId, ClassicMembership.Profile profile) {
    classicProfiles.put(memberId, profile);
    changedMemberIds.add(memberId);
  }

  void removeMember(Member member) {
    membersById.remove(member.memberId());
    classicProfiles.remove(member.memberId());
    changedMemberIds.add(member.memberId());
    memberIdsByInstanceId.remove(member.profile().instanceId());
    countProfile(member, -1);
    topicLists.removeMember(member);
    removeOwners(member.progress().collectHeldPartitions());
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
    Map<String, ClassicMembership.Profile> changedProfiles = new TreeMap<>();
    changedMemberIds.stream()
        .filter(this::isClassic)
        .forEach(memberId -> changedProfiles.put(memberId, classicProfiles.get(memberId)));
    changedMemberIds.clear();
    return changedProfiles.isEmpty()
        ? record
        : new GroupRecord.ChangeMixedMembers(record, changedProfiles);
  }

  private void countProfile(Member member, int increment) {
    var subscription = member.profile().subscription();
    metadataBytes += increment * computeSizeBytes(member);
    subscriptionSize += increment * (1 + subscription.topicNames().size());
    regexSubscriberCount += subscription.regexOwner() == null ? 0 : increment;
  }

  private @Nullable Owner findOwner(UUID topicId, int partitionIndex) {
    Int2ObjectMap<Owner> owners = ownersByTopic.get(topicId);
    return owners == null ? null : owners.get(partitionIndex);
  }

  private void updateOwners(Progress previous, Member member) {
    PartitionSet previouslyHeld = previous.collectHeldPartitions();
    PartitionSet held = member.progress().collectHeldPartitions();
    // Joining again fences the commits of the member's earlier epochs.
    PartitionSet kept =
        previous.memberEpoch() <= ConsumerMessages.JOIN_EPOCH
            ? PartitionSet.EMPTY
            : previouslyHeld.intersect(held);
    removeOwners(previouslyHeld.subtract(kept));
    var owner = new Owner(member.memberId(), member.progress().memberEpoch());
    held.subtract(kept)
        .indexesByTopic()
        .forEach((topicId, indexes) -> addOwner(topicId, indexes, owner));
  }

  private void addOwner(UUID topicId, int[] indexes, Owner owner) {
    Int2ObjectMap<Owner> owners =
        ownersByTopic.computeIfAbsent(topicId, _ -> new Int2ObjectOpenHashMap<>(indexes.length));
    for (int index : indexes) {
      Owner other = owners.put(index, owner);
      if (other != null) {
        throw new InvariantViolationException(
            "partition=%s-%d is held by both memberId=%s and memberId=%s"
                .formatted(topicId, index, other.memberId(), owner.memberId()));
      }
    }
  }

  private void removeOwners(PartitionSet partitions) {
    partitions
        .indexesByTopic()
        .forEach(
            (topicId, indexes) -> {
              Int2ObjectMap<Owner> owners = Objects.requireNonNull(ownersByTopic.get(topicId));
              if (owners.size() == indexes.length) {
                ownersByTopic.remove(topicId);
              } else {
                for (int index : indexes) {
                  owners.remove(index);
                }
              }
            });
  }

  private static long computeSizeBytes(Member member) {
    Profile profile = member.profile();
    List<String> strings =
        List.of(
            member.memberId(),
            Objects.requireNonNullElse(profile.instanceId(), ""),
            Objects.requireNonNullElse(profile.rackId(), ""),
            profile.clientId(),
            profile.subscription().topicRegex());
    return MEMBER_OVERHEAD_BYTES + computeEncodedBytes(strings);
  }

  private static long computeEncodedBytes(List<String> strings) {
    return strings.stream().mapToLong(text -> 3L + ByteBufUtil.utf8Bytes(text)).sum();
  }
}
