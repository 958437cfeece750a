package io.quorumlog.raft.voter;

import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.raft.Voter;
import io.quorumlog.raft.cluster.ControllerDirectory;
import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.raft.log.QuorumState;
import io.quorumlog.raft.observer.FetchMessage.WitnessQuery;
import io.quorumlog.raft.observer.FetchMessage.WitnessReport;
import io.quorumlog.raft.observer.FetchServer;
import io.quorumlog.raft.voter.VoterMessage.PreVoteRequest;
import io.quorumlog.raft.voter.VoterMessage.VoteRequest;
import io.quorumlog.raft.voter.VoterMessage.VoteResponse;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Knows who leads, and decides when this voter becomes a candidate and whom it supports. */
final class Election implements Candidacy.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Election.class);
  private static final long NEVER = Long.MAX_VALUE;

  /** A wake-up costs more than the work of an idle follower's tick. */
  private static final int TICKS_PER_IDLE_TICK = 5;

  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Learns the outcomes. */
  interface Listener {
    /** This node leads the current epoch. */
    void handleVictory(int recoveryQuorumSize);

    /** The epoch or the leader has changed. */
    void handleLeaderChange();
  }

  private final VoterContext context;
  private final MetadataLog log;
  private final FetchServer fetchServer;
  private final WitnessFeed witnessFeed;
  private final GenesisGuard genesisGuard;
  private final Listener listener;

  private int leaderId = Voter.NO_LEADER;

  private @Nullable Candidacy candidacy;
  private long candidacyStartNanos;

  /** Pre-votes are refused until then, since a leader is alive or about to be elected. */
  private long stickyUntilNanos;

  /** The leader or candidate that this voter waits for. */
  private int awaitedVoterId = Voter.NO_LEADER;

  private long lastLeaderMessageNanos;
  private long ineligibleUntilNanos;
  private long nextWarningNanos;
  private boolean isStateMachineLoaded;

  /**
   * A voter that halts on its first write would interrupt the others' candidacies after each
   * restart.
   */
  private boolean hasWrittenState;

  /**
   * The highest epoch in a response. Entering it would forfeit the vote for its candidate, whose
   * request may still be on its way.
   */
  private int highestPeerEpoch;

  Election(
      VoterContext context,
      FetchServer fetchServer,
      WitnessFeed witnessFeed,
      GenesisGuard genesisGuard,
      Listener listener) {
    this.genesisGuard = genesisGuard;
    this.witnessFeed = witnessFeed;
    this.context = context;
    this.log = context.log();
    this.fetchServer = fetchServer;
    this.listener = listener;
    log.rewriteState();
    log.runAfterSync(() -> hasWrittenState = true);
    scheduleCandidacy(getStaggerNanos(context.getVoters().getIds().getFirst()));
  }

  int getLeaderId() {
    return leaderId;
  }

  @Override
  public Set<Integer> getWitnessIds() {
    return witnessFeed.getWitnessIds();
  }

  @Override
  public void previewWitnessSets(Consumer<List<Set<Integer>>> callback) {
    witnessFeed.previewWitnessSets(callback);
  }

  /** Permits candidacies. Before the recovered state is applied, the witnesses are unknown. */
  void handleStateMachineLoaded() {
    isStateMachineLoaded = true;
  }

  @Override
  public int getHighestKnownEpoch() {
    // A log that was copied from a broker has entries above the epoch in its state file.
    return Math.max(
        Math.max(context.getEpoch(), highestPeerEpoch), log.getEntries().getEndPosition().epoch());
  }

  @Override
  public void setWitnessQuery(@Nullable WitnessQuery query) {
    fetchServer.setWitnessQuery(query);
  }

  @Override
  public void handleVictory(int recoveryQuorumSize) {
    endCandidacy();

    leaderId = context.nodeId();
    awaitedVoterId = Voter.NO_LEADER;
    stickyUntilNanos = NEVER;
    candidacyStartNanos = NEVER;
    listener.handleVictory(recoveryQuorumSize);
  }

  void handleTick() {
    // A higher epoch may have been reported while this node was still a candidate.
    stepDownIfSuperseded();
    if (candidacy != null && candidacy.isExpired()) {
      if (context.clock().getNanos() >= nextWarningNanos) {
        nextWarningNanos = context.clock().getNanos() + WARNING_INTERVAL_NANOS;
        candidacy.logShortfall();
      }
      endCandidacy();
    } else if (candidacy != null && candidacy.isVoteBlocked()) {
      repeatElection();
    }
    if (candidacy != null) {
      candidacy.handleTick();
    } else {
      startCandidacyIfDue(false);
    }
    if (isIdleFollower()) {
      context.clock().skipTicks(TICKS_PER_IDLE_TICK);
    }
  }

  /**
   * Returns whether this node follows a leader, and its candidacy is not due for two idle ticks.
   */
  private boolean isIdleFollower() {
    return leaderId != Voter.NO_LEADER
        && leaderId != context.nodeId()
        && candidacyStartNanos - context.clock().getNanos()
            > 2 * TICKS_PER_IDLE_TICK * context.timing().getTickNanos();
  }

  /** Moves to {@code epoch} if it is newer, which ends any leadership or candidacy. */
  void observeEpoch(int epoch) {
    if (epoch > context.getEpoch()) {
      log.setState(log.getState().withEpoch(epoch));
      context.failover().recordNewEpoch();
      releaseLeader(context.timing().getStaggerNanos());
    }
  }

  /** Notes the epoch in a response. A leader steps down if it is newer. */
  void handlePeerEpoch(int epoch) {
    highestPeerEpoch = Math.max(highestPeerEpoch, epoch);
    stepDownIfSuperseded();
  }

  private void stepDownIfSuperseded() {
    if (leaderId == context.nodeId() && highestPeerEpoch > context.getEpoch()) {
      LOG.info(
          "Stepping down from epoch={}: a voter or a witness has reached epoch={}",
          context.getEpoch(),
          highestPeerEpoch);
      releaseLeader(context.timing().getStaggerNanos());
    }
  }

  /** Handles a message from the leader of the current epoch. */
  void followLeader(int senderId) {
    if (leaderId != senderId && leaderId != Voter.NO_LEADER) {
      throw new InvariantViolationException(
          "epoch=%d has two leaders: leaderId=%d and senderId=%d"
              .formatted(context.getEpoch(), leaderId, senderId));
    }
    endCandidacy();
    if (context.isEpochEstablished()) {
      context.failover().recordEstablishedLeader();
    }
    context.failover().recordHeartbeat(lastLeaderMessageNanos);
    lastLeaderMessageNanos = context.clock().getNanos();
    awaitLeader(senderId, context.failover().getSilenceTimeoutNanos());
    if (leaderId != senderId) {
      LOG.info("Following leaderId={} in epoch={}", senderId, context.getEpoch());

      leaderId = senderId;
      listener.handleLeaderChange();
    }
  }

  void handleCrash(int peerId) {
    if (peerId == awaitedVoterId) {
      LOG.info(
          "The connection to leaderId={} of epoch={} was closed and then refused",
          peerId,
          context.getEpoch());
      context.runtime().countEvent("raft.leader_crash_detected");
      releaseLeader(getStaggerNanos(peerId) - context.timing().getStaggerNanos());
      startCandidacyIfDue(false);
    }
  }

  /** Handles the resignation of the current epoch's leader, which may be this node. */
  void handleResignation(int successorId) {
    if (leaderId == context.nodeId()) {
      suspendCandidacy(context.clock().getNanos() + context.timing().electionTimeoutNanos());
    }
    boolean isSuccessor = successorId == context.nodeId();
    releaseLeader(
        isSuccessor ? 0 : context.timing().getStaggerNanos() + getStaggerNanos(successorId));
    startCandidacyIfDue(isSuccessor);
  }

  /**
   * Abandons this node's epoch, in which a voter that it needs has stopped taking part, and asks
   * again at once.
   */
  void repeatElection() {
    LOG.info(
        "Repeating the election of epoch={}: a majority has answered, but a further voter that it needs has not",
        context.getEpoch());
    context.runtime().countEvent("raft.election_repeated");
    releaseLeader(0);
    startCandidacyIfDue(false);
  }

  /** Keeps this node from becoming a candidate before {@code untilNanos}. It still votes. */
  void suspendCandidacy(long untilNanos) {
    ineligibleUntilNanos = Math.max(ineligibleUntilNanos, untilNanos);
    endCandidacy();
  }

  VoteResponse handlePreVoteRequest(int senderId, boolean isGenesis, PreVoteRequest request) {
    // The successor's request can overtake the resignation, and a leader or candidate that asks
    // again has stepped down or restarted.
    boolean hasLeaderLeft =
        request.epoch() >= context.getEpoch()
            && (request.isSuccessor() || senderId == awaitedVoterId);
    if (hasLeaderLeft
        && candidacy == null
        && awaitedVoterId != Voter.NO_LEADER
        && leaderId != context.nodeId()) {
      releaseLeader(2 * context.timing().getStaggerNanos());
    }
    if (context.clock().getNanos() < stickyUntilNanos
        || (candidacy != null && candidacy.isVoting())
        || isGenesisRefused(isGenesis)
        || !canStoreVote()) {
      return createResponse(request.roundId(), false);
    }
    boolean isFirstRequest = context.failover().addPreVoteRound(senderId, request.roundId());
    int logOrder = request.endPosition().compareTo(log.getEntries().getEndPosition());
    if (logOrder < 0) {
      scheduleCandidacy(0);
      startCandidacyIfDue(false);
    } else if (isFirstRequest
        && (candidacy == null
            || (logOrder > 0 && decideToYield(senderId, candidacy))
            || request.isSuccessor()
            || (senderId < context.nodeId() && !candidacy.hasMajority()))) {
      // Of two simultaneous candidates, one yields.
      endCandidacy();
      scheduleCandidacy(context.timing().getStaggerNanos() + getStaggerNanos(senderId));
    }
    return createResponse(request.roundId(), logOrder >= 0);
  }

  void handleVoteRequest(
      int senderId, boolean isGenesis, VoteRequest request, Consumer<VoterMessage> responder) {
    if (request.epoch() <= context.getEpoch() || isGenesisRefused(isGenesis)) {
      responder.accept(createResponse(request.roundId(), false));
      return;
    }
    observeEpoch(request.epoch());
    if (request.endPosition().compareTo(log.getEntries().getEndPosition()) < 0) {
      responder.accept(createResponse(request.roundId(), false));
      return;
    }
    VoteResponse grant = createResponse(request.roundId(), true);
    awaitLeader(senderId, context.failover().getVoteTimeoutNanos());
    long voteNanos = context.clock().getNanos();
    log.runAfterSync(
        () -> {
          context.failover().recordVoteSync(voteNanos);
          responder.accept(grant);
          if (context.getEpoch() == request.epoch()
              && leaderId == Voter.NO_LEADER
              && stickyUntilNanos != 0) {
            awaitLeader(senderId, context.failover().getVoteTimeoutNanos());
          }
        });
  }

  void handleVoteResponse(int voterId, VoteResponse response) {
    highestPeerEpoch = Math.max(highestPeerEpoch, response.epoch());
    if (candidacy != null) {
      candidacy.handleVoteResponse(voterId, response);
    }
  }

  void handleWitnessReport(WitnessReport report) {
    if (candidacy != null) {
      candidacy.handleWitnessReport(report);
    }
  }

  void handleConnect(int peerId) {
    if (candidacy != null) {
      candidacy.handleConnection(peerId);
    }
  }

  /**
   * Returns whether {@code ownCandidacy} ends in favor of a voter with a longer log. One that has a
   * majority yields to each voter only once, since that voter may be unable to reach a majority.
   */
  private boolean decideToYield(int senderId, Candidacy ownCandidacy) {
    if (!ownCandidacy.hasMajority()) {
      return true;
    }
    boolean isFirstRequest = context.failover().addPreferredVoter(senderId);
    if (isFirstRequest) {
      context.runtime().countEvent("raft.majority_yielded");
    }
    return isFirstRequest;
  }

  /** A candidate that counted on a vote which is never stored would not ask the witnesses. */
  private boolean canStoreVote() {
    return hasWrittenState && log.getWriteAgeNanos() < context.timing().electionTimeoutNanos() / 2;
  }

  private boolean isGenesisRefused(boolean isGenesis) {
    return isGenesis && !genesisGuard.mayVoteForGenesis();
  }

  private VoteResponse createResponse(long roundId, boolean isGranted) {
    if (isGranted) {
      context.runtime().countEvent("raft.vote_granted");
    }
    return new VoteResponse(
        roundId, context.getEpoch(), isGranted, context.verification().getTrust());
  }

  /**
   * Restarts the election timeout. Stickiness ends earlier, so the first candidate finds support.
   */
  private void awaitLeader(int expectedLeaderId, long timeoutNanos) {
    VoterTiming timing = context.timing();
    awaitedVoterId = expectedLeaderId;
    stickyUntilNanos =
        context.clock().getNanos() + timeoutNanos - timing.getHeartbeatIntervalNanos();
    scheduleCandidacy(timeoutNanos + getStaggerNanos(expectedLeaderId) - timing.getStaggerNanos());
  }

  private void releaseLeader(long candidacyDelayNanos) {
    endCandidacy();
    leaderId = Voter.NO_LEADER;
    awaitedVoterId = Voter.NO_LEADER;
    stickyUntilNanos = 0;
    scheduleCandidacy(candidacyDelayNanos);
    listener.handleLeaderChange();
  }

  private void scheduleCandidacy(long delayNanos) {
    candidacyStartNanos = context.clock().getNanos() + delayNanos;
    if (!isIdleFollower()) {
      context.clock().resumeTicks();
    }
  }

  private long getStaggerNanos(int firstVoterId) {
    return context.getVoters().getRingDistance(firstVoterId, context.nodeId())
        * context.timing().getStaggerNanos();
  }

  private void startCandidacyIfDue(boolean isSuccessor) {
    if (candidacy != null || context.clock().getNanos() < candidacyStartNanos) {
      return;
    }
    if (leaderId != Voter.NO_LEADER) {
      LOG.info(
          "Heard nothing from leaderId={} of epoch={} within the election timeout",
          leaderId,
          context.getEpoch());
      context.runtime().countEvent("raft.leader_timeout");
      releaseLeader(0);
    }
    if (isEligible()) {
      Candidacy started = new Candidacy(context, this, isSuccessor);
      candidacy = started;
      started.startPreVote();
    }
  }

  private boolean isEligible() {
    QuorumState state = log.getState();
    // A voter with entries but no cluster id has lost its state file.
    boolean mayCreateCluster =
        log.getEntries().getEndOffset() == 0 && genesisGuard.mayProposeGenesis();
    return isStateMachineLoaded
        && context.getVoters().containsVoter(context.nodeId())
        && !mayHaveForgottenOtherVoters()
        && canStoreVote()
        && context.clock().getNanos() >= ineligibleUntilNanos
        && state.epoch() == log.getSyncedState().epoch()
        && (state.clusterId() != null || mayCreateCluster)
        && !context.isDiskStalled();
  }

  /**
   * A sole voter needs no vote, so after a rollback only another controller can tell it that the
   * quorum has grown.
   */
  private boolean mayHaveForgottenOtherVoters() {
    ControllerDirectory directory = context.directory();
    return context.getVoters().getSize() == 1
        && !context.verification().isVerified()
        && (directory.isVoterSetOutdated()
            || (directory.getConfiguredVoterCount() > 1
                && context.clock().getNanos() < context.timing().witnessConnectWaitNanos()));
  }

  private void endCandidacy() {
    if (candidacy != null) {
      candidacy.endCandidacy();
      candidacy = null;
    }
  }
}
