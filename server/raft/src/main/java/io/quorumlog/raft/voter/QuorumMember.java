package io.quorumlog.raft.voter;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.config.Settings;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.raft.QuorumDescription;
import io.quorumlog.raft.QuorumDescription.VoterProgress;
import io.quorumlog.raft.StateMachine;
import io.quorumlog.raft.Voter;
import io.quorumlog.raft.VoterChange;
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.raft.election.ElectionEvent;
import io.quorumlog.raft.log.LogPosition;
import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.raft.message.FetchMessage;
import io.quorumlog.raft.message.VoterMessage;
import io.quorumlog.raft.message.VoterMessage.AppendRequest;
import io.quorumlog.raft.message.VoterMessage.AppendResponse;
import io.quorumlog.raft.message.VoterMessage.EndEpoch;
import io.quorumlog.raft.message.VoterMessage.Envelope;
import io.quorumlog.raft.message.VoterMessage.Pong;
import io.quorumlog.raft.message.VoterMessage.PreVoteRequest;
import io.quorumlog.raft.message.VoterMessage.SnapshotRequest;
import io.quorumlog.raft.message.VoterMessage.VoteRequest;
import io.quorumlog.raft.message.VoterMessage.VoteResponse;
import io.quorumlog.raft.observer.FetchServer;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeIdentity;
import io.quorumlog.runtime.NodeRuntime;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One voter. It routes events to its {@link ElectionDriver} and its current role, and tells the
 * application of each leader change after the commits that precede it. The public methods are those
 * of {@link Voter}, on the Raft loop.
 */
public final class QuorumMember {
  private static final Logger LOG = LoggerFactory.getLogger(QuorumMember.class);
  private static final int NO_EPOCH = -1;

  private final VoterContext context;
  private final MetadataLog log;
  private final GenesisGuard genesisGuard;
  private final ElectionDriver election;
  private final FetchServer fetchServer;
  private final WitnessProbe witnessProbe;
  private final LogPublisher publisher;

  private final Voter.LeaderListener leaderListener;

  private @Nullable Leadership leadership;
  private @Nullable Follower follower;

  /** The epoch whose leader the application knows. An epoch has only one. */
  private int reportedLeaderEpoch = NO_EPOCH;

  /**
   * Whether the application has been told of a won election or a leader, and not yet of its end.
   */
  private boolean hasReportedLeader;

  private @Nullable Runnable onStopped;

  /** Recovers the log, which blocks, and starts the voter on {@code loop}. */
  public QuorumMember(
      NodeRuntime runtime,
      Settings settings,
      NodeIdentity identity,
      EventLoop loop,
      EventLoop applicationLoop,
      StateMachine stateMachine,
      Voter.LeaderListener listener) {
    context = VoterContext.open(runtime, settings, identity, loop, new TransportListener());
    log = context.log();
    genesisGuard = new GenesisGuard(context);
    fetchServer = new FetchServer(runtime, settings, loop, new ObserverListener());
    witnessProbe = new WitnessProbe(context, fetchServer);

    publisher =
        new LogPublisher(
            context,
            settings,
            applicationLoop,
            stateMachine,
            fetchServer,
            () -> leadership == null ? LongStream.empty() : leadership.streamRetainedOffsets());

    election =
        new ElectionDriver(
            context,
            fetchServer,
            genesisGuard,
            publisher::isApplicationLoading,
            () -> leadership != null && leadership.isMajoritySilent(),
            this::handleLeaderChange);
    leaderListener = listener;
    log.setSyncListener(this::handleSync);
    loop.execute(this::startVoter);
  }

  public void appendEntry(int leaderEpoch, byte[] payload) {
    if (leadership != null && leadership.getEpoch() == leaderEpoch) {
      leadership.appendEntry(payload);
    }
  }

  public void confirmLeadership(int leaderEpoch, Consumer<Boolean> callback) {
    if (leadership != null && leadership.getEpoch() == leaderEpoch) {
      leadership.confirmLeadership(callback);
    } else {
      callback.accept(false);
    }
  }

  public void resign(int leaderEpoch, int preferredSuccessorId, String reason) {
    if (leadership != null && leadership.getEpoch() == leaderEpoch) {
      int successorId = leadership.announceResignation(preferredSuccessorId);
      LOG.info("Resigning from epoch={} to successorId={}: {}", leaderEpoch, successorId, reason);
      context.runtime().countEvent("raft.leader_resigned");
      election.handleEvent(new ElectionEvent.LeaderResigned(successorId));
    }
  }

