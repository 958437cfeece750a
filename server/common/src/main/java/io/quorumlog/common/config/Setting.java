package io.quorumlog.common.config;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One configuration key.
 *
 * @param defaultValue the default as it would be written in a file, or null if the key is required
 * @param parser throws {@link IllegalArgumentException} with a message that says what is expected
 * @param description one or two sentences for the configuration reference
 * @param isSecret whether the value must stay out of messages, descriptions and command lines
 */
public record Setting<T>(
    String key,
    @Nullable String defaultValue,
    Function<String, T> parser,
    String description,
    boolean isSecret) {
  public Setting(
      String key, @Nullable String defaultValue, Function<String, T> parser, String description) {
    this(key, defaultValue, parser, description, false);
  }

  /** An optional password or key. */
  public static Setting<String> ofSecret(String key, String description) {
    return new Setting<>(key, "", text -> text, description, true);
  }

  /** One of the constants of {@code type}, in either case. */
  public static <E extends Enum<E>> Setting<E> ofEnum(
      String key, String defaultValue, Class<E> type, String description) {
    return new Setting<>(key, defaultValue, text -> parseEnum(text, type), description);
  }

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

  /** Parses a comma-separated list, which may be empty. */
  public static List<String> parseList(String text) {
    return text.isEmpty()
        ? List.of()
        : Arrays.stream(text.split(",", -1)).map(String::strip).toList();
  }

  static <E extends Enum<E>> E parseEnum(String text, Class<E> type) {
    for (E constant : type.getEnumConstants()) {
      if (constant.name().equalsIgnoreCase(text)) {
        return constant;
      }
    }
    throw new IllegalArgumentException(
        "expected one of " + Arrays.toString(type.getEnumConstants()));
  }

  private static boolean parseBoolean(String text) {
    if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw new IllegalArgumentException("expected true or false");
    }
    return Boolean.parseBoolean(text);
  }
}
