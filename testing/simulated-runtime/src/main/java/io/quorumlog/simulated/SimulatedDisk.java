package io.quorumlog.simulated;

import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFullException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A machine's disk and page cache, and their faults. Paths are relative to the data directory, such
 * as {@code wal/0001.log}.
 */
public final class SimulatedDisk {
  /** The kinds of operation that can be made to fail. */
  public enum Operation {
    READ,
    /** A write, a truncation or a change of directory entries. */
    WRITE,
    SYNC
  }

  /** An image of the disk, for {@link #restoreSnapshot}. */
  public static final class Snapshot {
    private final DirectoryContents root;

    private Snapshot(DirectoryContents root) {
      this.root = root;
    }
  }

  private static final long DEFAULT_CAPACITY_BYTES = 1L << 40;
  private static final long CACHED_OPERATION_NANOS = 5_000;

  private final String host;
  private final RandomGenerator random;
  private final int[] pendingFailureCounts = new int[Operation.values().length];
  private final List<Runnable> stalledActions = new ArrayList<>();
  private String copyName = "";
  private List<String> volumeIds = List.of("volume");
  private DirectoryContents root = new DirectoryContents();
  private long capacityBytes = DEFAULT_CAPACITY_BYTES;
  private long minSyncNanos = 150_000;
  private long maxSyncNanos = 1_000_000;
  private @Nullable FileContents readOutageTrigger;
  private boolean hasReadOutage;
  private long busyNanos;
  private boolean isCopyOnWrite;
  private int allocationUnitBytes = 1;
  private boolean isSpaceMeasurable = true;
  private long syncCount;
  private long readCount;
  private long totalReadBytes;
  private long totalWrittenBytes;
  private int replacementCount;
  private boolean corrupted;
  private boolean stalled;
  private int operationsUntilInterruption;
  private @Nullable Runnable interruption;
  private int directorySyncsUntilInterruption;
  private @Nullable Runnable directorySyncInterruption;

  SimulatedDisk(String host, RandomGenerator random) {
    this.host = host;
    this.random = random;
  }

  /** Opens the data directory outside any process, for a test to inspect or change. */
  public Disk openRoot() {
    return openRoot(() -> true);
  }

  /** Sets the range of the duration of a sync. The default is 0.15 to 1 ms. */
  public void setSyncLatency(Duration minLatency, Duration maxLatency) {
    minSyncNanos = minLatency.toNanos();
    maxSyncNanos = maxLatency.toNanos();
  }

  /** Returns the number of file and directory syncs so far. */
  public long getSyncCount() {
    return syncCount;
  }

  public long getReadCount() {
    return readCount;
  }

  public long getTotalReadBytes() {
    return totalReadBytes;
  }

  public long getTotalWrittenBytes() {
    return totalWrittenBytes;
  }

  void countTransfer(int readBytes, int writtenBytes) {
    readCount += readBytes > 0 ? 1 : 0;
    totalReadBytes += readBytes;
    totalWrittenBytes += writtenBytes;
  }

  /**
   * Makes the next {@code count} operations of one kind throw. A failed sync silently drops some of
   * the file's unsynced sectors from write-back.
   */
  public void failNext(Operation operation, int count) {
    pendingFailureCounts[operation.ordinal()] = count;
  }

  /**
   * Runs {@code fault}, such as {@code machine::losePower}, once {@code operationCount} further
   * writes and syncs have completed and the next one begins. This reaches the middle of a worker
   * task or of start-up.
   */
  public void interruptOperation(int operationCount, Runnable fault) {
    operationsUntilInterruption = operationCount;
    interruption = fault;
  }

  /** Like {@link #interruptOperation}, but counts and interrupts only directory syncs. */
  public void interruptDirectorySync(int syncCount, Runnable fault) {
    directorySyncsUntilInterruption = syncCount;
    directorySyncInterruption = fault;
  }

  /** Withdraws the interruptions that have not happened yet. */
  public void cancelInterruption() {
    interruption = null;
    directorySyncInterruption = null;
  }

  void beginDirectorySync(BooleanSupplier ownerAlive) throws IOException {
    Runnable fault = directorySyncInterruption;
    if (fault != null && directorySyncsUntilInterruption-- == 0) {
      directorySyncInterruption = null;
      interruptOperation(0, fault);
    }
    beginOperation(Operation.SYNC, ownerAlive);
  }

