package io.quorumlog.raft.election;

import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.raft.election.ElectionEffect.Report;
import io.quorumlog.raft.election.ElectionEffect.ReportExpiry;
import io.quorumlog.raft.election.ElectionEffect.RequestPreVote;
import io.quorumlog.raft.election.ElectionEffect.RequestVote;
import io.quorumlog.raft.election.ElectionEffect.RequestWitnessVotes;
import io.quorumlog.raft.election.ElectionEffect.Respond;
import io.quorumlog.raft.election.ElectionEffect.StoreClusterId;
import io.quorumlog.raft.election.ElectionEffect.StoreEpoch;
import io.quorumlog.raft.election.ElectionEffect.StoreVote;
import io.quorumlog.raft.election.ElectionEvent.ClusterIdStored;
import io.quorumlog.raft.election.ElectionEvent.EpochReported;
import io.quorumlog.raft.election.ElectionEvent.LeaderContacted;
import io.quorumlog.raft.election.ElectionEvent.LeaderResigned;
import io.quorumlog.raft.election.ElectionEvent.PeerConnected;
import io.quorumlog.raft.election.ElectionEvent.PeerCrashed;
import io.quorumlog.raft.election.ElectionEvent.PreVoteRequested;
import io.quorumlog.raft.election.ElectionEvent.ShutdownStarted;
import io.quorumlog.raft.election.ElectionEvent.Tick;
import io.quorumlog.raft.election.ElectionEvent.VoteRequested;
import io.quorumlog.raft.election.ElectionEvent.VoteStored;
import io.quorumlog.raft.election.ElectionEvent.VoterResponded;
import io.quorumlog.raft.election.ElectionEvent.WitnessResponded;
import io.quorumlog.raft.election.Role.Attached;
import io.quorumlog.raft.election.Role.Candidate;
import io.quorumlog.raft.election.Role.Follower;
import io.quorumlog.raft.election.Role.Initializing;
import io.quorumlog.raft.election.Role.Leader;
import io.quorumlog.raft.election.Role.PreCandidate;
import io.quorumlog.raft.election.Role.Unattached;
import io.quorumlog.raft.election.Role.Voted;
import io.quorumlog.raft.message.FetchMessage.WitnessVoteRequest;
import io.quorumlog.raft.message.VoterMessage.PreVoteRequest;
import io.quorumlog.raft.message.VoterMessage.VoteRequest;
import io.quorumlog.raft.message.VoterMessage.VoteResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Who leads, whom this voter supports, and when it becomes a candidate.
 *
 * <pre>
 *              deadline              pre-vote quorum            vote quorum
 * Unattached ----------> PreCandidate ---------------> Candidate -----------> Leader
 * Voted                       ^                            |
 * Follower                    +--------- deadline ---------+
 * </pre>
 *
 * A vote request of a newer epoch leads from any role to {@link Voted} or {@link Unattached}, and a
 * leader's message to {@link Follower}. An instance is the working copy of one {@link #step}.
 */
public final class Election {
  public static final long NEVER = Long.MAX_VALUE;

  /** The result of a step. */
  public record Transition(ElectionState state, List<ElectionEffect> effects) {}

  private final NodeView view;
  private final List<ElectionEffect> effects = new ArrayList<>();
  private int epoch;
  private Role role;
  private long deadlineNanos;
  private int highestPeerEpoch;
  private long suspendedUntilNanos;
  private Map<Integer, Long> preVoteRoundIds;

  private Election(ElectionState state, NodeView view) {
    this.view = view;
    epoch = state.epoch();
    role = state.role();
    deadlineNanos = state.deadlineNanos();
    highestPeerEpoch = state.highestPeerEpoch();
    suspendedUntilNanos = state.suspendedUntilNanos();
    preVoteRoundIds = state.preVoteRoundIds();
  }

  /** Returns the effect of {@code event}. It changes no argument and performs no I/O. */
  public static Transition step(ElectionState state, NodeView view, ElectionEvent event) {
    return new Election(state, view).applyEvent(event);
  }

