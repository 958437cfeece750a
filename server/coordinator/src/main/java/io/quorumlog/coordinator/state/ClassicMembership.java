package io.quorumlog.coordinator.state;

import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireTag;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A generation of a classic group.
 *
 * @param protocolName the selected protocol, or an empty string
 * @param leaderId the member that computes the assignment, or an empty string
 */
@WireTag(1)
public record ClassicMembership(
    int generation,
    Phase phase,
    String protocolType,
    String protocolName,
    String leaderId,
    List<Member> members)
    implements Membership {
  /** The membership of a group that has only ever stored offsets. */
  public static final ClassicMembership NONE =
      new ClassicMembership(0, Phase.EMPTY, "", "", "", List.of());

  /** The steps of a rebalance. */
  public enum Phase {
    @WireTag(0)
    EMPTY("Empty"),
    /** The coordinator collects JoinGroup requests. The previous generation is still valid. */
    @WireTag(1)
    PREPARING_REBALANCE("PreparingRebalance"),
    /** The generation is fixed and awaits the leader's assignment. */
    @WireTag(2)
    COMPLETING_REBALANCE("CompletingRebalance"),
    @WireTag(3)
    STABLE("Stable");

    private final String stateName;

    Phase(String stateName) {
      this.stateName = stateName;
    }

    /** Returns the name in DescribeGroups and ListGroups. */
    public String getStateName() {
      return stateName;
    }
  }

  /** A protocol that a member supports. The coordinator does not interpret {@code metadata}. */
  public record Protocol(String name, byte[] metadata) {}

  /**
   * What a member stated in its last JoinGroup request.
   *
   * @param instanceId null unless the member is static (KIP-345)
   * @param protocols in order of preference
   */
  public record Profile(
      @Nullable String instanceId,
      String clientId,
      String clientHost,
      int sessionTimeoutMillis,
      int rebalanceTimeoutMillis,
      List<Protocol> protocols) {}

  /**
   * A member and its opaque assignment.
   *
   * @param metadataOffset the member has no position in a topic that was deleted before this end
   *     offset of the metadata log, or 0 if that is unknown
   * @param topicIdsHash a hash of the ids that the assigned topics had at {@code metadataOffset},
   *     or 0 if that is unknown
   */
  public record Member(
      String memberId,
      Profile profile,
      byte[] assignment,
      @Since(value = 6, ignorable = true) long metadataOffset,
      @Since(value = 9, ignorable = true) long topicIdsHash) {}

  @Override
  public boolean hasMembers() {
    return !members.isEmpty();
  }

  @Override
  public Set<String> collectMemberIds() {
    return members.stream().map(Member::memberId).collect(Collectors.toSet());
  }

  /** Returns whether the group is stable in {@code generationId}, and has {@code memberId}. */
  public boolean hasStableMember(String memberId, int generationId) {
    return phase == Phase.STABLE
        && generation == generationId
        && members.stream().anyMatch(member -> member.memberId().equals(memberId));
  }

  /** Returns the membership after all members but {@code remaining} were removed. */
  ClassicMembership retainMembers(List<Member> remaining) {
    return new ClassicMembership(
        generation,
        remaining.isEmpty() ? Phase.EMPTY : Phase.PREPARING_REBALANCE,
        protocolType,
        protocolName,
        leaderId,
        remaining);
  }
}
