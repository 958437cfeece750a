package io.quorumlog.raft.observer;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.raft.Observer;
import io.quorumlog.raft.StateMachine;
import io.quorumlog.raft.cluster.ActiveClock;
import io.quorumlog.raft.cluster.ControllerDirectory;
import io.quorumlog.raft.cluster.VoterLink;
import io.quorumlog.raft.cluster.VoterLinks;
import io.quorumlog.raft.cluster.VoterReport;
import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.raft.message.FetchMessage;
import io.quorumlog.raft.message.FetchMessage.Chunk;
import io.quorumlog.raft.message.FetchMessage.Entries;
import io.quorumlog.raft.message.FetchMessage.ObserverStatus;
import io.quorumlog.raft.message.FetchMessage.SourceStatus;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A broker's side of the quorum. It stays connected to all controllers, so that its {@link
 * MetadataFetcher} can switch at once and its {@link Witness} can answer any of them.
 */
public final class MetadataObserver implements Observer, VoterLink.Listener<FetchMessage> {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataObserver.class);

  private final NodeRuntime runtime;
  private final int observerId;
  private final MetadataLog log;
  private final ControllerDirectory directory;
  private final VoterLinks<FetchMessage> links;
  private final DivergenceDetector divergence;
  private final MetadataFetcher fetcher;
  private final Witness witness;
  private final SyncWaiters syncWaiters;
  private final long recoveredEndOffset;

  /** The addresses to store once this process has registered, or null if the file has them. */
  private final @Nullable WitnessAddresses unstoredAddresses;

  /** Whether this process has another address than its predecessor, and has not registered yet. */
  private boolean mayBeCopy;

  private boolean isJoining;
  private boolean mayLinksBeOutdated;
  private final List<Consumer<SortedMap<Integer, Endpoint>>> controllerListeners =
      new ArrayList<>();

  /** Recovers the local log, which blocks, and starts fetching on {@code loop}. */
  public MetadataObserver(
      NodeRuntime runtime,
      Settings settings,
      int observerId,
      EventLoop loop,
      StateMachine stateMachine) {
    this.runtime = runtime;
    this.observerId = observerId;
    ActiveClock clock = new ActiveClock(loop, FetchProtocol.TICK_NANOS);
    log = MetadataLog.openLog(runtime, loop, clock, _ -> true);
    log.waitForDiskSpace();
    recoveredEndOffset = log.getState().isWitness() ? log.getEntries().getEndOffset() : 0;
    UUID pinnedId = ClusterIdPin.recoverClusterId(runtime.getDisk(), log.getState().clusterId());
    directory =
        new ControllerDirectory(
            observerId,
            null,
            settings.get(NodeSettings.VOTERS),
            () -> log.getState().clusterId(),
            log::findLatestVoters);
    links = new VoterLinks<>(loop.getNetwork(), clock, FetchProtocol.LINK, this);
    divergence = new DivergenceDetector(log, directory);
    fetcher =
        new MetadataFetcher(
            runtime,
            settings,
            observerId,
            loop,
            log,
            stateMachine,
            links,
            voterId -> isUsableSource(voterId) && !divergence.hasDiverged(voterId));
    witness = new Witness(log, () -> mayBeCopy);
    syncWaiters = new SyncWaiters(loop, log);
    Endpoint ownEndpoint =
        NodeSettings.getAdvertisedEndpoint(settings, NodeSettings.INTERNAL_LISTENER);
    Collection<Endpoint> controllerEndpoints = settings.get(NodeSettings.VOTERS).values();
    WitnessAddresses storedAddresses = WitnessAddresses.readFrom(runtime.getDisk());
    WitnessAddresses addresses = storedAddresses.withEndpoint(controllerEndpoints, ownEndpoint);
    unstoredAddresses = addresses.equals(storedAddresses) ? null : addresses;
    mayBeCopy = storedAddresses.hasOtherEndpoint(controllerEndpoints, ownEndpoint);
    log.setSyncListener(this::handleSync);
    loop.execute(
        () -> {
          if (pinnedId != null) {
            log.setState(log.getState().withClusterId(pinnedId));
          }
          if (mayBeCopy) {
            LOG.info(
                "This broker's address has changed to {}, so it is no witness until it has registered",
                ownEndpoint);
          }
          log.advanceCommitOffset(log.getEntries().getEndOffset());
          handleSync();
          updateLinks();
          clock.startTicks(this::handleTick);
        });
  }

  @Override
  public void handleCommitHint(int voterId, long commitOffset) {
    fetcher.getSelector().handleCommitHint(voterId, commitOffset);
  }

  @Override
  public void watchControllers(Consumer<SortedMap<Integer, Endpoint>> listener) {
    controllerListeners.add(listener);
    listener.accept(directory.collectEndpoints());
  }

  @Override
  public void setBootstrapEndpoints(SortedMap<Integer, Endpoint> endpoints) {
    directory.setBootstrapEndpoints(endpoints);
    updateLinks();
  }

  @Override
  public List<Integer> getVoterIds() {
    return directory.getVoters().getIds();
  }

  @Override
  public long getRecoveredEndOffset() {
    return recoveredEndOffset;
  }

  @Override
  public long getStallNanos() {
    return fetcher.getStallNanos();
  }

  @Override
  public long getWriteAgeNanos() {
    return log.isWriteAwaitingSpace() ? 0 : log.getWriteAgeNanos();
  }

  @Override
  public void probeDisk() {
    log.syncMarker();
  }

  @Override
  public boolean canVote() {
    return !witness.hasLostData();
  }

  @Override
  public void rewriteWitnessState(Runnable callback) {
    log.rewriteState();
    log.runAfterStateSync(callback);
  }

  @Override
  public void waitForSync(Runnable callback) {
    syncWaiters.addWaiter(callback);
  }

  @Override
  public void prioritizeFetch() {
    sendMessage(fetcher.getSelector().getSourceId(), new FetchMessage.PrioritizeFetch());
  }

  @Override
  public void markCaughtUp() {
    WitnessAddresses addresses = unstoredAddresses;
    if (addresses != null) {
      log.submitTask(
          () -> {
            WitnessAddresses.FILE.write(runtime.getDisk(), addresses);
            return addresses;
          },
          _ -> {});
    }
    // The entries replace the positions that this witness has lost, so they must be durable first.
    log.runAfterSync(
        () -> {
          mayBeCopy = false;
          log.setState(log.getState().withWitnessRole());
          runtime.countEvent("raft.observer_caught_up");
        });
  }

  @Override
  public FetchMessage createKeepalive() {
    return new ObserverStatus(
        observerId,
        log.getState().clusterId(),
        log.getEntries().getEndPosition(),
        // The voter changes of a copy must not halt a sole voter of its original.
        mayBeCopy ? 0 : directory.getVoters().version());
  }

  @Override
  public void handleMessage(int voterId, FetchMessage message) {
    mayLinksBeOutdated |=
        !((message instanceof SourceStatus || message instanceof Entries)
            && isUsableSource(voterId));
    switch (message) {
      case SourceStatus status -> handleStatus(voterId, status);
      case FetchMessage.Voters(VoterReport voters) -> {
        directory.recordVoters(voterId, voters);
        updateLinks();
      }
      case Entries response when isUsableSource(voterId) ->
          fetcher.handleEntries(voterId, response);
      case Chunk response when isUsableSource(voterId) -> fetcher.handleChunk(voterId, response);
      case FetchMessage.WitnessVoteRequest request when isUsableSource(voterId) ->
          witness.handleVoteRequest(request, response -> sendMessage(voterId, response));
      case FetchMessage.WitnessAppendRequest request when isUsableSource(voterId) ->
          witness.handleAppendRequest(request, response -> sendMessage(voterId, response));
      case FetchMessage other ->
          throw new MalformedMessageException(
              "unexpected %s from voterId=%d".formatted(other.getClass().getSimpleName(), voterId));
    }
  }

  /** While a majority of controllers answers, the others are dialed at the rate of keep-alives. */
  @Override
  public long getReconnectDelayNanos() {
    long usableCount = links.getIds().stream().filter(this::isUsableSource).count();
    return 2 * usableCount > links.getIds().size()
        ? FetchProtocol.LINK.keepaliveIntervalNanos()
        : 0;
  }

  @Override
  public void handleConnectFailure(int voterId, Endpoint endpoint) {
    if (directory.recordConnectFailure(voterId, endpoint)) {
      updateLinks();
    }
  }

  @Override
  public void handleDisconnect(int voterId) {
    mayLinksBeOutdated = true;
    fetcher.handleDisconnect(voterId);
    directory.removeReports(voterId);
    divergence.removeController(voterId);
    fetcher.getSelector().selectUsableSource();
  }

  private void handleTick() {
    if (mayLinksBeOutdated) {
      updateLinks();
    }
    links.handleTick();
    if (log.isWriteAwaitingSpace()) {
      // No sync ends, which would otherwise resume a paused fetcher.
      fetcher.handleSync();
    }
  }

  private void handleSync() {
    mayLinksBeOutdated = true;
    fetcher.handleSync();
    syncWaiters.releaseWaiters();
  }

  private void updateLinks() {
    mayLinksBeOutdated = false;
    SortedMap<Integer, Endpoint> endpoints = directory.collectEndpoints();
    fetcher.getSelector().setVoterIds(endpoints.keySet());
    if (links.setEndpoints(endpoints)) {
      controllerListeners.forEach(listener -> listener.accept(endpoints));
    }
  }

  private boolean isUsableSource(int voterId) {
    return directory.hasReported(voterId, log.getState().clusterId());
  }

  private void handleStatus(int voterId, SourceStatus status) {
    directory.recordClusterId(voterId, status.clusterId());
    UUID pinnedId = log.getState().clusterId();
    UUID majorityId = directory.findClusterToJoin();
    if (pinnedId != null) {
      directory.checkPinnedClusterId(pinnedId, runtime.getDisk());
    } else if (majorityId != null && !isJoining) {
      isJoining = true;
      log.submitTask(
          () -> ClusterIdPin.writeClusterId(runtime.getDisk(), majorityId), this::joinCluster);
    }
    if (isUsableSource(voterId)) {
      divergence.checkPosition(voterId, status);
    }
    fetcher.getSelector().selectUsableSource();
    fetcher.getSelector().handleCommitHint(voterId, status.committedPosition().endOffset());
  }

  private void joinCluster(UUID clusterId) {
    LOG.info("Joining the cluster with clusterId={}", clusterId);
    log.setState(log.getState().withClusterId(clusterId));
    links.sendKeepalives();
  }

  private void sendMessage(int voterId, FetchMessage message) {
    VoterLink<FetchMessage> link = links.findLink(voterId);
    if (link != null && isUsableSource(voterId)) {
      link.sendMessage(message);
    }
  }
}
