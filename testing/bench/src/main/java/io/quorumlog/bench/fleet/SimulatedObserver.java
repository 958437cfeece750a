package io.quorumlog.bench.fleet;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.raft.Observer;
import io.quorumlog.raft.cluster.ActiveClock;
import io.quorumlog.raft.cluster.VoterLink;
import io.quorumlog.raft.cluster.VoterLinks;
import io.quorumlog.raft.log.LogEntry;
import io.quorumlog.raft.log.LogPosition;
import io.quorumlog.raft.log.Snapshot;
import io.quorumlog.raft.log.SnapshotAssembler;
import io.quorumlog.raft.log.SnapshotChunk;
import io.quorumlog.raft.message.FetchMessage;
import io.quorumlog.raft.observer.FetchProtocol;
import io.quorumlog.raft.observer.SourceSelector;
import io.quorumlog.runtime.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Fetches metadata into the {@link SharedMetadata}, and votes as a witness whose syncs take no
 * time. Confined to its broker's main loop.
 */
final class SimulatedObserver implements Observer, VoterLink.Listener<FetchMessage> {
  private final SimulatedMachine machine;
  private final SortedMap<Integer, Endpoint> controllers;
  private final SimulatedFleet fleet;
  private final SharedMetadata shared;
  private final SharedMetadataView metadata;
  private final VoterLinks<FetchMessage> links;
  private final SourceSelector selector;
  private final SnapshotAssembler assembler = new SnapshotAssembler();
  private final Set<Integer> usableIds = new HashSet<>();
  private final Set<Integer> fetchingIds = new HashSet<>();
  private final long recoveredEndOffset;

  SimulatedObserver(
      EventLoop loop,
      Settings settings,
      SimulatedMachine machine,
      SimulatedFleet fleet,
      SharedMetadataView metadata) {
    this.machine = machine;
    this.fleet = fleet;
    shared = fleet.getMetadata();
    this.metadata = metadata;
    controllers = settings.get(NodeSettings.VOTERS);
    recoveredEndOffset = machine.endPosition.endOffset();
    var clock = new ActiveClock(loop, FetchProtocol.TICK_NANOS);
    links = new VoterLinks<>(loop.getNetwork(), clock, FetchProtocol.LINK, this);
    selector =
        new SourceSelector(
            loop,
            settings,
            machine.brokerId,
            usableIds::contains,
            () -> machine.endPosition.endOffset(),
            this::handleSourceChange);
    selector.setVoterIds(controllers.keySet());
    loop.execute(
        () -> {
          links.setEndpoints(controllers);
          clock.startTicks(this::handleTick);
        });
  }

  @Override
  public FetchMessage createKeepalive() {
    return new FetchMessage.ObserverStatus(
        machine.brokerId, metadata.getClusterId(), machine.endPosition, /* voterSetVersion= */ 0);
  }

  @Override
  public void handleMessage(int voterId, FetchMessage message) {
    switch (message) {
      case FetchMessage.SourceStatus status -> handleStatus(voterId, status);
      case FetchMessage.Entries response -> handleEntries(voterId, response);
      case FetchMessage.Chunk response -> handleChunk(voterId, response.chunk());
      case FetchMessage.WitnessVoteRequest request -> sendMessage(voterId, castVote(request));
      case FetchMessage.WitnessAppendRequest request ->
          sendMessage(voterId, storePosition(request));
      default -> {}
    }
  }

  @Override
  public void handleDisconnect(int voterId) {
    usableIds.remove(voterId);
    fetchingIds.remove(voterId);
    selector.selectUsableSource();
  }

  @Override
  public long getReconnectDelayNanos() {
    return 2 * usableIds.size() > controllers.size()
        ? FetchProtocol.LINK.keepaliveIntervalNanos()
        : 0;
  }

  @Override
  public void handleCommitHint(int voterId, long commitOffset) {
    selector.handleCommitHint(voterId, commitOffset);
  }

  @Override
  public long getRecoveredEndOffset() {
    return recoveredEndOffset;
  }

  @Override
  public void setBootstrapEndpoints(SortedMap<Integer, Endpoint> endpoints) {
    throw new UnsupportedOperationException("a simulated broker's controllers are fixed");
  }

  @Override
  public List<Integer> getVoterIds() {
    return List.copyOf(controllers.keySet());
  }

  @Override
  public long getStallNanos() {
    return 0;
  }

  @Override
  public long getWriteAgeNanos() {
    return 0;
  }

  @Override
  public boolean canVote() {
    return machine.isWitness;
  }

  @Override
  public void probeDisk() {}

