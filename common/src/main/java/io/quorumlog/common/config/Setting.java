package io.quorumlog.common.config;

import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One configuration key.
 *
 * @param defaultValue the default as it would be written in a file, or null if the key is required
 * @param parser throws {@link IllegalArgumentException} with a message that says what is expected
 * @param description one or two sentences for the configuration reference
 */
public record Setting<T>(
    String key, @Nullable String defaultValue, Function<String, T> parser, String description) {
  public static Setting<Integer> ofInt(
      String key, int defaultValue, int minimum, int maximum, String description) {
    return new Setting<>(
        key,
        Integer.toString(defaultValue),
        text -> (int) parseBoundedLong(text, minimum, maximum),
        description);
  }

  public static Setting<Long> ofLong(
      String key, long defaultValue, long minimum, long maximum, String description) {
    return new Setting<>(
        key,
        Long.toString(defaultValue),
        text -> parseBoundedLong(text, minimum, maximum),
        description);
  }

  /**
   * A duration that is written in milliseconds. The maximum, 100 years, cannot overflow in
   * nanoseconds.
   */
  public static Setting<Duration> ofMillis(
      String key, long defaultMillis, long minimumMillis, String description) {
    long maximumMillis = Duration.ofDays(36_500).toMillis();
    return new Setting<>(
        key,
        Long.toString(defaultMillis),
        text -> Duration.ofMillis(parseBoundedLong(text, minimumMillis, maximumMillis)),
        description);
  }

  public static Setting<Boolean> ofBoolean(String key, boolean defaultValue, String description) {
    return new Setting<>(key, Boolean.toString(defaultValue), Setting::parseBoolean, description);
  }

  public static Setting<String> ofString(
      String key, @Nullable String defaultValue, String description) {
    return new Setting<>(key, defaultValue, text -> text, description);
  }

  /** Parses a decimal integer from {@code minimum} to {@code maximum}, both inclusive. */
  public static long parseBoundedLong(String text, long minimum, long maximum) {
    String expectation = "expected an integer from " + minimum + " to " + maximum;
    long value;
    try {
      value = Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(expectation, e);
    }
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(expectation);
    }
    return value;
  }

  private static boolean parseBoolean(String text) {
    if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw new IllegalArgumentException("expected true or false");
    }
    return Boolean.parseBoolean(text);
  }
}
