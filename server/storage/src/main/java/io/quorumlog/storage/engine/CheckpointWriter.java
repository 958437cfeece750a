package io.quorumlog.storage.engine;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.cleaner.SegmentSet;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.file.OpenFiles;
import io.quorumlog.storage.file.UncachedReader;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.segment.SegmentWriter;
import io.quorumlog.storage.state.Extent;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.StoreState;
import io.quorumlog.storage.state.TailIndex;
import io.quorumlog.storage.state.TombstoneState;
import io.quorumlog.storage.wal.FrameReader;
import io.quorumlog.storage.wal.FrameWriter;
import io.quorumlog.storage.wal.SyncedFrame;
import io.quorumlog.storage.wal.WalCursor;
import io.quorumlog.storage.wal.WalFrame;
import io.quorumlog.storage.wal.WalScanner;
import io.quorumlog.storage.wal.WalSector;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes checkpoints. It keeps its own copy of the store's state, which it advances by replaying
 * the WAL as recovery does, so the event loop neither captures a snapshot nor shares mutable state
 * with it. It belongs to the checkpoint worker.
 */
final class CheckpointWriter {
  /**
   * A durable checkpoint and its consequences.
   *
   * @param checkpoint without its logs, of which the event loop needs only {@code logs}
   * @param obsoleteFileNames the segment and tail files that only the previous checkpoint needed
   * @param obsoleteGenerations the WAL files that only the previous checkpoint needed
   */
  record Result(
      Checkpoint checkpoint,
      int checkpointFileBytes,
      List<LogResult> logs,
      long producerCutoffMillis,
      List<String> obsoleteFileNames,
      List<Integer> obsoleteGenerations) {}

  /**
   * What a checkpoint has changed in one log.
   *
   * @param hasExpiredProducers whether the event loop should expire producers too
   */
  record LogResult(
      PartitionId partitionId,
      List<Extent> extents,
      TombstoneState tombstones,
      PartitionLog.Damage damage,
      boolean hasExpiredProducers) {}

  private record TailBatch(PartitionId partitionId, LogState log, long position, int sizeBytes) {}

  private static final int WINDOW_BUFFER_COUNT = 16;

  private final Disk disk;
  private final int indexIntervalBytes;
  private final int maxExtentCount;
  private final long producerExpirationMillis;
  private final ByteBuffer readBuffer;
  private final ByteBuffer window;
  private final StoreState state;
  private final long minOverlapBytes;
  private final SegmentSet segmentSet;

  /** Allocated only under heavy load, where the worker must not wait for each write. */
  private @Nullable ByteBuffer spareWindow;

  /** The last checkpoint, without its logs, which {@link #state} holds. */
  private Checkpoint previous;

  /**
   * Continues from {@code previous}, whose state, possibly advanced by replay, is {@code state}.
   */
  CheckpointWriter(Disk disk, Settings settings, Checkpoint previous, StoreState state) {
    this.disk = disk;
    this.indexIntervalBytes = settings.get(StorageSettings.INDEX_INTERVAL_BYTES);
    this.maxExtentCount = settings.get(StorageSettings.MAX_EXTENTS);
    this.producerExpirationMillis = settings.get(StorageSettings.PRODUCER_EXPIRATION).toMillis();
    this.readBuffer = ByteBuffer.allocateDirect(WalSector.getIoBufferBytes(settings));
    this.window = UncachedReader.allocateAlignedBuffer(WINDOW_BUFFER_COUNT * readBuffer.capacity());
    this.minOverlapBytes = 3L * settings.get(StorageSettings.CHECKPOINT_BYTES);
    this.previous = previous;
    this.state = state;
    this.segmentSet = new SegmentSet(previous.segments(), previous.number());
  }

  SegmentSet getSegmentSet() {
    return segmentSet;
  }

  /**
   * Replays the synced WAL up to {@code end} and writes the checkpoint there.
   *
   * @param knownFrames frames below {@code end} that are replayed from memory, in order
   * @throws DamagedDataException if the WAL cannot be replayed
   */
  Result advanceTo(WalCursor end, List<SyncedFrame> knownFrames, long nowMillis)
      throws IOException {
    List<WalFrame> frames = new ArrayList<>(previous.tailFrames());
    try (OpenFiles files = new OpenFiles(disk)) {
      WalScanner scanner = new WalScanner(disk, files, readBuffer, previous.walStart());
      for (SyncedFrame known : knownFrames) {
        scanner.replaySyncedFrames(state, frames, known.frame().position(), nowMillis);
        Objects.requireNonNull(known.headers())
            .applyEntries(state, known.frame().position(), nowMillis);
        frames.add(known.frame());
        scanner.skipFrame(known.frame());
      }
      scanner.replaySyncedFrames(state, frames, end.position(), nowMillis);
    }
    return writeCheckpoint(frames, end, nowMillis);
  }

