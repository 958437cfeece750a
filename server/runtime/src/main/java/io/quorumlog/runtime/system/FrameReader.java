package io.quorumlog.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.ReferenceCountUtil;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.runtime.ConnectionHandler;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into length-prefixed frames. Frames that lie within one read are handed out
 * in place, without a copy or a slice. Memory grows with the bytes that have arrived, never with a
 * claimed length.
 */
final class FrameReader {
  private record Input(ByteBuf bytes, boolean isVerifiedFrame) {}

  private static final int MAX_SPARE_BYTES = 64 << 10;

  private final ByteBufAllocator allocator;
  private final int maxFrameBytes;
  private final boolean hasChecksums;

  /** The unconsumed bytes, or null if there are none. */
  private @Nullable ByteBuf buffer;

  /** Assembled frames, and what follows them, while {@link #buffer} starts with a whole frame. */
  private final ArrayDeque<Input> laterInputs = new ArrayDeque<>(0);

  /**
   * Whether {@link #buffer} is a socket read buffer, which is too large to keep for a few bytes.
   */
  private boolean borrowed;

  /** Whether the socket's thread has verified the checksum of the next frame. */
  private boolean isFrameVerified;

  /** A peer that has sent a frame of this size gets as much memory for its next one at once. */
  private int lastFrameBytes;

  FrameReader(ByteBufAllocator allocator, int maxFrameBytes, boolean hasChecksums) {
    this.allocator = allocator;
    this.maxFrameBytes = maxFrameBytes;
    this.hasChecksums = hasChecksums;
  }

  /**
   * Takes ownership of {@code input}.
   *
   * @param admitted whether the handler lets the rest of the current frame be read
   * @param isVerifiedFrame whether {@code input} is exactly one frame, with an intact payload
   */
  void append(ByteBuf input, boolean admitted, boolean isVerifiedFrame) {
    lastFrameBytes = admitted ? lastFrameBytes : 0;
    if (!laterInputs.isEmpty() || (input.readableBytes() > MAX_SPARE_BYTES && hasWholeFrame())) {
      laterInputs.add(new Input(input, isVerifiedFrame));
    } else {
      mergeInput(input, isVerifiedFrame);
    }
  }

  private void mergeInput(ByteBuf input, boolean isVerifiedFrame) {
    if (buffer == null || !buffer.isReadable()) {
      ReferenceCountUtil.release(buffer);
      buffer = input;
      isFrameVerified = isVerifiedFrame;
      borrowed = input.capacity() <= MAX_SPARE_BYTES;
      return;
    }
    if (buffer.writableBytes() < input.readableBytes()) {
      // At least doubles the buffer, but not far beyond the end of the frame.
      long missingBytes = Math.max(0, (long) getFrameBytes() - buffer.readableBytes());
      buffer =
          moveBytes(
              buffer,
              input.readableBytes()
                  + (int)
                      Math.min(
                          Math.max(buffer.readableBytes(), lastFrameBytes),
                          missingBytes + MAX_SPARE_BYTES));
    }
    buffer.writeBytes(input);
    input.release();
  }

  int getBufferedBytes() {
    return sumOverBuffers(ByteBuf::readableBytes);
  }

  int getCapacityBytes() {
    return sumOverBuffers(ByteBuf::capacity);
  }

  private int sumOverBuffers(ToIntFunction<ByteBuf> measure) {
    return (buffer == null ? 0 : measure.applyAsInt(buffer))
        + (laterInputs.isEmpty()
            ? 0
            : laterInputs.stream().map(Input::bytes).mapToInt(measure).sum());
  }

  private boolean hasWholeFrame() {
    return buffer != null && buffer.readableBytes() - Integer.BYTES >= Math.max(0, getFrameBytes());
  }

  /** Returns the unchecked length of the next frame, or 0 if that has not arrived. */
  int getFrameBytes() {
    return buffer == null || buffer.readableBytes() < Integer.BYTES
        ? 0
        : buffer.getInt(buffer.readerIndex());
  }

  /**
   * Returns whether a whole frame is buffered.
   *
   * @throws MalformedMessageException if the next frame's length is out of range
   */
  boolean hasFrame() {
    if (buffer == null || buffer.readableBytes() < Integer.BYTES) {
      return false;
    }
    int frameBytes = getFrameBytes();
    if (frameBytes < 0 || frameBytes > maxFrameBytes) {
      throw new MalformedMessageException(
          "frame length %d is outside the range from 0 to %d".formatted(frameBytes, maxFrameBytes));
    }
    if (hasChecksums && buffer.readableBytes() >= FrameChecksum.HEADER_BYTES) {
      FrameChecksum.checkHeader(buffer);
    }
    return hasWholeFrame();
  }

  /** Passes the next frame to {@code handler}. Requires {@link #hasFrame}. */
  void deliverFrame(ConnectionHandler handler) {
    ByteBuf frames = Objects.requireNonNull(buffer);
    int frameBytes = frames.readInt();
    lastFrameBytes = frameBytes;
    int frameEndIndex = frames.readerIndex() + frameBytes;
    int writerIndex = frames.writerIndex();
    frames.writerIndex(frameEndIndex);
    if (hasChecksums) {
      FrameChecksum.removeChecksum(frames, isFrameVerified);
      isFrameVerified = false;
    }
    handler.handleFrame(frames);
    frames.setIndex(frameEndIndex, writerIndex);
    while (!laterInputs.isEmpty() && !hasWholeFrame()) {
      Input next = laterInputs.remove();
      mergeInput(next.bytes(), next.isVerifiedFrame());
    }
  }

  /** Returns memory that the unconsumed bytes do not need. */
  void trim() {
    if (buffer != null && !buffer.isReadable()) {
      release();
    } else if (buffer != null
        && (borrowed
            || buffer.capacity()
                > 4L * Math.max(buffer.readableBytes(), Math.min(lastFrameBytes, getFrameBytes()))
                    + MAX_SPARE_BYTES)) {
      buffer = moveBytes(buffer, 0);
    }
  }

  void release() {
    while (!laterInputs.isEmpty()) {
      laterInputs.remove().bytes().release();
    }
    if (buffer != null) {
      buffer.release();
      buffer = null;
    }
  }

  private ByteBuf moveBytes(ByteBuf source, int spareBytes) {
    ByteBuf target = allocator.directBuffer(source.readableBytes() + spareBytes).writeBytes(source);
    source.release();
    borrowed = false;
    return target;
  }
}
