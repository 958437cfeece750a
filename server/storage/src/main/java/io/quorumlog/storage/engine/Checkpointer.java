package io.quorumlog.storage.engine;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFullException;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Timer;
import io.quorumlog.runtime.Worker;
import io.quorumlog.storage.RetentionSource;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.cleaner.CleanerScheduler;
import io.quorumlog.storage.cleaner.CompactionRequest;
import io.quorumlog.storage.cleaner.ProducerRebuildRequest;
import io.quorumlog.storage.cleaner.RangePatch;
import io.quorumlog.storage.cleaner.SegmentCleaner;
import io.quorumlog.storage.file.DamagedInodes;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.file.UnreadableFiles;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.StoreState;
import io.quorumlog.storage.wal.SyncedFrame;
import io.quorumlog.storage.wal.WalBuffer;
import io.quorumlog.storage.wal.WalCursor;
import io.quorumlog.storage.wal.WalFrame;
import io.quorumlog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when to write a checkpoint, runs it on a worker and retires the files that it makes
 * obsolete.
 */
final class Checkpointer {
  /** The store's part in a checkpoint. */
  interface Listener {
    /** Appends the high watermarks that no WAL entry records yet. */
    void appendHighWatermarks(Runnable onComplete);

    /** Returns the current state of a log, or null if it has been deleted. */
    @Nullable LogState findState(PartitionId partitionId);

    /** Returns whether obsolete segments may wait to be overwritten, instead of being deleted. */
    boolean mayReuseSegments(long minHeadroomBytes);

    /** Stops referring to the files that {@code result} makes obsolete. */
    void applyCheckpoint(CheckpointWriter.Result result, Runnable onComplete);

    /** Runs when the logs and the WAL have adopted a checkpoint, or none was needed. */
    void handleCheckpoint();

    /** Calls {@code onClosed} once no read that was planned so far needs the named files. */
    void closeFiles(List<String> names, Runnable onClosed);

    /** Returns the files that state snapshots still read. */
    Set<String> listPinnedFileNames();

    /** Returns a copy of the state of all logs, as replaying the whole WAL would produce it. */
    StoreState copyState();

    /** Runs when a checkpoint has found no disk space. */
    void handleFullDisk();
  }

  /**
   * Under heavy load a checkpoint waits this long for more data, which amortizes its fixed cost.
   */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * Many partitions or segments make the checkpoint file large, so it waits for this many times its
   * size of WAL.
   */
  private static final int MIN_WAL_TO_CHECKPOINT_RATIO = 16;

  /** How long a checkpoint waits for the commit of batches that it would otherwise copy. */
  private static final long COMMIT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Retention frees segments in bursts, by default at this interval. */
  private static final long SPARE_SEGMENT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** With less free space than this many checkpoints, the cleaner needs all that it frees. */
  private static final int SPARE_HEADROOM_FACTOR = 64;

  private static final int URGENT_SIZE_FACTOR = 4;
  private static final int LAGGING_SIZE_FACTOR = 10;
  private static final int BACKPRESSURE_SIZE_FACTOR = 16;

  /** Each restart starts a WAL file, so restarts alone can accumulate files. */
  private static final int MAX_GENERATION_COUNT = 64;

  /** A {@code TailIndex} entry with its spare capacity, and its share of the worker's copy. */
  private static final int INDEX_BYTES_PER_BATCH = 64;

