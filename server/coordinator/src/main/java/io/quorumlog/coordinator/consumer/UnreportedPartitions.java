package io.quorumlog.coordinator.consumer;

import io.quorumlog.coordinator.group.GroupHost;
import io.quorumlog.coordinator.state.ConsumerMembership.Member;
import io.quorumlog.coordinator.state.PartitionSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The partitions that members have been assigned and have not yet reported as owned.
 *
 * <p>A consumer reports new partitions only after its assignment callback, and repeats its previous
 * report after any error. A report without a partition therefore acknowledges its revocation only
 * if an earlier report had it.
 */
final class UnreportedPartitions {
  private record PendingReport(PartitionSet partitions, long deadlineNanos) {}

  private final GroupHost host;
  private final Map<String, PendingReport> reportsByMemberId = new HashMap<>();

  /** The members whose last report went to an earlier coordinator. */
  private final Set<String> restoredMemberIds = new HashSet<>();

  UnreportedPartitions(GroupHost host) {
    this.host = host;
  }

  void restoreMember(String memberId) {
    restoredMemberIds.add(memberId);
  }

  void removeMember(String memberId) {
    reportsByMemberId.remove(memberId);
    restoredMemberIds.remove(memberId);
  }

  /** Returns true, at most once, if the member has sent no report since it was restored. */
  boolean takeReportRequest(String memberId) {
    return restoredMemberIds.remove(memberId);
  }

  /** Expects a report of {@code partitions} within the rebalance timeout of {@code member}. */
  void addPartitions(Member member, PartitionSet partitions) {
    if (!partitions.isEmpty()) {
      long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(member.profile().rebalanceTimeoutMillis());
      reportsByMemberId.merge(
          member.memberId(),
          new PendingReport(partitions, host.getLoop().getNanos() + timeoutNanos),
          (previous, added) ->
              new PendingReport(previous.partitions().union(partitions), added.deadlineNanos()));
    }
  }

  void recordReport(Member member, PartitionSet owned) {
    PendingReport previous = reportsByMemberId.get(member.memberId());
    removeMember(member.memberId());
    PartitionSet omitted = member.progress().assigned().subtract(owned);
    if (previous == null) {
      addPartitions(member, omitted);
    } else if (!omitted.isEmpty()) {
      reportsByMemberId.put(
          member.memberId(), new PendingReport(omitted, previous.deadlineNanos()));
    }
  }

  PartitionSet getPartitions(Member member) {
    PendingReport report = reportsByMemberId.get(member.memberId());
    return report == null ? PartitionSet.EMPTY : report.partitions();
  }

  /**
   * Returns whether {@code member} may be in the assignment callback of unreported partitions. It
   * adopts only topics whose names it finds in the metadata of its subscription.
   */
  boolean isReportPending(Member member) {
    PendingReport report = reportsByMemberId.get(member.memberId());
    return report != null
        && host.getLoop().getNanos() < report.deadlineNanos()
        && report
            .partitions()
            .intersect(member.progress().assigned())
            .indexesByTopic()
            .keySet()
            .stream()
            .anyMatch(
                topicId ->
                    SubscribedTopics.maySubscribeTo(member, host.getImage().getTopic(topicId)));
  }
}
