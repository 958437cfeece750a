package io.quorumlog.raft.voter;

import io.quorumlog.common.Uuids;
import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.raft.observer.FetchMessage.WitnessQuery;
import io.quorumlog.raft.observer.FetchMessage.WitnessReport;
import io.quorumlog.raft.voter.VoteTally.Rule;
import io.quorumlog.raft.voter.VoteTally.Wait;
import io.quorumlog.raft.voter.VoterMessage.PreVoteRequest;
import io.quorumlog.raft.voter.VoterMessage.VoteRequest;
import io.quorumlog.raft.voter.VoterMessage.VoteResponse;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to become the leader: a round of pre-votes, then a round of votes. If the witnesses
 * take part, they reserve the epoch in between.
 */
final class Candidacy {
  /**
   * A witnessed majority may have forgotten epochs whose entries reached no broker. Its epoch skips
   * this many, so that it lies above them. No voter learns of a skip before the witnesses have
   * stored it, so a skip cannot be forgotten.
   */
  static final int WITNESSED_EPOCH_GAP = 1000;

  private static final Logger LOG = LoggerFactory.getLogger(Candidacy.class);

  /** The election's side of a candidacy. */
  interface Listener {
    Set<Integer> getWitnessIds();

    /** Reports the witnesses of the committed log and of each longer prefix of this node's log. */
    void previewWitnessSets(Consumer<List<Set<Integer>>> callback);

    /** Returns the highest epoch of which this node has heard, whether or not it has entered it. */
    int getHighestKnownEpoch();

    void setWitnessQuery(@Nullable WitnessQuery query);

    void handleVictory(int recoveryQuorumSize);
  }

  private enum Phase {
    PRE_VOTE,
    RESERVATION,
    VOTE,
    ENDED
  }

  private final VoterContext context;
  private final MetadataLog log;
  private final Listener listener;
  private final boolean isSuccessor;
  private final boolean isGenesis;

  private Phase phase = Phase.PRE_VOTE;

  /** Random, so that no response to an earlier process matches. */
  private long roundId;

  private VoteTally tally;
  private long deadlineNanos;

  /**
   * Whether an earlier epoch of this failover has failed. The witnesses then replace any voter that
   * fails too.
   */
  private final boolean isRetry;

  private boolean isWaiting;

  /** Since when a majority has voted, or 0. */
  private long majorityVoteNanos;

  /** Whether the pre-vote succeeded only with the witnesses. */
  private boolean needsWitnesses;

  private int reservedEpoch;
  private long reservationStartNanos;
  private int highestWitnessEpoch;
  private long highestWitnessOffset;
  private boolean isQueryingWitnesses;

  /** Empty until the application has computed them. */
  private List<Set<Integer>> witnessSets = List.of();

  Candidacy(VoterContext context, Listener listener, boolean isSuccessor) {
    this.context = context;
    this.log = context.log();
    this.listener = listener;
    this.isSuccessor = isSuccessor;
    isRetry = context.failover().hasEnteredEpoch();
    isGenesis = log.getState().clusterId() == null;
    tally = new VoteTally(context.getVoters(), isGenesis, this::listPossibleWitnessSets);
  }

  void startPreVote() {
    roundId = context.loop().getRandom().nextLong();
    listener.previewWitnessSets(
        sets -> {
          witnessSets = sets;
          evaluateTally();
        });
    restartTimeout(0);
    tally.addGrant(context.nodeId(), context.verification().getTrust());
    handleTick();
  }

  /** Returns whether this node has raised the epoch and is waiting for votes. */
  boolean isVoting() {
    return phase == Phase.VOTE;
  }

  /** Returns whether a majority has granted the current round, which may not suffice. */
  boolean hasMajority() {
    return tally.hasMajority();
  }

  boolean isExpired() {
    return context.clock().getNanos() >= deadlineNanos;
  }

  /**
   * Returns whether a majority has voted, and the voter that would complete a rule has had its
   * time.
   */
  boolean isVoteBlocked() {
    return !isGenesis
        && context.failover().usesShortTimeouts()
        && hasWaitedForStragglers()
        && !isQueryingWitnesses;
  }

  void logShortfall() {
    if (!isQueryingWitnesses) {
      LOG.warn(
          "The quorum has no leader because too few voters support a candidate: {}, expected voteCount={}",
          tally,
          isGenesis ? context.getVoters().getSize() : context.getVoters().getMajoritySize());
    } else {
      LOG.warn(
          "Too few voters are verified to elect a leader, and the witnesses do not suffice: {}, expected witnessCount={}",
          tally,
          listener.getWitnessIds().size());
    }
  }

  void endCandidacy() {
    phase = Phase.ENDED;
    if (isQueryingWitnesses) {
      listener.setWitnessQuery(null);
    }
  }

  /** Repeats the pre-vote to those that refused, since they may have lost the leader by now. */
  void handleTick() {
    if (phase == Phase.PRE_VOTE) {
      context.getVoters().members().forEach(member -> requestPreVote(member.id()));
    }
    evaluateTally();
  }

