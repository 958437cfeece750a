package io.quorumlog.tier;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the name of an object states. The object has one partition's batches from {@code
 * startOffset} to {@code endOffset}, and then their {@link ObjectIndex}.
 *
 * @param lastEpoch the leader epoch of the last batch
 * @param maxTimestampMillis negative if no record has a timestamp
 * @param isLastBatchDated whether the last batch has a timestamp. Otherwise its age is unknown.
 * @param tombstoneHorizon that of the uploader's log
 * @param lastBatchChecksum its CRC field, or {@link #COMPACTED_BATCH_CHECKSUM}
 * @param indexChecksum covers the index, and through its checksums the batches
 * @param historyEpoch the leader epoch of the uploader's last committed batch, or {@link
 *     #NO_HISTORY_EPOCH}. The records up to there have decided the object's aborted transactions.
 */
record RemoteObject(
    long startOffset,
    long endOffset,
    int lastEpoch,
    int uploaderEpoch,
    long maxTimestampMillis,
    boolean isLastBatchDated,
    long tombstoneHorizon,
    int batchBytes,
    int indexBytes,
    int lastBatchChecksum,
    int indexChecksum,
    int historyEpoch) {
  /** A name from below the feature level of rejection markers lacks that component. */
  static final int NO_HISTORY_EPOCH = -1;

  static final int COMPACTED_BATCH_CHECKSUM = 0;

  private static final Pattern NAME =
      Pattern.compile(
          "(\\d{19})_(\\d+)_(\\d+)_(\\d+)_(-?\\d+)_([01])_(\\d+)_(\\d+)_(\\d+)_(\\p{XDigit}{8})_(\\p{XDigit}{8})(?:_(\\d+))?\\.log");

  /** Returns null if {@code name} is not that of such an object. */
  static @Nullable RemoteObject parseName(String name) {
    Matcher fields = NAME.matcher(name);
    if (!fields.matches()) {
      return null;
    }
    try {
      return new RemoteObject(
          Long.parseLong(fields.group(1)),
          Long.parseLong(fields.group(2)),
          Integer.parseInt(fields.group(3)),
          Integer.parseInt(fields.group(4)),
          Long.parseLong(fields.group(5)),
          fields.group(6).equals("1"),
          Long.parseLong(fields.group(7)),
          Integer.parseInt(fields.group(8)),
          Integer.parseInt(fields.group(9)),
          Integer.parseUnsignedInt(fields.group(10), 16),
          Integer.parseUnsignedInt(fields.group(11), 16),
          fields.group(12) == null ? NO_HISTORY_EPOCH : Integer.parseInt(fields.group(12)));
    } catch (NumberFormatException _) {
      return null;
    }
  }

  String formatName() {
    return String.format(
        Locale.ROOT,
        "%019d_%d_%d_%d_%d_%d_%d_%d_%d_%08x_%08x%s.log",
        startOffset,
        endOffset,
        lastEpoch,
        uploaderEpoch,
        maxTimestampMillis,
        isLastBatchDated ? 1 : 0,
        tombstoneHorizon,
        batchBytes,
        indexBytes,
        lastBatchChecksum,
        indexChecksum,
        historyEpoch == NO_HISTORY_EPOCH ? "" : "_" + historyEpoch);
  }

  int getSizeBytes() {
    return batchBytes + indexBytes;
  }
}