  /** A disk that fails this many checkpoints in a row, and is not full, halts the node. */
  private static final int MAX_FAILURE_COUNT = 4;

  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);

  private enum Phase {
    IDLE,
    APPENDING_HIGH_WATERMARKS,
    AWAITING_SYNC,
    /** The checkpoint's position is fixed, but open segments below it have uncommitted batches. */
    AWAITING_COMMITS,
    WRITING,
    /** A checkpoint has failed, and the worker has discarded its state. */
    AWAITING_RETRY,
    /** The event loop's state replaces the worker's as soon as it is that at the end of a frame. */
    AWAITING_SNAPSHOT,
    CLOSED
  }

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final RunningClock clock;
  private final Settings settings;
  private final Disk disk;
  private final WriteAheadLog wal;
  private final GrowthLimit producerGrowth;
  private final GrowthLimit batchGrowth;
  private final CachedBatchLimit cachedBatches;
  private final Listener listener;
  private final Worker worker;
  private final CleanerScheduler cleanerScheduler;
  private final long checkpointBytes;
  private final long intervalNanos;
  private final int maxFileNumber;

  private Phase phase = Phase.IDLE;

  /** The first delay is random, so that brokers which start together do not checkpoint together. */
  private long nextDelayNanos;

  private long awaitedPosition;
  private @Nullable PendingCheckpoint pending;

  /** The time of each recent open segment for which no obsolete file has been kept. */
  private final ArrayDeque<Long> segmentCloseNanos = new ArrayDeque<>();

  private long lastStartNanos;
  private long lastCheckpointFileBytes;

  /**
   * The size of the blocks since the last checkpoint started. They count only toward the urgent
   * size, so that a short copy does not share its core with a series of checkpoints.
   */
  private long blockBytes;

  private WalCursor lastWalStart;
  private boolean isDue;

  /** Whether the cleaner has changed segments that no started checkpoint lists. */
  private boolean hasCleanerChanges;

  private long cleanerTemporaryBytes;

  /** Each learns whether the next checkpoint has published the cleaner's changes. */
  private final List<Consumer<Boolean>> nextCheckpointCallbacks = new ArrayList<>();

  /** The batches of the {@link TailPatch}es that the next checkpoint writes. */
  private final Map<Long, ByteBuffer> tailCopiesByPosition = new HashMap<>();

  private @Nullable Timer timer;
  private boolean isEarlyCheckpointScheduled;

  /** The state at {@link #awaitedPosition}, if the next checkpoint cannot replay the WAL. */
  private @Nullable StoreState snapshot;

  /** These files are retained when they become obsolete. */
  private final Set<String> badSectorFileNames;

  /** Obsolete files that a later checkpoint deletes, because a state snapshot was reading them. */
  private final List<String> pinnedObsoleteNames = new ArrayList<>();

  private RetentionSource retentionSource = RetentionSource.UNKNOWN;
  private int failureCount;
  private boolean isDiskFullLogged;

  /**
   * Confined to the worker: the recovered checkpoint until the first use creates the writer from
   * it.
   */
  private @Nullable Checkpoint recoveredCheckpoint;

  private @Nullable CheckpointWriter writer;

  /** Null from a failed checkpoint until the next successful one. */
  private @Nullable SegmentCleaner cleaner;

  Checkpointer(
      NodeRuntime runtime,
      EventLoop loop,
      RunningClock clock,
      Settings settings,
      Recovery.Result recovered,
      WriteAheadLog wal,
      GrowthLimit producerGrowth,
      Listener listener) {
    this.runtime = runtime;
    this.loop = loop;
    this.clock = clock;
    this.settings = settings;
    this.disk = recovered.disk();
    this.wal = wal;
    this.producerGrowth = producerGrowth;
    long maxBatchCount =
        runtime.getMemoryBudget().getLimitBytes(MemoryBudget.Pool.STORAGE_INDEXES)
            / INDEX_BYTES_PER_BATCH;
    this.batchGrowth = new GrowthLimit(maxBatchCount / 3, maxBatchCount);
    this.cachedBatches = new CachedBatchLimit(maxBatchCount);
    this.listener = listener;
    this.worker = loop.createWorker("checkpoint");
    this.checkpointBytes = settings.get(StorageSettings.CHECKPOINT_BYTES);
    this.intervalNanos = settings.get(StorageSettings.CHECKPOINT_INTERVAL).toNanos();
    this.nextDelayNanos = loop.getRandom().nextLong(intervalNanos / 4, intervalNanos);
    this.maxFileNumber = recovered.maxFileNumber();
    this.recoveredCheckpoint = recovered.checkpoint();
    this.badSectorFileNames = new HashSet<>(recovered.badSectorFileNames());
    this.lastWalStart = recovered.checkpoint().walStart();
    this.lastStartNanos = loop.getNanos();
    this.cleanerScheduler =
        new CleanerScheduler(
            runtime, loop, settings, worker, this::getCleaner, this::handleCleanerStep);
    if (!recovered.checkpoint().segments().isEmpty()) {
      loop.schedule(intervalNanos, this::requestCleaning);
    }
  }

  void requestCompaction(PartitionId partitionId, CompactionRequest request) {
    cleanerScheduler.requestCompaction(partitionId, request);
  }

  void dateTombstones(PartitionId partitionId, long pendingOffset, long nowMillis) {
    cleanerScheduler.submitRequest(
        current -> current.dateTombstones(partitionId, pendingOffset, nowMillis));
    hasCleanerChanges = true;
    scheduleCheckpoint();
  }

  /** Starts an early checkpoint, which lists what a running job has committed so far. */
  void publishCleanerChanges() {
    hasCleanerChanges = true;
    requestEarlyCheckpoint();
  }

  /** Also publishes the result of an earlier request, so the caller repeats it until then. */
  void requestProducerRebuild(
      PartitionId partitionId, int lostSpillNumber, boolean skipsUnreadableBatches) {
    var request =
        new ProducerRebuildRequest(
            lostSpillNumber,
            clock.getMillis(),
            skipsUnreadableBatches,
            (fromOffset, toOffset) ->
                SkippedProducers.findProducers(disk, partitionId, fromOffset, toOffset));
    cleanerScheduler.submitRequest(current -> current.requestProducerRebuild(partitionId, request));
    if (hasCleanerChanges) {
      requestEarlyCheckpoint();
    }
  }

  void setRetentionSource(RetentionSource source) {
    retentionSource = source;
  }

  void requestFullProducerMerge() {
    cleanerScheduler.submitRequest(SegmentCleaner::requestFullProducerMerge);
  }

  Worker getWorker() {
    return worker;
  }

  /** Reports whether {@code patch} was applied, once a checkpoint has published the result. */
  void applyPatch(RangePatch patch, Consumer<Boolean> callback) {
    if (phase == Phase.CLOSED) {
      return;
    }
    worker.submit(
        () -> {
          SegmentCleaner current = getCleaner();
          return current != null && current.applyPatch(patch);
        },
        isApplied -> {
          if (isApplied) {
            publishPatch(callback);
          } else {
            callback.accept(false);
          }
        },
        error -> {
          LOG.warn("Cannot patch partition {}: {}", patch.partitionId(), error.toString());
          callback.accept(false);
        });
  }

  /** Reports whether the checkpoint that writes {@code patch} has succeeded. */
  void applyTailPatch(TailPatch patch, Consumer<Boolean> callback) {
    tailCopiesByPosition.putAll(patch.batchesByPosition());
    publishPatch(callback);
  }

  private void publishPatch(Consumer<Boolean> callback) {
    hasCleanerChanges = true;
    nextCheckpointCallbacks.add(callback);
    requestCheckpoint();
  }

  void countAppendedBatch(long position) {
    batchGrowth.addGrowth(1);
    cachedBatches.countBatch(position);
  }

  /** Counts a {@code BatchBlock}, whose replay costs as much as that of one batch. */
  void countAppendedBlock(long position, int sizeBytes) {
    countAppendedBatch(position);
    blockBytes += sizeBytes;
  }

  /** Returns the WAL position below which logs drop the index entries of checkpointed batches. */
  long getMinCachedPosition() {
    return Math.max(wal.getBuffer().getStartPosition(), cachedBatches.getMinPosition());
  }

  /** Returns {@link SegmentCleaner.Step#temporaryBytes} of the last step. */
  long getCleanerTemporaryBytes() {
    return cleanerTemporaryBytes;
  }

  void requestCleaning() {
    cleanerScheduler.requestCleaning();
  }

  /**
   * Returns whether checkpoints lag so far that appends must wait, which bounds the WAL, its
   * in-memory index and the producer state.
   */
  boolean isOverloaded() {
    return wal.getDiskBytesSinceCheckpoint() >= BACKPRESSURE_SIZE_FACTOR * checkpointBytes
        || producerGrowth.isOverloaded()
        || batchGrowth.isOverloaded();
  }

  /** Returns whether more WAL waits than the running checkpoint and the next one should cover. */
  boolean isLagging() {
    return wal.getDiskBytesSinceCheckpoint() >= LAGGING_SIZE_FACTOR * checkpointBytes
        || producerGrowth.isLagging()
        || batchGrowth.isLagging();
  }

  /** Ensures that a checkpoint starts within the configured interval. */
  void scheduleCheckpoint() {
    if (timer == null && phase != Phase.CLOSED) {
      timer = loop.schedule(nextDelayNanos, this::requestCheckpoint);
      nextDelayNanos = intervalNanos;
    }
  }

  /** Starts a checkpoint as soon as the minimum interval allows. */
  void requestEarlyCheckpoint() {
    if (!isEarlyCheckpointScheduled) {
      isEarlyCheckpointScheduled = true;
      loop.schedule(
          Math.max(0, lastStartNanos + MIN_INTERVAL_NANOS - loop.getNanos()),
          () -> {
            isEarlyCheckpointScheduled = false;
            requestCheckpoint();
          });
    }
  }

  /** Starts a checkpoint now, or when the running one ends. */
  void requestCheckpoint() {
    isDue = true;
    startIfDue();
  }

  /** Advances after a sync or a checkpoint. */
  void startIfDue() {
    if (phase == Phase.IDLE && (isDue || hasEnoughData())) {
      isDue = false;
      cancelTimer();
      phase = Phase.APPENDING_HIGH_WATERMARKS;
      producerGrowth.startCheckpoint();
      batchGrowth.startCheckpoint();
      blockBytes = 0;
      listener.appendHighWatermarks(this::awaitSync);
    }
    if (phase == Phase.AWAITING_SNAPSHOT && wal.finishFrame()) {
      phase = Phase.AWAITING_SYNC;
      awaitedPosition = wal.getAppendedPosition();
      wal.closeSegments();
      snapshot = listener.copyState();
      hasCleanerChanges = true;
    }
    WalCursor end = wal.getSyncedCursor();
    if (phase == Phase.AWAITING_SYNC && end.position() >= awaitedPosition) {
      phase = end.equals(lastWalStart) && !hasCleanerChanges ? Phase.IDLE : Phase.AWAITING_COMMITS;
      if (phase == Phase.IDLE) {
        producerGrowth.finishCheckpoint();
        batchGrowth.finishCheckpoint();
        loop.execute(listener::handleCheckpoint);
      } else {
        lastStartNanos = loop.getNanos();
        lastWalStart = end;
        pending =
            new PendingCheckpoint(
                end,
                wal.drainFramesWithHeaders(),
                snapshot == null ? wal.getClosedPartitionIds() : Set.of(),
                listener::findState);
        if (!wal.getClosedPartitionIds().isEmpty()) {
          loop.schedule(COMMIT_TIMEOUT_NANOS, this::startIfDue);
        }
      }
    }
    if (phase == Phase.AWAITING_COMMITS) {
      writeIfCommitted(Objects.requireNonNull(pending));
    }
    if (end.position() > lastWalStart.position()) {
      scheduleCheckpoint();
    }
  }

  /** Starts no further checkpoint, and calls {@code onClosed} when the running one has ended. */
  void close(Runnable onClosed) {
    phase = Phase.CLOSED;
    cancelTimer();
    cleanerScheduler.close();
    worker.submit(
        () -> {
          if (cleaner != null) {
            cleaner.close();
          }
          return true;
        },
        _ -> onClosed.run(),
        runtime::halt);
  }

  private void writeIfCommitted(PendingCheckpoint checkpoint) {
    if (!checkpoint.areBatchesCommitted()
        && loop.getNanos() - lastStartNanos < COMMIT_TIMEOUT_NANOS
        && !isLagging()) {
      return;
    }
    phase = Phase.WRITING;
    pending = null;
    hasCleanerChanges = false;
    List<Consumer<Boolean>> callbacks = List.copyOf(nextCheckpointCallbacks);
    nextCheckpointCallbacks.clear();
    worker.submit(
        planCheckpoint(checkpoint, clock.getMillis()),
        result -> applyCheckpoint(result, callbacks),
        error -> handleFailure(error, callbacks));
  }

  private Worker.Task<CheckpointWriter.Result> planCheckpoint(
      PendingCheckpoint checkpoint, long nowMillis) {
    WalCursor end = checkpoint.getEnd();
    List<SyncedFrame> knownFrames = checkpoint.getKnownFrames();
    Map<PartitionId, Long> committedOffsets = checkpoint.collectCommittedOffsets();
    StoreState state = snapshot;
    List<WalFrame> frames = state == null ? List.of() : wal.copyFrames();
    snapshot = null;
    RetentionSource source = retentionSource;
    WalBuffer.Snapshot walCache = wal.getBuffer().createSnapshot();
    Map<Long, ByteBuffer> tailCopies = Map.copyOf(tailCopiesByPosition);
    tailCopiesByPosition.clear();
    return () -> {
      CheckpointWriter current = getWriter();
      current.setTailCopies(tailCopies);
      current.attachWal(walCache);
      current.getState().retentionSource = source;
      CheckpointWriter.Result result;
      try {
        if (state == null) {
          result = current.advanceTo(end, knownFrames, committedOffsets, nowMillis);
        } else {
          current.replaceState(state);
          result = current.writeCheckpoint(frames, end, nowMillis);
        }
      } catch (IOException e) {
        discardWorkerState(current, e);
        throw e;
      } finally {
        // The source may refer to a large object that the event loop replaces.
        current.getState().retentionSource = RetentionSource.UNKNOWN;
        current.setTailCopies(Map.of());
      }
      if (cleaner == null) {
        cleaner = createCleaner(current);
      }
      cleaner.recordCheckpoint(result.cost());
      return result;
    };
  }

  /**
   * Runs on the worker. A failure here leaves the files in an unknown state, and halts the node.
   */
  private void discardWorkerState(CheckpointWriter current, IOException failure) {
    SegmentCleaner abandoned = cleaner;
    cleaner = null;
    try {
      if (abandoned != null) {
        abandoned.close();
      }
      current.discardOutput(failure);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * The WAL still holds everything, and the event loop knows its entries even where its sectors are
   * damaged. The delay is random, so that brokers on one file system take turns with its space.
   */
  private void handleFailure(IOException error, List<Consumer<Boolean>> callbacks) {
    boolean isDiskFull = error instanceof DiskFullException;
    if (!isDiskFull && ++failureCount == MAX_FAILURE_COUNT) {
      runtime.halt(error);
      return;
    }
    if (!isDiskFull || !isDiskFullLogged) {
      LOG.warn("A checkpoint has failed and will be repeated: {}", error.toString());
    }
    isDiskFullLogged |= isDiskFull;
    runtime.countEvent("storage.checkpoint_failed");
    if (phase == Phase.CLOSED) {
      return;
    }
    // The worker has discarded all patches with its state.
    reportOutcome(callbacks, false);
    reportOutcome(nextCheckpointCallbacks, false);
    nextCheckpointCallbacks.clear();
    tailCopiesByPosition.clear();
    phase = Phase.AWAITING_RETRY;
    if (isDiskFull) {
      listener.handleFullDisk();
    }
    loop.schedule(
        loop.getRandom().nextLong(MIN_INTERVAL_NANOS / 4, MIN_INTERVAL_NANOS),
        () -> {
          if (phase == Phase.AWAITING_RETRY) {
            phase = Phase.AWAITING_SNAPSHOT;
            startIfDue();
          }
        });
  }

  private void reportOutcome(List<Consumer<Boolean>> callbacks, boolean isPublished) {
    callbacks.forEach(callback -> loop.execute(() -> callback.accept(isPublished)));
  }

  private void awaitSync() {
    if (phase != Phase.CLOSED) {
      phase = Phase.AWAITING_SYNC;
      awaitedPosition = wal.getAppendedPosition();
      wal.closeSegments();
      wal.requestSync();
      startIfDue();
    }
  }

  private boolean hasEnoughData() {
    long walBytes = wal.getDiskBytesSinceCheckpoint();
    return producerGrowth.needsCheckpoint()
        || batchGrowth.needsCheckpoint()
        || walBytes >= URGENT_SIZE_FACTOR * checkpointBytes
        || (walBytes - blockBytes >= checkpointBytes
            && walBytes >= MIN_WAL_TO_CHECKPOINT_RATIO * lastCheckpointFileBytes
            && loop.getNanos() - lastStartNanos >= MIN_INTERVAL_NANOS)
        || wal.getSyncedCursor().generation() - lastWalStart.generation() >= MAX_GENERATION_COUNT;
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private CheckpointWriter getWriter() {
    if (writer == null) {
      Checkpoint checkpoint = Objects.requireNonNull(recoveredCheckpoint);
      StoreState state = checkpoint.createState();
      writer =
          new CheckpointWriter(
              disk, settings, runtime.getMemoryBudget(), checkpoint, state, maxFileNumber);
      cleaner = createCleaner(writer);
      recoveredCheckpoint = null;
    }
    return writer;
  }

  private SegmentCleaner createCleaner(CheckpointWriter current) {
    return new SegmentCleaner(
        runtime,
        disk,
        settings,
        current.getState(),
        current.getSegmentSet(),
        current.getProducerFiles());
  }

  private @Nullable SegmentCleaner getCleaner() {
    getWriter();
    return cleaner;
  }

  private void handleCleanerStep(SegmentCleaner.Step step) {
    cleanerTemporaryBytes = step.temporaryBytes();
    hasCleanerChanges |= step.hasChanges();
    if (hasCleanerChanges && step.removedBytes() >= checkpointBytes) {
      requestCheckpoint();
    } else if (hasCleanerChanges && step.awaitsCheckpoint()) {
      requestEarlyCheckpoint();
    } else if (hasCleanerChanges) {
      scheduleCheckpoint();
    }
  }

  private void applyCheckpoint(CheckpointWriter.Result result, List<Consumer<Boolean>> callbacks) {
    if (phase != Phase.CLOSED) {
      listener.applyCheckpoint(result, () -> completeCheckpoint(result, callbacks));
    }
  }

  /** Retires the files, now that no log refers to them. */
  private void completeCheckpoint(
      CheckpointWriter.Result result, List<Consumer<Boolean>> callbacks) {
    if (phase == Phase.CLOSED) {
      return;
    }
    runtime.countEvent("storage.checkpoint_written");
    for (int index = 0; index < result.openSegmentCount(); index++) {
      runtime.countEvent(
          index < result.copiedSegmentCount()
              ? "storage.open_segment_copied"
              : "storage.open_segment_completed");
    }
    failureCount = 0;
    isDiskFullLogged = false;
    lastCheckpointFileBytes = result.checkpointFileBytes();
    wal.applyCheckpoint(result.checkpoint().walStart(), result.checkpoint().tailFrames());
    producerGrowth.finishCheckpoint();
    batchGrowth.finishCheckpoint();
    listener.handleCheckpoint();
    reportOutcome(callbacks, true);
    List<String> obsoleteNames = selectUnpinnedFiles(result.obsoleteFileNames());
    List<String> closedNames = new ArrayList<>(obsoleteNames);
    result
        .obsoleteGenerations()
        .forEach(generation -> closedNames.add(FileNames.getFrameFileName(generation)));
    badSectorFileNames.addAll(result.badSectorFileNames());
    // Reads that were planned before this checkpoint must end before their files go away.
    listener.closeFiles(closedNames, () -> retireFiles(result, obsoleteNames));
    if (phase == Phase.WRITING) {
      phase = Phase.IDLE;
      startIfDue();
    }
  }

  /**
   * Returns those of {@code obsoleteNames} and of the earlier obsolete files that are not pinned.
   */
  private List<String> selectUnpinnedFiles(List<String> obsoleteNames) {
    pinnedObsoleteNames.addAll(obsoleteNames);
    List<String> names = new ArrayList<>(pinnedObsoleteNames);
    pinnedObsoleteNames.retainAll(listener.listPinnedFileNames());
    names.removeAll(pinnedObsoleteNames);
    return names;
  }

  private void retireFiles(CheckpointWriter.Result result, List<String> obsoleteNames) {
    List<String> names = new ArrayList<>(obsoleteNames);
    names.removeAll(recycleSegments(result, obsoleteNames));
    List<Integer> reusableGenerations = new ArrayList<>();
    for (int generation : result.obsoleteGenerations()) {
      String name = FileNames.getFrameFileName(generation);
      if (badSectorFileNames.contains(name)) {
        names.add(name);
      } else {
        reusableGenerations.add(generation);
      }
    }
    wal.recycleFiles(
        reusableGenerations,
        surplusNames -> deleteFiles(Stream.concat(surplusNames.stream(), names.stream()).toList()));
  }

  /** Returns those of {@code obsoleteNames} that open segments will probably reuse soon. */
  private List<String> recycleSegments(CheckpointWriter.Result result, List<String> obsoleteNames) {
    long nowNanos = loop.getNanos();
    // Under light load reuse gains nothing, and deleted records should not linger.
    if (result.cost().storedBytes() >= checkpointBytes) {
      segmentCloseNanos.addAll(Collections.nCopies(result.openSegmentCount(), nowNanos));
    }
    segmentCloseNanos.removeIf(closeNanos -> nowNanos - closeNanos > SPARE_SEGMENT_NANOS);
    List<String> names =
        obsoleteNames.stream()
            .filter(name -> FileNames.isOpenSegmentName(name) && !badSectorFileNames.contains(name))
            .limit(
                listener.mayReuseSegments(SPARE_HEADROOM_FACTOR * checkpointBytes)
                    ? segmentCloseNanos.size()
                    : 0)
            .toList();
    if (!names.isEmpty()) {
      names.forEach(_ -> segmentCloseNanos.remove());
      wal.recycleSegments(names, SPARE_SEGMENT_NANOS, this::deleteFiles);
    }
    return names;
  }

  private void deleteFiles(List<String> names) {
    if (phase == Phase.CLOSED) {
      return;
    }
    Set<String> retainedNames = Set.copyOf(badSectorFileNames);
    worker.submit(
        () -> {
          for (String name : names) {
            if (retainedNames.contains(name)) {
              UnreadableFiles.retainFile(disk, name);
            } else {
              DamagedInodes.deleteUnlessDamaged(disk, name);
            }
          }
          return true;
        },
        _ -> requestCleaning(),
        error -> {
          LOG.warn("Some of {} remain until the next start: {}", names, error.toString());
          requestCleaning();
        });
  }
}