  public void changeVoters(
      int leaderEpoch, VoterChange change, Consumer<VoterChange.Result> callback) {
    if (leadership != null && leadership.getEpoch() == leaderEpoch && leadership.isEstablished()) {
      leadership.changeVoters(change, callback);
    } else {
      callback.accept(
          new VoterChange.Result(VoterChange.Outcome.RETRIABLE, "This controller is not active."));
    }
  }

  public void watchVoters(Consumer<SortedMap<Integer, Endpoint>> listener) {
    publisher.watchVoters(listener);
  }

  public void changeWitnesses(int leaderEpoch, List<Integer> witnessIds) {
    if (leadership != null && leadership.getEpoch() == leaderEpoch) {
      leadership.changeWitnesses(witnessIds);
    }
  }

  public QuorumDescription describeQuorum() {
    return new QuorumDescription(
        context.getEpoch(),
        election.getLeaderId(),
        log.getCommitOffset(),
        context.getVoters().version(),
        List.copyOf(context.directory().collectAdvertisedEndpoints().values()),
        context.getVoters().getIds().stream().map(this::describeVoter).toList(),
        leadership == null ? List.of() : leadership.getFollowers().describeNonVoters(),
        context.getVoters().witnessIds(),
        context.transport().collectRacks(context.getVoters()));
  }

  public boolean isReady() {
    return (election.getLeaderId() != Voter.NO_LEADER
            && context.verification().isVerified()
            && !context.isDiskStalled())
        || genesisGuard.isWaitingForFirstBroker();
  }

  /** Calls {@code callback} on the loop of the {@link FetchServer}. */
  public void listUnconnectedWitnesses(Consumer<List<Integer>> callback) {
    fetchServer.selectUnconnected(describeQuorum().witnessIds(), callback);
  }

  public void rewriteState(Runnable callback) {
    log.rewriteState();
    log.runAfterStateSync(callback);
  }

  /** A leader stays until its successor is elected, which may need its vote. */
  public void shutDown(Runnable callback) {
    election.handleEvent(new ElectionEvent.ShutdownStarted());
    boolean hasSuccessor = leadership != null && context.getVoters().getSize() > 1;
    resign(context.getEpoch(), Voter.NO_LEADER, "this node is shutting down");
    if (hasSuccessor) {
      onStopped = callback;
      context.loop().schedule(context.timing().electionTimeoutNanos(), this::completeShutdown);
    } else {
      callback.run();
    }
  }

  private void completeShutdown() {
    if (onStopped != null) {
      onStopped.run();
      onStopped = null;
    }
  }

  private VoterProgress describeVoter(int voterId) {
    boolean isSelf = voterId == context.nodeId();
    if (leadership != null && !isSelf) {
      return leadership.getFollowers().describeFollower(voterId);
    }
    long contactMillis = leadership != null ? context.loop().getWallClockMillis() : -1;
    return new VoterProgress(
        voterId,
        Objects.requireNonNull(context.transport().findEndpoint(voterId)),
        context.transport().getDirectoryId(voterId),
        context.transport().findSupportedLevels(voterId),
        isSelf ? log.getEntries().getEndOffset() : -1,
        contactMillis,
        contactMillis);
  }

  private void startVoter() {
    LOG.info(
        "Starting as an unverified voter at {} with commitOffset={} and {}",
        log.getEntries().getEndPosition(),
        log.getCommitOffset(),
        log.getState());
    publishChanges();

    context.transport().updateLinks();
    context.clock().startTicks(this::handleTick);
  }

  private void handleTick() {
    context.transport().handleTick();
    election.handleTick();
    if (leadership != null) {
      leadership.handleTick();
    } else if (election.getLeaderId() != Voter.NO_LEADER) {
      witnessProbe.handleTick();
    }
    String reason = leadership == null ? null : leadership.getHealth().findReasonToResign();
    if (reason != null) {
      resign(context.getEpoch(), Voter.NO_LEADER, reason);
    }
    if (leadership != null) {
      leadership
          .findFasterSuccessor()
          .ifPresent(
              voterId -> resign(context.getEpoch(), voterId, "the application has not taken over"));
    }
    int successorId =
        leadership == null ? Voter.NO_LEADER : leadership.getHealth().findBetterConnectedVoter();
    if (successorId != Voter.NO_LEADER) {
      resign(
          context.getEpoch(),
          successorId,
          "only the successor reaches a quorum of nodes whose disks complete writes");
    }
  }

  private void handleSync() {
    if (leadership != null) {
      leadership.advanceCommitOffset();
    } else if (follower != null && follower.getEpoch() == context.getEpoch()) {
      follower.handleSync();
    }
    publishChanges();
  }

