package io.quorumlog.raft.voter;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.raft.VoterChange;
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.raft.log.LogEntry;
import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.raft.message.FetchMessage.WitnessAppendResponse;
import io.quorumlog.raft.message.VoterMessage.AppendResponse;
import io.quorumlog.raft.message.VoterMessage.EndEpoch;
import io.quorumlog.raft.observer.FetchServer;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's leadership of one epoch: it appends entries, sends them and verifies the voters. */
final class Leadership {
  private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

  private final VoterContext context;
  private final MetadataLog log;
  private final int epoch;
  private final Runnable onLogChange;
  private final Consumer<String> onHandOver;
  private final Followers followers;
  private final CommitTracker commits;
  private final LeadershipChecks checks;
  private final LeaderHealth health;
  private final VoterChanger voterChanger;

  /**
   * The end of the entry that adds a second voter. Nothing is sent until it is synced: a sole voter
   * that finds it only on other disks must assume that its own was rolled back, and stands for no
   * election.
   */
  private long syncBeforeSendOffset;

  /** Set from the first commit until the application has taken the notice that this node leads. */
  private @Nullable Activation activation;

  private boolean isSendScheduled;
  private boolean hasEnded;

  Leadership(
      VoterContext context,
      FetchServer fetchServer,
      Runnable onLogChange,
      Consumer<String> onHandOver) {
    this.context = context;
    this.log = context.log();
    this.onLogChange = onLogChange;
    this.onHandOver = onHandOver;
    epoch = context.getEpoch();
    followers = new Followers(context);
    commits = new CommitTracker(context, followers, fetchServer);
    checks = new LeadershipChecks(context, followers);
    health = new LeaderHealth(context, followers, commits);
    voterChanger = new VoterChanger(context, new ChangeActions());
    appendQuorumEntry(createFirstEntry());
  }

  /** The first leader of a cluster stores the configured voters. */
  private LogEntry createFirstEntry() {
    if (log.findLatestVoters() == null) {
      return LogEntry.forVoters(epoch, context.getVoters());
    }
    // A restarted voter may not have applied the feature level yet.
    boolean usesIds =
        context.runtime().getFeatureLevel() >= FeatureLevels.RAFT_EPOCH_IDS
            || log.findEpochId(log.getEntries().getEndPosition().epoch()) != LogEntry.NO_EPOCH_ID;
    return LogEntry.forEpochId(
        epoch,
        usesIds ? context.loop().getRandom().nextLong(1, Long.MAX_VALUE) : LogEntry.NO_EPOCH_ID);
  }

  int getEpoch() {
    return epoch;
  }

  Followers getFollowers() {
    return followers;
  }

  LeaderHealth getHealth() {
    return health;
  }

  /** Returns whether the epoch's first entry, and so every earlier one, has committed. */
  boolean isEstablished() {
    return log.getCommitOffset() > commits.getEpochStartOffset();
  }

  /** See {@link Activation#Activation}. */
  void startActivation(long appliedEndOffset, int blockedCandidateId) {
    activation = new Activation(context, followers, appliedEndOffset, blockedCandidateId);
  }

  void completeActivation() {
    activation = null;
  }

  /** See {@link Activation#findSuccessor}. */
  OptionalInt findFasterSuccessor() {
    return activation == null ? OptionalInt.empty() : activation.findSuccessor();
  }

  /** Appends {@code payload}. It is sent while the leader's own sync runs. */
  void appendEntry(byte[] payload) {
    log.appendEntry(new LogEntry(epoch, payload));
    scheduleSend();
  }

  void confirmLeadership(Consumer<Boolean> callback) {
    checks.startCheck(callback);
    scheduleSend();
  }

  void changeVoters(VoterChange change, Consumer<VoterChange.Result> callback) {
    voterChanger.startAttempt(change, callback);
  }

  /** Does nothing during another change, so that no quorum needs more than two witness sets. */
  void changeWitnesses(List<Integer> witnessIds) {
    VoterSet voters = context.getVoters();
    VoterSet newVoters = voters.withWitnesses(witnessIds);
    if (!newVoters.equals(voters) && voters.equals(log.findVoters(log.getCommitOffset()))) {
      LOG.info("Changing the witnesses from {} to {}", voters.witnessIds(), newVoters.witnessIds());
      context.runtime().countEvent("raft.witness_set_appended");
      appendQuorumEntry(LogEntry.forVoters(epoch, newVoters));
    }
  }

