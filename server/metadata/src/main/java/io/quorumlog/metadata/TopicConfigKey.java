package io.quorumlog.metadata;

import io.quorumlog.common.config.Setting;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One topic configuration key.
 *
 * @param setting the name, default, parser and documentation
 */
public record TopicConfigKey<T>(ValueType type, Setting<T> setting) {
  /** The value types that DescribeConfigs reports. */
  public enum ValueType {
    BOOLEAN,
    STRING,
    INT,
    LONG,
    DOUBLE,
    LIST
  }

  /** Starts the description of a key that tunes a mechanism which Quorumlog does not have. */
  static final String NO_EFFECT_PREFIX = "Accepted for compatibility and has no effect: ";

  /** Returns null if the key has an effect. */
  public @Nullable String findReasonForNoEffect() {
    return setting.description().startsWith(NO_EFFECT_PREFIX)
        ? setting.description().substring(NO_EFFECT_PREFIX.length())
        : null;
  }

  public String getName() {
    return setting.key();
  }

  public String getDefaultValue() {
    return Objects.requireNonNull(setting.defaultValue());
  }

  /** Returns why {@code value} is invalid, or null if it is valid. */
  public @Nullable String findValueError(String value) {
    try {
      var _ = setting.parser().apply(value.strip());
      return null;
    } catch (IllegalArgumentException e) {
      return "Invalid value %s for configuration %s: %s"
          .formatted(value, getName(), e.getMessage());
    }
  }

  /**
   * Returns a valid {@code value} as Kafka describes it, without the spaces on which a client's
   * parser could fail.
   */
  public String normalizeValue(String value) {
    return type == ValueType.LIST
        ? String.join(",", splitList(value))
        : String.valueOf(setting.parser().apply(value.strip()));
  }

  /** Splits the value of a {@link ValueType#LIST} key. */
  public static List<String> splitList(String value) {
    return value.isBlank()
        ? List.of()
        : Arrays.stream(value.split(",", -1)).map(String::strip).toList();
  }

  public T parseValue(Map<String, String> overrides) {
    return setting.parser().apply(overrides.getOrDefault(getName(), getDefaultValue()).strip());
  }
}
