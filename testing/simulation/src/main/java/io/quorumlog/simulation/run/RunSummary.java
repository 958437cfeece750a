package io.quorumlog.simulation.run;

import io.quorumlog.simulated.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The totals of many runs. They are printed as lines of fields that are separated by spaces, and
 * can be read back, so the outputs of several machines add up:
 *
 * <pre>
 * summary event NAME OCCURRENCE_COUNT SEED_COUNT
 * summary failed SEED
 * summary total SEED_COUNT SIMULATED_MILLIS
 * </pre>
 */
final class RunSummary {
  private record EventTotal(long occurrenceCount, long seedCount) {
    EventTotal add(EventTotal other) {
      return new EventTotal(occurrenceCount + other.occurrenceCount, seedCount + other.seedCount);
    }
  }

  private final Map<String, EventTotal> eventTotals = new TreeMap<>();
  private final Set<Long> failedSeeds = new TreeSet<>();
  private long seedCount;
  private long simulatedMillis;

  void addRun(Simulator simulator, boolean failed) {
    seedCount++;
    simulatedMillis += simulator.getNanos() / 1_000_000;
    simulator
        .getEventCounts()
        .forEach(
            (name, count) -> eventTotals.merge(name, new EventTotal(count, 1), EventTotal::add));
    if (failed) {
      failedSeeds.add(simulator.getSeed());
    }
  }

  /** Adds a line from {@link #formatLines}, and ignores any other. */
  void addLine(String line) {
    String[] fields = line.split(" ", -1);
    if (line.startsWith("summary event ")) {
      eventTotals.merge(
          fields[2],
          new EventTotal(Long.parseLong(fields[3]), Long.parseLong(fields[4])),
          EventTotal::add);
    } else if (line.startsWith("summary failed ")) {
      failedSeeds.add(Long.parseLong(fields[2]));
    } else if (line.startsWith("summary total ")) {
      seedCount += Long.parseLong(fields[2]);
      simulatedMillis += Long.parseLong(fields[3]);
    }
  }

  List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    eventTotals.forEach(
        (name, total) ->
            lines.add(
                "summary event %s %d %d".formatted(name, total.occurrenceCount, total.seedCount)));
    failedSeeds.forEach(seed -> lines.add("summary failed " + seed));
    lines.add("summary total %d %d".formatted(seedCount, simulatedMillis));
    return lines;
  }

  boolean hasFailure() {
    return !failedSeeds.isEmpty();
  }

  @Override
  public String toString() {
    return "%d of %d seeds failed; %d simulated seconds"
        .formatted(failedSeeds.size(), seedCount, simulatedMillis / 1000);
  }
}
