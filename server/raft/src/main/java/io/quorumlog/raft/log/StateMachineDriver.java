package io.quorumlog.raft.log;

import io.quorumlog.common.config.Settings;
import io.quorumlog.raft.RaftSettings;
import io.quorumlog.raft.StateMachine;
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.runtime.DiskFullException;
import io.quorumlog.runtime.DiskFullRetry;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies the committed log on the application's loop, and snapshots the state at intervals. The
 * queued tasks refer only to entries that the log holds until a later snapshot.
 */
public final class StateMachineDriver implements CommitListener {
  /**
   * One task applies entries of about this size, and then the loop serves its connections again.
   */
  private static final long SLICE_BYTES = 16 * 1024;

  /** A task that runs once the entries below {@code endOffset} are applied, and before the next. */
  private record OrderedTask(long endOffset, Runnable task) {}

  private record SnapshotResult(Snapshot snapshot, boolean isWritten) {}

  private final NodeRuntime runtime;
  private final MetadataLog log;
  private final EventLoop loop;
  private final StateMachine stateMachine;
  private final SnapshotFiles snapshotFiles;
  private final Consumer<Snapshot> onSnapshotWritten;
  private final Worker worker;
  private final long intervalBytes;

  private final int intervalEntryCount;

  private final ArrayDeque<LogEntry> unappliedEntries = new ArrayDeque<>();
  private final ArrayDeque<OrderedTask> orderedTasks = new ArrayDeque<>();
  private boolean isSliceScheduled;
  private volatile LogPosition appliedPosition = LogPosition.EMPTY;
  private EpochHistory history = EpochHistory.EMPTY;
  private @Nullable VoterSet voters;
  private long bytesUntilSnapshot;
  private long entriesUntilSnapshot;
  private int lastSnapshotSizeBytes;
  private boolean isSnapshotInProgress;

  /**
   * Creates a driver that calls {@code onSnapshotWritten} on {@code loop} with each durable
   * snapshot.
   */
  public StateMachineDriver(
      NodeRuntime runtime,
      Settings settings,
      EventLoop loop,
      StateMachine stateMachine,
      MetadataLog log,
      Consumer<Snapshot> onSnapshotWritten) {

    this.runtime = runtime;
    this.log = log;
    this.loop = loop;
    this.stateMachine = stateMachine;
    this.snapshotFiles = log.getSnapshotFiles();
    this.onSnapshotWritten = onSnapshotWritten;
    worker = loop.createWorker("metadata-snapshot");
    intervalBytes = settings.get(RaftSettings.SNAPSHOT_INTERVAL_BYTES);
    intervalEntryCount = settings.get(RaftSettings.SNAPSHOT_INTERVAL_ENTRIES);
  }

  @Override
  public void handleClusterId(UUID clusterId) {
    loop.execute(
        () -> {
          startInterval();
          stateMachine.setClusterId(clusterId);
        });
  }

  @Override
  public void handleSnapshot(Snapshot snapshot) {
    loop.execute(
        () -> {
          while (!orderedTasks.isEmpty()) {
            applyNextEntry();
          }
          // The snapshot includes the remaining entries.
          unappliedEntries.clear();
          history = snapshot.history();
          voters = snapshot.voters();
          lastSnapshotSizeBytes = snapshot.bytes().length;
          startInterval();
          stateMachine.loadSnapshot(snapshot.getEndOffset(), snapshot.bytes());
          appliedPosition = snapshot.position();
        });
  }

  @Override
  public void handleEntries(List<LogEntry> entries) {
    loop.execute(
        () -> {
          unappliedEntries.addAll(entries);
          if (!isSliceScheduled) {
            applySlice();
          }
        });
  }

  /** May be called from any thread. */
  public long getAppliedEndOffset() {
    return appliedPosition.endOffset();
  }