  private Transition applyEvent(ElectionEvent event) {
    switch (event) {
      case Tick _ -> handleTick();
      case PreVoteRequested request -> answerPreVote(request);
      case VoteRequested request -> answerVote(request);
      case VoterResponded(int voterId, var response) ->
          countResponse(response.epoch(), tally -> tally.withResponse(view, voterId, response));
      case WitnessResponded(int witnessId, var response) ->
          countResponse(response.epoch(), tally -> tally.withResponse(witnessId, response));
      case VoteStored(int votedEpoch, int candidateId) -> handleStoredVote(votedEpoch, candidateId);
      case ClusterIdStored _ -> role = role instanceof Initializing ? new Leader() : role;
      case LeaderContacted(int leaderId, int leaderEpoch) -> followLeader(leaderId, leaderEpoch);
      case EpochReported(int peerEpoch) -> recordPeerEpoch(peerEpoch);
      case LeaderResigned(int successorId) -> handleResignation(successorId);
      case PeerConnected(int peerId) -> requestPreVote(peerId);
      case PeerCrashed(int peerId) -> handleCrash(peerId);
      case ShutdownStarted _ -> suspendCandidacy(NEVER);
    }
    return new Transition(
        new ElectionState(
            epoch, role, deadlineNanos, highestPeerEpoch, suspendedUntilNanos, preVoteRoundIds),
        effects);
  }

  // The voter's side.

  private void answerPreVote(PreVoteRequested event) {
    int senderId = event.senderId();
    PreVoteRequest request = event.request();
    // The successor's request can overtake the resignation, and a leader or candidate that asks
    // again has stepped down or restarted.
    if (role instanceof Attached attached
        && request.epoch() >= epoch
        && (request.isSuccessor() || senderId == attached.voterId())) {
      becomeUnattached(2 * view.timing().getStaggerNanos());
    }
    boolean mayGrant =
        !expectsLeader() && !refusesGenesis(event.isGenesis()) && view.canStoreVote();
    if (mayGrant && request.endPosition().compareTo(view.endPosition()) < 0) {
      if (!(role instanceof PreCandidate)) {
        startPreVote(false);
      }
    } else if (mayGrant && recordPreVoteRound(senderId, request.roundId())) {
      yieldToCandidate(senderId, request);
    }
    boolean isGranted = mayGrant && view.isUpToDate(request.endPosition());
    effects.add(new Respond(createResponse(request.roundId(), isGranted)));
  }

  /** A voter grants only epochs above its own, so the stored epoch alone records its vote. */
  private void answerVote(VoteRequested event) {
    VoteRequest request = event.request();
    if (request.epoch() <= epoch || refusesGenesis(event.isGenesis())) {
      effects.add(new Respond(createResponse(request.roundId(), false)));
    } else if (!view.isUpToDate(request.endPosition())) {
      enterEpoch(request.epoch());
      effects.add(new Respond(createResponse(request.roundId(), false)));
    } else {
      epoch = request.epoch();
      role = new Voted(event.senderId(), NEVER);
      deadlineNanos = NEVER;
      effects.add(new StoreVote(epoch, event.senderId(), createResponse(request.roundId(), true)));
    }
  }

  /** Vote timeouts start after the sync, so that elections succeed on disks of any speed. */
  private void handleStoredVote(int votedEpoch, int candidateId) {
    if (votedEpoch == epoch && role instanceof Voted) {
      role = new Voted(candidateId, restartTimeout(candidateId, view.voteTimeoutNanos()));
    } else if (votedEpoch == epoch && role instanceof Candidate(VoteTally tally)) {
      deadlineNanos =
          CandidacyTiming.drawDeadlineNanos(
              view,
              tally.isGenesis() ? view.timing().electionTimeoutNanos() : view.voteTimeoutNanos());
      updateTally(_ -> tally.withGrant(view.nodeId(), view.trust()));
    }
  }

  private void followLeader(int leaderId, int leaderEpoch) {
    if (leaderEpoch > epoch) {
      enterEpoch(leaderEpoch);
    }
    if (role instanceof Leader
        || (role instanceof Follower follower && follower.voterId() != leaderId)) {
      throw new InvariantViolationException(
          "epoch=%d has two leaders: nodeId=%d is %s, but leaderId=%d has sent a request"
              .formatted(epoch, view.nodeId(), role, leaderId));
    }
    role = new Follower(leaderId, restartTimeout(leaderId, view.silenceTimeoutNanos()));
  }

  /**
   * Lets the next voter after {@code voterId} start first. Returns the end of the stickiness, which
   * comes a heartbeat earlier so that this first candidate finds support.
   */
  private long restartTimeout(int voterId, long timeoutNanos) {
    deadlineNanos = view.nowNanos() + timeoutNanos + getSuccessionDelayNanos(voterId);
    return view.nowNanos() + timeoutNanos - view.timing().getHeartbeatIntervalNanos();
  }

  /** Of two simultaneous candidates, the one with the shorter log or the higher id withdraws. */
  private void yieldToCandidate(int senderId, PreVoteRequest request) {
    if (role instanceof PreCandidate own) {
      boolean isPreferred =
          senderId < view.nodeId() || request.endPosition().compareTo(view.endPosition()) > 0;
      // The sender may be unable to reach a majority, so it does not end a round that has one.
      boolean hasMajority = own.tally().grants().size() >= view.rule().voters().getMajoritySize();
      if (!request.isSuccessor() && (hasMajority || !isPreferred)) {
        return;
      }
      role = new Unattached();
    }
    deadlineNanos = view.nowNanos() + getYieldDelayNanos(senderId);
  }

