package io.quorumlog.tier;

import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.storage.AbortedTransaction;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The end of an object.
 *
 * @param abortedTransactions all that overlap the object, wherever their markers are
 */
@Since(FeatureLevels.REMOTE_STORAGE)
record ObjectIndex(List<Block> blocks, List<AbortedTransaction> abortedTransactions) {
  private static final WireCodec<ObjectIndex> CODEC = WireCodec.forType(ObjectIndex.class);

  /** The unit of reading: whole batches. Their own checksums would miss offsets and epochs. */
  record Block(long endOffset, long maxTimestampMillis, int position, int sizeBytes, int checksum) {
    void verifyBytes(ByteBuffer bytes) throws DamagedObjectException {
      verifyChecksum("the block at position=" + position, bytes, sizeBytes, checksum);
    }
  }

  static ObjectIndex decodeIndex(RemoteObject object, ByteBuffer bytes) throws IOException {
    verifyChecksum("the index", bytes, object.indexBytes(), object.indexChecksum());
    try {
      return CODEC.decodeFully(Unpooled.wrappedBuffer(bytes));
    } catch (MalformedMessageException e) {
      throw new IOException("the index is intact, but has an unknown format", e);
    }
  }

  /** Checks that {@code bytes} are the whole of {@code object}. */
  static ObjectIndex verifyObject(RemoteObject object, byte[] bytes) throws IOException {
    int batchBytes = Math.min(object.batchBytes(), bytes.length);
    ObjectIndex index =
        decodeIndex(object, ByteBuffer.wrap(bytes, batchBytes, bytes.length - batchBytes));
    verifyBlocks(index.blocks, bytes);
    return index;
  }

  /** Checks that {@code bytes} start with {@code blocks}, which are adjacent in their object. */
  static void verifyBlocks(List<Block> blocks, byte[] bytes) throws DamagedObjectException {
    int position = 0;
    for (Block block : blocks) {
      int length = Math.min(block.sizeBytes, bytes.length - position);
      block.verifyBytes(ByteBuffer.wrap(bytes, position, length));
      position += length;
    }
  }

  static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.duplicate());
    return (int) checksum.getValue();
  }

  byte[] encodeIndex() {
    return CODEC.encodeToBytes(this, FeatureLevels.REMOTE_STORAGE);
  }

  /** Returns the first block that ends above {@code offset}, which must exist. */
  Block findBlock(long offset) {
    return blocks.stream().filter(block -> block.endOffset > offset).findFirst().orElseThrow();
  }

  private static void verifyChecksum(
      String description, ByteBuffer bytes, int expectedBytes, int expectedChecksum)
      throws DamagedObjectException {
    int checksum = computeChecksum(bytes);
    if (bytes.remaining() != expectedBytes || checksum != expectedChecksum) {
      throw new DamagedObjectException(
          "%s has sizeBytes=%d and checksum=%08x, expected %d and %08x"
              .formatted(
                  description, bytes.remaining(), checksum, expectedBytes, expectedChecksum));
    }
  }
}
