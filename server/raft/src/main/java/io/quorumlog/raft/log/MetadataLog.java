package io.quorumlog.raft.log;

import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.StartupException;
import io.quorumlog.raft.cluster.ActiveClock;
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFullException;
import io.quorumlog.runtime.DiskFullRetry;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Worker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A node's log and election state. Changes take effect in memory at once and reach the disk by
 * group commit, with one write outstanding, so the event loop never waits for a sync.
 */
public final class MetadataLog {
  /** The changes of this period that nothing waits for share one write. */
  private static final long LAZY_WRITE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final ActiveClock clock;
  private final Worker worker;
  private final Disk disk;
  private final LogWriter writer;
  private final EntryBuffer entries;
  private Runnable syncListener = () -> {};
  private Runnable appendListener = this::requestWrite;

  private QuorumState state;
  private QuorumState syncedState;
  private long stateSequenceNumber;
  private long syncedStateSequenceNumber;
  private boolean isStateWriteRunning;
  private List<Runnable> stateSyncCallbacks = new ArrayList<>();
  private Snapshot snapshot;
  private long commitOffset;

  /** The disk holds the same entries as memory below this offset. */
  private long syncedEndOffset;

  /** The disk will hold the same entries below this offset when the outstanding write ends. */
  private long submittedEndOffset;

  private boolean isSnapshotUnwritten;
  private boolean isLogFileOutdated;
  private long markedCommitOffset;
  private boolean isLazyWriteScheduled;
  private boolean isMarkerOutdated;
  private boolean isMarkerSyncDue;
  private boolean isWriteRequested;
  private boolean waitsForDiskSpace;

  /** Whether the outstanding write has found the disk full. Set by the worker. */
  private volatile boolean isWriteAwaitingSpace;

  /** When the outstanding write was submitted, or 0. */
  private long writeStartNanos;

  private List<Runnable> syncCallbacks = new ArrayList<>();

  private MetadataLog(
      NodeRuntime runtime, EventLoop loop, ActiveClock clock, RecoveredLog recovered) {
    this.runtime = runtime;
    this.loop = loop;
    this.clock = clock;
    worker = loop.createWorker("metadata-sync");
    disk = recovered.disk();
    writer = recovered.writer();
    entries = recovered.entries();
    state = recovered.state();
    syncedState = state;
    snapshot = recovered.snapshot();
    commitOffset = recovered.commitOffset();
    syncedEndOffset = entries.getEndOffset();
    submittedEndOffset = syncedEndOffset;
  }

  /**
   * Recovers the log of the node's data directory. Blocks.
   *
   * @param hasOtherCopies whether peers can repair damage, given the last voter set that is left;
   *     otherwise damage prevents start-up
   */
  public static MetadataLog openLog(
      NodeRuntime runtime,
      EventLoop loop,
      ActiveClock clock,
      Predicate<@Nullable VoterSet> hasOtherCopies) {
    try {
      return new MetadataLog(
          runtime, loop, clock, RecoveredLog.recoverLog(runtime, hasOtherCopies));
    } catch (StartupException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      // A RuntimeException means that files with valid checksums contradict each other.
      throw new StartupException(
          "cannot open the metadata log in %s: %s".formatted(runtime.getDisk().getPath(), e), e);
    }
  }

  /** Sets the task that runs after each completed write. */
  public void setSyncListener(Runnable listener) {
    syncListener = listener;
  }

  /**
   * Makes a write wait while the disk is full. A voter halts instead, so that another takes over at
   * once, whereas a broker must run to free its disk.
   */
  public void waitForDiskSpace() {
    waitsForDiskSpace = true;
  }

  /** Returns whether the outstanding write waits for disk space. Any thread may call it. */
  public boolean isWriteAwaitingSpace() {
    return isWriteAwaitingSpace;
  }

  /** Returns the entries for reading. Only this class changes them. */
  public EntryBuffer getEntries() {
    return entries;
  }

  public QuorumState getState() {
    return state;
  }

  public QuorumState getSyncedState() {
    return syncedState;
  }

  /** Returns the last voter set, committed or not, or null if the log is empty. */
  public @Nullable VoterSet findLatestVoters() {
    return findVoters(entries.getEndOffset());
  }

