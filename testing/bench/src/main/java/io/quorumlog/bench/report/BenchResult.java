package io.quorumlog.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.quorumlog.bench.workload.Shard;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code result.json}.
 *
 * @param startEpochMillis when the warm-up, and with it the timeline, began
 * @param violationCounts the number of {@code violations} of each kind, of which only the first few
 *     are listed
 * @param violations those that a shard found by itself; see {@link #getControllerFaultViolations}
 * @param shedCount the records that overloaded producers dropped instead of sending them
 * @param expiredCount the records that retention deleted before a lagging group read them
 * @param leaderEpochChanges the partitions whose leader epoch changed during the run
 */
public record BenchResult(
    int formatVersion,
    String title,
    Workload workload,
    long seed,
    List<Shard> shards,
    long startEpochMillis,
    @Nullable Double clusterStartSeconds,
    double topicCreationSeconds,
    long acknowledgedCount,
    long shedCount,
    long expiredCount,
    Map<String, Long> violationCounts,
    List<String> violations,
    long leaderEpochChanges,
    long rebalanceCount,
    List<StepResult> steps,
    List<FaultResult> faults,
    ControllerHistory controllerHistory,
    List<Timeline.Event> events,
    List<Timeline.Sample> timeline) {
  public static final int FORMAT_VERSION = 3;

  /** Shards see the same event at slightly different times. */
  private static final double SAME_EVENT_SECONDS = 2;

  public BenchResult {
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "formatVersion is %d, but this release reads version %d"
              .formatted(formatVersion, FORMAT_VERSION));
    }
    controllerHistory = Objects.requireNonNullElse(controllerHistory, ControllerHistory.NONE);
  }

  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public Map<String, Map<FaultMeasure, FaultResult.Summary>> getFaultSummary() {
    return FaultResult.summarizeFaults(createAttribution().attributeFaults());
  }

  /**
   * Returns the violations that need the controllers' logs and the partitions of all shards, so the
   * result of one shard among several has none.
   */
  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public List<String> getControllerFaultViolations() {
    return hasAllShards() ? createAttribution().listViolations() : List.of();
  }

  public long countAllViolations() {
    return violationCounts.values().stream().mapToLong(Long::longValue).sum()
        + getControllerFaultViolations().size();
  }

  ChangeAttribution createAttribution() {
    return new ChangeAttribution(controllerHistory, faults, events);
  }

  boolean hasAllShards() {
    return listShardNumbers()
        .equals(IntStream.rangeClosed(1, shards.getFirst().count()).boxed().toList());
  }

  private List<Integer> listShardNumbers() {
    return shards.stream().map(Shard::number).filter(number -> number > 0).sorted().toList();
  }

  /** Combines the results of all shards of one run. */
  public static BenchResult mergeResults(List<BenchResult> results) {
    BenchResult merged = results.stream().reduce(BenchResult::mergeWith).orElseThrow();
    if (!merged.hasAllShards()) {
      throw new StartupException(
          "expected each of the shards 1 to %d once, got %s"
              .formatted(merged.shards.getFirst().count(), merged.listShardNumbers()));
    }
    return merged;
  }

  /**
   * Writes the result and its plot into {@code directory}, prints the table and returns the exit
   * status.
   */
  public int publishResult(Path directory) throws IOException {
    Files.createDirectories(directory);
    JsonFiles.writeValue(directory.resolve("result.json"), this);
    Files.writeString(directory.resolve("timeline.svg"), new TimelinePlot(this).renderPlot());
    System.out.println("Wrote result.json and timeline.svg to " + directory);
    System.out.print(new ResultTable(this).renderTable());
    return countAllViolations() == 0 ? 0 : 1;
  }

  private BenchResult mergeWith(BenchResult other) {
    if (seed != other.seed
        || startEpochMillis != other.startEpochMillis
        || !workload.equals(other.workload)) {
      throw new StartupException(
          "%s and %s differ in --seed, --start-at or the workload"
              .formatted(shards.getFirst(), other.shards.getFirst()));
    }
    List<Timeline.Event> newEvents =
        other.events.stream()
            .filter(
                event ->
                    events.stream()
                        .noneMatch(
                            known ->
                                known.kind() == event.kind()
                                    && known.description().equals(event.description())
                                    && Math.abs(known.seconds() - event.seconds())
                                        < SAME_EVENT_SECONDS))
            .toList();
    return new BenchResult(
        formatVersion,
        title,
        workload,
        seed,
        concatenateLists(shards, other.shards),
        startEpochMillis,
        clusterStartSeconds,
        Math.max(topicCreationSeconds, other.topicCreationSeconds),
        acknowledgedCount + other.acknowledgedCount,
        shedCount + other.shedCount,
        expiredCount + other.expiredCount,
        Stream.of(violationCounts, other.violationCounts)
            .flatMap(counts -> counts.entrySet().stream())
            .collect(
                Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum, TreeMap::new)),
        concatenateLists(violations, other.violations),
        Math.max(leaderEpochChanges, other.leaderEpochChanges),
        rebalanceCount + other.rebalanceCount,
        mergeLists(steps, other.steps, StepResult::mergeWith),
        FaultResult.mergeFaults(concatenateLists(faults, other.faults)),
        controllerHistory.mergeWith(other.controllerHistory),
        concatenateLists(events, newEvents).stream()
            .sorted(Comparator.comparingDouble(Timeline.Event::seconds))
            .toList(),
        mergeLists(timeline, other.timeline, Timeline.Sample::mergeWith));
  }

  private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private static <T> List<T> mergeLists(List<T> first, List<T> second, BinaryOperator<T> merger) {
    List<T> merged = new ArrayList<>(first.size() >= second.size() ? first : second);
    for (int index = 0; index < Math.min(first.size(), second.size()); index++) {
      merged.set(index, merger.apply(first.get(index), second.get(index)));
    }
    return merged;
  }
}
