package io.quorumlog.coordinator.state;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.WireTag;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members of a consumer group (KIP-848).
 *
 * @param generation the group epoch. Every change of it comes with its target assignment.
 */
@WireTag(2)
public record ConsumerMembership(int generation, List<Member> members) implements Membership {
  public static final String PROTOCOL_TYPE = "consumer";

  /**
   * What a member consumes.
   *
   * @param topicRegex empty if there is none
   * @param regexOwner null if there is no regular expression
   * @param assignorName null if the member has no preference
   */
  public record Subscription(
      List<String> topicNames,
      String topicRegex,
      @Nullable RegexOwner regexOwner,
      @Nullable String assignorName) {}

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
    public List<PartitionId> listHeldPartitions() {
      return Stream.concat(assigned.stream(), revoking.stream()).toList();
    }
  }

  /** One member, with its part of the target assignment. */
  public record Member(String memberId, Profile profile, Progress progress, PartitionSet target) {
    public Member withProgress(Progress newProgress) {
      return new Member(memberId, profile, newProgress, target);
    }

    public Member withTarget(PartitionSet newTarget) {
      return new Member(memberId, profile, progress, newTarget);
    }
  }

  static ConsumerMembership applyChange(
      Membership previous, GroupRecord.ChangeConsumerMembers change) {
    Map<String, Member> membersById = new TreeMap<>();
    if (previous instanceof ConsumerMembership consumer) {
      consumer.members().forEach(member -> membersById.put(member.memberId(), member));
    }
    change.removedMemberIds().forEach(membersById::remove);
    change.changedMembers().forEach(member -> membersById.put(member.memberId(), member));
    return new ConsumerMembership(change.groupEpoch(), List.copyOf(membersById.values()));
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