  /**
   * Returns the voter set in effect at {@code endOffset}, or that of the snapshot if it is later.
   */
  public @Nullable VoterSet findVoters(long endOffset) {
    VoterSet voters = entries.findVoters(Math.max(endOffset, snapshot.getEndOffset()));
    return voters == null ? snapshot.voters() : voters;
  }

  /** Returns the version of the last committed voter set, or 0 if there is none. */
  public int getCommittedVoterSetVersion() {
    VoterSet voters = findVoters(commitOffset);
    return voters == null ? 0 : voters.version();
  }

  /** Returns the committed witness set, followed by each later one. */
  public List<List<Integer>> listWitnessSets() {
    VoterSet committedVoters = findVoters(commitOffset);
    List<List<Integer>> witnessSets = new ArrayList<>();
    witnessSets.add(committedVoters == null ? List.of() : committedVoters.witnessIds());
    entries.listVoterSetsFrom(commitOffset).forEach(voters -> witnessSets.add(voters.witnessIds()));
    return witnessSets;
  }

  public Snapshot getSnapshot() {
    return snapshot;
  }

  public long getCommitOffset() {
    return commitOffset;
  }

  public long getSyncedEndOffset() {
    return syncedEndOffset;
  }

  /** Returns for how long the outstanding write has been running, or 0. */
  public long getWriteAgeNanos() {
    return writeStartNanos == 0 ? 0 : clock.getNanos() - writeStartNanos;
  }

  SnapshotFiles getSnapshotFiles() {
    return new SnapshotFiles(disk);
  }

  public void setState(QuorumState newState) {
    if (!newState.equals(state)) {
      state = newState;
      stateSequenceNumber++;
      requestWrite();
    }
  }

  /** Writes the state even if it has not changed, which halts the node if its disk refuses. */
  public void rewriteState() {
    stateSequenceNumber++;
    requestWrite();
  }

  /** Runs {@code callback} when all changes made so far are durable. */
  public void runAfterSync(Runnable callback) {
    syncCallbacks.add(callback);
    requestWrite();
  }

  /**
   * Runs {@code callback} when the current state is durable. That needs no free disk space, and
   * overtakes entries that wait for some.
   */
  public void runAfterStateSync(Runnable callback) {
    stateSyncCallbacks.add(callback);
    submitStateWrite();
  }

  /** Runs the idempotent {@code task} on the log's worker. It fails or waits as a write does. */
  public <T> void submitTask(Worker.Task<T> task, Consumer<T> onSuccess) {
    if (waitsForDiskSpace) {
      new DiskFullRetry(runtime, loop, worker).submitTask(task, onSuccess);
    } else {
      worker.submit(task, onSuccess, runtime::halt);
    }
  }

  public void appendEntry(LogEntry entry) {
    entries.appendEntry(entry);
    appendListener.run();
  }

  /** Makes {@code listener} responsible for calling {@link #requestWrite} after an append. */
  public void setAppendListener(Runnable listener) {
    appendListener = listener;
  }

  /**
   * Stores the entries that follow {@code previous} in another node's log. The first one that
   * conflicts replaces the local entries from there on (Raft section 5.3).
   *
   * @return false, with no change, if this log lacks {@code previous}
   */
  public boolean mergeEntries(
      LogPosition previous, long previousEpochId, List<LogEntry> newEntries) {
    checkEpochId(previous, previousEpochId);
    if (!matchesPosition(previous)) {
      return false;
    }
    long offset = previous.endOffset();
    for (LogEntry entry : newEntries) {
      var position = new LogPosition(entry.epoch(), offset + 1);
      checkEpochId(position, entry.epochId());
      if (!matchesPosition(position)) {
        entries.removeEntriesFrom(offset);
        invalidateDiskFrom(offset);
        appendEntry(entry);
      }
      offset++;
    }
    return true;
  }

  /** Raises the commit offset to {@code newCommitOffset}, which must be within the log. */
  public void advanceCommitOffset(long newCommitOffset) {
    commitOffset = Math.max(commitOffset, newCommitOffset);
  }

