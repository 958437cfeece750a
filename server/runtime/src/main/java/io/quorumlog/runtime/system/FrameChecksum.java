package io.quorumlog.runtime.system;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.wire.MalformedMessageException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The two CRC-32Cs of a frame between nodes, which its length includes: one of the length itself,
 * right behind it, and one of the payload at the end. TCP's 16 bits miss some damage. A changed
 * offset or epoch would still decode, and a changed length would swallow the later frames.
 */
public final class FrameChecksum {
  private static final int SIZE_BYTES = Integer.BYTES;

  /** The size of the length and its checksum. */
  static final int HEADER_BYTES = Integer.BYTES + SIZE_BYTES;

  private FrameChecksum() {}

  /** Writes a whole frame with the payload that {@code encoder} appends. */
  public static void writeFrame(ByteBuf buffer, Consumer<ByteBuf> encoder) {
    int payloadIndex = buffer.writeZero(HEADER_BYTES).writerIndex();
    encoder.accept(buffer);
    finishFrame(buffer, payloadIndex);
  }

  /** Completes the frame whose payload, after the space for a header, is the rest of the buffer. */
  static void finishFrame(ByteBuf buffer, int payloadIndex) {
    setHeader(buffer, payloadIndex - HEADER_BYTES, buffer.writerIndex() - payloadIndex);
    buffer.writeInt(computeChecksum(buffer, payloadIndex, buffer.writerIndex()));
  }

  /** Writes what precedes the result of {@link #copyWithChecksum}. */
  static void writeHeader(ByteBuf buffer, int payloadBytes) {
    int headerIndex = buffer.writerIndex();
    setHeader(buffer.writeZero(HEADER_BYTES), headerIndex, payloadBytes);
  }

  /**
   * Checks the header at the reader index.
   *
   * @throws MalformedMessageException if the length does not match its checksum
   */
  static void checkHeader(ByteBuf buffer) {
    int checksumIndex = buffer.readerIndex() + Integer.BYTES;
    if (buffer.getInt(checksumIndex)
        != computeChecksum(buffer, buffer.readerIndex(), checksumIndex)) {
      throw new MalformedMessageException(
          "frame length %d has a wrong checksum".formatted(buffer.getInt(buffer.readerIndex())));
    }
  }

  /** Returns {@code parts}, followed by the checksum of their concatenation. */
  static List<byte[]> copyWithChecksum(List<byte[]> parts) {
    var checksum = new CRC32C();
    parts.forEach(checksum::update);
    List<byte[]> allParts = new ArrayList<>(parts);
    allParts.add(ByteBuffer.allocate(SIZE_BYTES).putInt((int) checksum.getValue()).array());
    return allParts;
  }

  /** Returns whether the payload of {@code frame}, which starts with its length, is intact. */
  static boolean hasIntactPayload(ByteBuf frame) {
    return matchesChecksum(frame, frame.readerIndex() + HEADER_BYTES);
  }

  /**
   * Reduces {@code frame}, whose length has been read, to its payload.
   *
   * @param isVerified whether {@link #hasIntactPayload} has accepted the frame
   * @throws MalformedMessageException if the payload's checksum is missing or does not match
   */
  static void removeChecksum(ByteBuf frame, boolean isVerified) {
    int endIndex = frame.writerIndex() - SIZE_BYTES;
    int startIndex = frame.readerIndex() + SIZE_BYTES;
    if (!isVerified && !matchesChecksum(frame, startIndex)) {
      throw new MalformedMessageException(
          "a frame of %d bytes has a wrong checksum".formatted(frame.readableBytes()));
    }
    frame.setIndex(startIndex, endIndex);
  }

  private static boolean matchesChecksum(ByteBuf frame, int payloadIndex) {
    int endIndex = frame.writerIndex() - SIZE_BYTES;
    return endIndex >= payloadIndex
        && frame.getInt(endIndex) == computeChecksum(frame, payloadIndex, endIndex);
  }

  static void setHeader(ByteBuf buffer, int headerIndex, int payloadBytes) {
    int checksumIndex = headerIndex + Integer.BYTES;
    buffer.setInt(headerIndex, payloadBytes + 2 * SIZE_BYTES);
    buffer.setInt(checksumIndex, computeChecksum(buffer, headerIndex, checksumIndex));
  }

  private static int computeChecksum(ByteBuf buffer, int startIndex, int endIndex) {
    var checksum = new CRC32C();
    checksum.update(buffer.nioBuffer(startIndex, endIndex - startIndex));
    return (int) checksum.getValue();
  }
}
