package io.quorumlog.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.quorumlog.runtime.CompositeOutput;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/** One connection's position in a frame whose parts other connections may send too. */
final class SharedFrame {
  /** The memory that a peer holds while it does not read a frame whose parts must be copied. */
  static final int COPIED_CHUNK_BYTES = 32 * 1024;

  /** Bounds the time of one write, and the output of TLS. */
  private static final int MAX_CHUNK_BYTES = 256 * 1024;

  private final ArrayDeque<ByteBuf> parts;

  /** They follow {@link #parts}, and are produced only when they are needed. */
  private final Iterator<byte[]> laterParts;

  private final boolean isTransferable;

  /**
   * Takes ownership of all buffers. {@code start} has the connection's earlier output and the
   * frame's length.
   */
  SharedFrame(ByteBuf start, List<ByteBuf> sharedParts, Iterator<byte[]> laterParts) {
    this.laterParts = laterParts;
    this.isTransferable = !laterParts.hasNext();
    parts = new ArrayDeque<>(sharedParts);
    parts.addFirst(start);
  }

  boolean isFinished() {
    return parts.isEmpty() && !laterParts.hasNext();
  }

  /** Returns the next bytes in a direct buffer, which the caller must release. */
  ByteBuf takeChunk(ByteBufAllocator allocator) {
    if (isSentWithoutCopy(getNextPart())) {
      ByteBuf part = parts.element();
      ByteBuf chunk = part.readRetainedSlice(Math.min(part.readableBytes(), MAX_CHUNK_BYTES));
      releaseFinishedPart();
      return chunk;
    }
    ByteBuf chunk = allocator.directBuffer(COPIED_CHUNK_BYTES);
    while (!isFinished() && chunk.isWritable() && !isSentWithoutCopy(getNextPart())) {
      ByteBuf part = parts.element();
      chunk.writeBytes(part, Math.min(part.readableBytes(), chunk.writableBytes()));
      releaseFinishedPart();
    }
    return chunk;
  }

  /** Returns whether another thread may take the chunks, since none has to be produced. */
  boolean isTransferable() {
    return isTransferable;
  }

  /** Returns the size of the unsent parts of a transferable frame. */
  long getRemainingBytes() {
    return parts.stream().mapToLong(ByteBuf::readableBytes).sum();
  }

  /** Moves the unsent parts to a new frame. */
  SharedFrame takeRemainder() {
    ByteBuf first = parts.remove();
    var remainder = new SharedFrame(first, List.copyOf(parts), Collections.emptyIterator());
    parts.clear();
    return remainder;
  }

  void release() {
    parts.forEach(ByteBuf::release);
    parts.clear();
  }

  private ByteBuf getNextPart() {
    if (parts.isEmpty()) {
      parts.add(Unpooled.wrappedBuffer(laterParts.next()));
    }
    return parts.element();
  }

  private void releaseFinishedPart() {
    if (!parts.element().isReadable()) {
      parts.remove().release();
    }
  }

  private static boolean isSentWithoutCopy(ByteBuf part) {
    return part.isDirect() && part.readableBytes() >= CompositeOutput.MIN_SHARED_BYTES;
  }
}
