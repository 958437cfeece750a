package io.quorumlog.storage.engine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.cleaner.RangePatch;
import io.quorumlog.storage.cleaner.SegmentCleaner;
import io.quorumlog.storage.engine.SkippedData.Batch;
import io.quorumlog.storage.engine.SkippedData.LogPosition;
import io.quorumlog.storage.engine.SkippedData.WalSuffix;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.file.OpenFiles;
import io.quorumlog.storage.segment.CopiedSlice;
import io.quorumlog.storage.segment.SegmentReader;
import io.quorumlog.storage.state.EntryReplay;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.StoreState;
import io.quorumlog.storage.state.UnreadableRanges;
import io.quorumlog.storage.state.WalEntry;
import io.quorumlog.storage.wal.FrameReader;
import io.quorumlog.storage.wal.FrameWriter;
import io.quorumlog.storage.wal.WalCursor;
import io.quorumlog.storage.wal.WalFrame;
import io.quorumlog.storage.wal.WalScanner;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads {@link SkippedData} again at start-up, and writes one checkpoint with all of it that has
 * become readable. A crash before that checkpoint changes no log. Blocks.
 */
final class SkippedDataRestore {
  private static final Logger LOG = LoggerFactory.getLogger(SkippedDataRestore.class);
  private static final int MAX_PATCH_BYTES = 4 << 20;
  private static final int PAGE_CACHE_BYTES = 1 << 20;

  private final NodeRuntime runtime;
  private final Recovery.Result recovered;
  private final Disk disk;
  private final StoreState state;
  private final ByteBuffer buffer;
  private final OpenFiles files;
  private final SegmentReader segmentReader;
  private final CheckpointWriter writer;
  private final SegmentCleaner cleaner;
  private final List<WalFrame> frames;

  /** Later entries have reused the WAL positions of a suffix, so its frames get new ones. */
  private long endPosition;

  private boolean hasChanges;
  private boolean hasNewMarks;

  SkippedDataRestore(
      NodeRuntime runtime, Settings settings, Recovery.Result recovered, ByteBuffer buffer) {
    this.runtime = runtime;
    this.recovered = recovered;
    this.disk = recovered.disk();
    this.state = recovered.state();
    this.buffer = buffer;
    this.files = OpenFiles.createWithRetainedFiles(disk);
    this.segmentReader = new SegmentReader(OpenFiles.createUncached(disk), PAGE_CACHE_BYTES);
    this.writer =
        new CheckpointWriter(
            disk,
            settings,
            runtime.getMemoryBudget(),
            recovered.checkpoint(),
            state,
            recovered.maxFileNumber());
    this.cleaner =
        new SegmentCleaner(
            runtime, disk, settings, state, writer.getSegmentSet(), writer.getProducerFiles());
    this.frames = new ArrayList<>(recovered.frames());
    this.endPosition = recovered.end().position();
  }

  /** Returns whether the recovered state is outdated, so that the store must be loaded again. */
  boolean restoreData(NavigableMap<Integer, SkippedData> dataByNumber) throws IOException {
    try (files;
        segmentReader) {
      Map<Integer, SkippedData> remainders = applyReadableData(dataByNumber);
      if (hasChanges || hasNewMarks) {
        frames.sort(Comparator.comparingLong(WalFrame::position));
        writer.writeCheckpoint(
            frames,
            Recovery.startNewWal(disk, new WalCursor(recovered.end().generation(), 0, endPosition)),
            recovered.checkpoint().runningMillis());
      }
      if (hasChanges) {
        LOG.info(
            "Restored records from the files in {} that were kept because of bad sectors",
            disk.getPath());
        runtime.countEvent("storage.skipped_data_restored");
      }
      storeRemainders(dataByNumber, remainders);
    } catch (IOException e) {
      LOG.warn(
          "Cannot restore the skipped records in {} until the next start: {}",
          disk.getPath(),
          e.toString());
      writer.discardOutput(e);
      return true;
    }
    return hasChanges || hasNewMarks;
  }

