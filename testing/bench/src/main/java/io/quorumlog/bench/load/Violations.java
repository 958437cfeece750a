package io.quorumlog.bench.load;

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
}