  void handleTick() {
    commits.handleTick();
    followers.addNonVoters();
    sendRequests();
    checks.completeChecks();
    voterChanger.handleTick();
  }

  void handleAppendResponse(int peerId, AppendResponse response) {
    Replicator replicator = followers.findReplicator(peerId);
    if (replicator == null) {
      return;
    }
    context.timeouts().recordHeartbeat(replicator.getLastResponseNanos());
    followers.recordResponse(replicator, response);
    health.updateMajorityContact();
    if (replicator.needsBarrier()) {
      replicator.setBarrierOffset(log.getEntries().getEndOffset());
      appendEntry(new byte[0]);
    }
    advanceCommitOffset();
  }

  void handleWitnessResponse(int witnessId, WitnessAppendResponse response) {
    commits.recordWitnessResponse(witnessId, response);
    advanceCommitOffset();
  }

  void advanceCommitOffset() {
    if (commits.advanceCommitOffset()) {
      context.timeouts().recordEstablishedLeader();
      onLogChange.run();
    }
    if (Verification.isBarrierPassed(
        commits.getEpochStartOffset(), log.getSyncedEndOffset(), log.getCommitOffset())) {
      context.verification().markVerified();
    }
    followers.streamAll().forEach(Replicator::verifyIfBarrierPassed);
    checks.completeChecks();
    scheduleSend();
  }

  /** Returns the next entry that each connected follower needs. */
  LongStream streamRetainedOffsets() {
    return followers
        .streamAll()
        .filter(replicator -> context.transport().isConnected(replicator.getPeerId()))
        .mapToLong(Replicator::getRetainedOffset);
  }

  boolean isMajoritySilent() {
    return health.getMajoritySilenceNanos() > context.timing().getResponseTimeoutNanos();
  }

  /**
   * While no majority responds, sends nothing behind an unanswered request. A leader that has lost
   * its inbound packets would otherwise postpone the election until TCP's window is full, and could
   * then not even announce its resignation.
   */
  void sendRequests() {
    if (!hasEnded && log.getSyncedEndOffset() >= syncBeforeSendOffset) {
      boolean isMajoritySilent = isMajoritySilent();
      for (Replicator replicator : followers.getVoters()) {
        if (!isMajoritySilent || !replicator.hasUnansweredRequest()) {
          replicator.sendRequests();
        }
      }
      followers.getNonVoters().forEach(Replicator::sendRequests);
    }
  }

  /**
   * Sends the remaining entries and then the resignation, so that the successor's log is complete
   * when it asks for votes.
   *
   * @return the successor: {@code preferredId} if it is connected, or else the most current voter
   */
  int announceResignation(int preferredId) {
    sendRequests();
    int successorId = followers.selectSuccessor(preferredId);
    for (Replicator replicator : followers.getVoters()) {
      context.transport().sendRequest(replicator.getPeerId(), new EndEpoch(epoch, successorId));
    }
    return successorId;
  }

  void endLeadership() {
    hasEnded = true;
    voterChanger.endLeadership();
    checks.failChecks();
  }

  private long appendQuorumEntry(LogEntry entry) {
    long offset = log.getEntries().getEndOffset();
    VoterSet voters = entry.voters() == null ? context.getVoters() : entry.voters();
    if (context.getVoters().getSize() == 1 && voters.getSize() > 1) {
      syncBeforeSendOffset = offset + 1;
    }
    followers.setVoters(voters);
    log.appendEntry(entry);
    scheduleSend();
    return offset;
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
      long offset = Leadership.this.appendQuorumEntry(LogEntry.forVoters(epoch, voters));
      onLogChange.run();
      return offset;
    }

    @Override
    public boolean hasVerifiedCopy(int nodeId, long offset) {
      Replicator replicator = followers.findReplicator(nodeId);
      return nodeId == context.nodeId()
          ? context.verification().isVerified() && log.getSyncedEndOffset() > offset
          : replicator != null
              && replicator.hasConfirmedVerification()
              && replicator.getMatchedEndOffset() > offset;
    }

    @Override
    public Set<Integer> queryWitnesses(long sinceNanos) {
      commits.queryWitnesses();
      return commits.selectWitnessesRespondingAfter(sinceNanos);
    }

    @Override
    public void handOver(String reason) {
      onHandOver.accept(reason);
    }
  }
}
