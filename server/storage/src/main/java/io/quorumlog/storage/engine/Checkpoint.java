package io.quorumlog.storage.engine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.runtime.VersionedFile;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.file.DamagedInodes;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.producer.ProducerFileSet;
import io.quorumlog.storage.producer.SpilledProducers;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.StoreState;
import io.quorumlog.storage.wal.WalCursor;
import io.quorumlog.storage.wal.WalFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state of the store at {@code walStart}, where replay begins.
 *
 * @param number counts the checkpoints; the segment and the tail file that one writes carry it
 * @param runningMillis the {@link RunningClock}
 * @param segments sorted by class and checkpoint range
 * @param tailFrames the copies of the batches that were uncommitted, sorted by position
 * @param logs sorted by partition
 * @param manifestFile if not null, it holds {@code segments} and the extents of {@code logs}, which
 *     are empty in the checkpoint file
 */
record Checkpoint(
    int number,
    @Since(value = 6, defaultValue = StoredLevels.IMPLICIT_LEVEL) int featureLevel,
    long runningMillis,
    WalCursor walStart,
    boolean hasUnacknowledgedLoss,
    List<Segment> segments,
    SpilledProducers spilledProducers,
    List<WalFrame> tailFrames,
    List<LogState.Stored> logs,
    @Since(FeatureLevels.MANIFEST_FILES) @Nullable ManifestFile manifestFile) {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpoint.class);

  /**
   * Covers the WAL, tail, segment and producer files too, which are read only through a checkpoint.
   */
  private static final int FORMAT_VERSION = 6;

  private static final WireCodec<Checkpoint> CODEC = WireCodec.forType(Checkpoint.class);

  /** Two copies, because the loss of the only one would discard every log. */
  static final List<String> FILE_NAMES = List.of("checkpoint-a", "checkpoint-b");

  /**
   * A start-up that cannot open one copy continues in a new WAL file, and may use that copy's
   * number again.
   */
  private static final Comparator<Checkpoint> OLDEST_FIRST =
      Comparator.comparingInt((Checkpoint copy) -> copy.walStart.generation())
          .thenComparingInt(Checkpoint::number);

  /** Returns a checkpoint without logs. */
  static Checkpoint createEmpty(WalCursor walStart, boolean hasUnacknowledgedLoss) {
    return new Checkpoint(
        0,
        FeatureLevels.MIN_SUPPORTED,
        0,
        walStart,
        hasUnacknowledgedLoss,
        List.of(),
        SpilledProducers.NONE,
        List.of(),
        List.of(),
        null);
  }

  Checkpoint withoutLogs() {
    return withContents(segments, List.of());
  }

  /**
   * Replaces the segments and extents. The logs of the result are a view, which copies each as it
   * is read.
   */
  private Checkpoint withManifest(Manifest manifest) {
    return withContents(
        List.copyOf(manifest.segments()),
        new AbstractList<>() {
          @Override
          public LogState.Stored get(int index) {
            LogState.Stored log = logs.get(index);
            return log.withExtents(List.copyOf(manifest.getExtents(log.partitionId())));
          }

          @Override
          public int size() {
            return logs.size();
          }
        });
  }

  /** Returns the complete form of a checkpoint that was read from its file. */
  private Checkpoint loadManifest(Disk disk, Consumer<String> onDamage) throws IOException {
    if (manifestFile == null) {
      return this;
    }
    Checkpoint view = withManifest(manifestFile.readManifest(disk, onDamage));
    // The event loop and the worker then share each list of extents.
    return withContents(view.segments, List.copyOf(view.logs));
  }

  private Checkpoint withContents(List<Segment> newSegments, List<LogState.Stored> newLogs) {
    return new Checkpoint(
        number,
        featureLevel,
        runningMillis,
        walStart,
        hasUnacknowledgedLoss,
        newSegments,
        spilledProducers,
        tailFrames,
        newLogs,
        manifestFile);
  }

  /** Returns the newest readable copy, or null, after rewriting a copy that is older or damaged. */
  static @Nullable Checkpoint loadAndRepair(Disk disk) throws IOException {
    List<Checkpoint> copies =
        readCopies(disk, damage -> LOG.warn("Ignoring a damaged checkpoint copy: {}", damage));
    if (copies.isEmpty()) {
      return null;
    }
    Checkpoint newest = copies.getFirst();
    if (copies.size() < FILE_NAMES.size() || OLDEST_FIRST.compare(copies.getLast(), newest) < 0) {
      newest.writeCopies(disk);
    }
    if (newest.manifestFile != null) {
      newest.manifestFile.repairCopies(disk);
    }
    return newest;
  }

  /**
   * Returns the readable copies, the newest first.
   *
   * @throws IOException if there is no current one and a read failed. The device may recover,
   *     whereas a start without a checkpoint deletes every log.
   */
  static List<Checkpoint> readCopies(Disk disk, Consumer<String> onDamage) throws IOException {
    List<Checkpoint> copies = new ArrayList<>();
    IOException readError = null;
    boolean isLastCopyOutdated = false;
    for (String name : FILE_NAMES) {
      try {
        DamagedInodes.checkCopy(disk, name);
        // Decoding is a large part of a cold start, and the copies differ only after a crash or
        // damage.
        if (!copies.isEmpty() && hasContentsOfFirstCopy(disk, name)) {
          copies.add(copies.getFirst());
          continue;
        }
        Checkpoint copy = getFile(name).read(disk);
        if (copy != null) {
          copies.add(copy.loadManifest(disk, onDamage));
          isLastCopyOutdated = copy.isOutdated(disk, name);
        }
      } catch (MalformedMessageException e) {
        onDamage.accept(String.valueOf(e.getMessage()));
        if (e.getCause() instanceof IOException cause) {
          readError = new IOException(e.getMessage(), cause);
        }
      }
    }
    if ((copies.isEmpty() || isLastCopyOutdated) && readError != null) {
      throw readError;
    }
    copies.sort(OLDEST_FIRST.reversed());
    return copies;
  }

  /**
   * Replaces both copies durably, and returns the size of one. Files that only the previous
   * checkpoint needs may be deleted afterwards.
   */
  int writeCopies(Disk disk) throws IOException {
    int sizeBytes = writeTemporaryCopies(disk);
    commitTemporaryCopies(disk);
    return sizeBytes;
  }

  /** Does the part of {@link #writeCopies} that needs disk space, and changes neither copy. */
  int writeTemporaryCopies(Disk disk) throws IOException {
    // With many partitions it has tens of megabytes, and growing it in the heap starts collections.
    ByteBuf contents = Unpooled.directBuffer();
    try {
      getFile(FILE_NAMES.getFirst())
          .encodeContents(
              manifestFile == null ? this : withManifest(Manifest.createEmpty()),
              featureLevel,
              contents);
      for (String name : FILE_NAMES) {
        getFile(name).writeTemporaryFile(disk, contents);
      }
      return contents.readableBytes();
    } finally {
      contents.release();
    }
  }

  /** A copy with a damaged inode cannot be replaced, and keeps its temporary file. */
  static void commitTemporaryCopies(Disk disk) throws IOException {
    for (String name : listReplaceableNames(disk)) {
      getFile(name).commitTemporaryFile(disk);
    }
  }

  /** Returns whether only one copy can be opened and replaced. */
  static boolean hasDamagedInode(Disk disk) throws IOException {
    return listReplaceableNames(disk).size() < FILE_NAMES.size();
  }

  /** Returns at least one of {@link #FILE_NAMES}, or throws the error of their lookup. */
  private static List<String> listReplaceableNames(Disk disk) throws IOException {
    List<String> names = new ArrayList<>(FILE_NAMES);
    for (String name : FILE_NAMES) {
      IOException lookupError = DamagedInodes.findLookupError(disk, name);
      if (lookupError != null && names.remove(name) && names.isEmpty()) {
        throw lookupError;
      }
    }
    return names;
  }

  /**
   * Returns whether later checkpoints, which could not replace this copy {@code name}, have deleted
   * files that it needs.
   */
  private boolean isOutdated(Disk disk, String name) throws IOException {
    Set<String> names = new HashSet<>(disk.listFiles());
    return names.contains(getFile(name).getTemporaryName())
        && !(names.contains(FileNames.getFrameFileName(walStart.generation()))
            && names.containsAll(listDataFileNames()));
  }

  static List<String> listTemporaryNames() {
    return FILE_NAMES.stream().map(name -> getFile(name).getTemporaryName()).toList();
  }

  /** Returns a mutable copy of the state, on which replay continues. */
  StoreState createState() {
    StoreState state = new StoreState();
    state.featureLevel = featureLevel;
    state.hasUnacknowledgedLoss = hasUnacknowledgedLoss;
    for (LogState.Stored stored : logs) {
      LogState log = LogState.fromStored(stored);
      for (int index = 0; index < log.tail.getBatchCount(); index++) {
        long position = log.tail.getPosition(index);
        int sizeBytes = log.tail.getSizeBytes(index);
        if (position < 0
            || sizeBytes < BatchHeader.SIZE_BYTES
            || position > walStart.position() - sizeBytes) {
          throw new InvariantViolationException(
              "checkpoint %d at %s has a batch of %s with position=%d and sizeBytes=%d"
                  .formatted(number, walStart, stored.partitionId(), position, sizeBytes));
        }
      }
      state.logs.put(stored.partitionId(), log);
    }
    return state;
  }

  /** Returns the segment, producer, manifest and tail files that this checkpoint refers to. */
  Set<String> listDataFileNames() {
    Set<String> names = new HashSet<>(ProducerFileSet.listFileNames(spilledProducers.files()));
    segments.forEach(segment -> names.add(segment.getFileName()));
    if (manifestFile != null) {
      names.addAll(manifestFile.listNames());
    }
    if (!tailFrames.isEmpty()) {
      names.add(FileNames.getFrameFileName(-number));
    }
    return names;
  }

  /** Returns the segments in {@code disk} that are open, or were so and are obsolete. */
  List<String> listUnlistedOpenSegments(Disk disk) throws IOException {
    Set<String> listedNames = listDataFileNames();
    return disk.listFiles().stream()
        .filter(name -> FileNames.isOpenSegmentName(name) && !listedNames.contains(name))
        .toList();
  }

  private static boolean hasContentsOfFirstCopy(Disk disk, String name) throws IOException {
    return disk.containsFile(name)
        && readContents(disk, name).equals(readContents(disk, FILE_NAMES.getFirst()));
  }

  private static ByteBuffer readContents(Disk disk, String name) throws IOException {
    try (DiskFile file = disk.openFile(name)) {
      return file.readIntactPrefix(Math.toIntExact(file.getSizeBytes()));
    }
  }

  private static VersionedFile<Checkpoint> getFile(String name) {
    return new VersionedFile<>(name, FORMAT_VERSION, CODEC);
  }
}
