package io.quorumlog.runtime;

import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** The levels of a process's loggers. Thread-safe. */
public interface LogLevels {
  /** The name of the logger from which all others inherit their level. */
  String ROOT_LOGGER = "root";

  String AUDIT_LOGGER = "io.quorumlog.audit";

  List<String> LEVEL_NAMES = List.of("TRACE", "DEBUG", "INFO", "WARN", "ERROR", "FATAL", "OFF");

  /** Returns the effective level of each logger that exists. */
  SortedMap<String, String> getLevels();

  /** Sets one of {@link #LEVEL_NAMES}. With null, the logger inherits its level again. */
  void setLevel(String loggerName, @Nullable String levelName);
}