  private void recordPeerEpoch(int epoch) {
    if (epoch > context.getEpoch()) {
      election.handleEvent(new ElectionEvent.EpochReported(epoch));
    }
  }

  private void handleLeaderChange() {
    Leadership ended = leadership;
    leadership = null;
    if (election.getLeaderId() == context.nodeId()) {
      int epoch = context.getEpoch();
      hasReportedLeader = true;
      publisher.notifyApplication(() -> leaderListener.handleElectionWon(epoch));
      leadership =
          new Leadership(
              context,
              fetchServer,
              this::publishChanges,
              reason -> resign(epoch, Voter.NO_LEADER, reason));
    } else {
      publishChanges();
    }
    if (ended != null) {
      ended.endLeadership();
    }
  }

  /**
   * Delivers new commits first, so that a new leader has applied its first entry when it is told.
   */
  private void publishChanges() {
    publisher.publishChanges();
    log.persistCommitOffsetLazily();
    int leaderId =
        leadership != null && !leadership.isEstablished()
            ? Voter.NO_LEADER
            : election.getLeaderId();
    int epoch = context.getEpoch();
    boolean hasLeader = leaderId != Voter.NO_LEADER;
    if (hasLeader ? epoch != reportedLeaderEpoch : hasReportedLeader) {
      hasReportedLeader = hasLeader;
      reportedLeaderEpoch = hasLeader ? epoch : NO_EPOCH;
      if (leadership != null && leaderId == context.nodeId()) {
        Leadership announced = leadership;
        announced.startActivation(
            publisher.getAppliedEndOffset(), election.getBlockedCandidateId());
        publisher.notifyApplication(() -> context.loop().execute(announced::completeActivation));
      }
      publisher.notifyApplication(() -> leaderListener.handleLeaderChange(epoch, leaderId));
      if (hasLeader) {
        completeShutdown();
      }
    }
  }

  /**
   * Passes a leader's request to the follower of its epoch, or tells a deposed leader the epoch.
   */
  private void handleLeaderRequest(
      Envelope request, int epoch, Consumer<VoterMessage> responder, Consumer<Follower> handler) {
    UUID clusterId = request.clusterId();
    if (epoch < context.getEpoch() || clusterId == null) {
      responder.accept(
          new AppendResponse(
              context.getEpoch(), 0, false, 0, context.verification().getTrust(), 0));
      return;
    }
    if (request.voterSetVersion() < log.getCommittedVoterSetVersion()) {
      handleOutdatedLeader(request.senderId(), epoch);
      return;
    }
    log.setState(log.getState().withClusterId(clusterId));
    election.followLeader(request.senderId(), epoch);
    if (follower == null || follower.getEpoch() != epoch) {
      follower = new Follower(context, publisher::getAppliedEndOffset);
    }
    handler.accept(follower);
    election.followLeader(request.senderId(), epoch);
    publishChanges();
  }

  /**
   * A leader has every committed entry. So this request is older than the last change of the
   * voters, or its sender leads a former quorum on old images, or the quorum has lost that change.
   */
  private void handleOutdatedLeader(int leaderId, int epoch) {
    VoterSet committedVoters = Objects.requireNonNull(log.findVoters(log.getCommitOffset()));
    if (epoch > log.getEntries().getPosition(log.getCommitOffset()).epoch()
        && context.directory().hasQuorumLostVoters(leaderId, committedVoters)) {
      throw log.createLossException("epoch=" + epoch);
    }
    context.runtime().countEvent("raft.outdated_leader_ignored");
  }

  /**
   * Pongs travel on the follower's own connection. They keep both ends in contact while the
   * leader's connection is held up by a large entry or a retransmission.
   */
  private void handlePong(int peerId, Pong pong) {
    checkSoleLeadership(peerId, pong.committedVoterSetVersion());
    publisher.announceVoters();
    Replicator replicator =
        leadership == null ? null : leadership.getFollowers().findReplicator(peerId);
    if (replicator != null) {
      replicator.setReachableIds(pong.reachableIds());
    }
    if (follower != null
        && peerId == election.getLeaderId()
        && pong.ledEpoch() == context.getEpoch()) {
      election.followLeader(peerId, pong.ledEpoch());
      follower.acknowledgeEntries();
    }
  }

