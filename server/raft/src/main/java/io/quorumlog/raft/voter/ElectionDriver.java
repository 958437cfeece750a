package io.quorumlog.raft.voter;

import io.quorumlog.common.Timing;
import io.quorumlog.common.Uuids;
import io.quorumlog.raft.Voter;
import io.quorumlog.raft.cluster.ControllerDirectory;
import io.quorumlog.raft.election.Election;
import io.quorumlog.raft.election.ElectionEffect;
import io.quorumlog.raft.election.ElectionEffect.Report;
import io.quorumlog.raft.election.ElectionEffect.ReportExpiry;
import io.quorumlog.raft.election.ElectionEffect.RequestPreVote;
import io.quorumlog.raft.election.ElectionEffect.RequestVote;
import io.quorumlog.raft.election.ElectionEffect.RequestWitnessVotes;
import io.quorumlog.raft.election.ElectionEffect.Respond;
import io.quorumlog.raft.election.ElectionEffect.StoreClusterId;
import io.quorumlog.raft.election.ElectionEffect.StoreEpoch;
import io.quorumlog.raft.election.ElectionEffect.StoreVote;
import io.quorumlog.raft.election.ElectionEvent;
import io.quorumlog.raft.election.ElectionEvent.ClusterIdStored;
import io.quorumlog.raft.election.ElectionEvent.LeaderContacted;
import io.quorumlog.raft.election.ElectionEvent.Tick;
import io.quorumlog.raft.election.ElectionEvent.VoteStored;
import io.quorumlog.raft.election.ElectionState;
import io.quorumlog.raft.election.NodeView;
import io.quorumlog.raft.election.Role;
import io.quorumlog.raft.election.VoteTally;
import io.quorumlog.raft.log.LogPosition;
import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.raft.message.VoterMessage;
import io.quorumlog.raft.observer.FetchServer;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the pure {@link Election} to the clock, the log and the connections. */
final class ElectionDriver {
  private static final Logger LOG = LoggerFactory.getLogger(ElectionDriver.class);

  /** A wake-up costs more than the work of an idle follower's tick. */
  private static final int TICKS_PER_IDLE_TICK = 5;

  private final VoterContext context;
  private final MetadataLog log;
  private final FetchServer fetchServer;
  private final GenesisGuard genesisGuard;
  private final BooleanSupplier isApplicationLoading;
  private final BooleanSupplier isMajoritySilent;
  private final Runnable onLeaderChange;

  private ElectionState state;
  private LogPosition observedPosition = LogPosition.EMPTY;
  private long lastLeaderMessageNanos;
  private long nextWarningNanos;

  /** The last voter without a leader that has asked for a pre-vote with a shorter log. */
  private int blockedCandidateId = Voter.NO_LEADER;

  /** When the first such request arrived. */
  private long firstBlockNanos;

  /**
   * Whether a write has succeeded since the start. A voter whose disk refuses writes halts on its
   * first one, and would otherwise interrupt the others' candidacies after each restart.
   */
  private boolean hasWrittenState;

  /** {@code onLeaderChange} runs after each change of the epoch or of {@link #getLeaderId}. */
  ElectionDriver(
      VoterContext context,
      FetchServer fetchServer,
      GenesisGuard genesisGuard,
      BooleanSupplier isApplicationLoading,
      BooleanSupplier isMajoritySilent,
      Runnable onLeaderChange) {
    this.isMajoritySilent = isMajoritySilent;
    this.isApplicationLoading = isApplicationLoading;
    this.context = context;
    this.log = context.log();
    this.fetchServer = fetchServer;
    this.genesisGuard = genesisGuard;
    this.onLeaderChange = onLeaderChange;
    log.rewriteState();
    log.runAfterSync(() -> hasWrittenState = true);
    int voterIndex = context.getVoters().getIds().indexOf(context.nodeId());
    state =
        ElectionState.createInitial(
            context.getEpoch(), voterIndex * context.timing().getStaggerNanos());
  }

  int getLeaderId() {
    return switch (state.role()) {
      case Role.Leader _ -> context.nodeId();
      case Role.Follower follower -> follower.voterId();
      default -> Voter.NO_LEADER;
    };
  }

  /** See {@link NodeView#observedPosition}. */
  void setObservedPosition(LogPosition position) {
    observedPosition = position;
  }

