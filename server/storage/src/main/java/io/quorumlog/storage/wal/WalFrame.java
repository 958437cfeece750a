package io.quorumlog.storage.wal;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one group commit, or one uncommitted batch that a checkpoint copied to its tail
 * file. A copied batch keeps its WAL position, so the partition's index does not change.
 *
 * @param generation the WAL file's generation, or the negated checkpoint number for a tail file
 */
public record WalFrame(int generation, long fileOffset, long position, long sizeBytes) {
  public long getEndPosition() {
    return position + sizeBytes;
  }

  /** Returns the cursor at which the next frame of a WAL file starts. */
  public WalCursor getEndCursor() {
    return new WalCursor(generation, fileOffset + getDiskBytes(), getEndPosition());
  }

  public long getDiskBytes() {
    return WalSector.roundUpToPage(WalSector.getEncodedBytes(sizeBytes));
  }

  /** Returns the one of {@code frames}, which are sorted, that holds {@code position}, or null. */
  public static @Nullable WalFrame findFrame(List<WalFrame> frames, long position) {
    int low = 0;
    int high = frames.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (frames.get(middle).getEndPosition() <= position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < frames.size() && frames.get(low).position <= position ? frames.get(low) : null;
  }
}
