package io.quorumlog.raft.voter;

import io.quorumlog.raft.QuorumDescription;
import io.quorumlog.raft.VoterChange;
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.raft.log.LogEntry;
import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.raft.voter.VoterMessage.AppendResponse;
import io.quorumlog.raft.voter.VoterMessage.EndEpoch;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This node's leadership of one epoch: it appends, commits, and keeps checking that a quorum
 * follows.
 */
final class Leadership {
  private static final long MAX_APPLY_NANOS_PER_BYTE = 5_000;
  private static final int MAX_UNANSWERED_HEARTBEAT_COUNT = 3;

  /** A recovery quorum size that no set of voters reaches. */
  static final int NO_RECOVERY_QUORUM = Integer.MAX_VALUE;

  /**
   * A leadership check that succeeds when a quorum has answered a request after {@code sequence}.
   */
  private record Confirmation(long sequence, Consumer<Boolean> callback) {}

  /** A measure of a voter's progress that a quorum must reach. */
  private enum Progress {
    MATCHED_END_OFFSET,
    ACKNOWLEDGED_SEQUENCE,
    LAST_RESPONSE_NANOS
  }

  private final VoterContext context;
  private final MetadataLog log;
  private final int epoch;
  private final long epochStartOffset;
  private final Runnable onLogChange;
  private final Consumer<String> onHandOver;
  private final VoterChanger voterChanger;

  /** Those of the other voters. */
  private final Map<Integer, Replicator> replicators = new TreeMap<>();

  /** Those of the other connected controllers, which count toward nothing. */
  private final Map<Integer, Replicator> nonVoterReplicators = new TreeMap<>();

  private final Map<Integer, Long> lastContactMillis = new TreeMap<>();
  private final Map<Integer, Long> lastCaughtUpMillis = new TreeMap<>();

  /** Bounded in time: without a quorum the leadership ends and fails them all. */
  private final ArrayDeque<Confirmation> confirmations = new ArrayDeque<>();

  /** How many voters in any state form a quorum, until a majority is verified. */
  private int recoveryQuorumSize;

  /** Since when the application has not taken the notice that this node leads, or 0. */
  private long activationStartNanos;

  /** Since when a majority in any state has synced an entry and nothing has committed, or 0. */
  private long majoritySyncNanos;

  /** Since when uncommitted entries have waited for the next commit, or 0. */
  private long commitWaitStartNanos;

  /** The longest of those waits. It decays with each commit. */
  private long recentCommitWaitNanos;

  /**
   * The end of the entry that adds a second voter. Nothing is sent until it is synced: a sole voter
   * that finds it only on other disks must assume that its own was rolled back, and stands for no
   * election.
   */
  private long syncBeforeSendOffset;

  private long sequence;
  private long lastQuorumContactNanos;
  private boolean isSendScheduled;
  private boolean hasEnded;

  Leadership(
      VoterContext context,
      int recoveryQuorumSize,
      Runnable onLogChange,
      Consumer<String> onHandOver) {
    this.onHandOver = onHandOver;
    this.context = context;
    this.log = context.log();
    this.recoveryQuorumSize = recoveryQuorumSize;
    this.onLogChange = onLogChange;
    epoch = context.getEpoch();
    epochStartOffset = log.getEntries().getEndOffset();
    lastQuorumContactNanos = context.clock().getNanos();
    voterChanger = new VoterChanger(context, new ChangeActions());
    // The first leader of a cluster stores the configured voters.
    appendQuorumEntry(log.findLatestVoters() == null ? context.getVoters() : null);
  }

  int getEpoch() {
    return epoch;
  }

  /** Returns whether the epoch's first entry, and so every earlier one, has committed. */
  boolean isEstablished() {
    return log.getCommitOffset() > epochStartOffset;
  }

  /**
   * Starts the activation timeout after the time that the entries from {@code appliedEndOffset} may
   * take to apply. Every other voter has to apply them too.
   */
  void startActivation(long appliedEndOffset) {
    long startOffset = Math.max(appliedEndOffset, log.getEntries().getStartOffset());
    long unappliedBytes =
        log.getEntries().getSizeBytes(startOffset, log.getEntries().getEndOffset());
    activationStartNanos = context.clock().getNanos() + unappliedBytes * MAX_APPLY_NANOS_PER_BYTE;
  }

  void completeActivation() {
    activationStartNanos = 0;
  }

  /** Appends {@code payload}. It is sent while the leader's own sync runs. */
  void appendEntry(byte[] payload) {
    log.appendEntry(new LogEntry(epoch, payload));
    scheduleSend();
  }

  void confirmLeadership(Consumer<Boolean> callback) {
    confirmations.add(new Confirmation(sequence, callback));
    replicators.values().forEach(Replicator::requestHeartbeat);
    completeConfirmations();
    scheduleSend();
  }

