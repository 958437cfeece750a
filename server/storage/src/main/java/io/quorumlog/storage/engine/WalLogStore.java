package io.quorumlog.storage.engine;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.NodeEvent;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.Settings;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFullException;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.SliceScheduler;
import io.quorumlog.runtime.Timer;
import io.quorumlog.storage.LogStore;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.RetentionSource;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.StoreState;
import io.quorumlog.storage.state.WalEntry;
import io.quorumlog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link LogStore} that keeps all partitions in one WAL and moves committed batches to shared
 * segments.
 */
public final class WalLogStore implements LogStore {
  /** How long a raised high watermark waits for a batch of its log to carry it to the WAL. */
  private static final long HIGH_WATERMARK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final Logger LOG = LoggerFactory.getLogger(WalLogStore.class);

  /** A compaction that frees less than this share of its log is not worth its copy. */
  private static final double MIN_DIRTY_RATIO = 0.02;

  /**
   * Kept on a nearly full disk until a write fails. Other writers cannot take this space, so the
   * checkpoint of a deletion fits.
   */
  private static final int RESERVED_WAL_FILE_COUNT = 1;

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final RunningClock clock;
  private final WriteAheadLog wal;
  private final ColdReader coldReader;
  private final CheckpointSegments checkpointSegments;
  private final ProducerMemory producerMemory;
  private final TransactionMemory transactionMemory;
  private final ProducerLookup producerLookup;
  private final Checkpointer checkpointer;
  private final DiskSpaceMonitor diskSpace;
  private final Scrubber scrubber;
  private final long checkpointIntervalMillis;
  private final int maxBlockBytes;
  private final boolean hasLostSyncedData;
  private final boolean hasSkippedWalEntries;
  private final long recoveredPosition;
  private final NavigableMap<PartitionId, WalPartitionLog> logs = new TreeMap<>();
  private final ArrayDeque<WalPartitionLog> pendingHighWatermarks = new ArrayDeque<>();
  private final List<Runnable> checkpointListeners = new ArrayList<>();
  private final List<Runnable> syncListeners = new ArrayList<>();
  private final List<Consumer<PartitionId>> damageListeners = new ArrayList<>();

  private @Nullable Timer highWatermarkTimer;
  private boolean hasUnacknowledgedLoss;
  private int featureLevel;
  private boolean wasAcceptingCatchUp;
  private boolean hasReportedDamage;
  private long totalSegmentBytes;

  /** The {@link RunningClock} at the first append after the last sync, or 0 until then. */
  private long coarseTimeMillis;