  void handleConnection(int peerId) {
    if (phase == Phase.RESERVATION) {
      // The peer may have restarted and forgotten an epoch that was reserved after this one.
      reserveEpoch();
    }
    requestPreVote(peerId);
  }

  private void requestPreVote(int peerId) {
    if (phase == Phase.PRE_VOTE
        && !tally.hasGrant(peerId)
        && context.getVoters().containsVoter(peerId)
        && context.transport().isConnected(peerId)) {
      context
          .transport()
          .sendRequest(
              peerId,
              new PreVoteRequest(
                  roundId, context.getEpoch(), log.getEntries().getEndPosition(), isSuccessor));
    }
  }

  void handleVoteResponse(int voterId, VoteResponse response) {
    if (response.roundId() == roundId && response.isGranted()) {
      tally.addGrant(voterId, response.trust());
      evaluateTally();
    }
  }

  void handleWitnessReport(WitnessReport report) {
    if (report.roundId() != roundId) {
      return;
    }
    highestWitnessEpoch =
        Math.max(
            highestWitnessEpoch, Math.max(report.previousEpoch(), report.previousReservedEpoch()));
    if (phase == Phase.RESERVATION && !isReservationAbove(highestWitnessEpoch)) {
      reserveEpoch();
      return;
    }
    boolean isContained = log.getEntries().containsPosition(report.committedPosition());
    if (!isContained
        && report.committedPosition().epoch() < log.getEntries().getEndPosition().epoch()) {
      // An earlier election has dropped the witness's entries. A voter that still has them cannot
      // win against this log, so a veto would leave no candidate.
      tally.addWitness(report.observerId(), true);
      evaluateTally();
    } else if (!isContained) {
      context.runtime().countEvent("raft.witness_veto");
      tally.addVeto();
      context.failover().recordVeto();
    } else if (phase != Phase.VOTE || report.previousEpoch() < context.getEpoch()) {
      if (report.hasLostData()) {
        context.runtime().countEvent("raft.witness_with_lost_data");
      }
      highestWitnessOffset = Math.max(highestWitnessOffset, report.committedPosition().endOffset());
      tally.addWitness(report.observerId(), report.hasLostData());
      evaluateTally();
    }
  }

  private void evaluateTally() {
    if (phase == Phase.PRE_VOTE) {
      evaluatePreVote();
    } else if (phase == Phase.RESERVATION) {
      evaluateReservation();
    } else if (phase == Phase.VOTE && tally.hasGrant(context.nodeId()) && tally.hasMajority()) {
      evaluateVote();
    }
  }

  private void evaluatePreVote() {
    Set<Integer> witnessIds = listener.getWitnessIds();
    if (!isWaiting && tally.findSatisfiedRule(witnessIds, Wait.FOR_CONNECTIONS) != null) {
      isWaiting = true;
      context.failover().startWait();
      restartTimeout(context.timing().recoveryWaitNanos());
    }
    Rule rule = tally.findSatisfiedRule(witnessIds, getCompletedWait());
    needsWitnesses = rule == Rule.WITNESSED_MAJORITY;
    if (needsWitnesses
        || (rule != null
            && isRetry
            && !witnessIds.isEmpty()
            && context.getVoters().getSize() > 1)) {
      phase = Phase.RESERVATION;
      reservationStartNanos = context.clock().getNanos();
      restartTimeout(0);
      reserveEpoch();
    } else if (rule != null) {
      startVote(false);
    } else if (tally.hasMajority() && !isQueryingWitnesses && !isGenesis) {
      isQueryingWitnesses = true;
      listener.setWitnessQuery(new WitnessQuery(roundId, 0, 0));
    }
  }

  private void reserveEpoch() {
    int highestEpoch = Math.max(listener.getHighestKnownEpoch(), highestWitnessEpoch);
    reservedEpoch =
        context
            .getVoters()
            .findNextEpoch(context.nodeId(), Math.addExact(highestEpoch, WITNESSED_EPOCH_GAP));
    roundId++;
    tally.clearWitnesses();
    isQueryingWitnesses = true;
    listener.setWitnessQuery(new WitnessQuery(roundId, 0, reservedEpoch));
  }

  private boolean isReservationAbove(int epoch) {
    return reservedEpoch - epoch >= WITNESSED_EPOCH_GAP / 2;
  }

  private void evaluateReservation() {
    if (!isReservationAbove(listener.getHighestKnownEpoch())) {
      reserveEpoch();
    } else if (tally.hasWitnessedMajority()
        || (needsWitnesses
            && tally.findSatisfiedRule(listener.getWitnessIds(), Wait.FOR_CONNECTIONS) != null)) {
      startVote(true);
    } else if (!needsWitnesses
        && context.clock().getNanos() - reservationStartNanos
            > context.failover().getReservationTimeoutNanos()) {
      startVote(false);
    }
  }