  void changeVoters(VoterChange change, Consumer<VoterChange.Result> callback) {
    voterChanger.startAttempt(change, callback);
  }

  void handleTick() {
    if (commitWaitStartNanos == 0 && log.getCommitOffset() < log.getEntries().getEndOffset()) {
      commitWaitStartNanos = context.clock().getNanos();
    }
    updateNonVoters();
    sendRequests();
    voterChanger.handleTick();
  }

  void resetReplicator(int peerId) {
    nonVoterReplicators.remove(peerId);
    replicators.computeIfPresent(peerId, (_, _) -> createReplicator(peerId));
  }

  void handleAppendResponse(int peerId, AppendResponse response) {
    Replicator replicator = findReplicator(peerId);
    if (replicator == null) {
      return;
    }
    context.failover().recordHeartbeat(replicator.getLastResponseNanos());
    replicator.handleResponse(response);
    lastContactMillis.put(peerId, context.loop().getWallClockMillis());
    if (replicator.getMatchedEndOffset() >= log.getCommitOffset()) {
      lastCaughtUpMillis.put(peerId, context.loop().getWallClockMillis());
    }
    if (replicator.needsBarrier()) {
      replicator.setBarrierOffset(log.getEntries().getEndOffset());
      appendEntry(new byte[0]);
    }
    lastQuorumContactNanos =
        Math.max(
            lastQuorumContactNanos,
            findQuorumValue(context.clock().getNanos(), Progress.LAST_RESPONSE_NANOS));
    advanceCommitOffset();
    completeConfirmations();
  }

  void advanceCommitOffset() {
    long quorumEndOffset = findQuorumValue(log.getSyncedEndOffset(), Progress.MATCHED_END_OFFSET);
    // Counting replicas commits only entries of the current epoch (Raft section 5.4.2).
    boolean hasCommitted =
        quorumEndOffset > epochStartOffset && quorumEndOffset > log.getCommitOffset();
    if (hasCommitted) {
      log.advanceCommitOffset(quorumEndOffset);
      majoritySyncNanos = 0;
      recordCommitWait();
      context.failover().recordEstablishedLeader();
    }
    if (advanceStableOffset() || hasCommitted) {
      onLogChange.run();
    }
    if (!hasMajoritySyncedUncommittedEntry()) {
      majoritySyncNanos = 0;
    } else if (majoritySyncNanos == 0) {
      majoritySyncNanos = context.clock().getNanos();
    }
    verifyVoters();
    scheduleSend();
  }

  /** Returns the next entry that each connected follower needs. */
  LongStream streamRetainedOffsets() {
    return Stream.concat(replicators.values().stream(), nonVoterReplicators.values().stream())
        .filter(replicator -> context.transport().isConnected(replicator.getPeerId()))
        .mapToLong(Replicator::getRetainedOffset);
  }

  /**
   * While no quorum responds, sends nothing behind an unanswered request. A leader that has lost
   * its inbound packets would otherwise postpone the election until TCP's window is full, and could
   * then not even announce its resignation.
   */
  void sendRequests() {
    if (!hasEnded && log.getSyncedEndOffset() >= syncBeforeSendOffset) {
      boolean isQuorumSilent =
          context.clock().getNanos() - lastQuorumContactNanos
              > MAX_UNANSWERED_HEARTBEAT_COUNT * context.timing().getHeartbeatIntervalNanos();
      for (Replicator replicator : replicators.values()) {
        if (!isQuorumSilent || !replicator.hasUnansweredRequest()) {
          replicator.sendRequests();
        }
      }
      nonVoterReplicators.values().forEach(Replicator::sendRequests);
    }
  }

  /**
   * Returns whether the commit of an entry that a majority has synced waits too long for a further
   * voter. That voter may have a stalled disk and still respond, and a witnessed election can do
   * without it.
   */
  boolean isCommitBlocked() {
    return majoritySyncNanos != 0
        && context.clock().getNanos() - majoritySyncNanos
            > context.failover().getStragglerTimeoutNanos();
  }

  /** Returns why this node should resign, or null. */
  @Nullable String findReasonToResign() {
    long silenceNanos = context.clock().getNanos() - lastQuorumContactNanos;
    if (!replicators.isEmpty()
        && silenceNanos
            > context.failover().getSilenceTimeoutNanos()
                + context.timing().getHeartbeatIntervalNanos()) {
      return "no quorum has responded for %d ms"
          .formatted(TimeUnit.NANOSECONDS.toMillis(silenceNanos));
    }
    long activationNanos = context.clock().getNanos() - activationStartNanos;
    if (!replicators.isEmpty()
        && activationStartNanos != 0
        && activationNanos > context.timing().electionTimeoutNanos()) {
      return "the application has not taken over within %d ms"
          .formatted(TimeUnit.NANOSECONDS.toMillis(activationNanos));
    }

    // Only if the others commit without this node, and much faster, is a successor any better.
    if (context.isDiskStalled()
        && log.getCommitOffset() > log.getSyncedEndOffset()
        && log.getWriteAgeNanos()
            > VoterTiming.WRITE_TIME_SPREAD
                * Math.max(recentCommitWaitNanos, getCommitWaitNanos())) {
      return "a write has taken %d ms so far"
          .formatted(TimeUnit.NANOSECONDS.toMillis(log.getWriteAgeNanos()));
    }
    return null;
  }

