package io.quorumlog.tier;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An empty object that a leader stores before it deletes objects below {@code earliestOffset}. A
 * replica that missed that offset may still lead after a loss of disks. The marker tells it that
 * the absent objects were deleted, and are neither lost nor in another bucket.
 */
record DeletionMarker(long earliestOffset, int leaderEpoch) {
  private static final Pattern NAME = Pattern.compile("(\\d{1,18})_(\\d{1,10})\\.deleted");

  /** Returns null if {@code name} is not that of a marker. */
  static @Nullable DeletionMarker parseName(String name) {
    Matcher fields = NAME.matcher(name);
    return fields.matches()
        ? new DeletionMarker(Long.parseLong(fields.group(1)), (int) Long.parseLong(fields.group(2)))
        : null;
  }

  String formatName() {
    return earliestOffset + "_" + leaderEpoch + ".deleted";
  }

  /** Returns whether it applies to the records below {@code endOffset} up to {@code lastEpoch}. */
  boolean coversRecords(long endOffset, int lastEpoch) {
    return endOffset <= earliestOffset && lastEpoch <= leaderEpoch;
  }
}
