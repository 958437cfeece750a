package io.quorumlog.storage.segment;

import io.quorumlog.common.PartitionId;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.runtime.DiskFullException;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.state.SegmentClasses;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes one segment from batches that arrive grouped by partition and sorted by offset. It writes
 * whole pages from an aligned buffer, so that the file can bypass the page cache. Blocks.
 */
public final class SegmentWriter implements Closeable {
  /** Small writes and frequent syncs keep a WAL sync from queueing behind a whole segment. */
  private static final int MAX_WRITE_BYTES = 1024 * 1024;

  private static final int SYNC_INTERVAL_BYTES = 8 * MAX_WRITE_BYTES;

  private static final long MAX_UNTOUCHED_BYTES = 16 * MAX_WRITE_BYTES;

  private final Disk disk;
  private final DiskFile file;
  private final int checkpointNumber;
  private final int blockBytes;
  private final boolean wasOpen;
  private final List<SegmentBlock> blocks = new ArrayList<>();
  private final CRC32C blockChecksum = new CRC32C();

  private ByteBuffer window;

  /** If set, it is filled while the other window is being written. */
  private @Nullable ByteBuffer spareWindow;

  private Disk.BlockingIo writeWaiter = () -> {};

  /** The bytes at the start of the window that are not written yet. */
  private int bufferedBytes;

  private long writtenBytes;

  /** The free space that this file must not take. */
  private long untouchedBytes;

  /** The open block: its partition, or null if there is none, and its batches so far. */
  private @Nullable PartitionId blockPartitionId;

  private long blockFileOffset;
  private int blockSizeBytes;
  private long blockEndOffset;
  private long blockMaxTimestampMillis = Long.MIN_VALUE;
  private boolean isBlockDamaged;

  public SegmentWriter(Disk disk, int checkpointNumber, int blockBytes, ByteBuffer window)
      throws IOException {
    this(disk, checkpointNumber, blockBytes, window, 0);
  }

  /** Continues an open segment, on the page after its first {@code keptBytes}. */
  public SegmentWriter(
      Disk disk, int checkpointNumber, int blockBytes, ByteBuffer window, long keptBytes)
      throws IOException {
    this.disk = disk;
    this.window = window;
    this.file = disk.openUncachedFile(FileNames.getSegmentFileName(checkpointNumber));
    this.checkpointNumber = checkpointNumber;
    this.blockBytes = blockBytes;
    this.wasOpen = keptBytes > 0;
    this.writtenBytes =
        Math.ceilDiv(keptBytes, Disk.UNCACHED_ALIGNMENT_BYTES) * Disk.UNCACHED_ALIGNMENT_BYTES;
    this.blockFileOffset = writtenBytes;
    if (!wasOpen) {
      file.truncate(0);
    }
  }

  public int getFileNumber() {
    return checkpointNumber;
  }

  /** Indexes a block among the kept bytes. */
  public void indexKeptBlock(SegmentBlock block) {
    blocks.add(block);
  }

  /**
   * Indexes the next batch. Its bytes follow through {@link #commitFreeSpace} or {@link
   * #writeBytes}.
   *
   * @param isDamaged whether the bytes could not be read; they then get a block of their own with a
   *     wrong checksum, so that readers fail there instead of skipping offsets
   */
  public void indexBatch(
      PartitionId partitionId,
      long endOffset,
      long maxTimestampMillis,
      ByteBuffer batch,
      boolean isDamaged) {
    if (blockSizeBytes >= blockBytes
        || isDamaged
        || isBlockDamaged
        || !partitionId.equals(blockPartitionId)) {
      finishBlock();
      blockPartitionId = partitionId;
    }
    blockEndOffset = endOffset;
    blockMaxTimestampMillis = Math.max(blockMaxTimestampMillis, maxTimestampMillis);
    extendBatch(batch, isDamaged);
  }

  /** Adds {@code piece} to the batch that was indexed last. */
  public void extendBatch(ByteBuffer piece, boolean isDamaged) {
    blockSizeBytes += piece.remaining();
    blockChecksum.update(piece);
    isBlockDamaged |= isDamaged;
  }

  /**
   * Makes this file fail with a {@link DiskFullException} shortly before the file system is full,
   * which would stall the WAL and the metadata log of every node that shares it.
   *
   * @param reserveBytes the value of {@code log.disk.min.free.bytes}
   */
  public void limitDiskUsage(long reserveBytes) throws IOException {
    untouchedBytes =
        Math.min(MAX_UNTOUCHED_BYTES, Math.min(reserveBytes / 16, disk.getUsableBytes() / 4));
  }

  /** Overlaps writing with assembly. {@code spareWindow} must have the size of the window. */
  public void setSpareWindow(ByteBuffer spareWindow) {
    this.spareWindow = spareWindow;
  }

  /** Returns the memory in which the caller may assemble the next bytes. */
  public ByteBuffer getFreeSpace() {
    return window.slice(bufferedBytes, window.capacity() - bufferedBytes);
  }

