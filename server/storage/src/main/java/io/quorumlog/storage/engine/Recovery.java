package io.quorumlog.storage.engine;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.file.DamagedInodes;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.file.OpenFiles;
import io.quorumlog.storage.file.UnreadableFiles;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.state.Extent;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.StoreState;
import io.quorumlog.storage.state.UnreadableRanges;
import io.quorumlog.storage.state.WalEntry;
import io.quorumlog.storage.wal.FrameReader;
import io.quorumlog.storage.wal.OpenSegments;
import io.quorumlog.storage.wal.WalCursor;
import io.quorumlog.storage.wal.WalFileWriter;
import io.quorumlog.storage.wal.WalFrame;
import io.quorumlog.storage.wal.WalScanner;
import io.quorumlog.storage.wal.WalSector;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the last checkpoint, replays the WAL after it, and makes the result and any damage durable.
 * Blocks.
 */
final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  /** Start-up opens only this many of the newest segments. A read finds an older truncated one. */
  private static final int MAX_SIZE_CHECK_COUNT = 4096;

  /**
   * The recovered store.
   *
   * @param frames the checkpoint's tail frames and the replayed ones
   * @param recoveredPosition see {@link io.quorumlog.storage.LogStore#getRecoveredPosition}
   * @param badSectorFileNames the files in use that must be retained once they are obsolete
   * @param maxFileNumber new files get higher numbers, because an undeletable file may have this
   *     one
   */
  record Result(
      Disk disk,
      Checkpoint checkpoint,
      StoreState state,
      List<WalFrame> frames,
      WalCursor end,
      WalFileWriter fileWriter,
      OpenSegments openSegments,
      long recoveredPosition,
      Set<String> badSectorFileNames,
      int maxFileNumber,
      boolean hasSkippedWalEntries) {}

  private final NodeRuntime runtime;
  private final Disk disk;
  private final Settings settings;
  private final ByteBuffer buffer;

  Recovery(NodeRuntime runtime, Disk disk, Settings settings) {
    this.runtime = runtime;
    this.disk = disk;
    this.settings = settings;
    this.buffer = ByteBuffer.allocateDirect(WalSector.getIoBufferBytes(settings));
  }

  Result recoverStore() throws IOException {
    Result result = loadStore(Long.MAX_VALUE);
    NavigableMap<Integer, SkippedData> skippedData = SkippedData.readFiles(disk);
    if (skippedData.isEmpty()
        || !new SkippedDataRestore(runtime, settings, result, buffer).restoreData(skippedData)) {
      return result;
    }
    result.fileWriter().close();
    return loadStore(result.recoveredPosition());
  }

  private Result loadStore(long maxRecoveredPosition) throws IOException {
    // A process that crashed may have left renames that this one can see but a power loss would
    // undo.
    disk.syncDirectory();
    Checkpoint checkpoint = Checkpoint.loadAndRepair(disk);
    if (checkpoint == null) {
      checkpoint = createFirstCheckpoint();
    }
    SkippedData.deleteFilesAfter(disk, checkpoint.number());
    long nowMillis = checkpoint.runningMillis();
    StoreState state = checkpoint.createState();
    List<WalFrame> frames = new ArrayList<>(checkpoint.tailFrames());
    WalCursor end;
    // A copy that cannot be opened may be the newer one, so it must be superseded before any file
    // is
    // deleted.
    boolean hasNewDamage = Checkpoint.hasDamagedInode(disk);
    Set<String> retainedNames = new TreeSet<>();
    SkippedData.WalSuffix skippedSuffix = null;
    try (OpenFiles files = new OpenFiles(disk)) {
      List<Integer> generations = FileNames.listWalGenerations(disk);
      WalScanner scanner = new WalScanner(generations, files, buffer, checkpoint.walStart());
      try {
        scanner.replayFrames(state, frames, Long.MAX_VALUE, nowMillis);
      } catch (DamagedDataException e) {
        LOG.error(
            "Synced WAL entries after position={} are lost, so all {} logs must catch up: {}",
            scanner.getCursor().position(),
            state.logs.size(),
            e.getMessage());
        runtime.countEvent("storage.wal_damage_found");
        WalCursor start = scanner.getCursor();
        if (!files.getBadSectorFileNames().isEmpty()) {
          skippedSuffix =
              SkippedData.WalSuffix.fromState(
                  start,
                  generations.stream()
                      .filter(generation -> generation >= start.generation())
                      .toList(),
                  state);
        } else if (!FileNames.listSkippedDataNumbers(disk).isEmpty()) {
          // The lost entries may have replaced an earlier suffix, which this one blocks.
          skippedSuffix = SkippedData.WalSuffix.fromState(start, List.of(), state);
        }
        state.hasUnacknowledgedLoss = true;
        state.logs.values().forEach(log -> log.applyEntry(WalEntry.Type.LOST_TAIL, 0));
        hasNewDamage = true;
      }
      scanner.syncReplayedFrames();
      end = scanner.getCursor();
      hasNewDamage |= markUnreadableLogs(checkpoint, state, frames, files);
    }
    if (hasNewDamage) {
      end = startNewWal(disk, end);
      retainedNames.addAll(
          new CheckpointWriter(
                  disk,
                  settings,
                  runtime.getMemoryBudget(),
                  checkpoint,
                  state,
                  FileNames.findMaxFileNumber(disk))
              .writeCheckpoint(frames, end, nowMillis, skippedSuffix)
              .badSectorFileNames());
      checkpoint = Checkpoint.loadAndRepair(disk);
      if (checkpoint == null) {
        throw new IOException("cannot read the checkpoint just written to " + disk.getPath());
      }
      frames = checkpoint.tailFrames();
    }
    retainedNames.addAll(listFilesWithSkippedData(checkpoint));
    Set<String> liveNames = checkpoint.listDataFileNames();
    liveNames.addAll(WalFrame.listSegmentNames(frames));
    int firstOpenNumber =
        FileNames.findFreeOpenSegmentNumber(
            Stream.of(disk.listFiles(), liveNames, retainedNames).flatMap(Collection::stream));
    Set<String> badSectorFileNames = retainObsoleteFiles(retainedNames, checkpoint, liveNames);
    WalFileWriter fileWriter = new WalFileWriter(disk, settings, end, buffer);
    // Retained files with damaged inodes still have their names.
    liveNames.addAll(retainedNames);
    deleteObsoleteFiles(checkpoint, liveNames, fileWriter, hasNewDamage);
    return new Result(
        disk,
        checkpoint,
        state,
        frames,
        end,
        fileWriter,
        new OpenSegments(disk, settings, firstOpenNumber),
        Math.min(maxRecoveredPosition, end.position()),
        badSectorFileNames,
        FileNames.findMaxFileNumber(disk),
        SkippedData.readFiles(disk).values().stream().anyMatch(SkippedData::hasRestorableSuffix));
  }

  /** An unreadable {@link SkippedData} file may name any file that a checkpoint has read. */
  private Set<String> listFilesWithSkippedData(Checkpoint checkpoint) throws IOException {
    Set<String> names = new TreeSet<>();
    Map<Integer, SkippedData> dataByNumber = SkippedData.readFiles(disk);
    dataByNumber.values().forEach(data -> names.addAll(data.fileNames()));
    if (!dataByNumber.keySet().containsAll(FileNames.listSkippedDataNumbers(disk))) {
      FileNames.listWalGenerations(disk).stream()
          .filter(generation -> generation <= checkpoint.walStart().generation())
          .map(FileNames::getFrameFileName)
          .forEach(names::add);
      String liveName = FileNames.getFrameFileName(-checkpoint.number());
      disk.listFiles().stream()
          .filter(name -> name.startsWith(FileNames.TAIL_PREFIX) && name.compareTo(liveName) < 0)
          .forEach(names::add);
      names.addAll(checkpoint.listUnlistedOpenSegments(disk));
    }
    return names;
  }

  /** Renames the obsolete files among {@code names}, and returns those that are still in use. */
  private Set<String> retainObsoleteFiles(
      Set<String> names, Checkpoint checkpoint, Set<String> liveDataNames) throws IOException {
    // A checkpoint reads no WAL file after that of its walStart, and replaces the tail file.
    String liveName = FileNames.getFrameFileName(checkpoint.walStart().generation());
    Set<String> liveNames = new TreeSet<>();
    List<String> existingNames = disk.listFiles();
    for (String name : names) {
      if (name.equals(liveName)
          || (FileNames.isOpenSegmentName(name) && liveDataNames.contains(name))) {
        liveNames.add(name);
      } else if (existingNames.contains(name)) {
        UnreadableFiles.retainFile(disk, name);
      }
    }
    return liveNames;
  }

  private Checkpoint createFirstCheckpoint() throws IOException {
    boolean hasLostData = false;
    for (String name : disk.listFiles()) {
      hasLostData |=
          name.startsWith(FileNames.WAL_PREFIX)
              ? getFileBytes(name) > WalSector.PAGE_BYTES
              : name.startsWith(FileNames.SEGMENT_PREFIX) || Checkpoint.FILE_NAMES.contains(name);
    }
    if (hasLostData) {
      LOG.error(
          "No checkpoint in {} is readable, so all logs restart empty and must catch up",
          disk.getPath());
      runtime.countEvent("storage.checkpoint_lost");
    }
    Checkpoint checkpoint =
        Checkpoint.createEmpty(startNewWal(disk, new WalCursor(0, 0, 0)), hasLostData);
    checkpoint.writeCopies(disk);
    return checkpoint;
  }

  /** Creates a WAL file that no existing or missing file can be mistaken for the predecessor of. */
  static WalCursor startNewWal(Disk disk, WalCursor end) throws IOException {
    int generation = end.generation();
    for (int existing : FileNames.listWalGenerations(disk)) {
      generation = Math.max(generation, existing);
    }
    WalFileWriter.createFile(disk, generation + 1);
    return new WalCursor(generation + 1, 0, end.position());
  }

  /**
   * Checks the segments' sizes and the batches in the tail file and in open segments, and returns
   * whether a log was newly marked.
   */
  private boolean markUnreadableLogs(
      Checkpoint checkpoint, StoreState state, List<WalFrame> frames, OpenFiles files)
      throws IOException {
    List<Segment> damagedSegments = new ArrayList<>();
    Set<String> fileNames = new HashSet<>(disk.listFiles());
    int uncheckedCount = checkpoint.segments().size() - MAX_SIZE_CHECK_COUNT;
    for (Segment segment :
        checkpoint.segments().stream()
            .sorted(Comparator.comparingInt(Segment::lastCheckpoint))
            .toList()) {
      if (!fileNames.contains(segment.getFileName())
          || (uncheckedCount-- <= 0 && !hasExpectedSize(segment, files))) {
        damagedSegments.add(segment);
      }
    }
    FrameReader reader = new FrameReader(files, buffer);
    List<WalFrame> references = frames.stream().filter(WalFrame::isReference).toList();
    boolean hasMarkedLog = false;
    for (Map.Entry<PartitionId, LogState> entry : state.logs.entrySet()) {
      LogState log = entry.getValue();
      boolean wasMarked = log.hasUnreadableRange();
      UnreadableRanges previousRanges = log.unreadable;
      markExtents(entry.getKey(), log, damagedSegments);
      markTail(entry.getKey(), log, checkpoint, reader);
      markReferences(entry.getKey(), log, references, reader);
      if (!wasMarked && log.hasUnreadableRange()) {
        runtime.countEvent("storage.unreadable_range_found");
      }
      hasMarkedLog |=
          !previousRanges.hasUnlocatedDamage() && !log.unreadable.equals(previousRanges);
    }
    return hasMarkedLog;
  }

  private static boolean hasExpectedSize(Segment segment, OpenFiles files) throws IOException {
    try {
      return files.getFile(segment.getFileName()).getSizeBytes() >= segment.getFileBytes();
    } catch (DamagedDataException e) {
      LOG.error("A segment is unreadable: {}", e.getMessage());
      return false;
    } finally {
      files.closeFile(segment.getFileName());
    }
  }

  private static void markExtents(
      PartitionId partitionId, LogState log, List<Segment> damagedSegments) {
    for (Segment segment : damagedSegments) {
      for (Extent extent : log.extents) {
        if (extent.endOffset() > log.startOffset && segment.overlapsExtent(extent)) {
          var cause =
              new DamagedDataException(
                  segment.getFileName() + " is missing or truncated, or cannot be opened");
          log.markUnreadable(partitionId, extent.endOffset() - 1, cause);
        }
      }
    }
  }

  /** Stops at the first damage, because each read of a bad sector takes seconds. */
  private static void markTail(
      PartitionId partitionId, LogState log, Checkpoint checkpoint, FrameReader reader)
      throws IOException {
    int copiedCount = log.tail.countBatchesBefore(checkpoint.walStart().position());
    for (int index = 0; index < copiedCount && !log.hasUnreadableRange(); index++) {
      long position = log.tail.getPosition(index);
      int sizeBytes = log.tail.getSizeBytes(index);
      WalFrame frame = WalFrame.findFrame(checkpoint.tailFrames(), position);
      try {
        if (frame == null || position + sizeBytes > frame.getEndPosition()) {
          throw new DamagedDataException(
              "no tail frame holds sizeBytes=%d at position=%d".formatted(sizeBytes, position));
        }
        reader.readRange(frame, position, sizeBytes, 0, ByteBuffer.allocate(sizeBytes), 0);
      } catch (DamagedDataException e) {
        log.markUnreadable(partitionId, log.tail.getEndOffset(index) - 1, e);
      }
    }
  }

  private static void markReferences(
      PartitionId partitionId, LogState log, List<WalFrame> references, FrameReader reader)
      throws IOException {
    for (int index = 0; index < log.tail.getBatchCount() && !log.hasUnreadableRange(); index++) {
      WalFrame reference = WalFrame.findFrame(references, log.tail.getPosition(index));
      try {
        if (reference != null) {
          reader.checkReference(reference);
        }
      } catch (DamagedDataException e) {
        log.markUnreadable(partitionId, log.tail.getEndOffset(index) - 1, e);
      }
    }
  }

  /**
   * Deletes what a crash left behind. Old WAL files are reused, unless they may hold damaged
   * sectors.
   */
  private void deleteObsoleteFiles(
      Checkpoint checkpoint, Set<String> liveNames, WalFileWriter fileWriter, boolean hasNewDamage)
      throws IOException {
    List<Integer> oldGenerations =
        FileNames.listWalGenerations(disk).stream()
            .filter(generation -> generation < checkpoint.walStart().generation())
            .filter(generation -> !liveNames.contains(FileNames.getFrameFileName(generation)))
            .toList();
    List<String> obsoleteNames =
        new ArrayList<>(
            hasNewDamage
                ? oldGenerations.stream().map(FileNames::getFrameFileName).toList()
                : fileWriter.recycleFiles(oldGenerations));
    for (String name : disk.listFiles()) {
      if (Stream.of(
                  FileNames.SEGMENT_PREFIX,
                  FileNames.PRODUCERS_PREFIX,
                  FileNames.TAIL_PREFIX,
                  FileNames.MANIFEST_PREFIX)
              .anyMatch(name::startsWith)
          && !liveNames.contains(name)) {
        obsoleteNames.add(name);
      }
    }
    for (String name : obsoleteNames) {
      DamagedInodes.deleteUnlessDamaged(disk, name);
    }
  }

  private long getFileBytes(String name) throws IOException {
    if (!disk.containsFile(name)) {
      return 0;
    }
    try (DiskFile file = disk.openFile(name)) {
      return file.getSizeBytes();
    }
  }
}
