package io.quorumlog.harness.load;

import java.util.ArrayList;
import java.util.List;

/** The reasons why a run fails. Keeps their count and the first few. */
public final class Violations {
  private static final int MAX_DESCRIPTION_COUNT = 10;

  private final List<String> descriptions = new ArrayList<>();
  private long count;

  public synchronized void addViolation(String description) {
    if (count++ < MAX_DESCRIPTION_COUNT) {
      descriptions.add(description);
    }
  }

  public synchronized long getCount() {
    return count;
  }

  public synchronized List<String> getDescriptions() {
    return List.copyOf(descriptions);
  }

  /** Throws an {@link IllegalStateException} that lists the violations, if there are any. */
  public synchronized void requireNone() {
    if (count > 0) {
      throw new IllegalStateException(
          "violationCount=%d: %s".formatted(count, String.join("; ", descriptions)));
    }
  }

  /** Returns an unstarted daemon thread whose uncaught exception is a violation. */
  public Thread createThread(String name, Runnable task) {
    return Thread.ofPlatform()
        .name(name)
        .daemon()
        .uncaughtExceptionHandler((_, cause) -> addViolation(name + " failed: " + cause))
        .unstarted(task);
  }
}
