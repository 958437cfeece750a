package io.quorumlog.common.config;

import io.quorumlog.common.StartupException;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/** A node's configuration: the explicitly set values, by key. */
public record Settings(Map<String, String> values) {
  public Settings {
    values = Collections.unmodifiableMap(new TreeMap<>(values));
  }

  /**
   * Parses the value of {@code setting}, or its default. Call it during construction, not per
   * request.
   *
   * @throws StartupException if the value is invalid, or is required and missing
   */
  public <T> T get(Setting<T> setting) {
    String text = values.getOrDefault(setting.key(), setting.defaultValue());
    if (text == null) {
      throw new StartupException("missing required configuration key " + setting.key());
    }
    try {
      return setting.parser().apply(text.strip());
    } catch (IllegalArgumentException e) {
      throw new StartupException(
          "invalid value '%s' for configuration key %s: %s"
              .formatted(text, setting.key(), e.getMessage()),
          e);
    }
  }

  /** Returns a copy in which {@code key} is set to {@code value}. */
  public Settings withValue(String key, String value) {
    Map<String, String> copy = new TreeMap<>(values);
    copy.put(key, value);
    return new Settings(copy);
  }
}
