package io.quorumlog.raft.observer;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.NodeEvent;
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
import io.quorumlog.raft.log.CommitFeed;
import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.raft.log.Snapshot;
import io.quorumlog.raft.log.SnapshotAssembler;
import io.quorumlog.raft.log.StateMachineDriver;
import io.quorumlog.raft.message.FetchMessage;
import io.quorumlog.raft.message.FetchMessage.Chunk;
import io.quorumlog.raft.message.FetchMessage.Entries;
import io.quorumlog.raft.message.FetchMessage.Fetch;
import io.quorumlog.raft.message.FetchMessage.ObserverStatus;
import io.quorumlog.raft.message.FetchMessage.SourceStatus;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Service;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An observer: it fetches committed entries from one controller, syncs them and then applies them.
 * It stays connected to all controllers, so that it can switch at once and serve as a {@link
 * Witness}.
 */
public final class MetadataFetcher implements Observer, VoterLink.Listener<FetchMessage> {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataFetcher.class);
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final VoterLink.Protocol<FetchMessage> PROTOCOL =
      new VoterLink.Protocol<>(
          Service.METADATA_FETCH,
          FetchMessage.CODEC,
          5 * TICK_NANOS,
          15 * TICK_NANOS,
          120 * TICK_NANOS,
          TICK_NANOS / 2);

  /**
   * Fetching pauses while this much is waiting to be synced or applied. An observer that cannot
   * keep up thus skips entries by way of a snapshot, instead of buffering them.
   */
  private static final long MAX_BACKLOG_BYTES = 2 * 1024 * 1024;

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final int observerId;
  private final MetadataLog log;
  private final Witness witness;
  private final DivergenceDetector divergence;
  private final StateMachineDriver driver;
  private final CommitFeed feed;
  private final ControllerDirectory directory;
  private final SourceSelector selector;
  private final SnapshotAssembler assembler = new SnapshotAssembler();
  private final VoterLinks<FetchMessage> links;

  /** The voters that owe a response. A former source may still send one. */
  private final Set<Integer> fetchingVoterIds = new TreeSet<>();

  private boolean isJoining;
  private boolean isFetchRetryScheduled;
  private boolean mayLinksBeOutdated;
  private Consumer<SortedMap<Integer, Endpoint>> controllerListener = _ -> {};

  /** Recovers the local log, which blocks, and starts fetching on {@code loop}. */
  public MetadataFetcher(
      NodeRuntime runtime,
      Settings settings,
      int observerId,
      EventLoop loop,
      StateMachine stateMachine) {
    this.runtime = runtime;
    this.loop = loop;
    this.observerId = observerId;

    ActiveClock clock = new ActiveClock(loop, TICK_NANOS);
    log = MetadataLog.openLog(runtime, loop, clock, _ -> true);
    UUID pinnedId = ClusterIdPin.recoverClusterId(runtime.getDisk(), log.getState().clusterId());
    witness = new Witness(log);
    driver =
        new StateMachineDriver(
            runtime,
            settings,
            loop,
            stateMachine,
            log,
            StateMachineDriver.OBSERVER_SLICE_BYTES,
            this::compactLog);
    feed = new CommitFeed(log, List.of(driver));
    directory =
        new ControllerDirectory(
            observerId,
            null,
            settings.get(NodeSettings.VOTERS),
            () -> log.getState().clusterId(),
            log::findLatestVoters);
    divergence = new DivergenceDetector(log, directory);
    selector =
        new SourceSelector(
            loop,
            settings,
            observerId,
            voterId -> isUsableSource(voterId) && !divergence.hasDiverged(voterId),
            log.getEntries()::getEndOffset,
            this::handleSourceChange);
    links = new VoterLinks<>(loop.getNetwork(), clock, PROTOCOL, this);
    log.setSyncListener(this::handleSync);
    loop.execute(
        () -> {
          if (pinnedId != null) {
            log.setState(log.getState().withClusterId(pinnedId));
          }
          log.advanceCommitOffset(log.getEntries().getEndOffset());
          handleSync();
          updateLinks();
          clock.startTicks(
              () -> {
                if (mayLinksBeOutdated) {
                  updateLinks();
                }
                links.handleTick();
              });
        });
  }

  @Override
  public void handleCommitHint(int voterId, long commitOffset) {
    selector.handleCommitHint(voterId, commitOffset);
  }

  @Override
  public void watchControllers(Consumer<SortedMap<Integer, Endpoint>> listener) {
    controllerListener = listener;
    listener.accept(directory.collectEndpoints());
  }

  @Override
  public void prioritizeFetch() {
    sendMessage(selector.getSourceId(), new FetchMessage.PrioritizeFetch());
  }

  @Override
  public void markCaughtUp() {
    log.setState(log.getState().withWitnessRole());
    runtime.countEvent("raft.observer_caught_up");
  }

  @Override
  public FetchMessage createKeepalive() {
    return new ObserverStatus(
        observerId, log.getState().clusterId(), log.getEntries().getEndPosition());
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
      case Entries response when isUsableSource(voterId) -> handleEntries(voterId, response);
      case Chunk response when isUsableSource(voterId) -> handleChunk(voterId, response);
      case FetchMessage.WitnessVoteRequest request when isUsableSource(voterId) ->
          witness.handleVoteRequest(request, response -> sendMessage(voterId, response));
      case FetchMessage.WitnessAppendRequest request when isUsableSource(voterId) ->
          witness.handleAppendRequest(request, response -> sendMessage(voterId, response));
      case FetchMessage other ->
          throw new MalformedMessageException(
              "unexpected %s from voterId=%d".formatted(other.getClass().getSimpleName(), voterId));
    }
  }

  @Override
  public long getReconnectDelayNanos() {
    long usableCount = links.getIds().stream().filter(this::isUsableSource).count();
    return 2 * usableCount > links.getIds().size() ? 3 * TICK_NANOS : 0;
  }

  @Override
  public void handleDisconnect(int voterId) {
    mayLinksBeOutdated = true;
    fetchingVoterIds.remove(voterId);
    directory.removeReports(voterId);
    divergence.removeController(voterId);
    selector.selectUsableSource();
  }

  private void updateLinks() {
    mayLinksBeOutdated = false;
    SortedMap<Integer, Endpoint> endpoints = directory.collectEndpoints();
    selector.setVoterIds(endpoints.keySet());
    if (links.setEndpoints(endpoints)) {
      controllerListener.accept(endpoints);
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
      divergence.checkPosition(voterId, status.committedPosition());
    }
    selector.selectUsableSource();
    selector.handleCommitHint(voterId, status.committedPosition().endOffset());
  }

  private void joinCluster(UUID clusterId) {
    LOG.info("Joining the cluster with clusterId={}", clusterId);
    log.setState(log.getState().withClusterId(clusterId));
    links.sendKeepalives();
  }

  private void handleEntries(int voterId, Entries response) {
    fetchingVoterIds.remove(voterId);
    // Committed entries are the same everywhere, so those of a former source are as good.
    long endOffset = response.previous().endOffset() + response.entries().size();
    if (response.sourceEpoch() >= getMinSourceEpoch()
        && log.mergeEntries(response.previous(), response.entries())
        && endOffset > log.getCommitOffset()) {
      log.advanceCommitOffset(endOffset);
      selector.handleProgress(true);
    }
    sendFetch();
  }

  private void handleChunk(int voterId, Chunk response) {
    fetchingVoterIds.remove(voterId);
    if (voterId == selector.getSourceId() && response.sourceEpoch() >= getMinSourceEpoch()) {
      Snapshot snapshot = assembler.addChunk(response.chunk());
      if (snapshot != null) {
        LOG.info(
            NodeEvent.SNAPSHOT_RECEIVED.getMarker(),
            "Received the metadata snapshot at {} with sizeBytes={} from voterId={}",
            snapshot.position(),
            snapshot.bytes().length,
            voterId);
        log.installSnapshot(snapshot);
      } else {
        runtime.countEvent("raft.snapshot_chunk_buffered");
      }
      selector.handleProgress(snapshot != null);
    }
    sendFetch();
  }

  /** A source that has committed nothing in this log's last epoch has nothing to add to it. */
  private int getMinSourceEpoch() {
    return log.getEntries().getEndPosition().epoch();
  }

  private void handleSourceChange() {
    LOG.debug(
        "Fetching metadata from voterId={} at offset={}",
        selector.getSourceId(),
        log.getCommitOffset());
    runtime.countEvent("raft.source_changed");
    assembler.discardChunks();
    sendFetch();
  }

  /** Nobody fetches from an observer, so its memory keeps no synced entry below the snapshot. */
  private void compactLog(Snapshot snapshot) {
    log.compactLog(snapshot, Long.MAX_VALUE);
    log.releaseCompactedEntries();
  }

  private void handleSync() {
    mayLinksBeOutdated = true;
    feed.deliverUpTo(Math.min(log.getCommitOffset(), log.getSyncedEndOffset()));
    sendFetch();
  }

  private void sendFetch() {
    int sourceId = selector.getSourceId();
    VoterLink<FetchMessage> link = links.findLink(sourceId);
    long endOffset = log.getEntries().getEndOffset();
    if (log.getEntries().getSizeBytes(log.getSyncedEndOffset(), endOffset) >= MAX_BACKLOG_BYTES) {
      // The end of the sync sends the fetch.
      return;
    }
    if (log.getEntries().getSizeBytes(driver.getAppliedEndOffset(), feed.getDeliveredEndOffset())
        >= MAX_BACKLOG_BYTES) {
      scheduleFetchRetry();
    } else if (link != null && fetchingVoterIds.add(sourceId)) {
      link.sendMessage(new Fetch(endOffset, assembler.getReceivedByteCount(), getMinSourceEpoch()));
    }
  }

  private void scheduleFetchRetry() {
    if (!isFetchRetryScheduled) {
      isFetchRetryScheduled = true;
      loop.schedule(
          TICK_NANOS / 10,
          () -> {
            isFetchRetryScheduled = false;
            sendFetch();
          });
    }
  }

  private void sendMessage(int voterId, FetchMessage message) {
    VoterLink<FetchMessage> link = links.findLink(voterId);
    if (link != null && isUsableSource(voterId)) {
      link.sendMessage(message);
    }
  }
}
