package io.quorumlog.common.config;

import io.quorumlog.common.StartupException;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** A node's configuration: the explicitly set values, by key. */
public record Settings(Map<String, String> values) {
  private static final String LISTENER_PREFIX = "listener.name.";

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
              .formatted(setting.isSecret() ? "[hidden]" : text, setting.key(), e.getMessage()),
          e);
    }
  }

  /** Returns a copy in which {@code key} is set to {@code value}. */
  public Settings withValue(String key, String value) {
    Map<String, String> copy = new TreeMap<>(values);
    copy.put(key, value);
    return new Settings(copy);
  }

  /**
   * Returns a copy in which each {@code listener.name.NAME.key} of one listener replaces its {@code
   * key}.
   */
  public Settings applyListenerOverrides(String listenerName) {
    String prefix = LISTENER_PREFIX + listenerName.toLowerCase(Locale.ROOT) + ".";
    Map<String, String> copy = new TreeMap<>(values);
    values.forEach(
        (key, value) -> {
          if (key.startsWith(prefix)) {
            copy.put(key.substring(prefix.length()), value);
          }
        });
    return new Settings(copy);
  }

  /**
   * Returns {@code key} without the prefix that limits an {@code ssl.*} or {@code sasl.*} key to
   * one listener.
   */
  public static String removeListenerPrefix(String key) {
    return key.startsWith(LISTENER_PREFIX)
        ? key.replaceFirst("^listener\\.name\\.[a-z0-9_-]+\\.(?=(ssl|sasl)\\.)", "")
        : key;
  }

  /** Omits the values, which can be secrets. */
  @Override
  public String toString() {
    return "Settings" + values.keySet();
  }
}
