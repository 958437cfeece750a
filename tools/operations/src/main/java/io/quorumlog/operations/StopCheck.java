package io.quorumlog.operations;

import io.quorumlog.protocol.admin.OperationsQuery;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.QuorumInfo;

/**
 * Asks the cluster whether nodes can stop together while every partition stays writable and the
 * controllers keep a quorum.
 *
 * @param ignoresUnreplicated whether to pass over the partitions that become unwritable even when
 *     all their replicas are in sync, because of their replication factor and min ISR
 */
public record StopCheck(Admin admin, boolean ignoresUnreplicated) {
  /** Returns why {@code nodeIds} must not stop now, or nothing. */
  public List<String> findUnsafeReasons(Set<Integer> nodeIds) throws InterruptedException {
    OperationsQuery.Kind kind =
        ignoresUnreplicated
            ? OperationsQuery.Kind.STOP_CHECK_IGNORING_UNREPLICATED
            : OperationsQuery.Kind.STOP_CHECK;
    return List.copyOf(
        OperationsClient.sendQuery(admin, "check the stop of " + nodeIds, kind, nodeIds).values());
  }

  /** Fails without an active controller, when no node is safe to stop. */
  static QuorumInfo readQuorum(Admin admin) throws InterruptedException {
    return AdminCalls.getResult(
        "reach an active controller", admin.describeMetadataQuorum().quorumInfo());
  }

  /** Returns the voters that have been verified and caught up less than {@code ageMillis} ago. */
  static Set<Integer> listCurrentVoters(QuorumInfo quorum, long ageMillis) {
    // The leader's own timestamp is the time of the description.
    long leaderMillis =
        quorum.voters().stream()
            .filter(voter -> voter.replicaId() == quorum.leaderId())
            .mapToLong(voter -> voter.lastFetchTimestamp().orElseThrow())
            .findAny()
            .orElse(Long.MAX_VALUE);
    return quorum.voters().stream()
        .filter(
            voter ->
                voter.lastCaughtUpTimestamp().orElse(Long.MIN_VALUE) > leaderMillis - ageMillis)
        .map(QuorumInfo.ReplicaState::replicaId)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