  /**
   * Writes the current state, whose batches are in {@code frames}, as the checkpoint at {@code
   * walStart}.
   */
  Result writeCheckpoint(List<WalFrame> frames, WalCursor walStart, long nowMillis)
      throws IOException {
    int number = segmentSet.allocateNumber();
    SortedMap<PartitionId, LogState> logs = new TreeMap<>(state.logs);

    List<WalFrame> tailFrames;
    try (OpenFiles files = new OpenFiles(disk)) {
      FrameReader reader = new FrameReader(files, readBuffer);
      if (logs.values().stream().anyMatch(log -> countCommittedBatches(log) > 0)) {
        segmentSet.addSegment(writeSegment(number, logs, frames, reader));
      }
      logs.values().forEach(log -> updateExtents(number, log));
      tailFrames = writeTailFile(number, logs, frames, reader);
    }
    disk.syncDirectory();

    long cutoffMillis = nowMillis - producerExpirationMillis;
    List<LogResult> logResults = new ArrayList<>(logs.size());
    List<LogState.Stored> storedLogs = new ArrayList<>(logs.size());
    logs.forEach(
        (partitionId, log) -> {
          boolean hasExpiredProducers =
              log.producers.expireProducers(cutoffMillis, log.highWatermark);
          logResults.add(
              new LogResult(
                  partitionId, log.extents, log.tombstones, log.damage, hasExpiredProducers));
          storedLogs.add(log.toStored(partitionId));
        });
    segmentSet.removeUncoveredSegments(state.logs.values());
    Checkpoint checkpoint =
        new Checkpoint(
            number,
            walStart,
            state.hasUnacknowledgedLoss,
            List.copyOf(segmentSet.getSegments()),
            tailFrames,
            storedLogs);
    int checkpointFileBytes = checkpoint.writeCopies(disk);

    Set<String> obsoleteFileNames = previous.listDataFileNames();
    obsoleteFileNames.addAll(segmentSet.drainRemovedFileNames());
    obsoleteFileNames.removeAll(checkpoint.listDataFileNames());
    List<Integer> obsoleteGenerations =
        IntStream.range(previous.walStart().generation(), walStart.generation()).boxed().toList();
    previous =
        new Checkpoint(
            number,
            walStart,
            state.hasUnacknowledgedLoss,
            checkpoint.segments(),
            tailFrames,
            List.of());
    return new Result(
        previous,
        checkpointFileBytes,
        logResults,
        cutoffMillis,
        obsoleteFileNames.stream().sorted().toList(),
        obsoleteGenerations);
  }

  private static int countCommittedBatches(LogState log) {
    return log.tail.findBatch(log.highWatermark);
  }

  private Segment writeSegment(
      int number, SortedMap<PartitionId, LogState> logs, List<WalFrame> frames, FrameReader reader)
      throws IOException {
    try (SegmentWriter writer = new SegmentWriter(disk, number, indexIntervalBytes, window)) {
      if (frames.stream().mapToLong(WalFrame::getDiskBytes).sum() >= minOverlapBytes) {
        if (spareWindow == null) {
          spareWindow = UncachedReader.allocateAlignedBuffer(window.capacity());
        }
        writer.setSpareWindow(spareWindow);
      }
      BatchMover mover = new BatchMover(frames, reader, writer);
      for (Map.Entry<PartitionId, LogState> entry : logs.entrySet()) {
        int committedCount = countCommittedBatches(entry.getValue());
        for (int index = 0; index < committedCount; index++) {
          mover.addBatch(entry.getKey(), entry.getValue(), index);
        }
      }
      mover.flushWindow();
      return writer.finishSegment();
    }
  }

  /**
   * Drops the extents below the start offset, and replaces the committed part of the tail with an
   * extent.
   */
  private void updateExtents(int number, LogState log) {
    if (!log.extents.isEmpty() && log.extents.getFirst().endOffset() <= log.startOffset) {
      log.extents =
          log.extents.stream().filter(extent -> extent.endOffset() > log.startOffset).toList();
    }
    TailIndex tail = log.tail;
    int committedCount = countCommittedBatches(log);
    if (committedCount > 0) {
      long maxTimestampMillis =
          IntStream.range(0, committedCount).mapToLong(tail::getMaxTimestamp).max().orElseThrow();
      Extent extent =
          new Extent(
              tail.getStartOffset(),
              tail.getEndOffset(committedCount - 1),
              number,
              number,
              tail.sumSizeBytes(0, committedCount),
              maxTimestampMillis);
      log.extents = Extent.appendExtent(log.extents, extent, maxExtentCount);
      tail.removeFirst(committedCount);
    }
  }

  /**
   * Copies the uncommitted batches, so that a partition that cannot commit does not pin the WAL.
   */
  private List<WalFrame> writeTailFile(
      int number, SortedMap<PartitionId, LogState> logs, List<WalFrame> frames, FrameReader reader)
      throws IOException {
    List<TailBatch> batches = new ArrayList<>();
    logs.forEach(
        (partitionId, log) -> {
          for (int index = 0; index < log.tail.getBatchCount(); index++) {
            batches.add(
                new TailBatch(
                    partitionId, log, log.tail.getPosition(index), log.tail.getSizeBytes(index)));
          }
        });
    if (batches.isEmpty()) {
      return List.of();
    }
    batches.sort(Comparator.comparingLong(TailBatch::position));
    List<WalFrame> tailFrames = new ArrayList<>();
    int halfBytes = window.capacity() / 2;
    try (DiskFile file = disk.openFile(FileNames.getFrameFileName(-number))) {
      file.truncate(0);
      FrameWriter writer = new FrameWriter(disk, window.slice(0, halfBytes), file, -number, 0);
      for (TailBatch batch : batches) {
        ByteBuffer bytes =
            batch.sizeBytes() <= halfBytes
                ? window.slice(halfBytes, batch.sizeBytes())
                : ByteBuffer.allocate(batch.sizeBytes());
        try {
          reader.readRange(
              WalFrame.findFrame(frames, batch.position()),
              batch.position(),
              batch.sizeBytes(),
              0,
              bytes,
              0);
          tailFrames.add(writer.addFrame(batch.position(), List.of(bytes)));
        } catch (DamagedDataException e) {
          batch.log().markUnreadable(batch.partitionId(), e);
        }
      }
      writer.syncFile();
    }
    return tailFrames;
  }
}
