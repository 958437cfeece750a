package io.quorumlog.runtime.system;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.wire.MalformedMessageException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The CRC-32C that ends each frame between nodes, and that the frame's length includes. TCP's 16
 * bits miss some damage, and a changed offset, epoch or metadata entry would still decode.
 */
public final class FrameChecksum {
  public static final int SIZE_BYTES = Integer.BYTES;

  private FrameChecksum() {}

  /** Appends the checksum of the bytes from {@code startIndex} to the writer index. */
  public static void appendChecksum(ByteBuf buffer, int startIndex) {
    buffer.writeInt(computeChecksum(buffer, startIndex, buffer.writerIndex()));
  }

  /** Returns {@code parts}, followed by the checksum of their concatenation. */
  static List<byte[]> copyWithChecksum(List<byte[]> parts) {
    var checksum = new CRC32C();
    parts.forEach(checksum::update);
    List<byte[]> allParts = new ArrayList<>(parts);
    allParts.add(ByteBuffer.allocate(SIZE_BYTES).putInt((int) checksum.getValue()).array());
    return allParts;
  }

  /**
   * Removes the checksum from the end of {@code frame}.
   *
   * @throws MalformedMessageException if it is missing or does not match
   */
  static void removeChecksum(ByteBuf frame) {
    int endIndex = frame.writerIndex() - SIZE_BYTES;
    if (endIndex < frame.readerIndex()
        || frame.getInt(endIndex) != computeChecksum(frame, frame.readerIndex(), endIndex)) {
      throw new MalformedMessageException(
          "a frame of %d bytes has a wrong checksum".formatted(frame.readableBytes()));
    }
    frame.writerIndex(endIndex);
  }

  private static int computeChecksum(ByteBuf buffer, int startIndex, int endIndex) {
    var checksum = new CRC32C();
    checksum.update(buffer.nioBuffer(startIndex, endIndex - startIndex));
    return (int) checksum.getValue();
  }
}