  /** Appends the first {@code length} bytes of {@link #getFreeSpace}. */
  public void commitFreeSpace(int length) throws IOException {
    int pageBytes =
        (bufferedBytes + length) / Disk.UNCACHED_ALIGNMENT_BYTES * Disk.UNCACHED_ALIGNMENT_BYTES;
    ByteBuffer filled = window;
    long fileOffset = writtenBytes;
    writeWaiter.run();
    if (spareWindow == null) {
      writePages(fileOffset, filled.slice(0, pageBytes));
    } else {
      writeWaiter = disk.startOperation(() -> writePages(fileOffset, filled.slice(0, pageBytes)));
      window = spareWindow;
      spareWindow = filled;
    }
    writtenBytes += pageBytes;
    bufferedBytes += length - pageBytes;
    window.put(0, filled, pageBytes, bufferedBytes);
  }

  /** Appends a copy of all of {@code bytes}. It writes only when the window is full. */
  public void writeBytes(ByteBuffer bytes) throws IOException {
    for (int index = 0; index < bytes.capacity(); ) {
      int length = Math.min(bytes.capacity() - index, window.capacity() - bufferedBytes);
      window.put(bufferedBytes, bytes, index, length);
      bufferedBytes += length;
      index += length;
      if (bufferedBytes == window.capacity()) {
        commitFreeSpace(0);
      }
    }
  }

  /** Writes the index and syncs the file, but not its directory. */
  public Segment finishSegment() throws IOException {
    finishBlock();
    // The sort is stable, and only kept blocks are indexed out of their offset order.
    Comparator<SegmentBlock> order = Comparator.comparing(SegmentBlock::partitionId);
    blocks.sort(wasOpen ? order.thenComparingLong(SegmentBlock::endOffset) : order);
    ByteBuffer index = ByteBuffer.allocate(blocks.size() * SegmentBlock.ENCODED_BYTES);
    for (int blockIndex = 0; blockIndex < blocks.size(); blockIndex++) {
      blocks
          .get(blockIndex)
          .withBoundaries(isPartitionBoundary(blockIndex), isPartitionBoundary(blockIndex + 1))
          .encode(index);
    }
    writeBytes(index);
    writeBytes(ByteBuffer.allocate(Math.floorMod(-bufferedBytes, Disk.UNCACHED_ALIGNMENT_BYTES)));
    commitFreeSpace(0);
    writeWaiter.run();
    if (wasOpen) {
      // A reused file has old batches after that.
      file.truncate(writtenBytes);
    }
    file.sync();
    return new Segment(
        checkpointNumber,
        checkpointNumber,
        checkpointNumber,
        blockFileOffset,
        blocks.size(),
        SegmentClasses.UNCLASSIFIED);
  }

  /**
   * Returns whether a partition with {@code sizeBytes} in a segment is sparse. Sparse partitions
   * are written first, so that they share their pages with each other and not with bulk data.
   */
  public static boolean isSparse(long sizeBytes) {
    return sizeBytes < SegmentReader.MIN_UNCACHED_BYTES;
  }

  @Override
  public void close() throws IOException {
    try (file) {
      writeWaiter.run();
    }
  }

  /** Returns whether no partition has sorted blocks both below and from {@code blockIndex} on. */
  private boolean isPartitionBoundary(int blockIndex) {
    return blockIndex == 0
        || blockIndex == blocks.size()
        || !blocks.get(blockIndex - 1).partitionId().equals(blocks.get(blockIndex).partitionId());
  }

  private void writePages(long fileOffset, ByteBuffer pages) throws IOException {
    if (untouchedBytes > 0 && disk.getUsableBytes() - pages.capacity() < untouchedBytes) {
      throw new DiskFullException(
          "No space left on device: %s would leave less than %d bytes free in %s"
              .formatted(
                  FileNames.getSegmentFileName(checkpointNumber), untouchedBytes, disk.getPath()));
    }
    for (int index = 0; index < pages.capacity(); index += MAX_WRITE_BYTES) {
      file.write(
          fileOffset + index,
          pages.slice(index, Math.min(MAX_WRITE_BYTES, pages.capacity() - index)));
    }
    if ((fileOffset + pages.capacity()) / SYNC_INTERVAL_BYTES > fileOffset / SYNC_INTERVAL_BYTES) {
      file.sync();
    }
  }

  /** Makes the next batch start a block. */
  public void finishBlock() {
    if (blockPartitionId == null) {
      return;
    }
    int checksum = (int) blockChecksum.getValue();
    blocks.add(
        new SegmentBlock(
            blockPartitionId,
            blockEndOffset,
            blockMaxTimestampMillis,
            blockFileOffset,
            blockSizeBytes,
            isBlockDamaged ? ~checksum : checksum,
            false,
            false));
    blockChecksum.reset();
    blockPartitionId = null;
    blockFileOffset += blockSizeBytes;
    blockSizeBytes = 0;
    blockMaxTimestampMillis = Long.MIN_VALUE;
    isBlockDamaged = false;
  }
}
