package io.quorumlog.coordinator.consumer;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/**
 * Validates subscriptions by regular expression. KIP-848 prescribes RE2, which matches in linear
 * time.
 */
final class TopicPatterns {
  private static final int MAX_LENGTH = 1000;

  /** Counted repetitions are expanded by the compiler, and nested ones multiply. */
  private static final long MAX_EXPANDED_LENGTH = 100_000;

  private static final Pattern REPETITION = Pattern.compile("\\{(?:\\d*,)?(\\d{1,4}),?\\}");

  private TopicPatterns() {}

  /** Returns an upper bound on the compiled size of {@code regex}, or a value above the limit. */
  static long estimateExpandedLength(String regex) {
    long expandedLength = regex.length();
    if (expandedLength > MAX_LENGTH) {
      return MAX_EXPANDED_LENGTH + 1;
    }
    Matcher repetitions = REPETITION.matcher(regex);
    while (expandedLength <= MAX_EXPANDED_LENGTH && repetitions.find()) {
      expandedLength *= Math.max(1, Integer.parseInt(repetitions.group(1)));
    }
    return expandedLength;
  }

  /** Returns why {@code regex} is refused, or null. */
  static @Nullable String validateRegex(String regex) {
    if (estimateExpandedLength(regex) > MAX_EXPANDED_LENGTH) {
      return "the topic regex exceeds %d characters, or its repetition counts are too large"
          .formatted(MAX_LENGTH);
    }
    try {
      Pattern.compile(regex);
      return null;
    } catch (PatternSyntaxException e) {
      return "the topic regex is not valid RE2: " + e.getDescription();
    }
  }
}