  private WalLogStore(
      NodeRuntime runtime, EventLoop loop, Settings settings, Recovery.Result recovered)
      throws IOException {
    this.runtime = runtime;
    this.loop = loop;
    this.clock =
        new RunningClock(
            loop,
            recovered.checkpoint().runningMillis(),
            settings.get(StorageSettings.PRODUCER_EXPIRATION));
    this.checkpointIntervalMillis = settings.get(StorageSettings.CHECKPOINT_INTERVAL).toMillis();
    this.maxBlockBytes = settings.get(StorageSettings.INDEX_INTERVAL_BYTES);
    this.wal =
        new WriteAheadLog(
            runtime,
            loop,
            settings,
            recovered.fileWriter(),
            recovered.openSegments(),
            recovered.frames(),
            recovered.end(),
            this::handleSync);
    wal.applyCheckpoint(recovered.checkpoint().walStart(), recovered.checkpoint().tailFrames());
    this.coldReader =
        new ColdReader(loop, settings, recovered.disk(), wal, runtime.getMemoryBudget());
    this.producerMemory =
        new ProducerMemory(ProducerLimits.derive(settings, runtime.getMemoryBudget()), clock);
    this.transactionMemory = new TransactionMemory(runtime.getMemoryBudget());
    this.producerLookup =
        new ProducerLookup(
            runtime,
            loop,
            clock,
            settings.get(StorageSettings.PRODUCER_EXPIRATION).toMillis(),
            recovered.disk(),
            recovered.checkpoint().spilledProducers());
    List<Segment> segments = recovered.checkpoint().segments();
    this.checkpointSegments = new CheckpointSegments(recovered.checkpoint().number(), segments);
    this.totalSegmentBytes = segments.stream().mapToLong(Segment::getFileBytes).sum();
    this.checkpointer =
        new Checkpointer(
            runtime,
            loop,
            clock,
            settings,
            recovered,
            wal,
            producerMemory.getGrowth(),
            new CheckpointListener());
    this.diskSpace =
        new DiskSpaceMonitor(
            runtime,
            loop,
            settings,
            recovered.disk(),
            loop.createWorker("disk-space"),
            wal::getDiskBytesSinceCheckpoint,
            checkpointer::getCleanerTemporaryBytes,
            this::handleDiskSpace);
    wal.setDiskFullListener(this::handleFailedWrite);
    // Each log measures its transactions by this level.
    this.featureLevel = recovered.state().featureLevel;
    recovered
        .state()
        .logs
        .forEach(
            (partitionId, state) ->
                logs.put(partitionId, new WalPartitionLog(this, wal, partitionId, state)));
    this.scrubber = new Scrubber(loop, settings, recovered.disk(), checkpointer, coldReader, logs);
    this.hasUnacknowledgedLoss = recovered.state().hasUnacknowledgedLoss;
    enableBypassIfSupported();
    this.recoveredPosition = recovered.recoveredPosition();
    this.hasSkippedWalEntries = recovered.hasSkippedWalEntries();
    this.hasLostSyncedData =
        hasUnacknowledgedLoss
            || logs.values().stream().anyMatch(log -> log.getDamage() != PartitionLog.Damage.NONE);
    if (featureLevel < FeatureLevels.MIN_SUPPORTED) {
      loop.execute(() -> raiseFeatureLevel(FeatureLevels.MIN_SUPPORTED));
    }
    if (wal.getDiskBytesSinceCheckpoint() > 0) {
      checkpointer.scheduleCheckpoint();
    }
    if (checkpointer.isOverloaded()) {
      loop.execute(checkpointer::requestCheckpoint);
    }
  }

  /**
   * Recovers the store in the node's data directory, or creates it. Blocks.
   *
   * @throws StartupException if the disk fails; damaged data does not prevent start-up
   */
  public static LogStore open(NodeRuntime runtime, EventLoop loop, Settings settings) {
    try {
      long startNanos = loop.getNanos();
      Disk disk = runtime.getDisk().openDirectory(FileNames.DIRECTORY);
      Recovery.Result recovered = new Recovery(runtime, disk, settings).recoverStore();
      LOG.info(
          NodeEvent.WAL_REPLAYED.getMarker(),
          "Recovered {} logs and {} segments in {} ms: replayed the WAL from position={} to position={}",
          recovered.state().logs.size(),
          recovered.checkpoint().segments().size(),
          TimeUnit.NANOSECONDS.toMillis(loop.getNanos() - startNanos),
          recovered.checkpoint().walStart().position(),
          recovered.end().position());
      return new WalLogStore(runtime, loop, settings, recovered);
    } catch (StartupException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      // A RuntimeException means that files with valid checksums contradict each other.
      throw new StartupException(
          "cannot recover the logs in %s: %s".formatted(runtime.getDisk().getPath(), e), e);
    }
  }

  @Override
  public PartitionLog openLog(PartitionId partitionId) {
    WalPartitionLog log = logs.get(partitionId);
    if (log == null) {
      log = new WalPartitionLog(this, wal, partitionId, null);
      logs.put(partitionId, log);
      if (hasUnacknowledgedLoss) {
        log.applyMutation(WalEntry.Type.LOST_TAIL, 0);
      }
    }
    return log;
  }

  @Override
  public List<PartitionId> listPartitions() {
    return logs.entrySet().stream()
        .filter(entry -> entry.getValue().isStored())
        .map(Map.Entry::getKey)
        .toList();
  }

  @Override
  public @Nullable PartitionId findNextPartition(@Nullable PartitionId previous) {
    return previous != null ? logs.higherKey(previous) : logs.isEmpty() ? null : logs.firstKey();
  }

