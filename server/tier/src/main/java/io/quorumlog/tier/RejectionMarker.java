package io.quorumlog.tier;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ControllerTerms;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An empty object which states that {@code object} must not be served from {@code fromOffset} on. A
 * leader stores it before it evicts those offsets, once it has proven their replacements.
 *
 * @param metadataOffset with {@code termId}, the end of that leader's metadata image
 */
record RejectionMarker(RemoteObject object, long fromOffset, long metadataOffset, UUID termId) {
  private static final Pattern NAME =
      Pattern.compile(
          "(.+)\\.(\\d{1,18})_(\\d{1,18})_(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})\\.rejected");

  /** Requires that {@code image} has a controller term, as the ownership of the store does. */
  static RejectionMarker fromImage(RemoteObject object, long fromOffset, ClusterImage image) {
    return new RejectionMarker(
        object,
        fromOffset,
        image.getEndOffset(),
        image.getControllerTerms().terms().getLast().termId());
  }

  /** Returns null if {@code name} is not that of such a marker. */
  static @Nullable RejectionMarker parseName(String name) {
    Matcher fields = NAME.matcher(name);
    RemoteObject object = fields.matches() ? RemoteObject.parseName(fields.group(1)) : null;
    return object == null
        ? null
        : new RejectionMarker(
            object,
            Long.parseLong(fields.group(2)),
            Long.parseLong(fields.group(3)),
            UUID.fromString(fields.group(4)));
  }

  String formatName() {
    return object.formatName()
        + "."
        + fromOffset
        + "_"
        + metadataOffset
        + "_"
        + termId
        + ".rejected";
  }

  /** Returns whether a restore has undone the marker's term. One that is too old to tell counts. */
  boolean isUndone(ControllerTerms terms) {
    return !terms.terms().isEmpty()
        && terms.terms().getFirst().startOffset() < metadataOffset
        && !terms.containsPosition(termId, metadataOffset);
  }
}