  private boolean expectsLeader() {
    return switch (role) {
      case Attached attached -> view.nowNanos() < attached.stickyUntilNanos();
      case Candidate _, Initializing _, Leader _ -> true;
      case Unattached _, PreCandidate _ -> false;
    };
  }

  private boolean refusesGenesis(boolean isGenesis) {
    return isGenesis && !view.mayVoteForGenesis();
  }

  /** Returns whether this is the first request of that round. */
  private boolean recordPreVoteRound(int senderId, long roundId) {
    Map<Integer, Long> roundIds = new TreeMap<>(preVoteRoundIds);
    Long previousRoundId = roundIds.put(senderId, roundId);
    preVoteRoundIds = Collections.unmodifiableMap(roundIds);
    return previousRoundId == null || previousRoundId != roundId;
  }

  private VoteResponse createResponse(long roundId, boolean isGranted) {
    return new VoteResponse(roundId, epoch, isGranted, view.trust(), view.endPosition());
  }

  // The candidate's side.

  private void handleTick() {
    // A higher epoch may have been reported while this voter was still a candidate.
    recordPeerEpoch(highestPeerEpoch);
    if (view.nowNanos() < deadlineNanos) {
      // A voter that has refused may have lost its leader by now, and a witness may have connected.
      requestPreVotes();
      return;
    }
    switch (role) {
      case Follower follower ->
          report(
              "leader_timeout",
              "Received nothing from leaderId=%d of epoch=%d within the election timeout"
                  .formatted(follower.voterId(), epoch));
      case PreCandidate own -> effects.add(new ReportExpiry(own.tally()));
      case Candidate own -> effects.add(new ReportExpiry(own.tally()));
      case Unattached _, Voted _, Initializing _, Leader _ -> {}
    }
    startPreVote(false);
  }

  private void startPreVote(boolean isSuccessor) {
    becomeUnattached(0);
    if (view.mayBeCandidate() && view.nowNanos() >= suspendedUntilNanos) {
      VoteTally tally =
          VoteTally.createEmpty(view.randomValue(), view.isGenesis())
              .withGrant(view.nodeId(), view.trust());
      role = new PreCandidate(tally, isSuccessor, NEVER);
      deadlineNanos = CandidacyTiming.drawDeadlineNanos(view, view.timing().electionTimeoutNanos());
      requestPreVotes();
    }
  }

  private void requestPreVotes() {
    if (role instanceof PreCandidate own) {
      view.rule().voters().getIds().forEach(this::requestPreVote);
      requestWitnessVotes(own.tally(), WitnessVoteRequest.PRE_VOTE_EPOCH);
      updateTally(UnaryOperator.identity());
    }
  }

  private void requestPreVote(int voterId) {
    if (role instanceof PreCandidate(VoteTally tally, boolean isSuccessor, _)
        && view.rule().voters().containsVoter(voterId)
        && !tally.grants().containsKey(voterId)) {
      effects.add(
          new RequestPreVote(
              voterId,
              new PreVoteRequest(tally.roundId(), epoch, view.endPosition(), isSuccessor)));
    }
  }

  private void requestWitnessVotes(VoteTally tally, int requestedEpoch) {
    Set<Integer> witnessIds = view.rule().collectWitnessIds();
    witnessIds.removeAll(tally.selectWitnessIds(VoteTally.WitnessVote.GRANTED::equals));
    if (!witnessIds.isEmpty()) {
      effects.add(
          new RequestWitnessVotes(
              witnessIds,
              new WitnessVoteRequest(tally.roundId(), requestedEpoch, view.endPosition())));
    }
  }

  private void countResponse(int peerEpoch, UnaryOperator<VoteTally> update) {
    recordPeerEpoch(peerEpoch);
    updateTally(update);
  }

  private void updateTally(UnaryOperator<VoteTally> update) {
    if (role instanceof PreCandidate own) {
      VoteTally tally = update.apply(own.tally());
      long quorumNanos = isElected(tally) ? Math.min(own.quorumNanos(), view.nowNanos()) : NEVER;
      role = new PreCandidate(tally, own.isSuccessor(), quorumNanos);
      if (quorumNanos != NEVER && CandidacyTiming.isVoteDue(view, tally, quorumNanos)) {
        startVote(VoteTally.createEmpty(tally.roundId() + 1, tally.isGenesis()));
      }
    } else if (role instanceof Candidate own) {
      VoteTally tally = update.apply(own.tally());
      role = new Candidate(tally);
      if (isElected(tally)) {
        becomeLeader(tally);
      }
    }
  }

