package io.quorumlog.verify.check;

import io.quorumlog.verify.history.Event;
import io.quorumlog.verify.history.Event.FinalPhase;
import io.quorumlog.verify.history.Event.Leadership;
import io.quorumlog.verify.history.Event.MarkerCreation;
import io.quorumlog.verify.history.Event.MetadataRead;
import io.quorumlog.verify.history.History;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Checks that every broker's metadata is a prefix of one sequence of changes, which includes all
 * acknowledged ones.
 */
final class MetadataOrderCheck {
  private MetadataOrderCheck() {}

  static CheckResult check(History history) {
    List<String> violations = new ArrayList<>();
    // Markers are never deleted and leader epochs only grow, so in one sequence each state includes
    // the one before it.
    List<MetadataRead> reads =
        history.listEvents(MetadataRead.class).stream()
            .sorted(
                Comparator.comparingLong(
                    read ->
                        read.markerIds().length
                            + read.partitions().stream().mapToLong(Leadership::leaderEpoch).sum()))
            .toList();
    for (int index = 1; index < reads.size(); index++) {
      if (!includesState(reads.get(index), reads.get(index - 1))) {
        violations.add(
            "neither state includes the other: %s and %s"
                .formatted(describeRead(reads.get(index - 1)), describeRead(reads.get(index))));
      }
    }
    Map<Integer, MetadataRead> lastReadByBroker = new TreeMap<>();
    history
        .listEvents(MetadataRead.class)
        .forEach(read -> lastReadByBroker.put(read.brokerId(), read));
    List<MarkerCreation> acknowledged =
        history.listEvents(MarkerCreation.class).stream()
            .filter(creation -> creation.outcome() == Event.Outcome.ACKNOWLEDGED)
            .toList();
    Map<Integer, Long> startMicrosByMarker =
        history.listEvents(MarkerCreation.class).stream()
            .collect(Collectors.toMap(MarkerCreation::markerId, MarkerCreation::startMicros));
    for (MetadataRead read : reads) {
      if (read.incompleteMarkerIds().length > 0) {
        violations.add(
            "half-created topics %s in %s"
                .formatted(Arrays.toString(read.incompleteMarkerIds()), describeRead(read)));
      }
      boolean isFinal =
          read.equals(lastReadByBroker.get(read.brokerId()))
              && !history.listEvents(FinalPhase.class).isEmpty();
      // A change that was acknowledged before another was requested precedes it in the log.
      long coveredMicros =
          isFinal
              ? Long.MAX_VALUE
              : Arrays.stream(read.markerIds())
                  .mapToLong(markerId -> startMicrosByMarker.getOrDefault(markerId, 0L))
                  .max()
                  .orElse(0);
      acknowledged.stream()
          .filter(
              creation ->
                  creation.endMicros() < coveredMicros
                      && Arrays.binarySearch(read.markerIds(), creation.markerId()) < 0)
          .findFirst()
          .ifPresent(
              creation ->
                  violations.add(
                      "%s lacks the earlier %s".formatted(describeRead(read), creation)));
    }
    return new CheckResult(
        "3. An acknowledged metadata change survives, and all brokers apply changes in one order without gaps.",
        !acknowledged.isEmpty() && lastReadByBroker.size() > 1,
        "%d acknowledged changes; %d states read from %d brokers"
            .formatted(acknowledged.size(), reads.size(), lastReadByBroker.size()),
        violations);
  }

  private static boolean includesState(MetadataRead later, MetadataRead earlier) {
    return Arrays.stream(earlier.markerIds())
            .allMatch(markerId -> Arrays.binarySearch(later.markerIds(), markerId) >= 0)
        && IntStream.range(0, earlier.partitions().size())
            .allMatch(
                partition ->
                    partition < later.partitions().size()
                        && later.partitions().get(partition).leaderEpoch()
                            >= earlier.partitions().get(partition).leaderEpoch());
  }

  private static String describeRead(MetadataRead read) {
    return "broker %d at %d us with %d markers and leader epochs %s"
        .formatted(
            read.brokerId(),
            read.endMicros(),
            read.markerIds().length,
            read.partitions().stream().map(Leadership::leaderEpoch).toList());
  }
}
