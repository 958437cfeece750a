package io.quorumlog.storage.wal;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Consecutive bytes of the WAL in several buffers. Any number of threads may read them. */
public final class FrameBytes {
  private final List<ByteBuffer> sources;

  /** The WAL position of each source, and the end of the last. */
  private final long[] positions;

  /** Refers to the remaining bytes of {@code sources}, which must not be empty. */
  public FrameBytes(long position, List<ByteBuffer> sources) {
    this.sources = sources;
    this.positions = new long[sources.size() + 1];
    positions[0] = position;
    for (int index = 0; index < sources.size(); index++) {
      positions[index + 1] = positions[index] + sources.get(index).remaining();
    }
  }

  List<ByteBuffer> getSources() {
    return sources;
  }

  long getPosition() {
    return positions[0];
  }

  long getEndPosition() {
    return positions[sources.size()];
  }

  void copyBytes(long position, int length, ByteBuffer target, int targetIndex) {
    int foundIndex = Arrays.binarySearch(positions, position);
    int sourceIndex = foundIndex >= 0 ? foundIndex : -foundIndex - 2;
    for (int copiedBytes = 0; copiedBytes < length; sourceIndex++) {
      ByteBuffer source = sources.get(sourceIndex);
      int skippedBytes = (int) (position + copiedBytes - positions[sourceIndex]);
      int count = Math.min(length - copiedBytes, source.remaining() - skippedBytes);
      target.put(targetIndex + copiedBytes, source, source.position() + skippedBytes, count);
      copiedBytes += count;
    }
  }
}
