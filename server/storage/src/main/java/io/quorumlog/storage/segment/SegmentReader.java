package io.quorumlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.PartitionId;
import io.quorumlog.runtime.Disk;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.file.OpenFiles;
import io.quorumlog.storage.file.UncachedReader;
import io.quorumlog.storage.segment.SparseSearch.Order;
import io.quorumlog.storage.state.Extent;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds and reads the blocks of segments by binary search in their on-disk indexes. It belongs to
 * one worker.
 */
public final class SegmentReader implements Closeable {
  /** Receives blocks in offset order. */
  public interface BlockVisitor {
    /** Returns whether to continue with the next block. */
    boolean visitBlock(Segment segment, SegmentBlock block) throws IOException;
  }

  private static final int MAX_REUSED_BLOCK_BYTES = 1 << 20;

  /** From this size on, reading whole pages for one partition wastes at most half as much again. */
  static final int MIN_UNCACHED_BYTES = 4 * Disk.UNCACHED_ALIGNMENT_BYTES;

  private final OpenFiles files;
  private final UncachedReader reader;
  private final PageCache pageCache;
  private final ByteBuffer entryBuffer = ByteBuffer.allocate(SegmentBlock.ENCODED_BYTES);
  private byte[] blockBuffer = {};

  /** The index entry that {@link #readEntry} returned last, which saves a search for it. */
  private @Nullable SegmentBlock lastEntry;

  private int lastEntryIndex;

  /** Reads through {@code files}, and keeps up to {@code cacheBytes} of pages. */
  public SegmentReader(OpenFiles files, long cacheBytes) {
    this(files, new PageCache(cacheBytes));
  }

  /** Reads through {@code files}, and shares {@code pageCache} with other readers. */
  public SegmentReader(OpenFiles files, PageCache pageCache) {
    this.files = files;
    this.reader = new UncachedReader(files);
    this.pageCache = pageCache;
  }

  /** Closes all files. Later reads open them again. */
  @Override
  public void close() throws IOException {
    reader.clear();
    files.close();
  }

  /** Returns how many reads have met a bad sector so far. */
  public long getBadSectorReadCount() {
    return files.getBadSectorReadCount();
  }

  public long getDeviceReadCount() {
    return reader.getDeviceReadCount();
  }

  public long getDeviceReadBytes() {
    return reader.getDeviceReadBytes();
  }

  /** Makes the next read of a large block come from the device. */
  public void clearBuffer() {
    reader.clear();
  }

  /** Makes later reads come from the device. */
  public void clearCache() {
    reader.clear();
    pageCache.clear();
  }

  /**
   * Visits the blocks of {@code partitionId} in {@code segments} that end above {@code fromOffset}.
   *
   * @return false if the visitor stopped
   * @throws DamagedDataException on reaching an index entry or a file that may have held the next
   *     block
   */
  public boolean visitBlocks(
      List<Segment> segments, PartitionId partitionId, long fromOffset, BlockVisitor visitor)
      throws IOException {
    return visitBlocks(new BlockScan(segments, partitionId, fromOffset, true), visitor);
  }

  /** Like {@link #visitBlocks}, for a file whose blocks hold no batches. */
  public boolean visitOpaqueBlocks(
      Segment segment, PartitionId partitionId, long fromOffset, BlockVisitor visitor)
      throws IOException {
    return visitBlocks(new BlockScan(List.of(segment), partitionId, fromOffset, false), visitor);
  }

  private boolean visitBlocks(BlockScan scan, BlockVisitor visitor) throws IOException {
    while (scan.runStep(this, visitor)) {
      // The visitor does the work.
    }
    return !scan.isStopped();
  }

  /**
   * Fills the empty {@code slice} from the segments of {@code extents} as {@code
   * ReadableLog.readFromDisk} does, and returns it.
   */
  public LogSlice readBatches(
      PartitionId partitionId,
      List<Extent> extents,
      List<Segment> segments,
      CopiedSlice slice,
      long toOffset,
      int maxBytes)
      throws IOException {
    reader.clear();
    var scan = new BatchScan(partitionId, extents, segments, slice, toOffset, maxBytes);
    while (scan.runStep(this)) {
      // The scan fills the slice.
    }
    return slice;
  }

  /**
   * Returns the base offset of the first readable block of {@code partitionId} in {@code segment}
   * that ends above {@code fromOffset}, or -1.
   */
  public long findIntactOffset(Segment segment, PartitionId partitionId, long fromOffset)
      throws IOException {
    for (SegmentBlock block : readIndex(segment)) {
      if (block != null
          && block.partitionId().equals(partitionId)
          && block.endOffset() > fromOffset) {
        try {
          return readBlock(segment, block).getLong(BatchHeader.BASE_OFFSET);
        } catch (DamagedDataException _) {
          // A later block may be intact.
        }
      }
    }
    return -1;
  }