  /**
   * Stores the commit offset soon, or at once if the voter set has changed, so that after a restart
   * an election needs no witnesses that a committed entry has replaced.
   */
  public void persistCommitOffsetLazily() {
    if (commitOffset > markedCommitOffset) {
      boolean hasNewVoters =
          !Objects.equals(findVoters(markedCommitOffset), findVoters(commitOffset));
      markedCommitOffset = commitOffset;
      if (hasNewVoters) {
        syncMarker();
      } else {
        isMarkerOutdated = true;
        requestLazyWrite();
      }
    }
  }

  /** Writes and syncs the {@link SyncMarker} even if it has not changed. */
  public void syncMarker() {
    isMarkerSyncDue = true;
    requestWrite();
  }

  /** Makes all changes so far durable soon, together with those that follow. */
  public void requestLazyWrite() {
    if (!isLazyWriteScheduled) {
      isLazyWriteScheduled = true;
      loop.schedule(
          LAZY_WRITE_DELAY_NANOS,
          () -> {
            isLazyWriteScheduled = false;
            isMarkerSyncDue |= isMarkerOutdated;
            isMarkerOutdated = false;
            requestWrite();
          });
    }
  }

  /** Takes over another node's snapshot, unless this log already has the entries that it covers. */
  public void installSnapshot(Snapshot received) {
    LogPosition committed = entries.getPosition(commitOffset);
    if (hasOtherEpochId(committed.epoch(), received.history().findEpochId(committed.epoch()))) {
      throw createLossException(received.position());
    }
    checkEpochId(received.position(), received.history().findEpochId(received.position().epoch()));
    if (!matchesPosition(received.position())) {
      if (received.history().contradictsPosition(committed)) {
        throw createLossException(received.position());
      }
      runtime.countEvent("raft.snapshot_installed");
      invalidateDiskFrom(commitOffset);
      entries.resetTo(received.position());
      replaceSnapshot(received, true);
    }
    advanceCommitOffset(received.getEndOffset());
  }

  /**
   * Trims the log to this node's own snapshot, which is on disk. Memory keeps the entries since the
   * previous snapshot, so that a replica that lags a little needs no snapshot, or those from {@code
   * retainedOffset} if that is lower.
   */
  public void compactLog(Snapshot written, long retainedOffset) {
    if (written.getEndOffset() > snapshot.getEndOffset()) {
      entries.removeEntriesBefore(Math.min(retainedOffset, snapshot.getEndOffset()));
      replaceSnapshot(written, false);
    }
  }

  /** Like {@link #compactLog}, for an own snapshot that the next write must store first. */
  void compactLogInMemory(Snapshot unwritten) {
    if (unwritten.getEndOffset() > snapshot.getEndOffset()) {
      replaceSnapshot(unwritten, true);
      releaseCompactedEntries();
    }
  }

  /**
   * Removes the entries that the snapshot covers from memory: the synced ones, or all while the
   * disk is full.
   */
  public void releaseCompactedEntries() {
    long endOffset =
        isWriteAwaitingSpace
            ? snapshot.getEndOffset()
            : Math.min(syncedEndOffset, snapshot.getEndOffset());
    entries.removeEntriesBefore(Math.max(entries.getStartOffset(), endOffset));
  }

  public long findEpochId(int epoch) {
    return entries.findEpochId(epoch, snapshot);
  }

  /**
   * Returns whether this log has {@code epoch} from another leader than that of {@code epochId}.
   */
  public boolean hasOtherEpochId(int epoch, long epochId) {
    return LogEntry.areEpochIdsDifferent(findEpochId(epoch), epochId);
  }

  private void checkEpochId(LogPosition quorumPosition, long epochId) {
    if (hasOtherEpochId(quorumPosition.epoch(), epochId)) {
      throw createLossException(quorumPosition + " of a repeated epoch");
    }
  }

  /** Checks for a position of an authoritative log, which must not contradict committed entries. */
  private boolean matchesPosition(LogPosition position) {
    if (entries.containsPosition(position)) {
      return true;
    }
    if (position.endOffset() <= commitOffset) {
      throw createLossException(position);
    }
    return false;
  }

  private void replaceSnapshot(Snapshot newSnapshot, boolean isUnwritten) {
    snapshot = newSnapshot;
    isSnapshotUnwritten = isUnwritten;
    isLogFileOutdated = true;
    requestWrite();
  }

