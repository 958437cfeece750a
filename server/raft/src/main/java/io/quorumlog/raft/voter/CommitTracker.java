package io.quorumlog.raft.voter;

import io.quorumlog.common.DelayHistory;
import io.quorumlog.raft.cluster.DiskTrust;
import io.quorumlog.raft.cluster.QuorumRule;
import io.quorumlog.raft.log.LogPosition;
import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.raft.message.FetchMessage.WitnessAppendRequest;
import io.quorumlog.raft.message.FetchMessage.WitnessAppendResponse;
import io.quorumlog.raft.observer.FetchServer;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * Commits the entries of one leadership that a {@link QuorumRule quorum} has synced. The witnesses
 * take part only while the voters alone do not suffice.
 *
 * <p>A witness stores a position but no entries, and refuses candidates below it. So it learns of a
 * position only after a majority of voters has synced it: some voter of every majority can then
 * still win.
 */
final class CommitTracker {
  /** A witness's last response in this epoch. */
  private record WitnessProgress(long syncedEndOffset, long responseNanos) {}

  private final VoterContext context;
  private final MetadataLog log;
  private final Followers followers;
  private final FetchServer fetchServer;
  private final int epoch;
  private final long epochStartOffset;
  private final Map<Integer, WitnessProgress> witnesses = new TreeMap<>();

  private long requestedEndOffset;
  private long nextWitnessHeartbeatNanos;

  /** The witnesses that have been asked without interruption since {@link #queryStartNanos}. */
  private Set<Integer> queriedWitnessIds = Set.of();

  private long queryStartNanos;

  /** The first tick since the last commit that found uncommitted entries, or 0. */
  private long waitStartNanos;

  /** The longest recent value of {@link #getWaitNanos}. */
  private final DelayHistory waitHistory = new DelayHistory();

  CommitTracker(VoterContext context, Followers followers, FetchServer fetchServer) {
    this.context = context;
    this.log = context.log();
    this.followers = followers;
    this.fetchServer = fetchServer;
    epoch = context.getEpoch();
    epochStartOffset = log.getEntries().getEndOffset();
  }

  long getEpochStartOffset() {
    return epochStartOffset;
  }

  /** Returns for how long uncommitted entries have waited for the next commit, or 0. */
  long getWaitNanos() {
    return waitStartNanos == 0 ? 0 : context.clock().getNanos() - waitStartNanos;
  }

  /** Returns for how long the current witnesses have been asked to respond, or 0. */
  long getWitnessQueryNanos() {
    return queriedWitnessIds.isEmpty() ? 0 : context.clock().getNanos() - queryStartNanos;
  }

  /** Returns the end of the first entry that can commit next. */
  long getNextCommitOffset() {
    return Math.max(log.getCommitOffset(), epochStartOffset) + 1;
  }

  long getRecentMaxWaitNanos() {
    return Math.max(getWaitNanos(), waitHistory.getMaxDelayNanos(context.clock().getNanos()));
  }

  Set<Integer> selectWitnessesRespondingAfter(long nanos) {
    return selectWitnessIds(progress -> progress.responseNanos() > nanos);
  }

  void recordWitnessResponse(int witnessId, WitnessAppendResponse response) {
    if (response.hasLostData()) {
      witnesses.remove(witnessId);
    } else {
      LogPosition position = response.syncedPosition();
      witnesses.put(
          witnessId,
          new WitnessProgress(
              position.epoch() == epoch ? position.endOffset() : 0, context.clock().getNanos()));
    }
  }

  /** Returns whether the commit offset has advanced. */
  boolean advanceCommitOffset() {
    QuorumRule rule = context.getQuorumRule();
    long previousCommitOffset = log.getCommitOffset();
    long quorumEndOffset =
        findHighestOffset(
            offset ->
                rule.isCommitQuorum(
                    listSyncedVoters(offset),
                    selectWitnessIds(progress -> progress.syncedEndOffset() >= offset)));
    if (quorumEndOffset > 0) {
      if (!rule.isSupermajority(listSyncedVoters(quorumEndOffset))) {
        context.runtime().countEvent("raft.committed_by_witnessed_majority");
      }
      log.advanceCommitOffset(quorumEndOffset);
      waitHistory.recordDelay(context.clock().getNanos(), getWaitNanos());
      waitStartNanos = 0;
    }
    // A voter that lacks committed entries is unlikely to complete the next supermajority in time.
    if (!rule.isSupermajority(listSyncedVoters(previousCommitOffset))) {
      requestWitnessSync(false);
    }
    return quorumEndOffset > 0;
  }

