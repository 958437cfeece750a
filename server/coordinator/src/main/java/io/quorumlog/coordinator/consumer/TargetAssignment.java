package io.quorumlog.coordinator.consumer;

import io.quorumlog.coordinator.group.Group;
import io.quorumlog.coordinator.group.GroupHost;
import io.quorumlog.coordinator.group.GroupLimits;
import io.quorumlog.coordinator.state.ConsumerMembership.Member;
import io.quorumlog.coordinator.state.HeapSizes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a consumer group gets new targets, and starts an epoch for them.
 *
 * <p>A small group gets them in the request that changes it. A large one waits until its members
 * have not changed for the initial rebalance delay, but no longer than one heartbeat interval, and
 * has at most one computation in progress. A coordinator does not know whether its predecessor had
 * one pending, so it computes each group's targets once; the assignors change nothing that is
 * right.
 */
final class TargetAssignment {
  private static final Logger LOG = LoggerFactory.getLogger(TargetAssignment.class);
  private static final long UNCHECKED = -1;

  private final ConsumerGroup group;
  private final GroupHost host;
  private final AssignmentService service;
  private final ConsumerRoster roster;
  private int groupEpoch;

  /** Identifies the topics of the current targets. It is null while those may be outdated. */
  private @Nullable Long assignedFingerprint;

  private long checkedTopicsVersion = UNCHECKED;
  private long nextTopicsCheckNanos;

  /** The first change of members that no computation has seen, or null. */
  private @Nullable String pendingReason;

  private long firstChangeNanos;
  private long startDeadlineNanos = Group.NO_DEADLINE;
  private boolean computing;
  private boolean computingForMembers;

  /** The size of the targets of removed members, which the next targets may use again. */
  private long releasedBytes;

  /** The growth by members and targets that have not been written yet. */
  private long uncommittedBytes;

  TargetAssignment(
      ConsumerGroup group,
      GroupHost host,
      AssignmentService service,
      ConsumerRoster roster,
      int groupEpoch) {
    this.group = group;
    this.host = host;
    this.service = service;
    this.roster = roster;
    this.groupEpoch = groupEpoch;
  }

  int getGroupEpoch() {
    return groupEpoch;
  }

  /** Returns whether members have changed since the targets were computed. */
  boolean isPending() {
    return pendingReason != null || computingForMembers;
  }

  /** Returns whether the targets are known to cover all subscribed topics. */
  boolean isVerified() {
    return assignedFingerprint != null && !isPending();
  }

  /** Starts an epoch without new targets, which fences the commits of earlier ones. */
  void raiseEpoch() {
    groupEpoch++;
  }

  /** Returns whether a member's profile may grow, and if so adds that to the next reservation. */
  boolean admitMemberGrowth(long growthBytes, boolean isExistingMember) {
    boolean isAdmitted =
        host.admitGrowth(group.getGroupId(), growthBytes, isExistingMember ? 1 : 0);
    uncommittedBytes += isAdmitted ? Math.max(0, growthBytes) : 0;
    return isAdmitted;
  }

  /** Charges the unwritten changes, and returns the call that releases them after their write. */
  Runnable reserveMemory() {
    long sizeBytes = uncommittedBytes;
    uncommittedBytes = 0;
    service.getMemory().addUsage(sizeBytes);
    return () -> service.getMemory().addUsage(-sizeBytes);
  }

  /** Notes that a member left. Passing its partitions on is never refused for lack of memory. */
  void handleRemoval(Member member) {
    releasedBytes += HeapSizes.estimateAssignment(member.target());
  }

  void handleMemberChange(String reason) {
    long nowNanos = host.getLoop().getNanos();
    if (pendingReason == null) {
      pendingReason = reason;
      firstChangeNanos = nowNanos;
    }
    if (!computing && tryInline(null)) {
      return;
    }
    GroupLimits limits = host.getLimits();
    startDeadlineNanos =
        Math.min(
            nowNanos + limits.initialRebalanceDelay().toNanos(),
            firstChangeNanos + limits.consumerHeartbeatInterval().toNanos());
    group.requestTimer(startDeadlineNanos);
  }

  /** Checks, at most once per heartbeat interval, whether subscribed topics have changed. */
  void followTopics() {
    long nowNanos = host.getLoop().getNanos();
    if (checkedTopicsVersion != service.getTopicsVersion()
        && nowNanos >= nextTopicsCheckNanos
        && pendingReason == null
        && !computing) {
      nextTopicsCheckNanos = nowNanos + host.getLimits().consumerHeartbeatInterval().toNanos();
      if (!tryInline(assignedFingerprint)) {
        startComputation(assignedFingerprint);
      }
    }
  }

  /** Starts the computation if it is due, and returns the next deadline. */
  long expireDeadline(long nowNanos) {
    if (computing) {
      return Group.NO_DEADLINE;
    }
    if (startDeadlineNanos <= nowNanos) {
      startComputation(null);
    }
    return startDeadlineNanos;
  }

  private boolean tryInline(@Nullable Long fingerprint) {
    AssignmentService.Result result = service.computeInline(roster, fingerprint);
    if (result != null) {
      installResult(result, takeReason());
    }
    return result != null;
  }

  private void startComputation(@Nullable Long fingerprint) {
    computing = true;
    computingForMembers = pendingReason != null;
    String reason = takeReason();
    service.computeOnWorker(
        roster,
        fingerprint,
        result -> {
          computing = false;
          computingForMembers = false;
          group.applyChange(() -> installResult(result, reason));
          group.requestTimer(startDeadlineNanos);
        });
  }

  /** Marks all changes so far as seen by a computation. */
  private String takeReason() {
    String reason = Objects.requireNonNullElse(pendingReason, "subscribed topics changed");
    pendingReason = null;
    startDeadlineNanos = Group.NO_DEADLINE;
    checkedTopicsVersion = service.getTopicsVersion();
    return reason;
  }

  private void installResult(AssignmentService.Result result, String reason) {
    if (result.failure() != null) {
      // The next change of its members or of topics starts another computation.
      LOG.warn("Group {} keeps its targets, because {}", group.getGroupId(), result.failure());
      assignedFingerprint = null;
      return;
    }
    long growthBytes = result.growthBytes();
    if (!host.admitGrowth(group.getGroupId(), growthBytes - releasedBytes, 0)) {
      assignedFingerprint = null;
      checkedTopicsVersion = UNCHECKED;
      return;
    }
    assignedFingerprint = result.fingerprint();
    releasedBytes = pendingReason == null ? 0 : releasedBytes;
    if (result.changedMembers().isEmpty()) {
      return;
    }
    groupEpoch++;
    for (Member changed : result.changedMembers()) {
      // A member that has left or changed since is the subject of the next computation.
      Member member = roster.getMember(changed.memberId());
      if (member != null) {
        roster.putMember(member.withTarget(changed.target()));
      }
    }
    uncommittedBytes += Math.max(0, growthBytes);
    LOG.info(
        "Group {} starts groupEpoch={} with new targets for {} of {} members: {}",
        group.getGroupId(),
        groupEpoch,
        result.changedMembers().size(),
        roster.getMembers().size(),
        reason);
  }
}
