package io.quorumlog.harness.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The reasons why a run fails. Keeps the count and the first few of each kind, so that many failed
 * sends cannot hide a lost record.
 */
public final class Violations {
  private static final int MAX_DESCRIPTIONS_PER_KIND = 10;
  private static final String OTHER_KIND = "other";

  private final List<String> descriptions = new ArrayList<>();
  private final Map<String, Long> countsByKind = new TreeMap<>();
  private long count;

  public void addViolation(String description) {
    countViolation(OTHER_KIND, description);
  }

  /** Adds a violation of a {@code kind} that can occur for every record. */
  public void addViolation(String kind, String details) {
    countViolation(kind, kind + ": " + details);
  }

  private synchronized void countViolation(String kind, String description) {
    count++;
    if (countsByKind.merge(kind, 1L, Long::sum) <= MAX_DESCRIPTIONS_PER_KIND) {
      descriptions.add(description);
    }
  }

  public synchronized Map<String, Long> getCountsByKind() {
    return new TreeMap<>(countsByKind);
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