  /**
   * Sends the remaining entries and then the resignation, so that the successor's log is complete
   * when it asks for votes.
   *
   * @return the successor: {@code preferredId} if it is connected, or else the most current voter
   */
  int announceResignation(int preferredId) {
    sendRequests();
    long recentNanos =
        context.clock().getNanos() - 3 * context.timing().getHeartbeatIntervalNanos();
    int successorId =
        replicators.values().stream()
            .filter(replicator -> context.transport().isConnected(replicator.getPeerId()))
            .max(
                Comparator.comparing(
                        (Replicator replicator) -> replicator.getPeerId() == preferredId)
                    .thenComparing(replicator -> replicator.getLastResponseNanos() > recentNanos)
                    .thenComparing(Replicator::isVerified)
                    .thenComparingLong(Replicator::getMatchedEndOffset))
            .map(Replicator::getPeerId)
            .orElse(context.nodeId());
    replicators
        .keySet()
        .forEach(
            peerId -> context.transport().sendRequest(peerId, new EndEpoch(epoch, successorId)));
    return successorId;
  }

  void endLeadership() {
    hasEnded = true;
    voterChanger.endLeadership();
    confirmations.forEach(confirmation -> confirmation.callback().accept(false));
    confirmations.clear();
  }

  List<QuorumDescription.VoterProgress> describeNonVoters() {
    return nonVoterReplicators.keySet().stream().map(this::describeFollower).toList();
  }

  QuorumDescription.VoterProgress describeFollower(int peerId) {
    Replicator replicator = Objects.requireNonNull(findReplicator(peerId));
    return new QuorumDescription.VoterProgress(
        peerId,
        Objects.requireNonNull(context.transport().findEndpoint(peerId)),
        context.transport().getDirectoryId(peerId),
        context.transport().findSupportedLevels(peerId),
        replicator.getLastResponseNanos() == 0 ? -1 : replicator.getMatchedEndOffset(),
        lastContactMillis.getOrDefault(peerId, -1L),
        // An unverified voter does not count toward the majority.
        replicator.isVerified() ? lastCaughtUpMillis.getOrDefault(peerId, -1L) : -1);
  }

  /** An entry on one voter more than a majority is still on a majority after any rollback. */
  private boolean advanceStableOffset() {
    long[] endOffsets = new long[context.getVoters().getSize()];
    int index = 0;
    endOffsets[index++] = log.getSyncedEndOffset();
    for (Replicator replicator : replicators.values()) {
      endOffsets[index++] = replicator.getMatchedEndOffset();
    }
    int requiredCount = Math.min(context.getVoters().getMajoritySize() + 1, endOffsets.length);
    long endOffset = VoterSet.findValueReachedBy(requiredCount, endOffsets);
    long previousOffset = log.getStableOffset();
    // All of one or two voters do not outlast a rollback among the voters that there were before.
    boolean isSetSettled =
        endOffsets.length > 2
            || context.getVoters().version() == 0
            || context.getVoters().equals(log.findVoters(previousOffset));
    if (endOffset > epochStartOffset && isSetSettled) {
      log.advanceStableOffset(endOffset);
    }
    return log.getStableOffset() > previousOffset;
  }

  private long appendQuorumEntry(@Nullable VoterSet newVoters) {
    long offset = log.getEntries().getEndOffset();
    VoterSet voters = newVoters == null ? context.getVoters() : newVoters;
    if (context.getVoters().getSize() == 1 && voters.getSize() > 1) {
      syncBeforeSendOffset = offset + 1;
    }
    replicators.keySet().removeIf(peerId -> !voters.containsVoter(peerId));
    for (VoterSet.Member member : voters.members()) {
      if (member.id() != context.nodeId()) {
        replicators.computeIfAbsent(
            member.id(),
            peerId ->
                Objects.requireNonNullElseGet(
                    nonVoterReplicators.remove(peerId), () -> createReplicator(peerId)));
      }
    }
    log.appendEntry(new LogEntry(epoch, new byte[0], newVoters));
    scheduleSend();
    return offset;
  }