  /**
   * Returns a voter that is ready to lead but for entries of this one, whose application is still
   * loading, or {@link Voter#NO_LEADER}. This voter then stands for election, only to pass those
   * entries on and resign.
   */
  int getBlockedCandidateId() {
    return isApplicationLoading.getAsBoolean()
            && context.clock().getNanos() - firstBlockNanos
                > context.timing().getResponseTimeoutNanos()
        ? blockedCandidateId
        : Voter.NO_LEADER;
  }

  void handleTick() {
    handleEvent(new Tick());
    if (mayHaveForgottenOtherVoters()) {
      logUnreportedVoters();
    }
    if (isIdleFollower()) {
      context.clock().skipTicks(TICKS_PER_IDLE_TICK);
    }
  }

  /** Handles a message from the leader of {@code epoch}, which is not below the current one. */
  void followLeader(int leaderId, int epoch) {
    if (epoch == context.getEpoch()) {
      if (context.isEpochEstablished()) {
        context.timeouts().recordEstablishedLeader();
      }
      context.timeouts().recordHeartbeat(lastLeaderMessageNanos);
    }
    lastLeaderMessageNanos = context.clock().getNanos();
    blockedCandidateId = Voter.NO_LEADER;
    handleEvent(new LeaderContacted(leaderId, epoch));
  }

  /** Handles an event that is no request. */
  void handleEvent(ElectionEvent event) {
    handleRequest(event, _ -> {});
  }

  void handleRequest(ElectionEvent event, Consumer<VoterMessage> responder) {
    if (event instanceof ElectionEvent.PreVoteRequested requested) {
      recordBlockedCandidate(requested);
    }
    int previousEpoch = state.epoch();
    int previousLeaderId = getLeaderId();
    Election.Transition transition = Election.step(state, createView(), event);
    state = transition.state();
    for (ElectionEffect effect : transition.effects()) {
      performEffect(effect, responder);
    }
    if (!isIdleFollower()) {
      context.clock().resumeTicks();
    }
    if (state.epoch() != previousEpoch || getLeaderId() != previousLeaderId) {
      if (state.role() instanceof Role.Follower follower) {
        LOG.info("Following leaderId={} in epoch={}", follower.voterId(), state.epoch());
      }
      if (previousLeaderId == context.nodeId()) {
        blockedCandidateId = Voter.NO_LEADER;
      }
      onLeaderChange.run();
    }
  }

  private void recordBlockedCandidate(ElectionEvent.PreVoteRequested event) {
    if (getLeaderId() == Voter.NO_LEADER
        && event.request().endPosition().compareTo(log.getEntries().getEndPosition()) < 0) {
      if (blockedCandidateId == Voter.NO_LEADER) {
        firstBlockNanos = context.clock().getNanos();
      }
      blockedCandidateId = event.senderId();
    }
  }

  private void performEffect(ElectionEffect effect, Consumer<VoterMessage> responder) {
    switch (effect) {
      case Respond(var response) -> {
        if (response.isGranted()) {
          context.runtime().countEvent("raft.vote_granted");
        }
        responder.accept(response);
      }
      case StoreEpoch(int epoch) -> storeEpoch(epoch);
      case StoreVote vote -> storeVote(vote, responder);
      case StoreClusterId _ -> storeClusterId();
      case RequestPreVote(int voterId, var request) -> {
        // Each tick repeats a pre-vote, so none is buffered for a pending connection.
        if (context.transport().isConnected(voterId)) {
          context.transport().sendRequest(voterId, request);
        }
      }
      case RequestVote(int voterId, var request) ->
          context.transport().sendRequest(voterId, request);
      case RequestWitnessVotes(var witnessIds, var request) ->
          fetchServer.sendToWitnesses(witnessIds, request);
      case Report(String eventName, String description) -> {
        LOG.info("{}", description);
        context.runtime().countEvent(eventName);
      }
      case ReportExpiry(VoteTally tally) -> logExpiry(tally);
    }
  }

  private void storeEpoch(int epoch) {
    log.setState(log.getState().withEpoch(epoch));
    context.timeouts().recordNewEpoch();
  }

