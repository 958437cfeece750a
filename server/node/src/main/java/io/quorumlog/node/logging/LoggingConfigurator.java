package io.quorumlog.node.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.core.spi.ContextAwareBase;
import io.quorumlog.runtime.LogLevels;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Configures Logback in code, which starts faster than XML. {@code QUORUMLOG_LOG_LEVEL} sets the
 * level, and {@code -Dlogback.configurationFile} replaces this configuration.
 */
public final class LoggingConfigurator extends ContextAwareBase implements Configurator {
  private static final int QUEUE_HEAP_DIVISOR = 32;

  private static final Map<String, Level> DEFAULT_LEVELS =
      Map.of(
          LogLevels.ROOT_LOGGER,
          Level.WARN,
          "io.quorumlog",
          Level.toLevel(System.getenv("QUORUMLOG_LOG_LEVEL"), Level.INFO),
          // A level of its own, so that a change of its ancestors' levels does not disable it.
          LogLevels.AUDIT_LOGGER,
          Level.INFO,
          // The stock clients of the demo warn about every connection to a node that it has killed.
          "org.apache.kafka",
          Level.ERROR);

  @Override
  public ExecutionStatus configure(LoggerContext loggerContext) {
    // At DEBUG, the S3 client's signer logs each request with its session token.
    loggerContext.getLogger("software.amazon.awssdk.http.auth").setAdditive(false);
    if (System.getProperty("logback.configurationFile") != null) {
      return ExecutionStatus.INVOKE_NEXT_IF_ANY;
    }
    var queue =
        new QueuedAppender(System.err, Runtime.getRuntime().maxMemory() / QUEUE_HEAP_DIVISOR);
    queue.setContext(loggerContext);
    queue.start();

    loggerContext.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(queue);
    DEFAULT_LEVELS.forEach((name, level) -> loggerContext.getLogger(name).setLevel(level));
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** Returns null for a logger that inherits its level. */
  static @Nullable Level findDefaultLevel(String loggerName) {
    return DEFAULT_LEVELS.get(loggerName.toLowerCase(Locale.ROOT));
  }

  /** Writes the queued lines and stops logging. Called before the process exits. */
  public static void flushLogs() {
    ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
  }
}