  @Override
  public void deleteLog(PartitionId partitionId) {
    WalPartitionLog log = logs.remove(partitionId);
    if (log != null) {
      log.delete();
      checkpointer.scheduleCheckpoint();
    }
  }

  @Override
  public int getFeatureLevel() {
    return featureLevel;
  }

  @Override
  public void raiseFeatureLevel(int clusterLevel) {
    int level = StoredLevels.getFormatLevel(clusterLevel);
    if (level > featureLevel) {
      featureLevel = level;
      wal.appendEntry(WalEntry.Type.FEATURE_LEVEL, WalEntry.NO_PARTITION, level);
      enableBypassIfSupported();
      logs.values().forEach(WalPartitionLog::measureTransactions);
      wal.requestSync();
    }
  }

  @Override
  public void setRetentionSource(RetentionSource source) {
    checkpointer.setRetentionSource(source);
    wal.setRetentionSource(source);
  }

  @Override
  public long getAppendedPosition() {
    return wal.getAppendedPosition();
  }

  @Override
  public long getSyncedPosition() {
    return wal.getSyncedCursor().position();
  }

  @Override
  public long getRecoveredPosition() {
    return recoveredPosition;
  }

  @Override
  public void requestSync() {
    wal.requestSync();
  }

  @Override
  public void addSyncListener(Runnable listener) {
    syncListeners.add(listener);
  }

  @Override
  public void addCheckpointListener(Runnable listener) {
    checkpointListeners.add(listener);
  }

  @Override
  public boolean isAcceptingAppends() {
    return !wal.isBufferFull() && !checkpointer.isOverloaded();
  }

  @Override
  public boolean isAcceptingCatchUp() {
    return isAcceptingAppends() && !checkpointer.isLagging();
  }

  @Override
  public boolean isAcceptingNewProducers() {
    return isAcceptingAppends() && !producerMemory.getGrowth().isLagging();
  }

  @Override
  public boolean isAcceptingTransactions() {
    return getTransactionMemory().hasCapacity();
  }

  @Override
  public int getTransactionLoadPercent() {
    return transactionMemory.getLoadPercent();
  }

  @Override
  public boolean isDiskNearlyFull() {
    return diskSpace.isNearlyFull();
  }

  @Override
  public boolean isDiskFull() {
    return diskSpace.isFull();
  }

  @Override
  public long getHeadroomBytes() {
    return diskSpace.getHeadroomBytes();
  }

  @Override
  public long getCopyHeadroomBytes() {
    return diskSpace.getCopyHeadroomBytes();
  }

  @Override
  public long getLastSyncNanos() {
    return wal.getLastSyncNanos();
  }

  @Override
  public long getSyncStallNanos() {
    return wal.getSyncStallNanos();
  }

  @Override
  public boolean hasLostSyncedData() {
    return hasLostSyncedData;
  }

  @Override
  public boolean hasSkippedWalEntries() {
    return hasSkippedWalEntries;
  }

  @Override
  public void acknowledgeLostSyncedData() {
    if (hasUnacknowledgedLoss) {
      hasUnacknowledgedLoss = false;
      wal.appendEntry(WalEntry.Type.LOSS_ACKNOWLEDGED, WalEntry.NO_PARTITION, 0);
      wal.requestSync();
    }
  }

  @Override
  public void addDamageListener(Consumer<PartitionId> listener) {
    damageListeners.add(listener);
  }

  @Override
  public void close(Runnable onClosed, Consumer<DiskFullException> onDiskFull) {
    diskSpace.close();
    scrubber.close();
    checkpointer.close(
        () -> {
          if (highWatermarkTimer != null) {
            highWatermarkTimer.cancel();
          }
          pendingHighWatermarks.forEach(WalPartitionLog::appendHighWatermark);
          wal.close(() -> producerLookup.closeFiles(() -> coldReader.close(onClosed)), onDiskFull);
        });
  }

  Checkpointer getCheckpointer() {
    return checkpointer;
  }

  ColdReader getColdReader() {
    return coldReader;
  }

