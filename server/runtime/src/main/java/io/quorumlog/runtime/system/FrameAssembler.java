package io.quorumlog.runtime.system;

import io.netty.buffer.ByteBuf;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Joins the reads of a large frame on the socket's thread, so that the connection's loop gets one
 * buffer and copies nothing. It passes on the same bytes in the same order. Confined to the loop
 * that has the socket.
 */
final class FrameAssembler {
  @FunctionalInterface
  interface Sink {
    /** Takes ownership of {@code input}, which is exactly one frame if {@code isWholeFrame}. */
    void passInput(ByteBuf input, boolean isWholeFrame);
  }

  /** Bounds the time of one read, during which the thread's other sockets wait. */
  private static final int MAX_READ_BYTES = 256 << 10;

  private final IntFunction<@Nullable ByteBuf> allocator;
  private final Sink sink;
  private @Nullable ByteBuf frame;

  /** The last result of {@link #sliceFreeSpace}, which this assembler does not own. */
  private @Nullable ByteBuf freeSpace;

  /** The bytes until the next length prefix. */
  private long remainingBytes;

  private int prefix;
  private int prefixByteCount;

  /**
   * @param allocator returns a buffer for a frame of the given size, or null to pass its reads on
   */
  FrameAssembler(IntFunction<@Nullable ByteBuf> allocator, Sink sink) {
    this.allocator = allocator;
    this.sink = sink;
  }

  /**
   * Returns an empty buffer that {@link #addInput} need not copy, or null between large frames. The
   * caller must pass or release it before it calls another method.
   */
  @Nullable ByteBuf sliceFreeSpace() {
    freeSpace =
        frame == null
            ? null
            : frame
                .retainedSlice(frame.writerIndex(), (int) Math.min(remainingBytes, MAX_READ_BYTES))
                .clear();
    return freeSpace;
  }

  /** Takes ownership of {@code input}. */
  @SuppressWarnings("ReferenceEquality") // ByteBuf.equals compares the contents.
  void addInput(ByteBuf input) {
    if (frame != null) {
      int sizeBytes = (int) Math.min(remainingBytes, input.readableBytes());
      if (input == freeSpace) {
        input.skipBytes(sizeBytes);
        frame.writerIndex(frame.writerIndex() + sizeBytes);
      } else {
        frame.writeBytes(input, sizeBytes);
      }
      remainingBytes -= sizeBytes;
      if (remainingBytes == 0) {
        flushFrame();
      }
    }
    int startIndex = scanFrames(input);
    if (startIndex >= 0 && remainingBytes > 0 && remainingBytes < Integer.MAX_VALUE / 2) {
      int receivedBytes = input.writerIndex() - startIndex;
      frame = allocator.apply(receivedBytes + (int) remainingBytes);
      if (frame != null) {
        frame.writeBytes(input, startIndex, receivedBytes);
        input.writerIndex(startIndex);
      }
    }
    if (input.isReadable()) {
      sink.passInput(input, false);
    } else {
      input.release();
    }
  }

  /** Passes on what has arrived of the current frame. Its other reads then follow singly. */
  void flushFrame() {
    ByteBuf received = frame;
    if (received != null) {
      frame = null;
      freeSpace = null;
      sink.passInput(received, remainingBytes == 0);
    }
  }

  /** Returns where the last frame starts whose whole prefix is in {@code input}, or -1. */
  private int scanFrames(ByteBuf input) {
    int startIndex = -1;
    for (int index = input.readerIndex(); index < input.writerIndex(); ) {
      if (remainingBytes > 0) {
        int sizeBytes = (int) Math.min(remainingBytes, input.writerIndex() - index);
        remainingBytes -= sizeBytes;
        index += sizeBytes;
      } else {
        prefix = prefix << Byte.SIZE | input.getUnsignedByte(index++);
        if (++prefixByteCount == Integer.BYTES) {
          prefixByteCount = 0;
          remainingBytes = Integer.toUnsignedLong(prefix);
          startIndex = index - Integer.BYTES >= input.readerIndex() ? index - Integer.BYTES : -1;
        }
      }
    }
    return startIndex;
  }
}
