package io.quorumlog.storage.engine;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.storage.RetentionSource;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.cleaner.CheckpointCost;
import io.quorumlog.storage.cleaner.SegmentSet;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.file.OpenFiles;
import io.quorumlog.storage.file.UncachedReader;
import io.quorumlog.storage.producer.ProducerFileSet;
import io.quorumlog.storage.producer.ProducerFileWriter;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.segment.SegmentWriter;
import io.quorumlog.storage.state.EntryReplay;
import io.quorumlog.storage.state.Extent;
import io.quorumlog.storage.state.ExtentBudget;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.SegmentClasses;
import io.quorumlog.storage.state.SnapshotState;
import io.quorumlog.storage.state.SpillState;
import io.quorumlog.storage.state.StoreState;
import io.quorumlog.storage.state.TailIndex;
import io.quorumlog.storage.state.TombstoneState;
import io.quorumlog.storage.state.UnreadableRanges;
import io.quorumlog.storage.state.WalEntry;
import io.quorumlog.storage.wal.FrameReader;
import io.quorumlog.storage.wal.FrameWriter;
import io.quorumlog.storage.wal.SyncedFrame;
import io.quorumlog.storage.wal.WalBuffer;
import io.quorumlog.storage.wal.WalCursor;
import io.quorumlog.storage.wal.WalFrame;
import io.quorumlog.storage.wal.WalScanner;
import io.quorumlog.storage.wal.WalSector;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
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
   * @param obsoleteFileNames the files, other than the WAL's, that only the previous checkpoint
   *     needed
   * @param obsoleteGenerations the WAL files that only the previous checkpoint needed
   * @param badSectorFileNames the files from which a read error kept batches from being copied
   * @param openSegmentCount how many open segments it has completed or copied
   */
  record Result(
      Checkpoint checkpoint,
      int checkpointFileBytes,
      long totalSegmentBytes,
      CheckpointCost cost,
      List<LogResult> logs,
      long producerCutoffMillis,
      List<String> obsoleteFileNames,
      List<Integer> obsoleteGenerations,
      Set<String> badSectorFileNames,
      int openSegmentCount,
      int copiedSegmentCount) {}

  /**
   * What a checkpoint has changed in one log.
   *
   * @param hasSkippedBatches whether this checkpoint has left out batches that it could not read
   * @param lostSpillNumber that of {@link LogState} while the loss lasts, otherwise 0
   * @param hasExpiredProducers whether the event loop should expire producers too
   */
  record LogResult(
      PartitionId partitionId,
      List<Extent> extents,
      TombstoneState tombstones,
      SpillState spill,
      SnapshotState snapshot,
      UnreadableRanges unreadable,
      boolean hasSkippedBatches,
      int lostSpillNumber,
      boolean hasExpiredProducers) {}

  private record TailBatch(
      PartitionId partitionId, LogState log, int tailIndex, long position, int sizeBytes) {}

  private static final int WINDOW_BUFFER_COUNT = 16;

  private final Disk disk;
  private final int indexIntervalBytes;
  private final int maxExtentCount;
  private final long producerExpirationMillis;
  private final ByteBuffer readBuffer;
  private final ByteBuffer window;
  private final StoreState state;
  private final long minOverlapBytes;
  private final long spillThresholdBytes;
  private final long minFreeBytes;
  private final int maxFileNumber;
  private final ManifestWriter manifestWriter;
  private WalBuffer.@Nullable Snapshot walCache;
  private Map<Long, ByteBuffer> tailCopiesByPosition = Map.of();
  private SegmentSet segmentSet;
  private ProducerFileSet producerFiles;

  /** Whether a copy on disk may be newer than {@link #previous}. */
  private boolean isCommitting;

  /** Allocated only under heavy load, where the worker must not wait for each write. */
  private @Nullable ByteBuffer spareWindow;

  /** The last checkpoint, without its logs, which {@link #state} holds. */
  private Checkpoint previous;

  /**
   * Continues from {@code previous}, whose state, possibly advanced by replay, is {@code state}.
   *
   * @param maxFileNumber see {@link Recovery.Result}
   */
  CheckpointWriter(
      Disk disk,
      Settings settings,
      MemoryBudget budget,
      Checkpoint previous,
      StoreState state,
      int maxFileNumber) {
    this.disk = disk;
    this.indexIntervalBytes = settings.get(StorageSettings.INDEX_INTERVAL_BYTES);
    this.maxExtentCount = settings.get(StorageSettings.MAX_EXTENTS);
    this.producerExpirationMillis = settings.get(StorageSettings.PRODUCER_EXPIRATION).toMillis();
    this.readBuffer = ByteBuffer.allocateDirect(WalSector.getIoBufferBytes(settings));
    this.window = UncachedReader.allocateAlignedBuffer(WINDOW_BUFFER_COUNT * readBuffer.capacity());
    this.minOverlapBytes = 3L * settings.get(StorageSettings.CHECKPOINT_BYTES);
    this.spillThresholdBytes = ProducerLimits.derive(settings, budget).spillBytes();
    this.minFreeBytes = settings.get(StorageSettings.MIN_FREE_BYTES);
    this.producerFiles = new ProducerFileSet(previous.spilledProducers());
    this.previous = previous.withoutLogs();
    this.state = state;
    state.extentBudget = ExtentBudget.divideAmong(state.logs.values());
    this.maxFileNumber = maxFileNumber;
    this.manifestWriter = new ManifestWriter(disk, settings.get(StorageSettings.CHECKPOINT_BYTES));
    this.segmentSet = new SegmentSet(previous.segments(), getLastReservedNumber());
  }

  /** Returns the number after which those of the files of the next checkpoint start. */
  private int getLastReservedNumber() {
    return Math.max(previous.number(), maxFileNumber);
  }

  /**
   * Also lets checkpoints complete open segments. During recovery they are only read, because WAL
   * entries that damage has kept from being replayed may refer to their later bytes.
   */
  void attachWal(WalBuffer.Snapshot walCache) {
    this.walCache = walCache;
  }

  /** See {@link TailPatch#batchesByPosition}. */
  void setTailCopies(Map<Long, ByteBuffer> batchesByPosition) {
    tailCopiesByPosition = batchesByPosition;
  }

  StoreState getState() {
    return state;
  }

  SegmentSet getSegmentSet() {
    return segmentSet;
  }

  ProducerFileSet getProducerFiles() {
    return producerFiles;
  }

  /**
   * Replays the synced WAL up to {@code end} and writes the checkpoint there.
   *
   * @param knownFrames frames below {@code end} that are replayed from memory, in order
   * @param committedOffsets the ends of batches below {@code end} that were committed after it
   * @throws DamagedDataException if the WAL cannot be replayed
   */
  Result advanceTo(
      WalCursor end,
      List<SyncedFrame> knownFrames,
      Map<PartitionId, Long> committedOffsets,
      long nowMillis)
      throws IOException {
    List<WalFrame> frames = new ArrayList<>(previous.tailFrames());
    try (OpenFiles files = new OpenFiles(disk);
        EntryReplay replay = new EntryReplay(state, nowMillis)) {
      // Any early end is damage here, so no later file needs to prove it.
      WalScanner scanner = new WalScanner(List.of(), files, readBuffer, previous.walStart());
      for (SyncedFrame known : knownFrames) {
        scanner.replaySyncedFrames(replay, frames, known.position());
        Objects.requireNonNull(known.headers()).applyEntries(replay, known.position());
        frames.addAll(known.parts());
        scanner.skipFrame(known);
      }
      scanner.replaySyncedFrames(replay, frames, end.position());
    }
    committedOffsets.forEach(
        (partitionId, offset) ->
            Objects.requireNonNull(state.logs.get(partitionId))
                .applyEntry(WalEntry.Type.HIGH_WATERMARK, offset));
    return writeCheckpoint(frames, end, nowMillis);
  }

  /**
   * Returns to the files of the last checkpoint after {@code failure}, and deletes all later ones,
   * including the cleaner's. The state is then empty until {@link #replaceState}.
   *
   * @throws IOException {@code failure}, if it is unknown which checkpoint the disk holds
   */
  void discardOutput(IOException failure) throws IOException {
    if (isCommitting) {
      throw failure;
    }
    state.logs.clear();
    manifestWriter.abandonFile();
    List<String> names = new ArrayList<>(Checkpoint.listTemporaryNames());
    segmentSet.getSegments().forEach(segment -> names.add(segment.getFileName()));
    names.addAll(segmentSet.drainRemovedFileNames());
    names.addAll(ProducerFileSet.listFileNames(producerFiles.toStored().files()));
    names.addAll(producerFiles.drainRemovedFileNames());
    for (int number = segmentSet.allocateNumber(); number > getLastReservedNumber(); number--) {
      names.add(FileNames.getSegmentFileName(number));
      names.add(FileNames.getSegmentFileName(-number));
      names.add(FileNames.getFrameFileName(-number));
      names.add(FileNames.getSkippedDataFileName(number));
      names.addAll(FileNames.listManifestNames(number));
    }
    names.removeAll(previous.listDataFileNames());
    // The WAL still refers to them.
    names.removeIf(FileNames::isOpenSegmentName);
    for (String name : names) {
      disk.deleteFile(name);
    }
    segmentSet = new SegmentSet(previous.segments(), getLastReservedNumber());
    producerFiles = new ProducerFileSet(previous.spilledProducers());
  }

  /** Takes over {@code snapshot}, whose extents are those of the last checkpoint. */
  void replaceState(StoreState snapshot) {
    state.logs.putAll(snapshot.logs);
    state.hasUnacknowledgedLoss = snapshot.hasUnacknowledgedLoss;
    state.featureLevel = snapshot.featureLevel;
  }

  /**
   * Writes the current state, whose batches are in {@code frames}, as the checkpoint at {@code
   * walStart}.
   */
  Result writeCheckpoint(List<WalFrame> frames, WalCursor walStart, long nowMillis)
      throws IOException {
    return writeCheckpoint(frames, walStart, nowMillis, null);
  }

  /** Also records {@code skippedSuffix}, which damage has kept from being replayed. */
  Result writeCheckpoint(
      List<WalFrame> frames,
      WalCursor walStart,
      long nowMillis,
      SkippedData.@Nullable WalSuffix skippedSuffix)
      throws IOException {
    SortedMap<PartitionId, LogState> logs = new TreeMap<>(state.logs);
    // A producer file holds parts of all logs.
    long cutoffMillis =
        logs.values().stream()
                .mapToLong(log -> log.getExpiryTimeMillis(nowMillis))
                .min()
                .orElse(nowMillis)
            - producerExpirationMillis;
    Set<PartitionId> partitionsWithExpiry = new HashSet<>();
    logs.forEach(
        (partitionId, log) -> {
          if (log.producers.removeIdleProducers(cutoffMillis, log.highWatermark, LongSet.of())) {
            partitionsWithExpiry.add(partitionId);
          }
        });
    spillProducersIfLarge(logs);
    producerFiles.expireFiles(cutoffMillis);
    logs.values().forEach(CheckpointWriter::dropDeletedExtents);
    state.extentBudget = ExtentBudget.divideAmong(logs.values());
    SortedMap<Integer, List<Map.Entry<PartitionId, LogState>>> logsByClass = classifyLogs(logs);
    int fileCount = Math.max(1, logsByClass.size());
    int fileNumber = segmentSet.allocateNumbers(fileCount);

    // Numbering continues from the checkpoint's number after a restart, so it must be the highest.
    int number = fileNumber + fileCount - 1;
    long storedBytes = 0;
    long writtenBytes = frames.stream().mapToLong(WalFrame::getDiskBytes).sum();
    List<WalFrame> tailFrames;
    Set<String> badSectorFileNames = new TreeSet<>();
    List<SkippedData.Batch> skippedBatches = new ArrayList<>();
    Set<PartitionId> partitionsWithSkippedBatches = new HashSet<>();
    Set<String> copiedSegmentNames = WalFrame.listSegmentNames(frames);
    int openSegmentCount = copiedSegmentNames.size();
    var openSegments = new OpenSegmentUsage(walCache == null ? List.of() : frames);
    try (OpenFiles files = new OpenFiles(disk)) {
      FrameReader reader = new FrameReader(files, readBuffer, walCache);
      if (writtenBytes > window.capacity()) {
        reader.expectSeveralPasses();
      }
      BatchMover.DamageHandler damageHandler =
          (partitionId, log, tailIndex, cause) -> {
            log.markUnreadable(partitionId, log.tail.getEndOffset(tailIndex) - 1, cause);
            partitionsWithSkippedBatches.add(partitionId);
            WalFrame frame = WalFrame.findFrame(frames, log.tail.getPosition(tailIndex));
            if (frame != null) {
              skippedBatches.add(SkippedData.Batch.fromTail(partitionId, log, tailIndex, frame));
            }
          };
      for (var entry : logsByClass.entrySet()) {
        Segment segment =
            writeSegment(
                    fileNumber++, entry.getValue(), openSegments, frames, reader, damageHandler)
                .withRange(entry.getKey(), number, number);
        copiedSegmentNames.remove(segment.getFileName());
        segmentSet.addSegment(segment);
        storedBytes += segment.indexFileOffset();
        writtenBytes += segment.getFileBytes();
        entry.getValue().forEach(logEntry -> addExtent(logEntry.getValue(), segment));
      }
      logs.values()
          .forEach(log -> log.extents = Extent.limitExtents(log.extents, getExtentLimit(log)));
      tailFrames = writeTailFile(number, logs, frames, reader, damageHandler);
      badSectorFileNames.addAll(files.getBadSectorFileNames());
    }
    if (skippedSuffix != null) {
      skippedSuffix
          .generations()
          .forEach(generation -> badSectorFileNames.add(FileNames.getFrameFileName(generation)));
      if (!skippedSuffix.generations().isEmpty()) {
        badSectorFileNames.addAll(previous.listUnlistedOpenSegments(disk));
      }
    }
    if (!badSectorFileNames.isEmpty() || skippedSuffix != null) {
      new SkippedData(
              List.copyOf(badSectorFileNames),
              SkippedProducers.addProducers(
                  disk, state, producerFiles.toStored().files(), skippedBatches),
              skippedSuffix,
              skippedSuffix != null)
          .writeFile(disk, number, state.featureLevel);
    }
    disk.syncDirectory();

    List<LogResult> logResults = new ArrayList<>(logs.size());
    logs.forEach(
        (partitionId, log) ->
            logResults.add(
                new LogResult(
                    partitionId,
                    log.extents,
                    log.tombstones,
                    log.spill,
                    log.snapshot,
                    log.unreadable,
                    partitionsWithSkippedBatches.contains(partitionId),
                    log.hasLostProducers() ? log.lostSpillNumber : 0,
                    partitionsWithExpiry.contains(partitionId))));
    segmentSet.removeUncoveredSegments(state.logs.values());
    List<Segment> segments = List.copyOf(segmentSet.getSegments());
    ManifestFile manifestFile =
        manifestWriter.writeManifest(
            Manifest.captureState(segments, logs), number, state.featureLevel);
    Checkpoint checkpoint =
        new Checkpoint(
            number,
            state.featureLevel,
            nowMillis,
            walStart,
            state.hasUnacknowledgedLoss,
            segments,
            producerFiles.toStored(),
            tailFrames,
            viewStoredLogs(logs, state.featureLevel),
            manifestFile);
    int checkpointFileBytes =
        checkpoint.writeTemporaryCopies(disk) + manifestWriter.getLastEditBytes();
    isCommitting = true;
    Checkpoint.commitTemporaryCopies(disk);
    isCommitting = false;
    writtenBytes += (long) Checkpoint.FILE_NAMES.size() * checkpointFileBytes;

    Result result =
        new Result(
            checkpoint.withoutLogs(),
            checkpointFileBytes,
            checkpoint.segments().stream().mapToLong(Segment::getFileBytes).sum(),
            new CheckpointCost(storedBytes, writtenBytes, nowMillis - previous.runningMillis()),
            logResults,
            cutoffMillis,
            drainObsoleteFileNames(copiedSegmentNames, manifestFile),
            IntStream.range(previous.walStart().generation(), walStart.generation())
                .boxed()
                .toList(),
            badSectorFileNames,
            openSegmentCount,
            copiedSegmentNames.size());
    previous = result.checkpoint();
    return result;
  }

  /**
   * Returns a view that converts each log as it is encoded. Copies of all logs would survive the
   * collections during the encoding, and lengthen their pauses.
   */
  private static List<LogState.Stored> viewStoredLogs(
      SortedMap<PartitionId, LogState> logs, int featureLevel) {
    List<Map.Entry<PartitionId, LogState>> entries = List.copyOf(logs.entrySet());
    return new AbstractList<>() {
      @Override
      public LogState.Stored get(int index) {
        return entries.get(index).getValue().toStored(entries.get(index).getKey(), featureLevel);
      }

      @Override
      public int size() {
        return entries.size();
      }
    };
  }

  /**
   * Moves all committed producer state to a file, once it would make each checkpoint large. Later
   * checkpoints then hold only what has changed since.
   */
  private void spillProducersIfLarge(SortedMap<PartitionId, LogState> logs) throws IOException {
    if (logs.values().stream().mapToLong(log -> log.producers.getMemoryBytes()).sum()
        >= spillThresholdBytes) {
      int number = segmentSet.allocateNumbers(2);
      try (ProducerFileWriter writer = new ProducerFileWriter(disk, number, window)) {
        producerFiles.spillProducers(logs, number, writer);
      }
    }
  }

  private List<String> drainObsoleteFileNames(
      Set<String> copiedSegmentNames, @Nullable ManifestFile manifestFile) {
    List<String> names = new ArrayList<>(segmentSet.drainRemovedFileNames());
    names.addAll(copiedSegmentNames);
    names.addAll(producerFiles.drainRemovedFileNames());
    ManifestFile previousFile = previous.manifestFile();
    if (previousFile != null
        && (manifestFile == null || manifestFile.number() != previousFile.number())) {
      names.addAll(previousFile.listNames());
    }
    if (!previous.tailFrames().isEmpty()) {
      names.add(FileNames.getFrameFileName(-previous.number()));
    }
    return names;
  }

  private static int countCommittedBatches(LogState log) {
    return log.tail.findBatch(log.highWatermark);
  }

  private static long sumCommittedBytes(LogState log) {
    return log.tail.sumSizeBytes(0, countCommittedBatches(log));
  }

  /** Returns the logs with committed batches by the class of the segment that receives them. */
  private SortedMap<Integer, List<Map.Entry<PartitionId, LogState>>> classifyLogs(
      SortedMap<PartitionId, LogState> logs) {
    RetentionSource source =
        state.featureLevel >= FeatureLevels.SEGMENT_CLASSES
            ? state.retentionSource
            : RetentionSource.UNKNOWN;
    SortedMap<Integer, List<Map.Entry<PartitionId, LogState>>> logsByClass = new TreeMap<>();
    for (Map.Entry<PartitionId, LogState> entry : logs.entrySet()) {
      LogState log = entry.getValue();
      if (countCommittedBatches(log) > 0) {
        int segmentClass =
            SegmentClasses.selectClass(
                log,
                source.findRetention(entry.getKey().topicId()),
                sumCommittedBytes(log),
                getExtentLimit(log));
        logsByClass.computeIfAbsent(segmentClass, _ -> new ArrayList<>()).add(entry);
      }
    }
    return logsByClass;
  }

  private Segment writeSegment(
      int fileNumber,
      List<Map.Entry<PartitionId, LogState>> logs,
      OpenSegmentUsage openSegments,
      List<WalFrame> frames,
      FrameReader reader,
      BatchMover.DamageHandler damageHandler)
      throws IOException {
    OpenSegmentUsage.Candidate open =
        openSegments.selectSegment(logs.stream().map(Map.Entry::getValue).toList());
    try (SegmentWriter writer =
        open == null
            ? new SegmentWriter(disk, fileNumber, indexIntervalBytes, window)
            : new SegmentWriter(
                disk, open.fileNumber(), indexIntervalBytes, window, open.endFileOffset())) {
      writer.limitDiskUsage(minFreeBytes);
      if (frames.stream().mapToLong(WalFrame::getDiskBytes).sum() >= minOverlapBytes) {
        if (spareWindow == null) {
          spareWindow = UncachedReader.allocateAlignedBuffer(window.capacity());
        }
        writer.setSpareWindow(spareWindow);
      }
      BatchMover mover = new BatchMover(frames, reader, writer, damageHandler);
      for (boolean isSparse : List.of(true, false)) {
        for (Map.Entry<PartitionId, LogState> entry : logs) {
          LogState log = entry.getValue();
          if (SegmentWriter.isSparse(sumCommittedBytes(log)) == isSparse) {
            mover.addBatches(entry.getKey(), log, countCommittedBatches(log));
          }
        }
      }
      mover.flushWindow();
      return writer.finishSegment();
    }
  }

  private static void dropDeletedExtents(LogState log) {
    if (!log.extents.isEmpty() && log.extents.getFirst().endOffset() <= log.startOffset) {
      log.extents =
          log.extents.stream().filter(extent -> extent.endOffset() > log.startOffset).toList();
    }
  }

  /** Replaces the committed part of the tail, which {@code segment} holds, with an extent. */
  private static void addExtent(LogState log, Segment segment) {
    TailIndex tail = log.tail;
    int committedCount = countCommittedBatches(log);
    Extent extent =
        new Extent(
            tail.getStartOffset(),
            tail.getEndOffset(committedCount - 1),
            segment.firstCheckpoint(),
            segment.lastCheckpoint(),
            tail.sumSizeBytes(0, committedCount),
            IntStream.range(0, committedCount).mapToLong(tail::getMaxTimestamp).max().orElseThrow(),
            segment.segmentClass());
    log.extents = Extent.appendExtent(log.extents, extent);
    tail.removeFirst(committedCount);
  }

  private int getExtentLimit(LogState log) {
    return Math.min(maxExtentCount, state.extentBudget.getLimit(log));
  }

  /**
   * Copies the uncommitted batches, so that a partition that cannot commit does not pin the WAL.
   */
  private List<WalFrame> writeTailFile(
      int number,
      SortedMap<PartitionId, LogState> logs,
      List<WalFrame> frames,
      FrameReader reader,
      BatchMover.DamageHandler damageHandler)
      throws IOException {
    List<TailBatch> batches = new ArrayList<>();
    logs.forEach(
        (partitionId, log) -> {
          for (int index = 0; index < log.tail.getBatchCount(); index++) {
            batches.add(
                new TailBatch(
                    partitionId,
                    log,
                    index,
                    log.tail.getPosition(index),
                    log.tail.getSizeBytes(index)));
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
        ByteBuffer copy = tailCopiesByPosition.get(batch.position());
        if (copy != null) {
          tailFrames.add(writer.addFrame(batch.position(), List.of(copy)));
          continue;
        }
        try {
          List<ByteBuffer> pieces =
              reader.readPieces(
                  WalFrame.findFrame(frames, batch.position()),
                  batch.position(),
                  batch.position() + batch.sizeBytes(),
                  window.slice(halfBytes, halfBytes));
          tailFrames.add(writer.addFrame(batch.position(), pieces));
        } catch (DamagedDataException e) {
          damageHandler.skipBatch(batch.partitionId(), batch.log(), batch.tailIndex(), e);
        }
      }
      writer.syncFile();
    }
    return tailFrames;
  }
}
