package io.quorumlog.node.logging;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import io.quorumlog.runtime.LogLevels;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class QueuedAppenderTest {
  private static final int LINE_COUNT = 60_000;

  @Test
  void keepsAuditLinesOfBulkChangeBehindStalledOutput() {
    assertThat(logToStalledOutput(32 << 20)).hasSize(LINE_COUNT);
  }

  @Test
  void reportsNumberOfDroppedLines() {
    List<String> lines = logToStalledOutput(100_000);

    int droppedCount = LINE_COUNT - (lines.size() - 1);
    assertThat(droppedCount).isGreaterThan(LINE_COUNT / 2);
    assertThat(lines.getLast())
        .endsWith(
            "audit: action=drop_lines count=%d audit_count=%d"
                .formatted(droppedCount, droppedCount));
  }

  /** A crash keeps only what the output has when the request's thread continues. */
  @Test
  @ExpectedToFail(
      value = "a line waits in the heap while the output stalls",
      withExceptions = AssertionError.class)
  void keepsAuditLineAtCrashBehindStalledOutput() {
    var bytes = new ByteArrayOutputStream();
    var appender = new QueuedAppender(new PrintStream(bytes), 100_000);
    appender.start();
    Logger logger = new LoggerContext().getLogger(LogLevels.AUDIT_LOGGER);
    logger.addAppender(appender);
    String outputAtCrash;
    synchronized (bytes) {
      logger.info("action=delete_acl result=applied");
      outputAtCrash = bytes.toString(StandardCharsets.UTF_8);
    }
    appender.stop();

    assertThat(outputAtCrash).contains("action=delete_acl");
  }

  private static List<String> logToStalledOutput(long maxQueuedBytes) {
    var bytes = new ByteArrayOutputStream();
    var appender = new QueuedAppender(new PrintStream(bytes), maxQueuedBytes);
    appender.start();
    Logger logger = new LoggerContext().getLogger(LogLevels.AUDIT_LOGGER);
    logger.addAppender(appender);
    // The stream's writes take its monitor.
    synchronized (bytes) {
      for (int index = 0; index < LINE_COUNT; index++) {
        logger.info("action=delete_acl resource=topic-{} result=applied", index);
      }
    }
    appender.stop();
    return bytes.toString(StandardCharsets.UTF_8).lines().toList();
  }
}