  private void storeRemainders(
      Map<Integer, SkippedData> dataByNumber, Map<Integer, SkippedData> remainders)
      throws IOException {
    List<String> fileNames = disk.listFiles();
    boolean mayHaveEarlierSuffix = false;
    for (int number : FileNames.listSkippedDataNumbers(disk)) {
      SkippedData remainder = remainders.get(number);
      if (remainder == null) {
        mayHaveEarlierSuffix = true;
        continue;
      }
      if (remainder.isEmpty()
          && Collections.disjoint(remainder.fileNames(), fileNames)
          && !(remainder.hasWalLoss() && mayHaveEarlierSuffix)) {
        disk.deleteFile(FileNames.getSkippedDataFileName(number));
        // An earlier suffix must not outlive the record of a later loss.
        disk.syncDirectory();
      } else if (!remainder.equals(dataByNumber.get(number))) {
        remainder.writeFile(disk, number, state.featureLevel);
      }
      mayHaveEarlierSuffix |= remainder.walSuffix() != null;
    }
  }

  /** Returns the data that is still needed and cannot be restored yet. */
  private Map<Integer, SkippedData> applyReadableData(
      NavigableMap<Integer, SkippedData> dataByNumber) throws IOException {
    Map<Integer, SkippedData> remainders = new TreeMap<>();
    // No checkpoint lists this tail file, so loading the store deletes it.
    int generation = -writer.getSegmentSet().allocateNumber();
    try (DiskFile file = disk.openFile(FileNames.getFrameFileName(generation))) {
      var output =
          new FrameWriter(disk, ByteBuffer.allocate(buffer.capacity()), file, generation, 0);
      // A later suffix may have replaced an earlier one's history, so it must be applied first.
      boolean isBlocked = false;
      boolean hasLaterLoss = false;
      for (int number : FileNames.listSkippedDataNumbers(disk).reversed()) {
        SkippedData data = dataByNumber.get(number);
        if (data == null) {
          isBlocked = true;
          continue;
        }
        List<Batch> batches = restoreBatches(data.batches(), number, output);
        WalSuffix suffix = data.walSuffix();
        if (suffix == null || !isSuffixNeeded(suffix)) {
          suffix = null;
        } else if (isBlocked) {
          LOG.warn(
              "The skipped WAL entries after position={} are not restored, because later entries that may have replaced them are unreadable",
              suffix.start().position());
        } else if (restoreSuffix(suffix, hasLaterLoss, output)) {
          suffix = null;
        }
        remainders.put(
            number, new SkippedData(data.fileNames(), batches, suffix, data.hasWalLoss()));
        isBlocked |= suffix != null;
        hasLaterLoss |= data.hasWalLoss();
      }
      output.syncFile();
    }
    if (!hasChanges) {
      disk.deleteFile(FileNames.getFrameFileName(generation));
    }
    return remainders;
  }

