package io.quorumlog.storage.engine;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.StorageSettings;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Reads all committed batches at a low rate, so that damage in data that no client reads is found
 * and repaired before a second replica suffers it too. A failed read marks the log as any other
 * does.
 */
final class Scrubber {
  private static final int READ_BYTES = 1024 * 1024;

  /** The least that a read counts toward the rate, which accounts for its seeks. */
  private static final int MIN_CHARGED_BYTES = 64 * 1024;

  private final EventLoop loop;
  private final Map<PartitionId, WalPartitionLog> logs;
  private final long intervalNanos;
  private final long bytesPerSecond;
  private final ArrayDeque<PartitionId> remainingPartitions = new ArrayDeque<>();
  private boolean isClosed;

  /** Schedules the first pass over {@code logs}, which is the store's live map. */
  Scrubber(EventLoop loop, Settings settings, Map<PartitionId, WalPartitionLog> logs) {
    this.loop = loop;
    this.logs = logs;
    this.intervalNanos = settings.get(StorageSettings.SCRUB_INTERVAL).toNanos();
    this.bytesPerSecond = settings.get(StorageSettings.SCRUB_BYTES_PER_SECOND);
    loop.schedule(intervalNanos, this::startPass);
  }

  void close() {
    isClosed = true;
  }

  private void startPass() {
    remainingPartitions.addAll(logs.keySet());
    startNextLog();
  }

  private void startNextLog() {
    while (!remainingPartitions.isEmpty()) {
      PartitionLog log = logs.get(remainingPartitions.removeFirst());
      if (log != null && log.getStartOffset() < log.getHighWatermark()) {
        // The end is fixed now, or a log that grows faster than the rate would never finish.
        readRange(log, log.getStartOffset(), log.getHighWatermark());
        return;
      }
    }
    loop.schedule(intervalNanos, this::startPass);
  }

  private void readRange(PartitionLog log, long fromOffset, long toOffset) {
    if (isClosed) {
      return;
    }
    long offset = Math.clamp(fromOffset, log.getStartOffset(), log.getEndOffset());
    log.readFromDisk(
        offset,
        toOffset,
        READ_BYTES,
        slice -> {
          int sizeBytes = slice == null ? 0 : slice.getSizeBytes();
          long delayNanos =
              TimeUnit.SECONDS.toNanos(Math.max(sizeBytes, MIN_CHARGED_BYTES)) / bytesPerSecond;
          if (slice == null || sizeBytes == 0 || slice.getEndOffset() >= toOffset) {
            loop.schedule(delayNanos, this::startNextLog);
          } else {
            long nextOffset = slice.getEndOffset();
            loop.schedule(delayNanos, () -> readRange(log, nextOffset, toOffset));
          }
        });
  }
}