  /** Makes writes fail that would grow the total size of the files beyond {@code capacityBytes}. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Takes away all free space, or gives it back. */
  public void setFull(boolean full) {
    capacityBytes = full ? 0 : DEFAULT_CAPACITY_BYTES;
  }

  /** While stalled, no worker task that uses the disk completes. */
  public void setStalled(boolean stalled) {
    this.stalled = stalled;
    if (!stalled) {
      stalledActions.forEach(Runnable::run);
      stalledActions.clear();
    }
  }

  /** Deletes everything. The process must have ended. */
  public void wipe() {
    replacementCount++;
    root = new DirectoryContents();
  }

  public Snapshot takeSnapshot() {
    return new Snapshot(root.copy());
  }

  /** Rolls the disk back to {@code snapshot}. The process must have ended. */
  public void restoreSnapshot(Snapshot snapshot) {
    replacementCount++;
    root = snapshot.root.copy();
  }

  /** Makes the files those of the copy {@code copyName}. The originals have the empty name. */
  public void setCopyName(String copyName) {
    this.copyName = copyName;
  }

  /** Sets the identifiers that the devices report. A block-level clone may have other ones. */
  public void setVolumeIds(List<String> volumeIds) {
    this.volumeIds = volumeIds;
  }

  List<String> getVolumeIds() {
    return volumeIds;
  }

  String getCopyName() {
    return copyName;
  }

  /** Returns the number of wipes and rollbacks so far. */
  public int getReplacementCount() {
    return replacementCount;
  }

  /** Returns whether a file was ever damaged by one of the methods below. */
  public boolean wasCorrupted() {
    return corrupted;
  }

  /**
   * Returns the synced contents of the file at {@code path}: no bytes if its directory entry is not
   * synced.
   */
  public byte[] readDurableBytes(String path) {
    FileContents file = root.findDurableFile(path);
    return file == null ? new byte[0] : file.readDurableBytes();
  }

  /** Returns the synced contents as they were written, which a process may still have in memory. */
  public byte[] readDurableBytesWithoutFlips(String path) {
    FileContents file = root.findDurableFile(path);
    return file == null ? new byte[0] : file.readDurableBytesWithoutFlips();
  }

  /** Returns the paths of all files, sorted. */
  public List<String> listPaths() {
    return List.copyOf(collectFiles().keySet());
  }

  public long getSizeBytes(String path) {
    return getFile(path).getSizeBytes();
  }

  /** Returns the size without trailing zeros, which is the used part of a preallocated file. */
  public long getWrittenBytes(String path) {
    return getFile(path).getWrittenBytes();
  }

  /** Durably inverts one random bit of the byte at {@code position}. */
  public void flipBit(String path, long position) {
    corrupted = true;
    FileContents file = getFile(path);
    file.flipBit(Objects.checkIndex(position, file.getSizeBytes()), random.nextInt(Byte.SIZE));
  }

  /** Makes every read of the sector at {@code position} fail, until that sector is replaced. */
  public void markBadSector(String path, long position) {
    corrupted = true;
    FileContents file = getFile(path);
    file.markBadSector(Objects.checkIndex(position, file.getSizeBytes()));
  }

  /** Ends the failures of {@link #markBadSector}, as a device does that recovers. */
  public void clearBadSectors(String path) {
    getFile(path).clearBadSectors();
  }

  /**
   * Makes opening, examining, renaming and deleting {@code path} fail with the strerror text {@code
   * reason}, or succeed again if that is null. Open handles stay valid.
   */
  public void setLookupError(String path, @Nullable String reason) {
    getFile(path).lookupError = reason;
  }

  /** Makes all reads of all files fail, from the next read of {@code path} on. */
  public void startReadOutageAt(String path) {
    readOutageTrigger = getFile(path);
  }

  /** Undoes {@link #startReadOutageAt}, and returns whether it has failed a read. */
  public boolean endReadOutage() {
    boolean hasFailedRead = hasReadOutage;
    readOutageTrigger = null;
    hasReadOutage = false;
    return hasFailedRead;
  }

