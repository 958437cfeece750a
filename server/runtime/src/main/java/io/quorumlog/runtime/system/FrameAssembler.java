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

  private final IntFunction<@Nullable ByteBuf> allocator;
  private final Sink sink;
  private @Nullable ByteBuf frame;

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

  /** Takes ownership of {@code input}. */
  void addInput(ByteBuf input) {
    if (frame != null) {
      int sizeBytes = (int) Math.min(remainingBytes, input.readableBytes());
      frame.writeBytes(input, sizeBytes);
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