  private void storeVote(StoreVote vote, Consumer<VoterMessage> responder) {
    storeEpoch(vote.epoch());
    if (vote.grant() != null) {
      context.runtime().countEvent("raft.vote_granted");
    }
    long voteNanos = context.clock().getNanos();
    log.runAfterSync(
        () -> {
          context.timeouts().recordVoteSync(voteNanos);
          if (vote.grant() != null) {
            responder.accept(vote.grant());
          }
          handleEvent(new VoteStored(vote.epoch(), vote.candidateId()));
        });
  }

  private void storeClusterId() {
    UUID clusterId = Uuids.createRandomUuid(context.loop().getRandom());
    LOG.info("Creating the cluster with clusterId={}", clusterId);
    log.setState(log.getState().withClusterId(clusterId));
    log.runAfterSync(() -> handleEvent(new ClusterIdStored()));
  }

  private void logExpiry(VoteTally tally) {
    if (context.clock().getNanos() < nextWarningNanos) {
      return;
    }
    nextWarningNanos = context.clock().getNanos() + Timing.WARNING_INTERVAL_NANOS;
    LogPosition endPosition = log.getEntries().getEndPosition();
    if (getObservedPosition().compareTo(endPosition) > 0) {
      context.runtime().countEvent("raft.observer_veto");
      LOG.warn(
          "The quorum has no leader. This controller's log ends at {}, but a broker has committed entries up to {}",
          endPosition,
          observedPosition);
    } else {
      LOG.warn(
          "The quorum has no leader: {}. {}",
          tally,
          tally.isGenesis()
              ? "A new cluster needs every voter"
              : "An election needs one more than a majority of the voters %s, or a majority of them without lost data and a majority of the witness brokers %s"
                  .formatted(context.getVoters().getIds(), log.listWitnessSets()));
    }
  }

  /**
   * A verified voter has lost nothing, so it ignores the observers. Otherwise a broker of a
   * restored copy of the cluster could block a healthy quorum.
   */
  private LogPosition getObservedPosition() {
    return context.verification().isVerified() ? LogPosition.EMPTY : observedPosition;
  }

  /** Returns whether this voter follows a leader, and its deadline is over two idle ticks away. */
  private boolean isIdleFollower() {
    return state.role() instanceof Role.Follower
        && state.deadlineNanos() - context.clock().getNanos()
            > 2 * TICKS_PER_IDLE_TICK * context.timing().getTickNanos();
  }

  private NodeView createView() {
    boolean canStoreVote =
        hasWrittenState && log.getWriteAgeNanos() < context.timing().getShortTimeoutNanos();
    return new NodeView(
        context.nodeId(),
        context.clock().getNanos(),
        context.loop().getRandom().nextLong(),
        context.getQuorumRule(),
        log.getEntries().getEndPosition(),
        getObservedPosition(),
        context.verification().getTrust(),
        log.getState().clusterId() == null,
        genesisGuard.mayVoteForGenesis(),
        canStoreVote,
        canStoreVote && mayBeCandidate(),
        isMajoritySilent.getAsBoolean() && !context.isEpochEstablished(),
        context.timing(),
        context.timeouts().getSilenceTimeoutNanos(),
        context.timeouts().getVoteTimeoutNanos());
  }

  private boolean mayBeCandidate() {
    // A voter with entries but no cluster id has lost its state file.
    boolean mayCreateCluster =
        log.getEntries().getEndOffset() == 0 && genesisGuard.mayProposeGenesis();
    return (!isApplicationLoading.getAsBoolean() || getBlockedCandidateId() != Voter.NO_LEADER)
        && context.getVoters().containsVoter(context.nodeId())
        && !mayHaveForgottenOtherVoters()
        && log.getState().epoch() == log.getSyncedState().epoch()
        && (log.getState().clusterId() != null || mayCreateCluster)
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
            || !directory.listUnreportedConfiguredVoters().isEmpty());
  }

  private void logUnreportedVoters() {
    List<Integer> voterIds = context.directory().listUnreportedConfiguredVoters();
    if (!voterIds.isEmpty() && context.clock().getNanos() >= nextWarningNanos) {
      nextWarningNanos = context.clock().getNanos() + Timing.WARNING_INTERVAL_NANOS;
      LOG.warn(
          "This controller is the only voter in its log, but its disk may be an old image: controller.quorum.voters also lists {}. Start them, or remove them from that list if they are no voters",
          voterIds);
    }
  }
}
