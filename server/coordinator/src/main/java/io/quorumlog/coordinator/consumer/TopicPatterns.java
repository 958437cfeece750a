package io.quorumlog.coordinator.consumer;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import org.apache.kafka.common.errors.InvalidRegularExpression;
import org.jspecify.annotations.Nullable;

/**
 * Validates and compiles subscriptions by regular expression. KIP-848 prescribes RE2, which matches
 * in linear time. RE2/J bounds neither its program nor its recursion, so {@link PatternCost} does.
 */
public final class TopicPatterns {
  private static final int MAX_LENGTH = 4000;
  private static final long MAX_EXPANDED_LENGTH = 100_000;

  /** RE2/J overflows a thread's default stack at about four times as many. */
  private static final long MAX_EMPTY_STEP_COUNT = 2000;

  /**
   * A class such as {@code \pL} takes as long to compile as this many instructions per character.
   */
  private static final long COMPILATION_COST_PER_CHARACTER = 30;

  /** An escape sequence. Group 1 is set if it names a valid code point from U+0100 on. */
  private static final Pattern ESCAPE =
      Pattern.compile(
          "(?s)(\\\\x\\{0*(?:10[[:xdigit:]]{4}|[1-9a-fA-F][[:xdigit:]]{2,4})\\}|\\\\[4-7][0-7]{2})|\\\\.");

  private TopicPatterns() {}

  /** Returns an upper bound on the compiled size of {@code regex}, or a value above the limit. */
  static long estimateExpandedLength(String regex) {
    return regex.length() > MAX_LENGTH
        ? MAX_EXPANDED_LENGTH + 1
        : PatternCost.estimateCost(regex).instructionCount();
  }

  /** Returns about how many microseconds {@link #validateRegex} takes at most. */
  static long estimateCompilationCost(String regex) {
    return estimateExpandedLength(regex) + COMPILATION_COST_PER_CHARACTER * regex.length();
  }

  /** Returns why {@code regex} is refused, or null. */
  static @Nullable String validateRegex(String regex) {
    try {
      compileRegex(regex);
      return null;
    } catch (InvalidRegularExpression e) {
      return e.getMessage();
    }
  }

  /**
   * Returns a pattern that is equivalent to {@code regex} for topic names.
   *
   * @throws InvalidRegularExpression if it is malformed or exceeds a limit
   */
  public static Pattern compileRegex(String regex) {
    if (regex.length() > MAX_LENGTH) {
      throw new InvalidRegularExpression(
          "the topic regex has %d characters, and the limit is %d"
              .formatted(regex.length(), MAX_LENGTH));
    }
    PatternCost cost = PatternCost.estimateCost(regex);
    if (cost.instructionCount() > MAX_EXPANDED_LENGTH) {
      throw new InvalidRegularExpression(
          "the repetitions of the topic regex expand to more than the limit of %d elements"
              .formatted(MAX_EXPANDED_LENGTH));
    }
    if (cost.emptyStepCount() > MAX_EMPTY_STEP_COUNT) {
      throw new InvalidRegularExpression(
          "the topic regex exceeds the limit of %d groups, alternatives and optional elements, counting each repetition of what can be empty"
              .formatted(MAX_EMPTY_STEP_COUNT));
    }
    try {
      return Pattern.compile(clampCodePoints(regex));
    } catch (PatternSyntaxException e) {
      throw new InvalidRegularExpression("the topic regex is not valid RE2: " + e.getDescription());
    }
  }

  /**
   * Replaces the code points above U+00FF by that one. Topic names are ASCII, and RE2/J never
   * finishes folding the case of some, such as U+1C80.
   */
  private static String clampCodePoints(String regex) {
    StringBuilder clamped = new StringBuilder();
    regex.codePoints().forEach(codePoint -> clamped.append((char) Math.min(codePoint, 0xff)));
    StringBuilder output = new StringBuilder();
    int copiedLength = 0;
    for (var escapes = ESCAPE.matcher(clamped); escapes.find(); ) {
      if (escapes.group(1) != null) {
        output.append(clamped, copiedLength, escapes.start()).append("\\xff");
        copiedLength = escapes.end();
      }
    }
    return output.append(clamped, copiedLength, clamped.length()).toString();
  }
}