  CheckpointSegments getCheckpointSegments() {
    return checkpointSegments;
  }

  ProducerMemory getProducerMemory() {
    return producerMemory;
  }

  TransactionMemory getTransactionMemory() {
    return transactionMemory;
  }

  ProducerLookup getProducerLookup() {
    return producerLookup;
  }

  /**
   * Returns the share of uncompacted bytes at which any log is due. If all logs reach it, they have
   * used half of the free space, so compaction starts before writes are refused.
   */
  double getMaxDirtyRatio() {
    return Math.max(MIN_DIRTY_RATIO, diskSpace.getHeadroomBytes() / (totalSegmentBytes + 1.0));
  }

  /**
   * Returns how many of its newest bytes a log may leave uncompacted: its share of the headroom.
   */
  long getMaxTailBytes() {
    return diskSpace.getHeadroomBytes() / Math.max(1, logs.size());
  }

  int getMaxBlockBytes() {
    return maxBlockBytes;
  }

  void countBlock() {
    runtime.countEvent("storage.block_appended");
  }

  RunningClock getClock() {
    return clock;
  }

  long getCoarseTimeMillis() {
    if (coarseTimeMillis == 0) {
      coarseTimeMillis = clock.getMillis();
    }
    return coarseTimeMillis;
  }

  /** Only a sync, or the checkpoint that follows it, lets appends resume. */
  void syncIfOverloaded() {
    if (!isAcceptingAppends()) {
      wal.requestSync();
    }
  }

  void addPendingHighWatermark(WalPartitionLog log) {
    pendingHighWatermarks.add(log);
    checkpointer.scheduleCheckpoint();
    if (highWatermarkTimer == null) {
      highWatermarkTimer = loop.schedule(HIGH_WATERMARK_DELAY_NANOS, this::syncHighWatermarks);
    }
  }

  /** A replica that leads alone after a crash serves only what its stored high watermark covers. */
  private void syncHighWatermarks() {
    highWatermarkTimer = null;
    long previousPosition = wal.getAppendedPosition();
    while (!pendingHighWatermarks.isEmpty()) {
      pendingHighWatermarks.remove().appendHighWatermark();
    }
    if (wal.getAppendedPosition() > previousPosition) {
      wal.requestSync();
    }
  }

  /**
   * Syncs a new damage mark and tells the listeners, in a task of their own because they may mutate
   * logs.
   */
  void reportDamage(PartitionId partitionId) {
    runtime.countEvent("storage.unreadable_range_found");
    hasReportedDamage = true;
    wal.requestSync();
    loop.execute(() -> damageListeners.forEach(listener -> listener.accept(partitionId)));
  }

  private void enableBypassIfSupported() {
    if (featureLevel >= FeatureLevels.OPEN_SEGMENTS) {
      wal.enableBypass();
    }
  }

  private void handleSync() {
    coarseTimeMillis = 0;
    coldReader.recordSync(wal.getLastSyncNanos());
    checkpointer.startIfDue();
    diskSpace.pollIfDue(getSyncedPosition());
    notifySyncListeners();
  }

  private void handleFailedWrite() {
    wal.deleteSpareFiles(0);
    diskSpace.handleFailedWrite();
  }

  private void handleDiskSpace() {
    if (diskSpace.isNearlyFull()) {
      // Without spare files, a checkpoint frees as much WAL as it copies.
      wal.deleteSpareFiles(RESERVED_WAL_FILE_COUNT);
      // Only a checkpoint frees the space of deleted batches.
      checkpointer.requestCheckpoint();
      checkpointer.requestCleaning();
    }
  }

  private void notifyIfAcceptingAgain() {
    if (!wasAcceptingCatchUp && isAcceptingAppends()) {
      notifySyncListeners();
    }
    wasAcceptingCatchUp = isAcceptingCatchUp();
  }

  private void notifySyncListeners() {
    wasAcceptingCatchUp = isAcceptingCatchUp();
    for (int index = 0; index < syncListeners.size(); index++) {
      syncListeners.get(index).run();
    }
  }