  private void evaluateVote() {
    if (majorityVoteNanos == 0) {
      majorityVoteNanos = context.clock().getNanos();
    }
    Set<Integer> witnessIds = listener.getWitnessIds();
    Rule rule = tally.findSatisfiedRule(witnessIds, Wait.FOR_CONNECTIONS);
    if (rule == null) {
      return;
    }
    if (rule == Rule.WITNESSED_MAJORITY) {
      if (isQueryingWitnesses && tally.findSatisfiedRule(witnessIds, getCompletedWait()) == rule) {
        declareVictory(rule, tally.getRecoveryQuorumSize(rule));
      }
    } else if (isQueryingWitnesses && tally.hasWitnessedMajority()) {
      declareVictory(rule, tally.getRecoveryQuorumSize(Rule.WITNESSED_MAJORITY));
    } else if (!isQueryingWitnesses || hasWaitedForStragglers()) {
      declareVictory(rule, tally.getRecoveryQuorumSize(rule));
    }
  }

  private boolean hasWaitedForStragglers() {
    return majorityVoteNanos != 0
        && context.clock().getNanos() - majorityVoteNanos
            > context.failover().getStragglerTimeoutNanos();
  }

  /** Omits the prefixes that a witness's log shows to be followed by a committed entry. */
  private List<Set<Integer>> listPossibleWitnessSets() {
    long unknownCount = log.getEntries().getEndOffset() - highestWitnessOffset + 1;
    return witnessSets.subList(
        (int) Math.max(0, witnessSets.size() - unknownCount), witnessSets.size());
  }

  private Wait getCompletedWait() {
    if (!isWaiting
        || !context
            .failover()
            .isWaitComplete(tally.hasHeardEveryWitness(listener.getWitnessIds()))) {
      return Wait.NONE;
    }
    // The clock starts with the process.
    return context.clock().getNanos() < context.timing().witnessConnectWaitNanos()
        ? Wait.FOR_RESPONSES
        : Wait.FOR_CONNECTIONS;
  }

  private void startVote(boolean hasReservation) {
    int epoch =
        hasReservation
            ? reservedEpoch
            : context.getVoters().findNextEpoch(context.nodeId(), listener.getHighestKnownEpoch());
    context.runtime().countEvent("raft.election_started");
    phase = Phase.VOTE;
    roundId++;
    tally = new VoteTally(context.getVoters(), isGenesis, this::listPossibleWitnessSets);
    if (hasReservation || isQueryingWitnesses) {
      listener.setWitnessQuery(hasReservation ? new WitnessQuery(roundId, epoch, 0) : null);
    }
    isQueryingWitnesses = hasReservation;
    // The requests leave while the own vote syncs. The timeout starts after that sync, so that
    // elections succeed on disks of any speed.
    deadlineNanos = Long.MAX_VALUE;
    log.setState(log.getState().withEpoch(epoch));
    context.failover().recordNewEpoch();
    long voteNanos = context.clock().getNanos();
    log.runAfterSync(
        () -> {
          context.failover().recordVoteSync(voteNanos);
          restartTimeout(0);
          tally.addGrant(context.nodeId(), context.verification().getTrust());
          evaluateTally();
        });
    VoteRequest request = new VoteRequest(roundId, epoch, log.getEntries().getEndPosition());
    context.getVoters().getIds().stream()
        // A pending connection may reach a process that started after the reservation.
        .filter(peerId -> !hasReservation || context.transport().isConnected(peerId))
        .forEach(peerId -> context.transport().sendRequest(peerId, request));
  }

  private void declareVictory(Rule rule, int recoveryQuorumSize) {
    LOG.info(
        "Won epoch={} by rule={} at {} with {}",
        context.getEpoch(),
        rule,
        log.getEntries().getEndPosition(),
        tally);
    context.runtime().countEvent("raft.elected_by_" + rule.name().toLowerCase(Locale.ROOT));

    if (rule != Rule.GENESIS) {
      listener.handleVictory(recoveryQuorumSize);
      return;
    }
    // No peer may learn the id before it is durable here, or a second genesis could choose another.
    UUID clusterId = Uuids.createRandomUuid(context.loop().getRandom());
    LOG.info("Creating the cluster with clusterId={}", clusterId);
    tally = new VoteTally(context.getVoters(), true, this::listPossibleWitnessSets);
    deadlineNanos = Long.MAX_VALUE;
    log.setState(log.getState().withClusterId(clusterId));
    log.runAfterSync(
        () -> {
          if (phase == Phase.VOTE) {
            listener.handleVictory(recoveryQuorumSize);
          }
        });
  }

  private void restartTimeout(long extraNanos) {
    long timeoutNanos =
        phase == Phase.VOTE && !isGenesis
            ? context.failover().getVoteTimeoutNanos()
            : context.timing().electionTimeoutNanos();
    deadlineNanos =
        context.clock().getNanos()
            + extraNanos
            + timeoutNanos
            + context.loop().getRandom().nextLong(timeoutNanos / 2);
  }
}
