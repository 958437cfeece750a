package io.quorumlog.bench.fault;

import io.quorumlog.bench.report.FaultMeasure;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Times the stages of a failover, or of a node's return, from the lines that the nodes log during
 * it. All nodes share this machine's clock. A stage without a line, as on Apache Kafka, has no
 * measurement.
 */
public final class NodeLogMilestones {
  /**
   * A stage that ends with the first or the last of the messages that start with {@code pattern}.
   */
  record Milestone(FaultMeasure measure, BinaryOperator<Double> selector, Pattern pattern) {
    Milestone(FaultMeasure measure, BinaryOperator<Double> selector, String regex) {
      this(measure, selector, Pattern.compile(regex));
    }
  }

  static final List<Milestone> FAILOVER =
      List.of(
          new Milestone(FaultMeasure.SOCKETS_CLOSED_MS, Math::min, "Lost the replication link"),
          new Milestone(
              FaultMeasure.VERDICT_MS, Math::min, "Fencing broker|Broker \\d+ is handing over"),
          new Milestone(
              FaultMeasure.APPENDED_MS,
              Math::max,
              "Following the change|Broker \\d+ is shutting down"),
          new Milestone(FaultMeasure.COMMITTED_MS, Math::max, "Committed the change"),
          new Milestone(FaultMeasure.APPLIED_MS, Math::max, "Gained \\d+ and lost"),
          new Milestone(FaultMeasure.CONFIRMED_MS, Math::max, "Resumed commits"),
          new Milestone(FaultMeasure.SPREAD_MS, Math::max, "Applied the fencing"));

  static final List<Milestone> RETURN =
      List.of(
          new Milestone(FaultMeasure.STARTED_MS, Math::max, "Starting (broker|controller)"),
          new Milestone(FaultMeasure.REPLAYED_MS, Math::max, "Recovered \\d+ logs"),
          new Milestone(FaultMeasure.SERVING_MS, Math::max, "Broker \\d+ serves clients"),
          new Milestone(FaultMeasure.FAILBACK_START_MS, Math::min, "Returning leadership"));

  private static final Pattern LINE =
      Pattern.compile("^(\\d{4}-\\S+Z) [A-Z]+ \\w+: (.*)$", Pattern.MULTILINE);

  private final Map<Path, Long> initialSizes = new LinkedHashMap<>();
  private final Instant originInstant = Instant.now();
  private final long originNanos = System.nanoTime();

  /** Ignores what {@code logFiles} hold now. */
  public NodeLogMilestones(List<Path> logFiles) throws IOException {
    for (Path file : logFiles) {
      initialSizes.put(file, Files.size(file));
    }
  }

  /**
   * Returns the milliseconds from {@code startNanos} to each of {@code milestones} that was logged
   * since.
   */
  Map<FaultMeasure, Double> readMilestones(List<Milestone> milestones, long startNanos)
      throws IOException {
    Instant start = originInstant.plusNanos(startNanos - originNanos);
    Map<FaultMeasure, Double> measurements = new EnumMap<>(FaultMeasure.class);
    for (var entry : initialSizes.entrySet()) {
      Matcher line = LINE.matcher(readText(entry.getKey(), entry.getValue()));
      while (line.find()) {
        double millis = start.until(Instant.parse(line.group(1))).toNanos() / 1e6;
        for (Milestone milestone : milestones) {
          if (millis >= 0 && milestone.pattern.matcher(line.group(2)).lookingAt()) {
            measurements.merge(milestone.measure, millis, milestone.selector);
          }
        }
      }
    }
    Double committedMillis = measurements.get(FaultMeasure.COMMITTED_MS);
    measurements.computeIfPresent(
        FaultMeasure.SPREAD_MS,
        (_, millis) -> committedMillis == null ? null : Math.max(0, millis - committedMillis));
    return measurements;
  }

  /** Counts the messages since this object's creation that start with {@code pattern}. */
  public long countMessages(Pattern pattern) throws IOException {
    long count = 0;
    for (var entry : initialSizes.entrySet()) {
      count +=
          LINE.matcher(readText(entry.getKey(), entry.getValue()))
              .results()
              .filter(line -> pattern.matcher(line.group(2)).lookingAt())
              .count();
    }
    return count;
  }

  private static String readText(Path file, long position) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      input.skipNBytes(position);
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
