package io.quorumlog.operations;

import io.quorumlog.common.StartupException;
import java.time.Duration;
import java.util.function.Consumer;

/** Reports a long wait, paces its polls and ends it at a timeout. */
public final class Progress {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);

  private final Consumer<String> output;
  private final long deadlineNanos;
  private long reportNanos = System.nanoTime();

  public Progress(Consumer<String> output, Duration timeout) {
    this.output = output;
    this.deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  void reportStep(String step) {
    output.accept(step);
    reportNanos = System.nanoTime();
  }

  /** Returns whether {@link #waitForNextPoll} would print its status. */
  boolean isReportDue() {
    return System.nanoTime() - reportNanos > REPORT_INTERVAL.toNanos();
  }

  /** Pauses before the next poll. {@code status} says what is still missing. */
  public void waitForNextPoll(String status) throws InterruptedException {
    if (System.nanoTime() - deadlineNanos > 0) {
      throw new StartupException("the timeout has expired: " + status);
    }
    if (isReportDue()) {
      reportStep(status);
    }
    Thread.sleep(POLL_INTERVAL);
  }
}