  private final class CheckpointListener implements Checkpointer.Listener {
    private static final int PRODUCERS_PER_UNIT = 16;

    private final SliceScheduler slices;
    private long lastPageReleaseMillis;

    CheckpointListener() {
      slices = new SliceScheduler(loop);
    }

    @Override
    public void appendHighWatermarks(Runnable onComplete) {
      slices.processItems(
          Collections.nCopies(pendingHighWatermarks.size(), pendingHighWatermarks),
          queue -> {
            if (!queue.isEmpty()) {
              queue.remove().appendHighWatermark();
            }
            return 0;
          },
          onComplete);
    }

    @Override
    public @Nullable LogState findState(PartitionId partitionId) {
      WalPartitionLog log = logs.get(partitionId);
      return log == null ? null : log.getState();
    }

    @Override
    public boolean mayReuseSegments(long minHeadroomBytes) {
      // A segment that becomes obsolete after a repair may have bad sectors.
      return !hasLostSyncedData
          && !hasReportedDamage
          && diskSpace.getHeadroomBytes() >= minHeadroomBytes;
    }

    @Override
    public void applyCheckpoint(CheckpointWriter.Result result, Runnable onComplete) {
      // A merged file no longer shows what its inputs had lost, so no lookup may precede the marks.
      for (CheckpointWriter.LogResult logResult : result.logs()) {
        WalPartitionLog log =
            logResult.lostSpillNumber() > 0 ? logs.get(logResult.partitionId()) : null;
        if (log != null) {
          log.markProducerLoss(logResult.lostSpillNumber());
        }
      }
      producerLookup.setSpilledProducers(result.checkpoint().spilledProducers());
      checkpointSegments.addCheckpoint(
          result.checkpoint().number(), result.checkpoint().segments());
      totalSegmentBytes = result.totalSegmentBytes();
      slices.processItems(
          result.logs(),
          logResult -> {
            WalPartitionLog log = logs.get(logResult.partitionId());
            return log == null ? 0 : log.applyCheckpoint(logResult, result) / PRODUCERS_PER_UNIT;
          },
          () -> evictProducers(result.logs(), onComplete));
    }

    @Override
    public void handleCheckpoint() {
      if (clock.getMillis() - lastPageReleaseMillis >= checkpointIntervalMillis) {
        lastPageReleaseMillis = clock.getMillis();
        coldReader.releaseUnusedPages();
      }
      notifyIfAcceptingAgain();
      checkpointListeners.forEach(loop::execute);
    }

    @Override
    public void closeFiles(List<String> names, Runnable onClosed) {
      coldReader.closeFiles(names, () -> producerLookup.closeFiles(onClosed));
    }

    @Override
    public Set<String> listPinnedFileNames() {
      return producerLookup.listScannedFileNames();
    }

    @Override
    public StoreState copyState() {
      StoreState state = new StoreState();
      state.featureLevel = featureLevel;
      state.hasUnacknowledgedLoss = hasUnacknowledgedLoss;
      logs.forEach(
          (partitionId, log) -> {
            if (log.isStored()) {
              state.logs.put(partitionId, log.copyState());
            }
          });
      return state;
    }

    @Override
    public void handleFullDisk() {
      handleFailedWrite();
    }

    /** Starts at a random log, so that the same partitions do not always lose their producers. */
    private void evictProducers(List<CheckpointWriter.LogResult> results, Runnable onComplete) {
      List<CheckpointWriter.LogResult> candidates =
          new ArrayList<>(producerMemory.needsEviction() ? results : List.of());
      if (!candidates.isEmpty()) {
        Collections.rotate(candidates, loop.getRandom().nextInt(candidates.size()));
      }
      slices.processItems(
          candidates,
          candidate -> {
            WalPartitionLog log = logs.get(candidate.partitionId());
            return log == null ? 0 : log.getProducers().evictProducers() / PRODUCERS_PER_UNIT;
          },
          () -> {
            if (producerMemory.finishEvictionPass()) {
              evictProducers(results, onComplete);
            } else {
              onComplete.run();
            }
          });
    }
  }
}
