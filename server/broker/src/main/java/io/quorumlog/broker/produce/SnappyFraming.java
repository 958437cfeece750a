package io.quorumlog.broker.produce;

import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.protocol.ByteBufReader;
import java.nio.ByteBuffer;
import java.util.LongSummaryStatistics;

/**
 * Checks the lengths in Snappy data before it is decompressed. The library allocates whatever a
 * block declares, so a few bytes could otherwise claim gigabytes.
 *
 * <p>Clients send either one raw block or the xerial framing: a 16-byte header, then blocks with
 * int32 lengths.
 */
final class SnappyFraming {
  private static final long XERIAL_MAGIC = 0x82534e4150505900L;
  private static final int XERIAL_HEADER_BYTES = 16;

  /** The densest element of the format expands 3 bytes to 64. */
  private static final int MAX_EXPANSION = 22;

  private SnappyFraming() {}

  /** Returns the declared size of {@code data} after decompression. */
  static long computeDecompressedBytes(ByteBuffer data) {
    return summarizeBlocks(data).getSum();
  }

  /** Returns whether no block declares over {@code maxBlockBytes}. Invalid data gives false. */
  static boolean fitsBlockSize(ByteBuffer data, int maxBlockBytes) {
    try {
      return summarizeBlocks(data).getMax() <= maxBlockBytes;
    } catch (RuntimeException _) {
      return false;
    }
  }

  private static LongSummaryStatistics summarizeBlocks(ByteBuffer data) {
    var declaredSizes = new LongSummaryStatistics();
    if (!hasXerialHeader(data, 0)) {
      declaredSizes.accept(readDeclaredBytes(data, 0, data.limit()));
      return declaredSizes;
    }
    int index = 0;
    while (index < data.limit()) {
      if (hasXerialHeader(data, index)) {
        index += XERIAL_HEADER_BYTES;
      } else {
        int blockBytes = data.getInt(index);
        index += Integer.BYTES;
        declaredSizes.accept(readDeclaredBytes(data, index, blockBytes));
        index += blockBytes;
      }
    }
    return declaredSizes;
  }

  private static boolean hasXerialHeader(ByteBuffer data, int index) {
    return data.limit() - index >= XERIAL_HEADER_BYTES && data.getLong(index) == XERIAL_MAGIC;
  }

  private static long readDeclaredBytes(ByteBuffer data, int blockIndex, int blockBytes) {
    if (blockBytes <= 0 || blockBytes > data.limit() - blockIndex) {
      throw new MalformedMessageException(
          "a Snappy block has length=%d with %d bytes remaining"
              .formatted(blockBytes, data.limit() - blockIndex));
    }
    long declaredBytes =
        Integer.toUnsignedLong(
            new ByteBufReader(Unpooled.wrappedBuffer(data.slice(blockIndex, blockBytes)))
                .readUnsignedVarint());
    if (declaredBytes > (long) blockBytes * MAX_EXPANSION) {
      throw new MalformedMessageException(
          "a Snappy block of %d bytes declares %d decompressed bytes"
              .formatted(blockBytes, declaredBytes));
    }
    return declaredBytes;
  }
}
