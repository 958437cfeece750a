package io.quorumlog.raft.log;

import io.quorumlog.common.config.Settings;
import io.quorumlog.raft.RaftSettings;
import io.quorumlog.raft.StateMachine;
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Worker;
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
   * An observer's task applies entries of about this size, and then its loop serves clients again.
   */
  public static final long OBSERVER_SLICE_BYTES = 16 * 1024;

  /** A voter's activation relies on each delivery being applied before the loop's next task. */
  public static final long VOTER_SLICE_BYTES = Long.MAX_VALUE;

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final StateMachine stateMachine;
  private final SnapshotFiles snapshotFiles;
  private final Consumer<Snapshot> onSnapshotWritten;
  private final Worker worker;
  private final long intervalBytes;
  private final long maxSliceBytes;
  private final int intervalEntryCount;

  private final ArrayDeque<LogEntry> unappliedEntries = new ArrayDeque<>();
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
      long maxSliceBytes,
      Consumer<Snapshot> onSnapshotWritten) {
    this.maxSliceBytes = maxSliceBytes;
    this.runtime = runtime;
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
          // The snapshot includes them.
          unappliedEntries.clear();
          appliedPosition = snapshot.position();
          history = snapshot.history();
          voters = snapshot.voters();
          lastSnapshotSizeBytes = snapshot.bytes().length;
          startInterval();
          stateMachine.loadSnapshot(snapshot.getEndOffset(), snapshot.bytes());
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

  private void applySlice() {
    long sliceBytes = 0;
    while (sliceBytes < maxSliceBytes && !unappliedEntries.isEmpty()) {
      LogEntry entry = unappliedEntries.remove();
      sliceBytes += entry.getSizeBytes();
      if (entry.epoch() != appliedPosition.epoch()) {
        history = history.extendTo(appliedPosition);
      }
      if (entry.voters() != null) {
        voters = entry.voters();
      }
      stateMachine.applyEntry(appliedPosition.endOffset(), entry.payload());
      appliedPosition = new LogPosition(entry.epoch(), appliedPosition.endOffset() + 1);
      bytesUntilSnapshot -= entry.getSizeBytes();
      entriesUntilSnapshot--;
    }
    startSnapshotIfDue();
    isSliceScheduled = sliceBytes >= maxSliceBytes && !unappliedEntries.isEmpty();
    if (isSliceScheduled) {
      loop.execute(this::applySlice);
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
    worker.submit(
        () -> {
          Snapshot snapshot =
              new Snapshot(position, capturedHistory, capturedVoters, encoder.get());
          snapshotFiles.writeSnapshot(snapshot);
          return snapshot;
        },
        this::completeSnapshot,
        runtime::halt);
  }

  private void completeSnapshot(Snapshot snapshot) {
    runtime.countEvent("raft.snapshot_written");
    isSnapshotInProgress = false;
    lastSnapshotSizeBytes = snapshot.bytes().length;
    onSnapshotWritten.accept(snapshot);
    startSnapshotIfDue();
  }
}