  /** Returns the {@code batches} that are still needed and unreadable. */
  private List<Batch> restoreBatches(List<Batch> batches, int checkpointNumber, FrameWriter output)
      throws IOException {
    FrameReader reader = new FrameReader(files, buffer);
    List<Batch> unreadableBatches = new ArrayList<>();
    List<Batch> run = new ArrayList<>();
    ByteBuf runBytes = Unpooled.buffer();
    for (Batch batch : batches) {
      LogState log = state.logs.get(batch.partitionId());
      if (log == null || !isBatchMissing(batch, log)) {
        continue;
      }
      ByteBuf bytes;
      try {
        bytes = reader.readBatch(batch.frame(), batch.position(), batch.sizeBytes());
      } catch (DamagedDataException e) {
        UnreadableRanges previousRanges = log.unreadable;
        log.markUnreadable(batch.partitionId(), batch.endOffset() - 1, e);
        hasNewMarks |= !log.unreadable.equals(previousRanges);
        unreadableBatches.add(batch);
        continue;
      }
      if (batch.endOffset() > log.getCheckpointedOffset()) {
        // The checkpoint reads this frame unless the log has been truncated below the batch.
        frames.add(output.addFrame(batch.position(), List.of(bytes.nioBuffer())));
        hasChanges = true;
        continue;
      }
      if (!run.isEmpty()
          && (!run.getLast().partitionId().equals(batch.partitionId())
              || run.getLast().endOffset() != batch.fromOffset()
              || runBytes.writerIndex() >= MAX_PATCH_BYTES)) {
        patchLog(run.getFirst(), runBytes, checkpointNumber);
        run.clear();
        runBytes.clear();
      }
      run.add(batch);
      runBytes.writeBytes(bytes);
    }
    if (!run.isEmpty()) {
      patchLog(run.getFirst(), runBytes, checkpointNumber);
    }
    if (!unreadableBatches.isEmpty()) {
      LOG.warn(
          "{} skipped batches in {} are still unreadable",
          unreadableBatches.size(),
          disk.getPath());
    }
    return unreadableBatches;
  }

  /**
   * Reads the log at {@code batch}, because its mark may be that of other damage, or may have been
   * cleared by a verification that read the WAL. {@link Recovery} has checked the tail.
   */
  private boolean isBatchMissing(Batch batch, LogState log) throws IOException {
    if (batch.endOffset() <= log.startOffset) {
      return false;
    }
    if (batch.endOffset() > log.getCheckpointedOffset()) {
      return log.hasUnreadableRange();
    }
    try {
      segmentReader.readBatches(
          batch.partitionId(),
          log.extents,
          writer.getSegmentSet().getSegments(),
          new CopiedSlice(batch.endOffset() - 1),
          batch.endOffset(),
          1);
      return false;
    } catch (DamagedDataException _) {
      return true;
    }
  }

  /** Replaces the placeholders of the consecutive {@code batches} that start with {@code first}. */
  private void patchLog(Batch first, ByteBuf batches, int checkpointNumber) throws IOException {
    LogState log = Objects.requireNonNull(state.logs.get(first.partitionId()));
    long fromOffset = Math.max(first.fromOffset(), log.startOffset);
    ByteBuf matching = RangePatch.selectMatchingBatches(log, fromOffset, batches);
    var patch =
        new RangePatch(first.partitionId(), fromOffset, matching, first.tombstoneHorizon(), 0);
    if (matching.isReadable() && cleaner.applyPatch(patch)) {
      hasChanges = true;
      if (log.lostSpillNumber > 0
          && !log.spill.isEmpty()
          && log.spill.firstFileNumber() > checkpointNumber) {
        // A rebuild of the producers after checkpointNumber has skipped the placeholders.
        log.applyEntry(WalEntry.Type.LOST_PRODUCERS, log.spill.firstFileNumber());
      }
    } else {
      LOG.warn(
          "The skipped batches of partition {} at fromOffset={} are not restored, because the log has replaced them or removed later tombstones",
          first.partitionId(),
          fromOffset);
    }
  }

  private boolean isSuffixNeeded(WalSuffix suffix) {
    return state.hasUnacknowledgedLoss
        || state.logs.keySet().stream().anyMatch(selectUnchangedLogs(suffix));
  }

