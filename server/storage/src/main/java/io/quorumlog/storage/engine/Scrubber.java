package io.quorumlog.storage.engine;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.StorageSettings;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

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
  private final ColdReader coldReader;
  private final NavigableMap<PartitionId, WalPartitionLog> logs;
  private final long intervalNanos;
  private final long bytesPerSecond;
  private @Nullable PartitionId lastPartitionId;
  private boolean isClosed;

  /** Schedules the first pass over {@code logs}, which is the store's live map. */
  Scrubber(
      EventLoop loop,
      Settings settings,
      ColdReader coldReader,
      NavigableMap<PartitionId, WalPartitionLog> logs) {
    this.loop = loop;
    this.coldReader = coldReader;
    this.logs = logs;
    this.intervalNanos = settings.get(StorageSettings.SCRUB_INTERVAL).toNanos();
    this.bytesPerSecond = settings.get(StorageSettings.SCRUB_BYTES_PER_SECOND);
    loop.schedule(intervalNanos, this::startPass);
  }

  void close() {
    isClosed = true;
  }

  private void startPass() {
    if (isClosed) {
      return;
    }
    coldReader.clearCache();
    lastPartitionId = null;
    startNextLog();
  }

  private void startNextLog() {
    Map.Entry<PartitionId, WalPartitionLog> next =
        lastPartitionId == null ? logs.firstEntry() : logs.higherEntry(lastPartitionId);
    if (next == null) {
      loop.schedule(intervalNanos, this::startPass);
      return;
    }
    lastPartitionId = next.getKey();
    PartitionLog log = next.getValue();
    if (log.getStartOffset() < log.getHighWatermark()) {
      // The end is fixed now, or a log that grows faster than the rate would never finish.
      readRange(log, log.getStartOffset(), log.getHighWatermark());
    } else {
      loop.execute(this::startNextLog);
    }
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
