package io.quorumlog.coordinator.consumer;

import io.quorumlog.coordinator.group.GroupHost;
import io.quorumlog.coordinator.state.ConsumerMembership.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a consumer group starts an epoch, and gives its members their targets for it. */
final class TargetAssignment {
  private static final Logger LOG = LoggerFactory.getLogger(TargetAssignment.class);

  private final String groupId;
  private final GroupHost host;
  private final ConsumerRoster roster;
  private int groupEpoch;

  /** The input of the last assignment, or null if an earlier coordinator computed it. */
  private @Nullable SubscribedTopics assignedTopics;

  private long checkedMetadataOffset = -1;
  private long nextMetadataCheckNanos;

  TargetAssignment(String groupId, GroupHost host, ConsumerRoster roster, int groupEpoch) {
    this.groupId = groupId;
    this.host = host;
    this.roster = roster;
    this.groupEpoch = groupEpoch;
  }

  int getGroupEpoch() {
    return groupEpoch;
  }

  /**
   * Reassigns if subscribed topics were created, extended or deleted. It checks at most once per
   * heartbeat interval.
   */
  void followMetadata() {
    long metadataOffset = host.getImage().getEndOffset();
    if (metadataOffset == checkedMetadataOffset
        || host.getLoop().getNanos() < nextMetadataCheckNanos) {
      return;
    }
    checkedMetadataOffset = metadataOffset;
    nextMetadataCheckNanos =
        host.getLoop().getNanos() + host.getLimits().consumerHeartbeatInterval().toNanos();
    SubscribedTopics topics =
        SubscribedTopics.resolveTopics(roster.getMembers(), host.getImage(), host.getAuthorizer());
    if (!topics.equals(assignedTopics)
        && !topics.computeChangedTargets(roster.getMembers()).isEmpty()) {
      startEpoch("subscribed topics changed");
    }
    assignedTopics = topics;
  }

  void startEpoch(String reason) {
    groupEpoch++;
    assignedTopics =
        SubscribedTopics.resolveTopics(roster.getMembers(), host.getImage(), host.getAuthorizer());
    List<Member> changedMembers = assignedTopics.computeChangedTargets(roster.getMembers());
    changedMembers.forEach(roster::putMember);
    LOG.info(
        "Group {} starts groupEpoch={} with new targets for {} of {} members: {}",
        groupId,
        groupEpoch,
        changedMembers.size(),
        roster.getMembers().size(),
        reason);
  }
}
