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
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.raft.log.CommitFeed;
import io.quorumlog.raft.log.LogPosition;
import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.raft.log.QuorumState;
import io.quorumlog.raft.log.Snapshot;
import io.quorumlog.raft.log.SnapshotAssembler;
import io.quorumlog.raft.log.StateMachineDriver;
import io.quorumlog.raft.observer.FetchMessage.Chunk;
import io.quorumlog.raft.observer.FetchMessage.Entries;
import io.quorumlog.raft.observer.FetchMessage.Fetch;
import io.quorumlog.raft.observer.FetchMessage.ObserverStatus;
import io.quorumlog.raft.observer.FetchMessage.SourceStatus;
import io.quorumlog.raft.observer.FetchMessage.WitnessQuery;
import io.quorumlog.raft.observer.FetchMessage.WitnessReport;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Service;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An observer: it fetches committed entries from one controller, and applies them once they are
 * stable and its {@link SyncPolicy} admits them. It stays connected to all controllers, so that it
 * can switch at once and serve as a witness.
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
  private final SyncPolicy syncPolicy;
  private final StateMachineDriver driver;
  private final CommitFeed feed;
  private final ControllerDirectory directory;
  private final SourceSelector selector;
  private final SnapshotAssembler assembler = new SnapshotAssembler();
  private final VoterLinks<FetchMessage> links;

  /** The voters that owe a response. A former source may still send one. */
  private final Set<Integer> fetchingVoterIds = new TreeSet<>();

  /** The controllers whose committed logs are as long as this one, but end in an earlier epoch. */
  private final Set<Integer> divergedControllerIds = new TreeSet<>();

  private boolean isJoining;
  private boolean isFetchRetryScheduled;
  private boolean mayLinksBeOutdated;
  private Consumer<SortedMap<Integer, Endpoint>> controllerListener = _ -> {};
  private long replayedEndOffset;
  private long reportedEndOffset;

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
    syncPolicy = new SyncPolicy(loop, log, stateMachine);
    log.setAppendListener(syncPolicy::scheduleSync);
    driver =
        new StateMachineDriver(
            runtime,
            settings,
            loop,
            stateMachine,
            log,
            StateMachineDriver.OBSERVER_SLICE_BYTES,
            (_, task) -> task.run(),
            this::compactLog);
    feed = new CommitFeed(log, List.of(driver));
    directory =
        new ControllerDirectory(
            observerId,
            null,
            settings.get(NodeSettings.VOTERS),
            () -> log.getState().clusterId(),
            log::findLatestVoters);
    selector =
        new SourceSelector(
            loop,
            settings,
            observerId,
            voterId -> isUsableSource(voterId) && !divergedControllerIds.contains(voterId),
            log.getEntries()::getEndOffset,
            this::handleSourceChange);
    links = new VoterLinks<>(loop.getNetwork(), clock, PROTOCOL, this);
    log.setSyncListener(this::handleSync);
    loop.execute(
        () -> {
          driver.setEntryBarrier(syncPolicy);
          if (pinnedId != null) {
            log.setState(log.getState().withClusterId(pinnedId));
          }
          log.advanceCommitOffset(log.getEntries().getEndOffset());
          // Replaying an entry that is not stable has no effect: a broker acts only after it has
          // applied its new registration.
          replayedEndOffset = log.getCommitOffset();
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
  public void markCaughtUp() {
    log.setState(log.getState().withWitnessRole());
    links.sendKeepalives();
  }

  @Override
  public void setWitnessCount(int witnessCount) {
    syncPolicy.setWitnessCount(witnessCount);
    driver.setSnapshotDelayNanos(syncPolicy.getDelayNanos());
  }

  @Override
  public FetchMessage createKeepalive() {
    return new ObserverStatus(
        observerId,
        log.getState().clusterId(),
        log.getState().epoch(),
        getSyncedPosition(),
        log.getState().isWitness());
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
      case WitnessQuery query when isUsableSource(voterId) -> answerWitnessQuery(voterId, query);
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
    divergedControllerIds.remove(voterId);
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
    checkDivergence(voterId, status.committedPosition());
    selector.selectUsableSource();
    if (isUsableSource(voterId)) {
      if (status.committedPosition().epoch() > log.getEntries().getEndPosition().epoch()) {
        discardEntriesIfContradicted(status.committedPosition());
      }
      log.checkQuorumPosition(status.committedPosition());
      if (log.getEntries().containsPosition(status.stablePosition())) {
        log.advanceStableOffset(status.stablePosition().endOffset());
        deliverStableEntries();
      }
    }
    selector.handleCommitHint(voterId, status.committedPosition().endOffset());
  }

  /**
   * A minority that diverges holds entries which an election has dropped. A majority has lost
   * entries of this log.
   */
  private void checkDivergence(int voterId, LogPosition position) {
    LogPosition ownPosition = log.getEntries().getEndPosition();
    if (!isUsableSource(voterId)
        || position.epoch() >= ownPosition.epoch()
        || position.endOffset() < ownPosition.endOffset()) {
      divergedControllerIds.remove(voterId);
      return;
    }
    divergedControllerIds.add(voterId);
    VoterSet voters = directory.getVoters();
    if (divergedControllerIds.stream().filter(voters::containsVoter).count()
        >= voters.getMajoritySize()) {
      throw log.createLossException(position);
    }
  }

  private void discardEntriesIfContradicted(LogPosition quorumPosition) {
    if (quorumPosition.endOffset() <= log.getEntries().getEndOffset()
        && !log.getEntries().containsPosition(quorumPosition)) {
      discardUnappliedEntries();
    }
  }

  /**
   * An election has dropped the end of this log. If it has dropped applied entries too, the next
   * fetch halts the node.
   */
  private void discardUnappliedEntries() {
    long offset =
        Math.max(feed.getDeliveredEndOffset(), Math.max(log.getStableOffset(), replayedEndOffset));
    if (offset < log.getEntries().getEndOffset()) {
      LOG.warn(
          "Fetching the metadata from offset={} again: an election has dropped {}",
          offset,
          log.getEntries().getEndPosition());
      runtime.countEvent("raft.unapplied_entries_discarded");
      log.discardEntriesFrom(offset);
      reportedEndOffset = Math.min(reportedEndOffset, offset);
      loop.execute(this::cancelFetches);
    }
  }

  /** A fetch may wait at an offset beyond the log's end, and a connection must not carry two. */
  private void cancelFetches() {
    List.copyOf(fetchingVoterIds).stream()
        .map(links::findLink)
        .filter(Objects::nonNull)
        .forEach(VoterLink::reopenConnection);
    sendFetch();
  }

  private void joinCluster(UUID clusterId) {
    LOG.info("Joining the cluster with clusterId={}", clusterId);
    log.setState(log.getState().withClusterId(clusterId));
    links.sendKeepalives();
  }

  private void handleEntries(int voterId, Entries response) {
    fetchingVoterIds.remove(voterId);
    if (keepsPromise(response.sourceEpoch())) {
      discardEntriesIfContradicted(response.previous());
    }
    // Committed entries are the same everywhere, so those of a former source are as good.
    long endOffset = response.previous().endOffset() + response.entries().size();
    if (keepsPromise(response.sourceEpoch())
        && log.mergeEntries(response.previous(), response.entries())
        && endOffset > log.getCommitOffset()) {
      log.advanceCommitOffset(endOffset);
      selector.handleProgress(true);
    }
    sendFetch();
  }

  private void handleChunk(int voterId, Chunk response) {
    fetchingVoterIds.remove(voterId);
    if (voterId == selector.getSourceId() && keepsPromise(response.sourceEpoch())) {
      Snapshot snapshot = assembler.addChunk(response.chunk());
      if (snapshot != null) {
        LOG.info(
            "Received the metadata snapshot at {} with sizeBytes={} from voterId={}",
            snapshot.position(),
            snapshot.bytes().length,
            voterId);
        if (snapshot.contradictsPosition(log.getEntries().getEndPosition())) {
          discardUnappliedEntries();
        }
        log.installSnapshot(snapshot);
      } else {
        runtime.countEvent("raft.snapshot_chunk_buffered");
      }
      selector.handleProgress(snapshot != null);
    }
    sendFetch();
  }

  /**
   * A witness has vouched that the candidate lacks none of its entries. An earlier leader may still
   * hold further ones, so only a source that has committed in the promised epoch or later may
   * extend the log.
   */
  private boolean keepsPromise(int sourceEpoch) {
    return sourceEpoch >= getMinSourceEpoch();
  }

  /**
   * A source that has committed nothing in this log's last epoch can offer only dropped entries.
   */
  private int getMinSourceEpoch() {
    return Math.max(log.getState().epoch(), log.getEntries().getEndPosition().epoch());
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
    driver.resumeApplying();
    deliverStableEntries();
    if (log.getSyncedEndOffset() > Math.max(log.getStableOffset(), reportedEndOffset)) {
      reportedEndOffset = log.getSyncedEndOffset();
      links.sendKeepalives();
    }
    sendFetch();
  }

  private void deliverStableEntries() {
    // A received snapshot is always synced first.
    if (log.getSnapshot().getEndOffset()
        <= Math.max(log.getSyncedEndOffset(), feed.getDeliveredEndOffset())) {
      feed.deliverUpTo(Math.max(log.getStableOffset(), replayedEndOffset));
    }
  }

  private LogPosition getSyncedPosition() {
    // The entries start after the synced offset while a received snapshot is being written.
    long endOffset = log.getSyncedEndOffset();
    return endOffset < log.getEntries().getStartOffset()
        ? LogPosition.EMPTY
        : log.getEntries().getPosition(endOffset);
  }

  private void sendFetch() {
    int sourceId = selector.getSourceId();
    VoterLink<FetchMessage> link = links.findLink(sourceId);
    long endOffset = log.getEntries().getEndOffset();
    if (log.getEntries().getSizeBytes(log.getSyncedEndOffset(), endOffset) >= MAX_BACKLOG_BYTES) {
      log.requestWrite();
    } else if (log.getEntries()
            .getSizeBytes(driver.getAppliedEndOffset(), feed.getDeliveredEndOffset())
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

  private void answerWitnessQuery(int voterId, WitnessQuery query) {
    QuorumState state = log.getState();
    WitnessReport report =
        new WitnessReport(
            query.roundId(),
            observerId,
            state.epoch(),
            state.reservedEpoch(),
            log.getEntries().getEndPosition(),
            !state.isWitness());
    VoterLink<FetchMessage> link = Objects.requireNonNull(links.findLink(voterId));
    QuorumState nextState =
        state
            .withEpoch(Math.max(state.epoch(), query.epoch()))
            .withReservedEpoch(Math.max(state.reservedEpoch(), query.reservedEpoch()));
    if (!nextState.equals(state)) {
      log.setState(nextState);
      log.runAfterSync(() -> sendWitnessReport(voterId, link, report));
    } else {
      sendWitnessReport(voterId, link, report);
    }
  }

  private void sendWitnessReport(int voterId, VoterLink<FetchMessage> link, WitnessReport report) {
    if (isUsableSource(voterId)) {
      link.sendMessage(report);
    }
  }
}