  /** Returns false if {@code suffix} is still unreadable. */
  private boolean restoreSuffix(WalSuffix suffix, boolean hasLaterLoss, FrameWriter output)
      throws IOException {
    if (suffix.generations().isEmpty()) {
      return false;
    }
    long nowMillis = recovered.checkpoint().runningMillis();
    List<WalFrame> suffixFrames = new ArrayList<>();
    FrameReader reader = new FrameReader(files, buffer);
    try (var replay = new EntryReplay(state, nowMillis, _ -> false)) {
      new WalScanner(suffix.generations(), files, buffer, suffix.start())
          .replayFrames(replay, suffixFrames, Long.MAX_VALUE);
      for (WalFrame frame : suffixFrames) {
        if (frame.isReference()) {
          reader.checkReference(frame);
        }
      }
    } catch (DamagedDataException e) {
      LOG.warn(
          "The skipped WAL entries after position={} are still unreadable: {}",
          suffix.start().position(),
          e.getMessage());
      return false;
    }
    hasChanges = true;
    Predicate<PartitionId> isUnchanged = selectUnchangedLogs(suffix);
    // Once replicas have run, an empty log may also be a later history that a reset has discarded.
    Set<PartitionId> possiblyResetIds =
        findPartitionIds(
            log ->
                !state.hasUnacknowledgedLoss
                    && log.startOffset == log.endOffset
                    && log.caughtUpEpoch == ReadableLog.NO_EPOCH);
    Map<PartitionId, UnreadableRanges> rangesById = new HashMap<>();
    state.logs.forEach((id, log) -> rangesById.put(id, log.unreadable));
    setLostTails(
        isUnchanged.and(Predicate.not(Set.copyOf(suffix.incompletePartitionIds())::contains)),
        false);
    ByteBuffer firstPiece = ByteBuffer.allocate(buffer.capacity());
    long shiftBytes = endPosition - suffix.start().position();
    if (!suffixFrames.isEmpty()) {
      var scanner = new WalScanner(suffix.generations(), files, buffer, suffix.start());
      scanner.shiftPositions(shiftBytes);
      try (var replay = new EntryReplay(state, nowMillis, isUnchanged)) {
        scanner.replaySyncedFrames(
            replay, new ArrayList<>(), suffixFrames.getLast().getEndPosition());
      }
    }
    for (WalFrame frame : suffixFrames) {
      List<ByteBuffer> pieces =
          reader.readPieces(frame, frame.position(), frame.getEndPosition(), firstPiece.clear());
      frames.add(output.addFrame(frame.position() + shiftBytes, pieces));
      endPosition = frame.getEndPosition() + shiftBytes;
    }
    boolean hasOtherLoss = suffix.hasOtherLoss() || hasLaterLoss;
    setLostTails(isUnchanged.and(id -> hasOtherLoss || possiblyResetIds.contains(id)), true);
    // A repair among the entries proves nothing about damage that was found after them.
    state.logs.forEach(
        (id, log) ->
            log.unreadable =
                log.unreadable.addAll(rangesById.getOrDefault(id, UnreadableRanges.NONE)));
    return true;
  }

  private Set<PartitionId> findPartitionIds(Predicate<LogState> filter) {
    return state.logs.entrySet().stream()
        .filter(entry -> filter.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /**
   * Selects the logs that are as they were at the start of {@code suffix}, including absent ones. A
   * log that has led or caught up since then has lost its mark, and may have reused the offsets.
   */
  private Predicate<PartitionId> selectUnchangedLogs(WalSuffix suffix) {
    Map<PartitionId, Boolean> results = new HashMap<>();
    results.put(WalEntry.NO_PARTITION, false);
    suffix.logs().forEach(position -> results.put(position.partitionId(), isLogAt(position)));
    for (PartitionId partitionId : state.logs.keySet()) {
      results.computeIfAbsent(
          partitionId, _ -> isLogAt(LogPosition.fromLog(partitionId, new LogState())));
    }
    return partitionId -> results.getOrDefault(partitionId, state.hasUnacknowledgedLoss);
  }

  private boolean isLogAt(LogPosition position) {
    LogState log = state.logs.get(position.partitionId());
    return log != null
        && log.hasLostTail
        && LogPosition.fromLog(position.partitionId(), log).equals(position);
  }

  private void setLostTails(Predicate<PartitionId> filter, boolean hasLostTail) {
    state.logs.forEach(
        (partitionId, log) -> {
          if (filter.test(partitionId)) {
            log.hasLostTail = hasLostTail;
          }
        });
  }
}