  /**
   * Involves the witnesses if nothing has committed since the previous tick. They are also asked
   * while the next entry would need them, so that their silence is known when it arrives.
   */
  void handleTick() {
    long nowNanos = context.clock().getNanos();
    Set<Integer> witnessIds = Set.of();
    if (waitStartNanos != 0 || !hasCurrentSupermajority()) {
      witnessIds = context.getQuorumRule().collectWitnessIds();
      queryWitnesses();
    }
    if (!witnessIds.equals(queriedWitnessIds)) {
      queriedWitnessIds = witnessIds;
      queryStartNanos = nowNanos;
    }
    if (waitStartNanos == 0 && log.getCommitOffset() < log.getEntries().getEndOffset()) {
      waitStartNanos = nowNanos;
    }
  }

  /** Sends the witnesses a new position, or a heartbeat if one is due. */
  void queryWitnesses() {
    requestWitnessSync(context.clock().getNanos() >= nextWitnessHeartbeatNanos);
  }

  private boolean hasCurrentSupermajority() {
    long recentNanos = context.clock().getNanos() - context.timing().getResponseTimeoutNanos();
    return context
        .getQuorumRule()
        .isSupermajority(
            followers.listTrust(
                log.getSyncedEndOffset() >= log.getCommitOffset(),
                replicator ->
                    replicator.getLastResponseNanos() > recentNanos
                        && replicator.getMatchedEndOffset() >= log.getCommitOffset()));
  }

  private void requestWitnessSync(boolean isHeartbeatDue) {
    QuorumRule rule = context.getQuorumRule();
    long majorityEndOffset =
        findHighestOffset(offset -> rule.isIntactMajority(listSyncedVoters(offset)));
    if (majorityEndOffset > requestedEndOffset || isHeartbeatDue) {
      requestedEndOffset = Math.max(requestedEndOffset, majorityEndOffset);
      nextWitnessHeartbeatNanos =
          context.clock().getNanos() + context.timing().getHeartbeatIntervalNanos();
      LogPosition position =
          majorityEndOffset == 0 ? LogPosition.EMPTY : new LogPosition(epoch, majorityEndOffset);
      fetchServer.sendToWitnesses(
          rule.collectWitnessIds(), new WitnessAppendRequest(epoch, position));
    }
  }

  /**
   * Returns the highest end offset of uncommitted entries that meets {@code condition}, or 0.
   * Counting replicas commits only entries of the current epoch (Raft section 5.4.2).
   */
  private long findHighestOffset(LongPredicate condition) {
    NavigableSet<Long> endOffsets = new TreeSet<>();
    endOffsets.add(log.getSyncedEndOffset());
    followers.getVoters().forEach(replicator -> endOffsets.add(replicator.getMatchedEndOffset()));
    witnesses.values().forEach(progress -> endOffsets.add(progress.syncedEndOffset()));
    long minOffset = Math.max(epochStartOffset, log.getCommitOffset());
    for (long endOffset : endOffsets.tailSet(minOffset, false).descendingSet()) {
      if (condition.test(endOffset)) {
        return endOffset;
      }
    }
    return 0;
  }

  private List<DiskTrust> listSyncedVoters(long endOffset) {
    return followers.listTrust(
        log.getSyncedEndOffset() >= endOffset,
        replicator -> replicator.getMatchedEndOffset() >= endOffset);
  }

  private Set<Integer> selectWitnessIds(Predicate<WitnessProgress> condition) {
    Set<Integer> witnessIds = new TreeSet<>(witnesses.keySet());
    witnessIds.removeIf(witnessId -> !condition.test(witnesses.get(witnessId)));
    return witnessIds;
  }
}
