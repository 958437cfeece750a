package io.quorumlog.storage.engine;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.VersionedFile;
import io.quorumlog.storage.StorageSettings;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads all committed batches at a low rate, so that damage in data that no client reads is found
 * and repaired before a second replica suffers it too. A failed read marks the log as any other
 * does. Its position is stored, so that a broker that restarts often still reads everything.
 */
final class Scrubber {
  /**
   * @param passStartMillis the wall-clock time at which the current or the next pass is due
   * @param partitionId the log that is being read, or null between passes
   */
  record Position(long passStartMillis, @Nullable PartitionId partitionId, long offset) {}

  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final VersionedFile<Position> FILE =
      new VersionedFile<>("scrub-position", 1, WireCodec.forType(Position.class));
  private static final long MAX_SAVE_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int READ_BYTES = 1024 * 1024;

  /** The least that a read counts toward the rate, which accounts for its seeks. */
  private static final int MIN_CHARGED_BYTES = 64 * 1024;

  private final EventLoop loop;
  private final ColdReader coldReader;
  private final NavigableMap<PartitionId, WalPartitionLog> logs;
  private final Disk disk;
  private final Checkpointer checkpointer;
  private final long intervalNanos;
  private final long bytesPerSecond;
  private Position position;
  private boolean isSavePending;
  private boolean isClosed;

  /** Continues the stored pass over {@code logs}, which is the store's live map. Blocks. */
  Scrubber(
      EventLoop loop,
      Settings settings,
      Disk disk,
      Checkpointer checkpointer,
      ColdReader coldReader,
      NavigableMap<PartitionId, WalPartitionLog> logs) {
    this.loop = loop;
    this.disk = disk;
    this.checkpointer = checkpointer;
    this.coldReader = coldReader;
    this.logs = logs;
    this.intervalNanos = settings.get(StorageSettings.SCRUB_INTERVAL).toNanos();
    this.bytesPerSecond = settings.get(StorageSettings.SCRUB_BYTES_PER_SECOND);
    Position stored = readPosition(disk);
    this.position = stored == null ? new Position(Long.MAX_VALUE, null, 0) : stored;
    PartitionId partitionId = position.partitionId();
    if (partitionId == null) {
      schedulePass(position.passStartMillis());
    } else {
      // The replicas of a broker that has just started need the disk first.
      loop.schedule(getSaveDelayNanos(), () -> startLog(logs.ceilingEntry(partitionId)));
    }
  }

  /** Must precede the closing of the checkpointer, whose worker stores the position. */
  void close() {
    savePosition();
    isClosed = true;
  }

  private static @Nullable Position readPosition(Disk disk) {
    try {
      return FILE.read(disk);
    } catch (IOException | MalformedMessageException e) {
      LOG.warn("Scrubbing starts over, because {} is unreadable: {}", FILE.name(), e.getMessage());
      return null;
    }
  }

  private long getSaveDelayNanos() {
    return Math.min(intervalNanos, MAX_SAVE_DELAY_NANOS);
  }

  private void setPosition(Position newPosition) {
    if (!isSavePending && !newPosition.equals(position)) {
      isSavePending = true;
      loop.schedule(getSaveDelayNanos(), this::savePosition);
    }
    position = newPosition;
  }

  private void savePosition() {
    if (isSavePending && !isClosed) {
      isSavePending = false;
      Position saved = position;
      checkpointer
          .getWorker()
          .submit(
              () -> {
                FILE.write(disk, saved);
                return true;
              },
              _ -> {},
              error -> LOG.warn("Cannot write {}: {}", FILE.name(), error.toString()));
    }
  }

  /** Waits at most the interval, whatever the clock showed when {@code dueMillis} was stored. */
  private void schedulePass(long dueMillis) {
    long nowMillis = loop.getWallClockMillis();
    long startMillis =
        Math.min(dueMillis, nowMillis + TimeUnit.NANOSECONDS.toMillis(intervalNanos));
    setPosition(new Position(startMillis, null, 0));
    loop.schedule(
        Math.max(getSaveDelayNanos(), TimeUnit.MILLISECONDS.toNanos(startMillis - nowMillis)),
        this::startPass);
  }

  private void startPass() {
    if (isClosed) {
      return;
    }
    coldReader.clearCache();
    checkpointer.requestFullProducerMerge();
    startLog(logs.firstEntry());
  }

  private void startNextLog() {
    startLog(logs.higherEntry(Objects.requireNonNull(position.partitionId())));
  }

  private void startLog(Map.@Nullable Entry<PartitionId, WalPartitionLog> entry) {
    if (entry == null) {
      schedulePass(Long.MAX_VALUE);
      return;
    }
    WalPartitionLog log = entry.getValue();
    long offset = entry.getKey().equals(position.partitionId()) ? position.offset() : 0;
    setPosition(new Position(position.passStartMillis(), entry.getKey(), offset));
    if (Math.max(offset, log.getStartOffset()) < log.getHighWatermark()) {
      // The end is fixed now, or a log that grows faster than the rate would never finish.
      readRange(log, offset, log.getHighWatermark());
    } else {
      loop.execute(this::startNextLog);
    }
  }

  private void readRange(WalPartitionLog log, long fromOffset, long toOffset) {
    if (isClosed) {
      return;
    }
    setPosition(new Position(position.passStartMillis(), position.partitionId(), fromOffset));
    long offset = Math.clamp(fromOffset, log.getStartOffset(), log.getEndOffset());
    log.readFromDisk(
        offset,
        toOffset,
        READ_BYTES,
        slice -> {
          int sizeBytes = slice == null ? 0 : slice.getSizeBytes();
          long delayNanos =
              TimeUnit.SECONDS.toNanos(Math.max(sizeBytes, MIN_CHARGED_BYTES)) / bytesPerSecond;
          // A repair reads only the marked ranges, so the pass continues after one.
          long nextOffset = slice == null ? log.findUnreadableEnd(offset) : slice.getEndOffset();
          if (nextOffset <= offset || nextOffset >= toOffset) {
            loop.schedule(delayNanos, this::startNextLog);
          } else {
            loop.schedule(delayNanos, () -> readRange(log, nextOffset, toOffset));
          }
        });
  }
}