  /** Durably cuts a file to {@code sizeBytes}. */
  public void truncateFile(String path, long sizeBytes) {
    corrupted = true;
    FileContents file = getFile(path);
    file.setSize(sizeBytes);
    file.sync();
  }

  Disk openRoot(BooleanSupplier ownerAlive) {
    return new SimulatedDirectory(this, root, "/" + host, ownerAlive);
  }

  /** Accounts for one operation of a process, and applies the faults that are due. */
  void beginOperation(Operation operation, BooleanSupplier ownerAlive) throws IOException {
    Runnable fault = interruption;
    if (fault != null && operation != Operation.READ && operationsUntilInterruption-- == 0) {
      interruption = null;
      fault.run();
    }
    if (!ownerAlive.getAsBoolean()) {
      throw new ProcessKilledError(host);
    }
    if (operation == Operation.SYNC) {
      syncCount++;
      busyNanos += random.nextLong(minSyncNanos, maxSyncNanos + 1);
    }
    busyNanos += CACHED_OPERATION_NANOS;
    if (pendingFailureCounts[operation.ordinal()] > 0) {
      pendingFailureCounts[operation.ordinal()]--;
      throw new IOException(
          "Input/output error (injected into a %s on %s)".formatted(operation, host));
    }
  }

  void beginRead(FileContents file, BooleanSupplier ownerAlive) throws IOException {
    beginOperation(Operation.READ, ownerAlive);
    hasReadOutage |= file.equals(readOutageTrigger);
    if (hasReadOutage) {
      throw new IOException("Input/output error (injected into all reads on %s)".formatted(host));
    }
  }

  void addBusyMillis(long durationMillis) {
    busyNanos += TimeUnit.MILLISECONDS.toNanos(durationMillis);
  }

  /** From now on, a file grows within its last unit of this size without needing free space. */
  public void setAllocationUnitBytes(int allocationUnitBytes) {
    this.allocationUnitBytes = allocationUnitBytes;
  }

  /** From now on, an overwrite needs as much free space as an append. */
  public void enableCopyOnWrite() {
    isCopyOnWrite = true;
  }

  public void setSpaceMeasurable(boolean isMeasurable) {
    isSpaceMeasurable = isMeasurable;
  }

  long measureUsableBytes() throws IOException {
    if (!isSpaceMeasurable) {
      throw new IOException("cannot measure the file system (injected on %s)".formatted(host));
    }
    return getUsableBytes();
  }

  void requireWriteSpace(long fileSizeBytes, long endPosition, long writtenBytes)
      throws IOException {
    long growthBytes =
        endPosition - Math.ceilDiv(fileSizeBytes, allocationUnitBytes) * allocationUnitBytes;
    requireSpace(isCopyOnWrite ? Math.max(growthBytes, writtenBytes) : growthBytes);
  }

  void requireSpace(long growthBytes) throws IOException {
    if (growthBytes > 0
        && capacityBytes != DEFAULT_CAPACITY_BYTES
        && growthBytes > getUsableBytes()) {
      throw new DiskFullException("No space left on device (injected on %s)".formatted(host));
    }
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  long getUsableBytes() {
    return Math.max(0, capacityBytes - root.sumFileBytes());
  }

  /** Returns the total simulated duration of all operations so far. */
  long getBusyNanos() {
    return busyNanos;
  }

  boolean isStalled() {
    return stalled;
  }

  void runAfterStall(Runnable action) {
    if (stalled) {
      stalledActions.add(action);
    } else {
      action.run();
    }
  }

  RandomGenerator getRandom() {
    return random;
  }

  UnsyncedSurvival chooseSurvival() {
    UnsyncedSurvival[] choices = UnsyncedSurvival.values();
    return choices[random.nextInt(choices.length)];
  }

  void losePower(UnsyncedSurvival survival) {
    root.losePower(survival, random);
  }

  private FileContents getFile(String path) {
    FileContents file = collectFiles().get(path);
    if (file == null) {
      throw new IllegalArgumentException(
          "no file with path=%s among %s".formatted(path, listPaths()));
    }
    return file;
  }

  private NavigableMap<String, FileContents> collectFiles() {
    NavigableMap<String, FileContents> files = new TreeMap<>();
    root.visitFiles("", files::put);
    return files;
  }
}