  /** Returns all index entries of {@code segment}, with null in place of damaged ones. */
  public List<@Nullable SegmentBlock> readIndex(Segment segment) throws IOException {
    List<@Nullable SegmentBlock> blocks = new ArrayList<>();
    try {
      while (blocks.size() < segment.blockCount()) {
        reader.readRange(
            segment.getFileName(),
            getEntryFileOffset(segment, blocks.size()),
            entryBuffer.clear(),
            segment.getFileBytes());
        blocks.add(decodeEntry(segment, entryBuffer.flip()));
      }
    } catch (DamagedDataException e) {
      blocks.add(null);
    }
    return blocks;
  }

  /** Returns the verified batches of {@code block}. */
  public ByteBuf readBlock(Segment segment, SegmentBlock block) throws IOException {
    return readBlock(segment, block, 0);
  }

  /**
   * Also buffers the partition's next blocks, up to about {@code readAheadBytes} in total. If that
   * is positive and the blocks are small, their pages are cached for the adjacent partitions.
   */
  public ByteBuf readBlock(Segment segment, SegmentBlock block, int readAheadBytes)
      throws IOException {
    return checkBatches(segment, block, readBytes(segment, block, readAheadBytes));
  }

  /** Like {@link #readBlock}, but the result is valid only until the next call. */
  public ByteBuf readTransientBlock(Segment segment, SegmentBlock block, int readAheadBytes)
      throws IOException {
    return checkBatches(segment, block, readBytes(segment, block, readAheadBytes, true));
  }

  /**
   * Fills the empty {@code slice} from {@code extent} as {@code PartitionLog.salvageBatches} does.
   */
  public void salvageBatches(
      PartitionId partitionId,
      Extent extent,
      List<Segment> segments,
      SliceBuilder slice,
      int maxBytes)
      throws IOException {
    long fromOffset = slice.getEndOffset();
    visitBlocks(
        Segment.selectSegments(segments, extent),
        partitionId,
        fromOffset,
        (segment, block) -> {
          ByteBuf bytes = Unpooled.wrappedBuffer(loadBytes(segment, block, 0, true));
          slice.addBatches(
              BlockSalvage.selectIntactBatches(bytes, block, fromOffset),
              extent.endOffset(),
              maxBytes);
          return false;
        });
    // Later reads must reach the device, which may have recovered.
    clearCache();
  }

  /** Returns the verified bytes of {@code block}, whatever they encode. */
  public ByteBuf readBytes(Segment segment, SegmentBlock block, int readAheadBytes)
      throws IOException {
    return readBytes(segment, block, readAheadBytes, false);
  }

  private ByteBuf readBytes(
      Segment segment, SegmentBlock block, int readAheadBytes, boolean isTransient)
      throws IOException {
    ByteBuffer bytes = loadBytes(segment, block, readAheadBytes, isTransient);
    if (SegmentBlock.computeChecksum(bytes.duplicate()) != block.checksum()) {
      clearCache();
      throw new DamagedDataException(
          "checksum mismatch in %s at fileOffset=%d"
              .formatted(segment.getFileName(), block.fileOffset()));
    }
    return Unpooled.wrappedBuffer(bytes);
  }

  private ByteBuffer loadBytes(
      Segment segment, SegmentBlock block, int readAheadBytes, boolean isTransient)
      throws IOException {
    String name = segment.getFileName();
    long readAheadOffset = 0;
    if (!reader.containsRange(name, block.fileOffset(), block.sizeBytes())) {
      readAheadOffset = findReadAheadOffset(segment, block, readAheadBytes);
      if (readAheadBytes > 0
          && Math.max(block.sizeBytes(), readAheadOffset - block.fileOffset())
              < MIN_UNCACHED_BYTES) {
        ByteBuffer bytes = getBlockBuffer(block.sizeBytes(), isTransient);
        pageCache.readBlockAndAhead(reader, segment, block, bytes);
        return bytes.flip();
      }
    }
    ByteBuffer view =
        reader.viewRange(name, block.fileOffset(), block.sizeBytes(), readAheadOffset);
    if (isTransient && view.remaining() == block.sizeBytes()) {
      return view;
    }
    ByteBuffer bytes = getBlockBuffer(block.sizeBytes(), isTransient).put(view);
    reader.readRange(name, block.fileOffset() + bytes.position(), bytes, readAheadOffset);
    return bytes.flip();
  }

  /** If {@code isTransient}, the next call may return the same memory. */
  private ByteBuffer getBlockBuffer(int sizeBytes, boolean isTransient) {
    if (!isTransient || sizeBytes > MAX_REUSED_BLOCK_BYTES) {
      return ByteBuffer.allocate(sizeBytes);
    }
    if (blockBuffer.length < sizeBytes) {
      blockBuffer = new byte[Math.min(2 * sizeBytes, MAX_REUSED_BLOCK_BYTES)];
    }
    return ByteBuffer.wrap(blockBuffer, 0, sizeBytes);
  }

