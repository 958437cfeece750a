package io.quorumlog.storage.engine;

import io.quorumlog.common.Timing;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Worker;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.wal.WalSector;
import java.io.IOException;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tracks whether the disk is nearly full, also while idle, because other writers may fill it. */
final class DiskSpaceMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSpaceMonitor.class);

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final Disk disk;
  private final Worker worker;
  private final long minFreeBytes;
  private final LongSupplier checkpointBacklogBytes;
  private final LongSupplier cleanerTemporaryBytes;
  private final Runnable onPolled;

  private long freeBytes;
  private boolean isFull;
  private boolean isNearlyFull;
  private boolean isPolling;
  private boolean isTimerPending;
  private boolean isClosed;
  private long lastPollNanos;
  private long lastPollPosition;

  /** Blocks for the first measurement. {@code onPolled} runs after each later one. */
  DiskSpaceMonitor(
      NodeRuntime runtime,
      EventLoop loop,
      Settings settings,
      Disk disk,
      Worker worker,
      LongSupplier checkpointBacklogBytes,
      LongSupplier cleanerTemporaryBytes,
      Runnable onPolled)
      throws IOException {
    this.runtime = runtime;
    this.loop = loop;
    this.disk = disk;
    this.worker = worker;
    this.minFreeBytes = settings.get(StorageSettings.MIN_FREE_BYTES);
    this.checkpointBacklogBytes = checkpointBacklogBytes;
    this.cleanerTemporaryBytes = cleanerTemporaryBytes;
    this.onPolled = onPolled;
    recordUsableBytes(disk.getUsableBytes());
  }

  /** Returns how much more can be stored before producers are refused. */
  long getHeadroomBytes() {
    return Math.max(0, freeBytes - minFreeBytes);
  }

  boolean isFull() {
    return isFull;
  }

  boolean isNearlyFull() {
    return isNearlyFull;
  }

  /**
   * Measures again if time has passed, or if the WAL has grown by a notable part of the reserve.
   */
  void pollIfDue(long syncedPosition) {
    if (!isPolling
        && (loop.getNanos() - lastPollNanos >= Timing.POLL_INTERVAL_NANOS
            || syncedPosition - lastPollPosition
                > Math.max(minFreeBytes / 16, WalSector.PAGE_BYTES))) {
      lastPollPosition = syncedPosition;
      pollUsableBytes();
    }
  }

  /** Measures again, because a write has found no space. */
  void handleFailedWrite() {
    if (!isPolling && !isNearlyFull) {
      pollUsableBytes();
    }
  }

  void close() {
    isClosed = true;
  }

  long getCopyHeadroomBytes() {
    return Math.max(0, getHeadroomBytes() - minFreeBytes / 2);
  }

  private void pollUsableBytes() {
    if (isClosed) {
      return;
    }
    isPolling = true;
    worker.submit(
        disk::getUsableBytes,
        usableBytes -> {
          recordUsableBytes(usableBytes);
          onPolled.run();
        },
        this::handleFailedPoll);
  }

  /** The last measurement stays in force. A failed disk also fails its writes. */
  private void handleFailedPoll(Throwable error) {
    if (!(error instanceof IOException)) {
      runtime.halt(error);
      return;
    }
    LOG.warn("Keeping freeBytes={}: {}", freeBytes, error.getMessage());
    scheduleNextPoll();
  }

  private void scheduleNextPoll() {
    isPolling = false;
    lastPollNanos = loop.getNanos();
    if (!isTimerPending) {
      isTimerPending = true;
      loop.schedule(
          Timing.POLL_INTERVAL_NANOS,
          () -> {
            isTimerPending = false;
            pollUsableBytes();
          });
    }
  }

  private void recordUsableBytes(long usableBytes) {
    boolean wasNearlyFull = isNearlyFull;
    long returningBytes =
        Math.min(
            cleanerTemporaryBytes.getAsLong(),
            StorageSettings.computeCleanerReserveBytes(minFreeBytes));
    // The next checkpoint copies the WAL before it frees it.
    freeBytes = Math.max(0, usableBytes + returningBytes - checkpointBacklogBytes.getAsLong());
    isNearlyFull = freeBytes < minFreeBytes;
    isFull = StorageSettings.isDiskFull(freeBytes, minFreeBytes);
    scheduleNextPoll();
    if (isNearlyFull && !wasNearlyFull) {
      runtime.countEvent("storage.disk_nearly_full");
      LOG.warn(
          "Refusing appends: {} has usableBytes={}, which after the next checkpoint is below {}={}",
          disk.getPath(),
          usableBytes,
          StorageSettings.MIN_FREE_BYTES.key(),
          minFreeBytes);
    } else if (wasNearlyFull && !isNearlyFull) {
      LOG.info("Accepting appends again: {} has usableBytes={}", disk.getPath(), usableBytes);
    }
  }
}