  private boolean isElected(VoteTally tally) {
    return tally.grants().containsKey(view.nodeId())
        && view.isUpToDate(view.endPosition())
        && tally.isQuorum(view.rule());
  }

  /** The requests leave while this voter's own vote syncs. */
  private void startVote(VoteTally tally) {
    // A log that was copied from a broker has entries above the epoch in its state file.
    int highestEpoch = Math.max(Math.max(epoch, highestPeerEpoch), view.endPosition().epoch());
    epoch = view.rule().voters().findNextEpoch(view.nodeId(), highestEpoch);
    role = new Candidate(tally);
    deadlineNanos = NEVER;
    effects.add(new StoreVote(epoch, view.nodeId(), null));
    VoteRequest request = new VoteRequest(tally.roundId(), epoch, view.endPosition());
    view.rule().voters().getIds().stream()
        .filter(voterId -> voterId != view.nodeId())
        .forEach(voterId -> effects.add(new RequestVote(voterId, request)));
    requestWitnessVotes(tally, epoch);
    report("election_started", "Requesting votes for epoch=" + epoch);
  }

  private void becomeLeader(VoteTally tally) {
    deadlineNanos = NEVER;
    String quorumName;
    if (tally.isGenesis()) {
      quorumName = "genesis";
      role = new Initializing();
      effects.add(new StoreClusterId());
    } else {
      boolean isSupermajority = view.rule().isSupermajority(tally.grants().values());
      quorumName = isSupermajority ? "supermajority" : "witnessed_majority";
      role = new Leader();
    }
    report(
        "elected_by_" + quorumName,
        "Won epoch=" + epoch + " by " + quorumName + " at " + view.endPosition());
  }

  // The loss of a leader.

  private void recordPeerEpoch(int peerEpoch) {
    highestPeerEpoch = Math.max(highestPeerEpoch, peerEpoch);
    if (role instanceof Leader && highestPeerEpoch > epoch) {
      report(
          "leader_superseded",
          "Stepping down from epoch=%d: a voter or a witness has reached epoch=%d"
              .formatted(epoch, highestPeerEpoch));
      suspendIsolatedNewLeader();
      becomeUnattached(view.timing().getStaggerNanos());
    }
  }

  private void handleResignation(int successorId) {
    if (role instanceof Leader) {
      suspendCandidacy(view.nowNanos() + view.timing().electionTimeoutNanos());
      suspendIsolatedNewLeader();
    }
    if (successorId == view.nodeId()) {
      startPreVote(true);
    } else {
      becomeUnattached(getYieldDelayNanos(successorId));
    }
  }

  private void handleCrash(int peerId) {
    if (role instanceof Attached attached && attached.voterId() == peerId) {
      becomeUnattached(getSuccessionDelayNanos(peerId));
      if (deadlineNanos <= view.nowNanos()) {
        startPreVote(false);
      }
      report(
          "leader_crash_detected",
          "The connections to and from leaderId=" + peerId + " have closed");
    }
  }

  /**
   * A leader that has lost its links right after its election has the longest log. Two such voters
   * could succeed each other for ever, so each waits until its successor may have failed too.
   */
  private void suspendIsolatedNewLeader() {
    if (view.isIsolatedNewLeader()) {
      suspendCandidacy(view.nowNanos() + view.timing().getConnectionTimeoutNanos());
    }
  }

  private void suspendCandidacy(long untilNanos) {
    suspendedUntilNanos = Math.max(suspendedUntilNanos, untilNanos);
    if (role instanceof PreCandidate || role instanceof Candidate || role instanceof Initializing) {
      becomeUnattached(0);
    }
  }

  private void enterEpoch(int newEpoch) {
    epoch = newEpoch;
    effects.add(new StoreEpoch(epoch));
    becomeUnattached(view.timing().getStaggerNanos());
  }

  private void becomeUnattached(long candidacyDelayNanos) {
    role = new Unattached();
    deadlineNanos = view.nowNanos() + candidacyDelayNanos;
  }

  /** Returns 0 for the voter that follows {@code failedVoterId} in the ring. */
  private long getSuccessionDelayNanos(int failedVoterId) {
    return CandidacyTiming.getStaggerNanos(view, failedVoterId) - view.timing().getStaggerNanos();
  }

  /** Returns how long this voter leaves the election to {@code candidateId}. */
  private long getYieldDelayNanos(int candidateId) {
    return CandidacyTiming.getStaggerNanos(view, candidateId) + view.timing().getStaggerNanos();
  }

  private void report(String eventName, String description) {
    effects.add(new Report("raft." + eventName, description));
  }
}
