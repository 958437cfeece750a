package io.quorumlog.node.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import io.quorumlog.common.config.Setting;
import io.quorumlog.runtime.LogLevels;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Reads and changes the levels of this process's loggers. */
public final class LogbackLevels implements LogLevels {
  public static final Setting<Map<String, String>> LEVELS =
      new Setting<>(
          "logger.levels",
          "",
          LogbackLevels::parseLevels,
          "Log levels such as io.quorumlog.raft:DEBUG, separated by commas. A running node follows changes.");

  /** Withdraws {@code previousLevels} and sets {@code levels}. */
  public static void replaceLevels(Map<String, String> previousLevels, Map<String, String> levels) {
    if (!levels.equals(previousLevels)) {
      var loggers = new LogbackLevels();
      previousLevels.keySet().forEach(name -> loggers.setLevel(name, null));
      levels.forEach(loggers::setLevel);
    }
  }

  @Override
  public SortedMap<String, String> getLevels() {
    SortedMap<String, String> levels = new TreeMap<>();
    for (Logger logger : getContext().getLoggerList()) {
      levels.put(
          logger.getName().equals(Logger.ROOT_LOGGER_NAME) ? ROOT_LOGGER : logger.getName(),
          logger.getEffectiveLevel().toString());
    }
    return levels;
  }

  @Override
  public void setLevel(String loggerName, @Nullable String levelName) {
    // Logback has no level FATAL, and matches the name of the root logger in either case.
    getContext()
        .getLogger(loggerName)
        .setLevel(
            levelName == null
                ? LoggingConfigurator.findDefaultLevel(loggerName)
                : Level.toLevel(levelName, Level.ERROR));
  }

  private static LoggerContext getContext() {
    return (LoggerContext) LoggerFactory.getILoggerFactory();
  }

  private static Map<String, String> parseLevels(String text) {
    Map<String, String> levels = new TreeMap<>();
    for (String entry : Setting.parseList(text)) {
      String[] parts = entry.split("\\s*:\\s*", -1);
      if (parts.length != 2
          || parts[0].isEmpty()
          || !LEVEL_NAMES.contains(parts[1].toUpperCase(Locale.ROOT))) {
        throw new IllegalArgumentException(
            "expected LOGGER:LEVEL with one of the levels %s, got '%s'"
                .formatted(LEVEL_NAMES, entry));
      }
      levels.put(parts[0], parts[1]);
    }
    return levels;
  }
}
