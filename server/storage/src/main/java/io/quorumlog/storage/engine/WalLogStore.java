package io.quorumlog.storage.engine;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Worker;
import io.quorumlog.storage.LogStore;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.state.WalEntry;
import io.quorumlog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link LogStore} that keeps all partitions in one WAL and moves committed batches to shared
 * segments.
 */
public final class WalLogStore implements LogStore {
  private static final Logger LOG = LoggerFactory.getLogger(WalLogStore.class);

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final RunningClock clock;
  private final WriteAheadLog wal;
  private final ColdReader coldReader;
  private final Checkpointer checkpointer;
  private final DiskSpaceMonitor diskSpace;
  private final Scrubber scrubber;
  private final boolean hasLostSyncedData;
  private final Map<PartitionId, WalPartitionLog> logs = new LinkedHashMap<>();
  private final List<WalPartitionLog> pendingHighWatermarks = new ArrayList<>();
  private final List<Runnable> syncListeners = new ArrayList<>();
  private final List<Consumer<PartitionId>> damageListeners = new ArrayList<>();

  private boolean hasUnacknowledgedLoss;
  private boolean wasAcceptingCatchUp;

  /** The {@link RunningClock} at the first append after the last sync, or 0 until then. */
  private long coarseTimeMillis;

  private WalLogStore(
      NodeRuntime runtime, EventLoop loop, Settings settings, Recovery.Result recovered)
      throws IOException {
    this.runtime = runtime;
    this.loop = loop;
    this.clock = new RunningClock(loop, recovered.runningMillis());
    this.wal =
        new WriteAheadLog(
            runtime,
            loop,
            settings,
            recovered.fileWriter(),
            recovered.frames(),
            recovered.end(),
            this::handleSync);
    wal.applyCheckpoint(recovered.checkpoint().walStart(), recovered.checkpoint().tailFrames());
    Worker readWorker = loop.createWorker("log-read");
    this.coldReader =
        new ColdReader(
            readWorker, settings, recovered.disk(), wal, recovered.checkpoint().segments());
    this.checkpointer =
        new Checkpointer(
            runtime, loop, clock, settings, recovered, wal, coldReader, new CheckpointListener());
    this.diskSpace =
        new DiskSpaceMonitor(
            runtime,
            loop,
            settings,
            recovered.disk(),
            readWorker,
            wal::getDiskBytesSinceCheckpoint,
            this::handleDiskSpace);
    recovered
        .state()
        .logs
        .forEach(
            (partitionId, state) ->
                logs.put(partitionId, new WalPartitionLog(this, wal, partitionId, state)));
    this.scrubber = new Scrubber(loop, settings, logs);
    this.hasUnacknowledgedLoss = recovered.state().hasUnacknowledgedLoss;
    this.hasLostSyncedData =
        hasUnacknowledgedLoss
            || logs.values().stream().anyMatch(log -> log.getDamage() != PartitionLog.Damage.NONE);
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
        .sorted()
        .toList();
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
  public long getAppendedPosition() {
    return wal.getAppendedPosition();
  }

  @Override
  public long getSyncedPosition() {
    return wal.getSyncedCursor().position();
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
  public boolean isAcceptingAppends() {
    return !wal.isBufferFull() && !checkpointer.isOverloaded();
  }

  @Override
  public boolean isAcceptingCatchUp() {
    return isAcceptingAppends() && !checkpointer.isLagging();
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
  public long getFreeBytes() {
    return diskSpace.getFreeBytes();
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
  public void close(Runnable onClosed) {
    diskSpace.close();
    scrubber.close();
    checkpointer.close(
        () -> {
          appendPendingHighWatermarks();
          wal.close(() -> coldReader.close(onClosed));
        });
  }

  Checkpointer getCheckpointer() {
    return checkpointer;
  }

  ColdReader getColdReader() {
    return coldReader;
  }

  long getCoarseTimeMillis() {
    if (coarseTimeMillis == 0) {
      coarseTimeMillis = clock.getMillis();
    }
    return coarseTimeMillis;
  }

  void syncIfBufferFull() {
    if (wal.isBufferFull()) {
      wal.requestSync();
    }
  }

  void addPendingHighWatermark(WalPartitionLog log) {
    pendingHighWatermarks.add(log);
    checkpointer.scheduleCheckpoint();
  }

  /**
   * Syncs a new damage mark and tells the listeners, in a task of their own because they may mutate
   * logs.
   */
  void reportDamage(PartitionId partitionId) {
    runtime.countEvent("storage.unreadable_range_found");
    wal.requestSync();
    loop.execute(() -> damageListeners.forEach(listener -> listener.accept(partitionId)));
  }

  private void appendPendingHighWatermarks() {
    pendingHighWatermarks.forEach(WalPartitionLog::appendHighWatermark);
    pendingHighWatermarks.clear();
  }

  private void handleSync() {
    coarseTimeMillis = 0;
    checkpointer.startIfDue();
    diskSpace.pollIfDue(getSyncedPosition());
    notifySyncListeners();
  }

  private void handleDiskSpace() {
    if (diskSpace.isNearlyFull()) {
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
    @Override
    public void appendHighWatermarks() {
      appendPendingHighWatermarks();
    }

    @Override
    public void applyCheckpoint(CheckpointWriter.Result result) {
      for (CheckpointWriter.LogResult logResult : result.logs()) {
        WalPartitionLog log = logs.get(logResult.partitionId());
        if (log != null) {
          log.applyCheckpoint(logResult, result);
        }
      }
      notifyIfAcceptingAgain();
    }
  }
}