  /**
   * Only a sole voter itself can change the voters, so a later set proves that its disk was rolled
   * back.
   */
  private void checkSoleLeadership(int peerId, int committedVersion) {
    VoterSet voters = context.getVoters();
    if (leadership != null && voters.getSize() == 1 && committedVersion > voters.version()) {
      throw new InvariantViolationException(
          "this controller has led as the only voter of voter set version %d, but nodeId=%d has committed version %d: %s is an outdated image. Write the current voters into controller.quorum.voters, empty that directory and restart this controller"
              .formatted(
                  voters.version(),
                  peerId,
                  committedVersion,
                  context.runtime().getDisk().getPath()));
    }
  }

  private final class ObserverListener implements FetchServer.Listener {
    @Override
    public void handleLaterVoterSet(int observerId, int voterSetVersion) {
      checkSoleLeadership(observerId, voterSetVersion);
    }

    @Override
    public void handleObserver(int observerId, @Nullable UUID clusterId) {
      genesisGuard.recordBroker(observerId, clusterId);
    }

    @Override
    public void handleObservedPosition(LogPosition position) {
      election.setObservedPosition(position);
    }

    @Override
    public void handleWitnessVote(int witnessId, FetchMessage.WitnessVoteResponse response) {
      election.handleEvent(new ElectionEvent.WitnessResponded(witnessId, response));
    }

    @Override
    public void handleWitnessAppend(int witnessId, FetchMessage.WitnessAppendResponse response) {
      witnessProbe.recordResponse(witnessId, response);
      recordPeerEpoch(response.epoch());
      if (leadership != null && response.epoch() == leadership.getEpoch()) {
        leadership.handleWitnessResponse(witnessId, response);
      }
    }
  }

  private final class TransportListener implements VoterTransport.Listener {
    @Override
    public void handleRequest(Envelope envelope, Consumer<VoterMessage> responder) {
      int senderId = envelope.senderId();
      boolean isGenesis = envelope.clusterId() == null;
      switch (envelope.message()) {
        case AppendRequest request ->
            handleLeaderRequest(
                envelope,
                request.epoch(),
                responder,
                role -> role.handleAppendRequest(request, responder));
        case SnapshotRequest request ->
            handleLeaderRequest(
                envelope,
                request.epoch(),
                responder,
                role -> role.handleSnapshotRequest(request, responder));
        case PreVoteRequest request ->
            election.handleRequest(
                new ElectionEvent.PreVoteRequested(senderId, isGenesis, request), responder);
        case VoteRequest request ->
            election.handleRequest(
                new ElectionEvent.VoteRequested(senderId, isGenesis, request), responder);
        case EndEpoch(int epoch, int successorId) -> {
          if (epoch == context.getEpoch() && senderId == election.getLeaderId()) {
            election.handleEvent(new ElectionEvent.LeaderResigned(successorId));
          }
        }
        case VoterMessage other ->
            throw new MalformedMessageException(
                "%s is not a request".formatted(other.getClass().getSimpleName()));
      }
    }

    @Override
    public void handleResponse(int peerId, VoterMessage message) {
      switch (message) {
        case Pong pong -> handlePong(peerId, pong);
        case VoteResponse response ->
            election.handleEvent(new ElectionEvent.VoterResponded(peerId, response));
        case AppendResponse response -> {
          recordPeerEpoch(response.epoch());
          if (leadership != null && response.epoch() == leadership.getEpoch()) {
            leadership.handleAppendResponse(peerId, response);
          }
        }
        case VoterMessage other ->
            throw new MalformedMessageException(
                "%s is not a response".formatted(other.getClass().getSimpleName()));
      }
    }

    @Override
    public void handleAnnouncement(int peerId, UUID clusterId) {
      genesisGuard.recordController(peerId, clusterId);
    }

    @Override
    public int getLeaderId() {
      return election.getLeaderId();
    }

    @Override
    public List<Integer> listReachableIds() {
      return Stream.concat(
              context.getVoters().getIds().stream().filter(context.transport()::isConnected),
              context.getQuorumRule().collectWitnessIds().stream()
                  .filter(witnessProbe::isResponding))
          .toList();
    }

    @Override
    public int getLedEpoch() {
      return leadership == null ? 0 : leadership.getEpoch();
    }

    @Override
    public void handleWritable(int peerId) {
      if (leadership != null) {
        leadership.sendRequests();
      } else {
        election.handleEvent(new ElectionEvent.PeerConnected(peerId));
      }
    }

    @Override
    public void handleDisconnect(int peerId) {
      if (leadership != null) {
        leadership.getFollowers().resetReplicator(peerId);
      }
    }

    @Override
    public void handleCrash(int peerId) {
      election.handleEvent(new ElectionEvent.PeerCrashed(peerId));
    }
  }
}
