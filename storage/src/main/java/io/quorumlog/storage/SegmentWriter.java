package io.quorumlog.storage;

import io.quorumlog.common.PartitionId;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Writes one segment from batches that arrive sorted by partition and offset. Blocks. */
final class SegmentWriter implements Closeable {
  /** Syncing in steps keeps a WAL sync from queueing behind a whole segment in the device. */
  private static final int SYNC_INTERVAL_BYTES = 4 * 1024 * 1024;

  private final DiskFile file;
  private final int checkpointNumber;
  private final int blockBytes;
  private final List<SegmentBlock> blocks = new ArrayList<>();
  private final CRC32C blockChecksum = new CRC32C();

  private long writtenBytes;
  private long syncedBytes;

  /** The open block: its partition, or null if there is none, and its batches so far. */
  private @Nullable PartitionId blockPartitionId;

  private long blockFileOffset;
  private int blockSizeBytes;
  private long blockEndOffset;
  private long blockMaxTimestampMillis = Long.MIN_VALUE;
  private boolean isBlockDamaged;

  SegmentWriter(Disk disk, int checkpointNumber, int blockBytes) throws IOException {
    this.file = disk.openFile(FileNames.getSegmentFileName(checkpointNumber));
    this.checkpointNumber = checkpointNumber;
    this.blockBytes = blockBytes;
    file.truncate(0);
  }

  /**
   * Indexes the next batch. Its bytes follow through {@link #writeBytes}.
   *
   * @param isDamaged whether the bytes could not be read; the block then gets a wrong checksum, so
   *     that readers fail instead of skipping offsets
   */
  void indexBatch(
      PartitionId partitionId,
      long endOffset,
      long maxTimestampMillis,
      ByteBuffer batch,
      boolean isDamaged) {
    if (blockSizeBytes >= blockBytes || !partitionId.equals(blockPartitionId)) {
      finishBlock();
      blockPartitionId = partitionId;
    }
    blockSizeBytes += batch.remaining();
    blockChecksum.update(batch);
    blockEndOffset = endOffset;
    blockMaxTimestampMillis = Math.max(blockMaxTimestampMillis, maxTimestampMillis);
    isBlockDamaged |= isDamaged;
  }

  void writeBytes(ByteBuffer bytes) throws IOException {
    int length = bytes.remaining();
    file.write(writtenBytes, bytes);
    writtenBytes += length;
    if (writtenBytes - syncedBytes >= SYNC_INTERVAL_BYTES) {
      file.sync();
      syncedBytes = writtenBytes;
    }
  }

  /** Writes the index and syncs the file, but not its directory. */
  Segment finishSegment() throws IOException {
    finishBlock();
    ByteBuffer index = ByteBuffer.allocate(blocks.size() * SegmentBlock.ENCODED_BYTES);
    blocks.forEach(block -> block.encode(index));
    file.write(writtenBytes, index.flip());
    file.sync();
    return new Segment(
        checkpointNumber, checkpointNumber, checkpointNumber, writtenBytes, blocks.size());
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void finishBlock() {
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
            isBlockDamaged ? ~checksum : checksum));
    blockChecksum.reset();
    blockPartitionId = null;
    blockFileOffset += blockSizeBytes;
    blockSizeBytes = 0;
    blockMaxTimestampMillis = Long.MIN_VALUE;
    isBlockDamaged = false;
  }
}
