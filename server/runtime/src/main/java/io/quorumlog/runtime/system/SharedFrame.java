package io.quorumlog.runtime.system;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** One connection's position in a frame whose parts other connections send too. */
final class SharedFrame {
  private final List<byte[]> parts;
  private int partIndex;
  private int partPosition;

  /** {@code start} has the connection's earlier output and the frame's length. */
  SharedFrame(byte[] start, List<byte[]> sharedParts) {
    parts = new ArrayList<>(sharedParts.size() + 1);
    parts.add(start);
    parts.addAll(sharedParts);
  }

  boolean isFinished() {
    return partIndex == parts.size();
  }

  /** Fills the capacity of {@code chunk} with the next bytes, as far as there are any. */
  void copyNextBytes(ByteBuf chunk) {
    while (!isFinished() && chunk.isWritable()) {
      byte[] part = parts.get(partIndex);
      int sizeBytes = Math.min(part.length - partPosition, chunk.writableBytes());
      chunk.writeBytes(part, partPosition, sizeBytes);
      partPosition += sizeBytes;
      if (partPosition == part.length) {
        partIndex++;
        partPosition = 0;
      }
    }
  }
}
