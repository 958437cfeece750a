package io.quorumlog.node.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import io.quorumlog.runtime.LogLevels;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes lines on its own thread, because a stalled log file must not stall an event loop. A full
 * queue drops lines, and a later line says how many. Audit lines and warnings may fill more of it.
 */
final class QueuedAppender extends UnsynchronizedAppenderBase<ILoggingEvent> {
  private static final long MAX_ORDINARY_BYTES = 1 << 20;
  private static final long FLUSH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final SingleLineLayout layout = new SingleLineLayout();
  private final PrintStream output;
  private final long maxQueuedBytes;

  // Guarded by lines. A line stays queued until it is written.
  private final ArrayDeque<byte[]> lines = new ArrayDeque<>();
  private long queuedBytes;
  private long droppedCount;
  private long droppedAuditCount;

  QueuedAppender(PrintStream output, long maxQueuedBytes) {
    this.output = output;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  @Override
  public void start() {
    Thread.ofPlatform().daemon().name("log-writer").start(this::writeLines);
    super.start();
  }

  /** Waits for the queued lines, unless the output stalls. */
  @Override
  public void stop() {
    super.stop();
    synchronized (lines) {
      try {
        for (long previousBytes = -1; queuedBytes != previousBytes && !lines.isEmpty(); ) {
          previousBytes = queuedBytes;
          TimeUnit.NANOSECONDS.timedWait(lines, FLUSH_TIMEOUT_NANOS);
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }

  @Override
  protected void append(ILoggingEvent event) {
    byte[] line = encodeEvent(event);
    boolean isAudit = event.getLoggerName().equals(LogLevels.AUDIT_LOGGER);
    long limitBytes =
        isAudit || event.getLevel().isGreaterOrEqual(Level.WARN)
            ? maxQueuedBytes
            : Math.min(maxQueuedBytes, MAX_ORDINARY_BYTES);
    synchronized (lines) {
      if (queuedBytes < limitBytes) {
        addLine(line);
      } else {
        droppedCount++;
        droppedAuditCount += isAudit ? 1 : 0;
      }
    }
  }

  private void addLine(byte[] line) {
    lines.add(line);
    queuedBytes += line.length;
    lines.notifyAll();
  }

  private void writeLines() {
    try {
      for (byte[] line = takeLine(null); ; line = takeLine(line)) {
        output.writeBytes(line);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Removes {@code writtenLine}, and waits for the next. */
  private byte[] takeLine(byte @Nullable [] writtenLine) throws InterruptedException {
    synchronized (lines) {
      if (writtenLine != null) {
        queuedBytes -= lines.remove().length;
      }
      // One report for each time that the queue has drained, so that reports cannot fill it.
      if (droppedCount > 0 && queuedBytes < Math.min(maxQueuedBytes, MAX_ORDINARY_BYTES) / 2) {
        addLine(encodeEvent(createDropReport()));
        droppedCount = 0;
        droppedAuditCount = 0;
      }
      while (lines.isEmpty()) {
        lines.notifyAll();
        lines.wait();
      }
      return lines.getFirst();
    }
  }

  private ILoggingEvent createDropReport() {
    var event = new LoggingEvent();
    event.setInstant(Instant.now());
    event.setLevel(Level.WARN);
    event.setLoggerName(droppedAuditCount > 0 ? LogLevels.AUDIT_LOGGER : getClass().getName());
    event.setMessage(
        "action=drop_lines count=%d audit_count=%d".formatted(droppedCount, droppedAuditCount));
    return event;
  }

  private byte[] encodeEvent(ILoggingEvent event) {
    return layout.doLayout(event).getBytes(StandardCharsets.UTF_8);
  }
}