  private static ByteBuf checkBatches(Segment segment, SegmentBlock block, ByteBuf batches)
      throws DamagedDataException {
    for (int index = 0; index < block.sizeBytes(); ) {
      int remainingBytes = block.sizeBytes() - index;
      int batchBytes =
          remainingBytes < BatchHeader.SIZE_BYTES
              ? 0
              : BatchHeader.getBatchSizeBytes(batches, index);
      if (batchBytes < BatchHeader.SIZE_BYTES || batchBytes > remainingBytes) {
        throw new DamagedDataException(
            "no whole batch in %s at fileOffset=%d"
                .formatted(segment.getFileName(), block.fileOffset() + index));
      }
      index += batchBytes;
    }
    return batches;
  }

  /**
   * Returns the end of the partition's adjacent blocks that hold {@code maxBytes} from {@code
   * first} on.
   */
  private long findReadAheadOffset(Segment segment, SegmentBlock first, int maxBytes)
      throws IOException {
    if (first.sizeBytes() >= maxBytes) {
      return 0;
    }
    if (segment.fileNumber() >= FileNames.FIRST_OPEN_SEGMENT_NUMBER) {
      return findAdjacentEnd(segment, first, first.fileOffset() + maxBytes);
    }
    int endIndex = findBlock(segment, first.partitionId(), Long.MAX_VALUE);
    SegmentBlock last = endIndex == 0 ? null : readEntryIfIntact(segment, endIndex - 1);
    return last == null
        ? 0
        : Math.min(last.fileOffset() + last.sizeBytes(), first.fileOffset() + maxBytes);
  }

  /** In a segment that was open, other partitions' blocks lie between those of one partition. */
  private long findAdjacentEnd(Segment segment, SegmentBlock first, long maxOffset)
      throws IOException {
    long endOffset = first.fileOffset() + first.sizeBytes();
    int nextIndex =
        first.equals(lastEntry)
            ? lastEntryIndex + 1
            : findBlock(segment, first.partitionId(), first.endOffset());
    for (int index = nextIndex; index < segment.blockCount() && endOffset < maxOffset; index++) {
      SegmentBlock next = readEntryIfIntact(segment, index);
      if (next == null
          || next.fileOffset() != endOffset
          || !next.partitionId().equals(first.partitionId())) {
        break;
      }
      endOffset += next.sizeBytes();
    }
    return Math.min(endOffset, maxOffset);
  }

  Order compareSegment(Segment segment, PartitionId partitionId, long offset) throws IOException {
    try {
      int index = findBlock(segment, partitionId, offset);
      if (index < segment.blockCount()
          && readEntry(segment, index).partitionId().equals(partitionId)) {
        return Order.NOT_BEFORE;
      }
      return index > 0 && readEntry(segment, index - 1).partitionId().equals(partitionId)
          ? Order.BEFORE
          : Order.UNKNOWN;
    } catch (DamagedDataException e) {
      return Order.UNKNOWN;
    }
  }

  /**
   * Returns the index of the first block that is not known to precede {@code offset} of {@code
   * partitionId}.
   */
  int findBlock(Segment segment, PartitionId partitionId, long offset) throws IOException {
    var search = new SparseSearch(segment.blockCount());
    while (!search.isFinished()) {
      search.recordOrder(
          compareBlock(readEntryIfIntact(segment, search.getProbeIndex()), partitionId, offset));
    }
    return search.getResultIndex();
  }

  private static Order compareBlock(
      @Nullable SegmentBlock block, PartitionId partitionId, long offset) {
    if (block == null) {
      return Order.UNKNOWN;
    }
    int order = block.partitionId().compareTo(partitionId);
    return order < 0 || (order == 0 && block.endOffset() <= offset)
        ? Order.BEFORE
        : Order.NOT_BEFORE;
  }

  /** Returns the index entry at {@code index}, or throws if it is damaged. */
  public SegmentBlock readEntry(Segment segment, int index) throws IOException {
    SegmentBlock block = readEntryIfIntact(segment, index);
    if (block == null) {
      throw new DamagedDataException(
          "checksum mismatch in index entry %d of %s".formatted(index, segment.getFileName()));
    }
    lastEntry = block;
    lastEntryIndex = index;
    return block;
  }

  private @Nullable SegmentBlock readEntryIfIntact(Segment segment, int index) throws IOException {
    pageCache.readRange(reader, segment, getEntryFileOffset(segment, index), entryBuffer.clear());
    return decodeEntry(segment, entryBuffer.flip());
  }

  private static long getEntryFileOffset(Segment segment, int index) {
    return segment.indexFileOffset() + (long) index * SegmentBlock.ENCODED_BYTES;
  }

  /** Returns null if the entry is damaged or points outside the segment's data. */
  private static @Nullable SegmentBlock decodeEntry(Segment segment, ByteBuffer entry) {
    SegmentBlock block = SegmentBlock.decode(entry);
    // The size is allocated before the block's checksum can be verified.
    return block != null
            && block.fileOffset() >= 0
            && block.sizeBytes() > 0
            && block.fileOffset() <= segment.indexFileOffset() - block.sizeBytes()
        ? block
        : null;
  }
}
