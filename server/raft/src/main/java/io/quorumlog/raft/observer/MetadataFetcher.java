package io.quorumlog.raft.observer;

import io.quorumlog.common.NodeEvent;
import io.quorumlog.common.config.Settings;
import io.quorumlog.raft.StateMachine;
import io.quorumlog.raft.cluster.VoterLink;
import io.quorumlog.raft.cluster.VoterLinks;
import io.quorumlog.raft.log.CommitFeed;
import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.raft.log.Snapshot;
import io.quorumlog.raft.log.SnapshotAssembler;
import io.quorumlog.raft.log.StateMachineDriver;
import io.quorumlog.raft.message.FetchMessage;
import io.quorumlog.raft.message.FetchMessage.Chunk;
import io.quorumlog.raft.message.FetchMessage.Entries;
import io.quorumlog.raft.message.FetchMessage.Fetch;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches committed entries or a snapshot from one controller, and applies them.
 *
 * <p>Entries are applied at once and synced later. A committed entry is never dropped, and a
 * restarted broker acts on nothing before it has fetched the log up to its new registration. So the
 * local copy only shortens a restart, and backs up the controllers, for which {@link SyncWaiters}
 * syncs it before an acknowledgement.
 */
final class MetadataFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataFetcher.class);

  /**
   * Fetching pauses while this much is waiting to be synced or applied. An observer that cannot
   * keep up thus skips entries by way of a snapshot, instead of buffering them. A full disk does
   * not pause it: the broker would serve by stale metadata, and miss the deletions that free space.
   * Snapshots in memory bound the backlog then.
   */
  private static final long MAX_BACKLOG_BYTES = 2 * 1024 * 1024;

  private final NodeRuntime runtime;

  private final MetadataLog log;
  private final VoterLinks<FetchMessage> links;
  private final StateMachineDriver driver;
  private final EarlySnapshots earlySnapshots;
  private final CommitFeed feed;
  private final SourceSelector selector;
  private final SnapshotAssembler assembler = new SnapshotAssembler();

  /** The voters that owe a response. A former source may still send one. */
  private final Set<Integer> fetchingVoterIds = new TreeSet<>();

  private boolean isFetchRetryScheduled;

  MetadataFetcher(
      NodeRuntime runtime,
      Settings settings,
      int observerId,
      EventLoop loop,
      MetadataLog log,
      StateMachine stateMachine,
      VoterLinks<FetchMessage> links,
      IntPredicate isUsableSource) {
    this.runtime = runtime;

    this.log = log;
    this.links = links;
    driver = new StateMachineDriver(runtime, settings, loop, stateMachine, log, this::compactLog);
    earlySnapshots = new EarlySnapshots(loop, log, driver, observerId);
    feed = new CommitFeed(log, List.of(driver));
    log.setAppendListener(log::requestLazyWrite);
    selector =
        new SourceSelector(
            loop,
            settings,
            observerId,
            isUsableSource,
            log.getEntries()::getEndOffset,
            this::handleSourceChange);
  }

  SourceSelector getSelector() {
    return selector;
  }

  void handleDisconnect(int voterId) {
    fetchingVoterIds.remove(voterId);
  }

  void handleEntries(int voterId, Entries response) {
    fetchingVoterIds.remove(voterId);
    // Committed entries are the same everywhere, so those of a former source are as good.
    long endOffset = response.previous().endOffset() + response.entries().size();
    if (response.sourceEpoch() >= getMinSourceEpoch()
        && log.mergeEntries(response.previous(), response.previousEpochId(), response.entries())
        && endOffset > log.getCommitOffset()) {
      log.advanceCommitOffset(endOffset);
      deliverEntries();
      selector.handleProgress(true);
    }
    sendFetch();
  }

  void handleChunk(int voterId, Chunk response) {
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
    } else {
      VoterLink<FetchMessage> link = links.findLink(voterId);
      if (link != null) {
        link.sendMessage(new FetchMessage.CancelTransfer());
      }
    }
    sendFetch();
  }

  void handleSync() {
    deliverEntries();
    sendFetch();
  }

  /** Returns the age of the write that keeps this observer from applying more metadata, or 0. */
  long getStallNanos() {
    return isBacklogAwaitingSync() || isSnapshotAwaitingSync() ? log.getWriteAgeNanos() : 0;
  }

  private void deliverEntries() {
    if (!isSnapshotAwaitingSync()) {
      feed.deliverUpTo(log.getCommitOffset());
      earlySnapshots.scheduleIfDue();
    }
  }

  /** A received snapshot is synced first, so that it is not written beside an own one. */
  private boolean isSnapshotAwaitingSync() {
    return !log.isWriteAwaitingSpace()
        && log.getSnapshot().getEndOffset()
            > Math.max(log.getSyncedEndOffset(), feed.getDeliveredEndOffset());
  }

  private boolean isBacklogAwaitingSync() {
    return !log.isWriteAwaitingSpace()
        && log.getEntries().getSizeBytes(log.getSyncedEndOffset(), log.getEntries().getEndOffset())
            >= MAX_BACKLOG_BYTES;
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

  private void sendFetch() {
    int sourceId = selector.getSourceId();
    VoterLink<FetchMessage> link = links.findLink(sourceId);
    long endOffset = log.getEntries().getEndOffset();
    if (isBacklogAwaitingSync()) {
      // The end of the sync sends the fetch.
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
      driver.runAfterDeliveredEntries(
          () -> {
            isFetchRetryScheduled = false;
            sendFetch();
          });
    }
  }
}
