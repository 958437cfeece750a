package io.quorumlog.coordinator.state;

import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireTag;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The members of a consumer group (KIP-848).
 *
 * @param generation the group epoch. Every change of the target assignment raises it.
 * @param members sorted by member id
 */
@WireTag(2)
public record ConsumerMembership(int generation, List<Member> members) implements Membership {
  public static final String PROTOCOL_TYPE = "consumer";
  static final ConsumerMembership NONE = new ConsumerMembership(0, List.of());

  /**
   * What a member consumes.
   *
   * @param topicRegex empty if there is none
   * @param regexOwner null if there is no regular expression
   * @param assignorName null if the member has no preference
   * @param topicListReference 0, except in the result of {@link PackedSubscriptions}
   */
  public record Subscription(
      List<String> topicNames,
      String topicRegex,
      @Nullable RegexOwner regexOwner,
      @Nullable String assignorName,
      @Since(6) int topicListReference) {
    public Subscription(
        List<String> topicNames,
        String topicRegex,
        @Nullable RegexOwner regexOwner,
        @Nullable String assignorName) {
      this(topicNames, topicRegex, regexOwner, assignorName, 0);
    }
  }

  /**
   * The client that sent a regular expression, which matches only the topics that this client may
   * describe.
   */
  public record RegexOwner(String principal, String host) {}

  /** What a member has stated about itself. */
  public record Profile(
      @Nullable String instanceId,
      @Nullable String rackId,
      String clientId,
      String clientHost,
      int rebalanceTimeoutMillis,
      Subscription subscription) {}

  /**
   * How far a member has converged on its target.
   *
   * @param previousEpoch the epoch that the member still has if it missed the last response
   * @param minCommitEpoch the member has given up no partition since this epoch
   * @param assigned the partitions that the member may consume
   * @param revoking the partitions that it has been told to give up, and may still hold
   */
  public record Progress(
      int memberEpoch,
      int previousEpoch,
      int minCommitEpoch,
      PartitionSet assigned,
      PartitionSet revoking) {
    public static final Progress INITIAL =
        new Progress(0, 0, 0, PartitionSet.EMPTY, PartitionSet.EMPTY);

    /** Returns the partitions that no other member may get. */
    public PartitionSet collectHeldPartitions() {
      return assigned.union(revoking);
    }
  }

  /** One member, with its part of the target assignment. */
  public record Member(String memberId, Profile profile, Progress progress, PartitionSet target) {
    public Member withProgress(Progress newProgress) {
      return new Member(memberId, profile, newProgress, target);
    }

    public List<String> getTopicNames() {
      return profile.subscription().topicNames();
    }

    Member withTopicNames(List<String> topicNames, int topicListReference) {
      Subscription previous = profile.subscription();
      var subscription =
          new Subscription(
              topicNames,
              previous.topicRegex(),
              previous.regexOwner(),
              previous.assignorName(),
              topicListReference);
      var newProfile =
          new Profile(
              profile.instanceId(),
              profile.rackId(),
              profile.clientId(),
              profile.clientHost(),
              profile.rebalanceTimeoutMillis(),
              subscription);
      return new Member(memberId, newProfile, progress, target);
    }

    public Member withTarget(PartitionSet newTarget) {
      return new Member(memberId, profile, progress, newTarget);
    }
  }

  /** Also updates {@code topicLists}, which must hold the current members. */
  ConsumerMembership applyChange(GroupRecord.ChangeConsumerMembers change, TopicLists topicLists) {
    List<Member> changedMembers = new ArrayList<>(members);
    if (!change.removedMemberIds().isEmpty()) {
      Set<String> removedIds = new HashSet<>(change.removedMemberIds());
      members.stream()
          .filter(member -> removedIds.contains(member.memberId()))
          .forEach(topicLists::removeMember);
      changedMembers.removeIf(member -> removedIds.contains(member.memberId()));
    }
    for (Member member : change.changedMembers()) {
      int index = findIndex(changedMembers, member.memberId());
      if (index >= 0) {
        topicLists.removeMember(changedMembers.set(index, topicLists.addMember(member)));
      } else {
        changedMembers.add(-index - 1, topicLists.addMember(member));
      }
    }
    return new ConsumerMembership(
        change.groupEpoch(), Collections.unmodifiableList(changedMembers));
  }

  public @Nullable Member findMember(String memberId) {
    int index = findIndex(members, memberId);
    return index < 0 ? null : members.get(index);
  }

  /** Returns what {@link Collections#binarySearch} does. */
  private static int findIndex(List<Member> members, String memberId) {
    return Collections.binarySearch(
        new AbstractList<String>() {
          @Override
          public String get(int index) {
            return members.get(index).memberId();
          }

          @Override
          public int size() {
            return members.size();
          }
        },
        memberId);
  }

  @Override
  public String protocolType() {
    return PROTOCOL_TYPE;
  }

  @Override
  public boolean hasMembers() {
    return !members.isEmpty();
  }

  @Override
  public Set<String> collectMemberIds() {
    return members.stream().map(Member::memberId).collect(Collectors.toSet());
  }
}
