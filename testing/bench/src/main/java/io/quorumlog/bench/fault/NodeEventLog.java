package io.quorumlog.bench.fault;

import io.quorumlog.bench.report.FaultMeasure;
import io.quorumlog.common.NodeEvent;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the {@link NodeEvent}s that the nodes log, and times the stages of a failover or a return
 * from them. All nodes share this machine's clock. A stage without an event, as on Apache Kafka,
 * has no measurement.
 */
public final class NodeEventLog {
  /** A stage that ends with the first or the last occurrence of {@code event}. */
  record Stage(FaultMeasure measure, BinaryOperator<Double> selector, NodeEvent event) {}

  record Occurrence(Instant time, String message, String eventName) {
    boolean isOf(NodeEvent event) {
      return eventName.equals(event.getMarker().getName());
    }

    /** Returns the value of {@code name=VALUE}, which is a word, a number or a list in brackets. */
    String getField(String name) throws IOException {
      Matcher field = Pattern.compile("\\b" + name + "=(\\[.*?]|[\\w.]*\\w)").matcher(message);
      if (!field.find()) {
        throw new IOException(
            "the line of event=%s has no field %s: %s".formatted(eventName, name, message));
      }
      return field.group(1);
    }
  }

  static final List<Stage> FAILOVER =
      List.of(
          new Stage(FaultMeasure.SOCKETS_CLOSED_MS, Math::min, NodeEvent.LINK_LOST),
          new Stage(FaultMeasure.DECIDED_MS, Math::min, NodeEvent.FENCING_DECIDED),
          new Stage(FaultMeasure.DECIDED_MS, Math::min, NodeEvent.HANDOVER_REQUESTED),
          new Stage(FaultMeasure.APPENDED_MS, Math::max, NodeEvent.BROKER_CHANGE_APPENDED),
          new Stage(FaultMeasure.COMMITTED_MS, Math::max, NodeEvent.BROKER_CHANGE_COMMITTED),
          new Stage(FaultMeasure.APPLIED_MS, Math::max, NodeEvent.LEADERS_CHANGED),
          new Stage(FaultMeasure.CONFIRMED_MS, Math::max, NodeEvent.ELR_RELEASED),
          new Stage(FaultMeasure.RECONCILED_MS, Math::max, NodeEvent.LEADERS_WRITABLE),
          new Stage(FaultMeasure.SPREAD_MS, Math::max, NodeEvent.FENCING_APPLIED));

  static final List<Stage> RETURN =
      List.of(
          new Stage(FaultMeasure.STARTED_MS, Math::max, NodeEvent.NODE_STARTED),
          new Stage(FaultMeasure.REPLAYED_MS, Math::max, NodeEvent.WAL_REPLAYED),
          new Stage(FaultMeasure.SERVING_MS, Math::max, NodeEvent.CLIENT_PORTS_OPENED),
          new Stage(FaultMeasure.FAILBACK_START_MS, Math::min, NodeEvent.FAILBACK_APPENDED));

  private static final Pattern LINE =
      Pattern.compile("^(\\d{4}-\\S+Z) (.*) event=(\\w+)$", Pattern.MULTILINE);

  private final Map<Path, Long> initialSizes = new LinkedHashMap<>();
  private final Instant originInstant = Instant.now();
  private final long originNanos = System.nanoTime();

  /** Ignores what {@code logFiles} hold now. */
  public NodeEventLog(List<Path> logFiles) throws IOException {
    for (Path file : logFiles) {
      initialSizes.put(file, Files.size(file));
    }
  }

  /**
   * Returns the milliseconds from {@code startNanos} to each of {@code stages} that ended since.
   */
  Map<FaultMeasure, Double> measureStages(List<Stage> stages, long startNanos) throws IOException {
    Instant start = originInstant.plusNanos(startNanos - originNanos);
    Map<FaultMeasure, Double> measurements = new EnumMap<>(FaultMeasure.class);
    for (Occurrence occurrence : readOccurrences()) {
      double millis = start.until(occurrence.time).toNanos() / 1e6;
      for (Stage stage : stages) {
        if (millis >= 0 && occurrence.isOf(stage.event)) {
          measurements.merge(stage.measure, millis, stage.selector);
        }
      }
    }
    Double committedMillis = measurements.get(FaultMeasure.COMMITTED_MS);
    measurements.computeIfPresent(
        FaultMeasure.SPREAD_MS,
        (_, millis) -> committedMillis == null ? null : Math.max(0, millis - committedMillis));
    return measurements;
  }

  /** Counts the occurrences of {@code event} since this object's creation. */
  public long countEvents(NodeEvent event) throws IOException {
    return readOccurrences().stream().filter(occurrence -> occurrence.isOf(event)).count();
  }

  List<Occurrence> readOccurrences() throws IOException {
    List<Occurrence> occurrences = new ArrayList<>();
    for (var entry : initialSizes.entrySet()) {
      try (InputStream input = Files.newInputStream(entry.getKey())) {
        input.skipNBytes(entry.getValue());
        LINE.matcher(new String(input.readAllBytes(), StandardCharsets.UTF_8))
            .results()
            .forEach(
                line ->
                    occurrences.add(
                        new Occurrence(
                            Instant.parse(line.group(1)), line.group(2), line.group(3))));
      }
    }
    return occurrences;
  }
}