  @Override
  public void waitForSync(Runnable callback) {
    callback.run();
  }

  @Override
  public void rewriteWitnessState(Runnable callback) {
    callback.run();
  }

  @Override
  public void prioritizeFetch() {
    sendMessage(selector.getSourceId(), new FetchMessage.PrioritizeFetch());
  }

  @Override
  public void markCaughtUp() {
    machine.isWitness = true;
  }

  @Override
  public void watchControllers(Consumer<SortedMap<Integer, Endpoint>> listener) {
    listener.accept(controllers);
  }

  private void handleTick() {
    links.handleTick();
    LogPosition latest = shared.getLatestPosition();
    if (!fleet.isFetching(machine.brokerId) && latest.compareTo(machine.endPosition) > 0) {
      advancePosition(latest);
    }
    sendFetch();
  }

  private void handleStatus(int voterId, FetchMessage.SourceStatus status) {
    UUID clusterId = status.clusterId();
    if (clusterId == null) {
      return;
    }
    if (metadata.getClusterId() == null) {
      // A controller serves fetches only after a status that names its cluster.
      metadata.setClusterId(clusterId);
      links.sendKeepalives();
    }
    usableIds.add(voterId);
    selector.selectUsableSource();
    selector.handleCommitHint(voterId, status.committedPosition().endOffset());
  }

  private void handleEntries(int voterId, FetchMessage.Entries response) {
    fetchingIds.remove(voterId);
    long startOffset = response.previous().endOffset();
    List<LogEntry> entries = response.entries();
    if (startOffset + entries.size() > machine.endPosition.endOffset() && !entries.isEmpty()) {
      shared.applyEntries(startOffset, entries);
      advancePosition(new LogPosition(entries.getLast().epoch(), startOffset + entries.size()));
    }
    sendFetch();
  }

  private void handleChunk(int voterId, SnapshotChunk chunk) {
    fetchingIds.remove(voterId);
    if (voterId == selector.getSourceId()) {
      Snapshot snapshot = assembler.addChunk(chunk);
      selector.handleProgress(/* hasLogGrown= */ false);
      if (snapshot != null && snapshot.getEndOffset() > machine.endPosition.endOffset()) {
        shared.applySnapshot(snapshot);
        advancePosition(snapshot.position());
      }
    } else {
      sendMessage(voterId, new FetchMessage.CancelTransfer());
    }
    sendFetch();
  }

  private void advancePosition(LogPosition position) {
    machine.endPosition = position;
    metadata.advanceImage(position.endOffset());
    selector.handleProgress(/* hasLogGrown= */ true);
  }

  private void handleSourceChange() {
    assembler.discardChunks();
    sendFetch();
  }

  private void sendFetch() {
    int sourceId = selector.getSourceId();
    if (fleet.isFetching(machine.brokerId)
        && usableIds.contains(sourceId)
        && fetchingIds.add(sourceId)) {
      sendMessage(
          sourceId,
          new FetchMessage.Fetch(
              machine.endPosition.endOffset(),
              assembler.getReceivedByteCount(),
              machine.endPosition.epoch()));
    }
  }

  private FetchMessage castVote(FetchMessage.WitnessVoteRequest request) {
    int epoch = getWitnessEpoch();
    boolean isPreVote = request.epoch() == FetchMessage.WitnessVoteRequest.PRE_VOTE_EPOCH;
    boolean isGranted =
        (isPreVote || request.epoch() > epoch)
            && request.endPosition().compareTo(machine.witnessedPosition) >= 0
            && request.endPosition().compareTo(machine.endPosition) >= 0;
    if (isGranted && !isPreVote) {
      machine.witnessEpoch = request.epoch();
    }
    return new FetchMessage.WitnessVoteResponse(request.roundId(), epoch, isGranted, !canVote());
  }

  private FetchMessage storePosition(FetchMessage.WitnessAppendRequest request) {
    if (request.epoch() >= getWitnessEpoch()) {
      machine.witnessEpoch = request.epoch();
      if (request.position().compareTo(machine.witnessedPosition) > 0) {
        machine.witnessedPosition = request.position();
      }
    }
    return new FetchMessage.WitnessAppendResponse(
        getWitnessEpoch(), machine.witnessedPosition, !canVote());
  }

  private int getWitnessEpoch() {
    return Math.max(machine.witnessEpoch, machine.endPosition.epoch());
  }

  private void sendMessage(int voterId, FetchMessage message) {
    VoterLink<FetchMessage> link = links.findLink(voterId);
    if (link != null) {
      link.sendMessage(message);
    }
  }
}