  private void invalidateDiskFrom(long offset) {
    syncedEndOffset = Math.min(syncedEndOffset, offset);
    submittedEndOffset = Math.min(submittedEndOffset, offset);
  }

  /** Makes all changes so far durable, as soon as the outstanding write has ended. */
  public void requestWrite() {
    if (!isWriteRequested) {
      isWriteRequested = true;
      loop.execute(this::submitWrite);
    }
  }

  private void submitWrite() {
    if (!isWriteRequested || writeStartNanos != 0) {
      return;
    }
    LogWriter.Batch batch = collectBatch();
    LogWriter.StateChange writtenState = createStateChange();
    List<Runnable> callbacks = syncCallbacks;
    syncCallbacks = new ArrayList<>();
    isWriteRequested = false;
    writeStartNanos = clock.getNanos();
    Worker.Task<LogWriter.StateChange> write =
        () -> {
          try {
            writer.writeBatch(batch);
          } catch (DiskFullException e) {
            isWriteAwaitingSpace = waitsForDiskSpace;
            throw e;
          }
          return writtenState;
        };
    submitTask(write, durableState -> completeWrite(durableState, callbacks));
  }

  private void submitStateWrite() {
    if (isStateWriteRunning || stateSyncCallbacks.isEmpty()) {
      return;
    }
    isStateWriteRunning = true;
    List<Runnable> callbacks = stateSyncCallbacks;
    stateSyncCallbacks = new ArrayList<>();
    LogWriter.StateChange change = createStateChange();
    submitTask(
        () -> {
          writer.writeState(change, /* allowsOverwrite= */ true);
          return change;
        },
        writtenChange -> {
          isStateWriteRunning = false;
          recordSyncedState(writtenChange);
          submitStateWrite();
          callbacks.forEach(Runnable::run);
        });
  }

  private LogWriter.StateChange createStateChange() {
    return new LogWriter.StateChange(stateSequenceNumber, state);
  }

  private void recordSyncedState(LogWriter.StateChange change) {
    if (change.sequenceNumber() > syncedStateSequenceNumber) {
      syncedStateSequenceNumber = change.sequenceNumber();
      syncedState = change.state();
    }
  }

  private LogWriter.Batch collectBatch() {
    long firstOffset = isLogFileOutdated ? snapshot.getEndOffset() : submittedEndOffset;
    LogWriter.Batch batch =
        new LogWriter.Batch(
            stateSequenceNumber == syncedStateSequenceNumber ? null : createStateChange(),
            isSnapshotUnwritten ? snapshot : null,
            isLogFileOutdated ? snapshot.position() : null,
            firstOffset,
            entries.readEntries(firstOffset, entries.getEndOffset()),
            commitOffset,
            isMarkerSyncDue);
    submittedEndOffset = entries.getEndOffset();
    isSnapshotUnwritten = false;
    isLogFileOutdated = false;
    isMarkerSyncDue = false;
    return batch;
  }

  private void completeWrite(LogWriter.StateChange durableState, List<Runnable> callbacks) {
    writeStartNanos = 0;
    isWriteAwaitingSpace = false;
    recordSyncedState(durableState);
    syncedEndOffset = submittedEndOffset;
    submitWrite();
    syncListener.run();
    callbacks.forEach(Runnable::run);
  }

  /**
   * Halts if the quorum has committed {@code position} in a later epoch than this node's committed
   * entries, but without them. Such a node would otherwise wait until the quorum's log is as long
   * as its own.
   */
  public void checkQuorumPosition(LogPosition position) {
    if (position.endOffset() <= commitOffset
        && position.epoch() > entries.getPosition(commitOffset).epoch()) {
      throw createLossException(position);
    }
  }

  public InvariantViolationException createLossException(LogPosition quorumPosition) {
    return createLossException(quorumPosition.toString());
  }

  public InvariantViolationException createLossException(String quorumPosition) {
    return new InvariantViolationException(
        "the quorum's log at %s does not contain %s, which this node has committed: the controllers have lost committed metadata. See docs/emergencies.md before changing %s"
            .formatted(quorumPosition, entries.getPosition(commitOffset), disk.getPath()));
  }
}
