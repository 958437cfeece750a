package io.quorumlog.tier;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An empty object which states that {@code object} must not be served from {@code fromOffset} on. A
 * leader stores it before it evicts those offsets, once it has proven their replacements.
 */
record RejectionMarker(RemoteObject object, long fromOffset) {
  private static final Pattern NAME = Pattern.compile("(.+)\\.(\\d{1,18})\\.rejected");

  /** Returns null if {@code name} is not that of such a marker. */
  static @Nullable RejectionMarker parseName(String name) {
    Matcher fields = NAME.matcher(name);
    RemoteObject object = fields.matches() ? RemoteObject.parseName(fields.group(1)) : null;
    return object == null ? null : new RejectionMarker(object, Long.parseLong(fields.group(2)));
  }

  String formatName() {
    return object.formatName() + "." + fromOffset + ".rejected";
  }
}