  /**
   * Runs {@code task} on the application's loop, after the entries that were delivered before this
   * call and before all later ones. Called on the thread that delivers entries.
   */
  public void runAfterDeliveredEntries(Runnable task) {
    loop.execute(
        () -> {
          if (unappliedEntries.isEmpty()) {
            task.run();
          } else {
            orderedTasks.add(
                new OrderedTask(getAppliedEndOffset() + unappliedEntries.size(), task));
          }
        });
  }

  private void applySlice() {
    long sliceBytes = 0;
    while (!unappliedEntries.isEmpty()
        && (sliceBytes < SLICE_BYTES || stateMachine.prioritizesEntries())) {
      sliceBytes += unappliedEntries.getFirst().getSizeBytes();
      applyNextEntry();
    }
    isSliceScheduled = !unappliedEntries.isEmpty();
    if (isSliceScheduled) {
      loop.execute(this::applySlice);
    }
    startSnapshotIfDue();
  }

  private void applyNextEntry() {
    LogEntry entry = unappliedEntries.remove();
    if (entry.epoch() != appliedPosition.epoch()) {
      history = history.extendTo(appliedPosition);
    }
    history = history.addEpochId(entry);
    if (entry.voters() != null) {
      voters = entry.voters();
    }
    stateMachine.applyEntry(appliedPosition.endOffset(), entry.payload());
    appliedPosition = new LogPosition(entry.epoch(), appliedPosition.endOffset() + 1);
    bytesUntilSnapshot -= entry.getSizeBytes();
    entriesUntilSnapshot--;
    while (!orderedTasks.isEmpty()
        && orderedTasks.getFirst().endOffset() == getAppliedEndOffset()) {
      orderedTasks.remove().task().run();
    }
  }

  /** Starts a snapshot ahead of its interval, unless one is in progress. */
  public void requestSnapshot() {
    if (!isSnapshotInProgress) {
      entriesUntilSnapshot = 0;
      startSnapshotIfDue();
    }
  }

  /** Draws the next thresholds, so that nodes that apply the same log do not snapshot together. */
  private void startInterval() {
    double share = loop.getRandom().nextDouble(0.5, 1);
    bytesUntilSnapshot = (long) Math.ceil(share * Math.max(intervalBytes, lastSnapshotSizeBytes));
    entriesUntilSnapshot = (long) Math.ceil(share * intervalEntryCount);
  }

  private void startSnapshotIfDue() {
    if (isSnapshotInProgress || (bytesUntilSnapshot > 0 && entriesUntilSnapshot > 0)) {
      return;
    }
    isSnapshotInProgress = true;
    startInterval();
    LogPosition position = appliedPosition;
    EpochHistory capturedHistory = history.extendTo(position);
    VoterSet capturedVoters = voters;
    Supplier<byte[]> encoder = stateMachine.captureSnapshot();
    new DiskFullRetry(runtime, loop, worker)
        .submitTask(
            () -> {
              Snapshot snapshot =
                  new Snapshot(position, capturedHistory, capturedVoters, encoder.get());
              return new SnapshotResult(snapshot, tryWriteSnapshot(snapshot));
            },
            this::completeSnapshot);
  }

  /**
   * Returns false if the disk is too full even for the log. Only an observer runs in that state,
   * and its log shares {@link #loop}.
   */
  private boolean tryWriteSnapshot(Snapshot snapshot) throws IOException {
    try {
      snapshotFiles.writeSnapshot(snapshot);
      return true;
    } catch (DiskFullException e) {
      if (log.isWriteAwaitingSpace()) {
        return false;
      }
      throw e;
    }
  }

  private void completeSnapshot(SnapshotResult result) {
    Snapshot snapshot = result.snapshot();
    isSnapshotInProgress = false;
    lastSnapshotSizeBytes = snapshot.bytes().length;
    if (result.isWritten()) {
      runtime.countEvent("raft.snapshot_written");
      onSnapshotWritten.accept(snapshot);
    } else {
      log.compactLogInMemory(snapshot);
    }
    startSnapshotIfDue();
  }
}
