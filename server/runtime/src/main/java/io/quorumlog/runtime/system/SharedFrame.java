package io.quorumlog.runtime.system;

import io.netty.buffer.ByteBuf;
import java.util.Iterator;

/** One connection's position in a frame whose parts other connections send too. */
final class SharedFrame {
  private final Iterator<byte[]> laterParts;
  private byte[] part;
  private int partPosition;

  /** {@code start} has the connection's earlier output and the frame's length. */
  SharedFrame(byte[] start, Iterator<byte[]> laterParts) {
    this.part = start;
    this.laterParts = laterParts;
  }

  boolean isFinished() {
    return partPosition == part.length && !laterParts.hasNext();
  }

  /** Fills the capacity of {@code chunk} with the next bytes, as far as there are any. */
  void copyNextBytes(ByteBuf chunk) {
    while (!isFinished() && chunk.isWritable()) {
      if (partPosition == part.length) {
        part = laterParts.next();
        partPosition = 0;
      }
      int sizeBytes = Math.min(part.length - partPosition, chunk.writableBytes());
      chunk.writeBytes(part, partPosition, sizeBytes);
      partPosition += sizeBytes;
    }
  }
}