  /**
   * A removed voter gets the entry that removes it only after the commit. If it alone held that
   * entry, it would refuse every candidate and could not be one.
   */
  private void updateNonVoters() {
    VoterSet committedVoters = log.findVoters(log.getCommitOffset());
    for (int peerId : context.transport().getPeerIds()) {
      if (findReplicator(peerId) == null
          && committedVoters != null
          && !committedVoters.containsVoter(peerId)
          && context.transport().isClusterMember(peerId)) {
        nonVoterReplicators.put(peerId, createReplicator(peerId));
      }
    }
  }

  private @Nullable Replicator findReplicator(int peerId) {
    Replicator replicator = replicators.get(peerId);
    return replicator == null ? nonVoterReplicators.get(peerId) : replicator;
  }

  private long getCommitWaitNanos() {
    return commitWaitStartNanos == 0 ? 0 : context.clock().getNanos() - commitWaitStartNanos;
  }

  private void recordCommitWait() {
    recentCommitWaitNanos = Math.max(getCommitWaitNanos(), recentCommitWaitNanos * 7 / 8);
    commitWaitStartNanos = 0;
  }

  private Replicator createReplicator(int peerId) {
    return new Replicator(context, peerId, () -> ++sequence);
  }

  private boolean hasMajoritySyncedUncommittedEntry() {
    long offset = Math.max(epochStartOffset, log.getCommitOffset());
    int syncedCount = log.getSyncedEndOffset() > offset ? 1 : 0;
    for (Replicator replicator : replicators.values()) {
      syncedCount += replicator.getMatchedEndOffset() > offset ? 1 : 0;
    }
    return syncedCount >= context.getVoters().getMajoritySize();
  }

  private void verifyVoters() {
    nonVoterReplicators.values().forEach(Replicator::verifyIfBarrierPassed);
    if (Verification.isBarrierPassed(
        epochStartOffset, log.getSyncedEndOffset(), log.getCommitOffset())) {
      context.verification().markVerified();
    }
    int verifiedCount =
        context.verification().isVerified() && log.getSyncedEndOffset() > epochStartOffset ? 1 : 0;
    for (Replicator replicator : replicators.values()) {
      replicator.verifyIfBarrierPassed();
      // A voter that was verified earlier may be unable to store this epoch's entries.
      verifiedCount +=
          replicator.isVerified() && replicator.getMatchedEndOffset() > epochStartOffset ? 1 : 0;
    }
    if (verifiedCount >= context.getVoters().getMajoritySize()) {
      recoveryQuorumSize = NO_RECOVERY_QUORUM;
    }
  }

  private void completeConfirmations() {
    if (!confirmations.isEmpty()) {
      long quorumSequence = findQuorumValue(Long.MAX_VALUE, Progress.ACKNOWLEDGED_SEQUENCE);
      while (!confirmations.isEmpty() && confirmations.getFirst().sequence() < quorumSequence) {
        confirmations.removeFirst().callback().accept(true);
      }
    }
  }

  /** Returns the highest value that a quorum has reached, or 0. */
  private long findQuorumValue(long ownValue, Progress progress) {
    long[] values = new long[context.getVoters().getSize()];
    long[] verifiedValues = new long[values.length];
    values[0] = ownValue;
    verifiedValues[0] = context.verification().isVerified() ? ownValue : 0;
    int index = 1;
    for (Replicator replicator : replicators.values()) {
      values[index] =
          switch (progress) {
            case MATCHED_END_OFFSET -> replicator.getMatchedEndOffset();
            case ACKNOWLEDGED_SEQUENCE -> replicator.getAcknowledgedSequence();
            case LAST_RESPONSE_NANOS -> replicator.getLastResponseNanos();
          };
      verifiedValues[index] = replicator.isVerified() ? values[index] : 0;
      index++;
    }
    return Math.max(
        VoterSet.findValueReachedBy(context.getVoters().getMajoritySize(), verifiedValues),
        VoterSet.findValueReachedBy(recoveryQuorumSize, values));
  }

  private void scheduleSend() {
    if (!isSendScheduled) {
      isSendScheduled = true;
      context
          .loop()
          .execute(
              () -> {
                isSendScheduled = false;
                sendRequests();
              });
    }
  }

  private final class ChangeActions implements VoterChanger.Leader {
    @Override
    public long appendQuorumEntry(@Nullable VoterSet voters) {
      long offset = Leadership.this.appendQuorumEntry(voters);
      onLogChange.run();
      return offset;
    }

    @Override
    public boolean hasVerifiedCopy(int nodeId, long offset) {
      Replicator replicator = findReplicator(nodeId);
      return nodeId == context.nodeId()
          ? recoveryQuorumSize == NO_RECOVERY_QUORUM
              && context.verification().isVerified()
              && log.getSyncedEndOffset() > offset
          : replicator != null
              && replicator.hasConfirmedVerification()
              && replicator.getMatchedEndOffset() > offset;
    }

    @Override
    public void handOver(String reason) {
      onHandOver.accept(reason);
    }
  }
}
