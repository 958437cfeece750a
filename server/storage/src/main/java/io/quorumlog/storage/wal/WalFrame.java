package io.quorumlog.storage.wal;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.Since;
import io.quorumlog.storage.file.FileNames;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Locates consecutive bytes of the WAL: the entries of one group commit, or one uncommitted batch
 * that a checkpoint copied to its tail file. A copied batch keeps its WAL position, so the
 * partition's index does not change.
 *
 * <p>A group commit with batches in {@link OpenSegments} has several parts: a reference for each of
 * those batches, and one part for each run of entries between them.
 *
 * @param generation the WAL file's generation, the negated checkpoint number for a tail file, or
 *     the segment's file number for a reference
 * @param checksum the CRC-32C of the batch of a reference
 */
public record WalFrame(
    int generation,
    long fileOffset,
    long position,
    long sizeBytes,
    @Since(FeatureLevels.OPEN_SEGMENTS) boolean isReference,
    @Since(FeatureLevels.OPEN_SEGMENTS) int checksum) {
  /** Creates the location of bytes in sectors. */
  public WalFrame(int generation, long fileOffset, long position, long sizeBytes) {
    this(generation, fileOffset, position, sizeBytes, false, 0);
  }

  public long getEndPosition() {
    return position + sizeBytes;
  }

  /** Returns about how much it takes of a WAL or tail file. */
  public long getDiskBytes() {
    return isReference
        ? BatchReference.ENCODED_BYTES
        : WalSector.roundUpToPage(WalSector.getEncodedBytes(sizeBytes));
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

  /** Returns the names of the segments that {@code frames} refer to. */
  public static Set<String> listSegmentNames(List<WalFrame> frames) {
    return frames.stream()
        .filter(WalFrame::isReference)
        .map(WalFrame::generation)
        .distinct()
        .map(FileNames::getSegmentFileName)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
