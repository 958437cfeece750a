package io.quorumlog.verify.check;

import io.quorumlog.verify.history.Event;
import io.quorumlog.verify.history.Event.ClientStart;
import io.quorumlog.verify.history.Event.FaultEpisode;
import io.quorumlog.verify.history.Event.MarkerCreation;
import io.quorumlog.verify.history.Event.MetadataRead;
import io.quorumlog.verify.history.Event.Write;
import io.quorumlog.verify.history.History;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks the episodes in which only controllers failed. */
final class ControllerFaultCheck {
  /**
   * A change that committed just before the majority was lost may reach brokers this much later.
   */
  private static final long PROPAGATION_MICROS = 1_000_000;

  private ControllerFaultCheck() {}

  static CheckResult checkFailover(History history, Duration failoverBound) {
    List<String> violations = new ArrayList<>();
    List<FaultEpisode> failovers = listEpisodes(history, Event.Scope.ACTIVE_CONTROLLER);
    long worstMicros = 0;
    for (FaultEpisode episode : failovers) {
      long failoverMicros =
          listAcknowledgedCreations(history, episode)
              .mapToLong(creation -> creation.endMicros() - episode.startMicros())
              .min()
              .orElse(-1);
      worstMicros = Math.max(worstMicros, failoverMicros);
      if (failoverMicros < 0) {
        violations.add("no metadata change was acknowledged during " + episode);
      } else if (failoverMicros > TimeUnit.MICROSECONDS.convert(failoverBound)) {
        violations.add(
            "the first metadata change took %d ms after %s"
                .formatted(failoverMicros / 1000, episode));
      }
    }
    Stream.concat(
            failovers.stream(), listEpisodes(history, Event.Scope.STANDBY_CONTROLLER).stream())
        .forEach(
            episode ->
                checkLeadersUnchanged(
                    history,
                    episode,
                    episode.startMicros(),
                    episode.recoveredMicros(),
                    violations));
    return new CheckResult(
        "4. A new active controller serves within %d ms%s."
            .formatted(
                failoverBound.toMillis(),
                hasOperations(history) ? "" : ", and no partition leader moves"),
        !failovers.isEmpty(),
        "%d failovers, the slowest in %d ms".formatted(failovers.size(), worstMicros / 1000),
        violations);
  }

  static CheckResult checkMajorityLoss(History history) {
    List<String> violations = new ArrayList<>();
    List<FaultEpisode> outages = listEpisodes(history, Event.Scope.CONTROLLER_MAJORITY);
    List<Write> writes = FinalLogs.listAcknowledgedWrites(history);
    Set<Integer> partitions =
        history.listEvents(Write.class).stream()
            .map(Write::partition)
            .collect(Collectors.toCollection(TreeSet::new));
    int clientStartCount = 0;
    for (FaultEpisode episode : outages) {
      listAcknowledgedCreations(history, episode)
          .forEach(creation -> violations.add("acknowledged without a majority: " + creation));
      checkLeadersUnchanged(
          history,
          episode,
          episode.injectedMicros() + PROPAGATION_MICROS,
          episode.recoveredMicros(),
          violations);
      long middleMicros = (episode.injectedMicros() + episode.undoneMicros()) / 2;
      for (int partition : partitions) {
        if (writes.stream()
            .noneMatch(
                write ->
                    write.partition() == partition
                        && write.startMicros() > middleMicros
                        && write.endMicros() < episode.undoneMicros())) {
          violations.add(
              "partition %d acknowledged no write in the second half of %s"
                  .formatted(partition, episode));
        }
      }
      for (ClientStart start : history.listEvents(ClientStart.class)) {
        if (start.startMicros() >= episode.injectedMicros()
            && start.endMicros() <= episode.undoneMicros()) {
          clientStartCount++;
          if (!start.succeeded()) {
            violations.add("a new producer or group could not start during " + episode);
          }
        }
      }
    }
    return new CheckResult(
        "5. Without a controller majority, metadata does not change and healthy leaders keep serving.",
        clientStartCount > 0,
        "%d outages of %d s in all, in which %d new producers and groups started"
            .formatted(
                outages.size(),
                outages.stream()
                        .mapToLong(episode -> episode.undoneMicros() - episode.injectedMicros())
                        .sum()
                    / 1_000_000,
                clientStartCount),
        violations);
  }

  /** Operations move leaders at any time. */
  private static boolean hasOperations(History history) {
    return !history.listEvents(Event.Operation.class).isEmpty();
  }

  private static List<FaultEpisode> listEpisodes(History history, Event.Scope scope) {
    return history.listEvents(FaultEpisode.class).stream()
        .filter(episode -> episode.scope() == scope)
        .toList();
  }

  /**
   * Returns the metadata changes that were both requested and acknowledged while the fault was in
   * force.
   */
  private static Stream<MarkerCreation> listAcknowledgedCreations(
      History history, FaultEpisode episode) {
    return history.listEvents(MarkerCreation.class).stream()
        .filter(
            creation ->
                creation.outcome() == Event.Outcome.ACKNOWLEDGED
                    && creation.startMicros() > episode.injectedMicros()
                    && creation.endMicros() < episode.undoneMicros());
  }

  private static void checkLeadersUnchanged(
      History history,
      FaultEpisode episode,
      long fromMicros,
      long toMicros,
      List<String> violations) {
    if (hasOperations(history)) {
      return;
    }
    Map<Integer, Integer> epochsBefore = findHighestEpochs(history, fromMicros);
    Map<Integer, Integer> epochsAfter =
        findHighestEpochs(history, Math.max(toMicros, episode.undoneMicros()));
    if (!epochsBefore.equals(epochsAfter)) {
      violations.add(
          "leader epochs went from %s to %s during %s"
              .formatted(epochsBefore, epochsAfter, episode));
    }
  }

  private static Map<Integer, Integer> findHighestEpochs(History history, long micros) {
    Map<Integer, Integer> epochsByPartition = new TreeMap<>();
    for (MetadataRead read : history.listEvents(MetadataRead.class)) {
      for (int partition = 0;
          read.endMicros() <= micros && partition < read.partitions().size();
          partition++) {
        epochsByPartition.merge(
            partition, read.partitions().get(partition).leaderEpoch(), Math::max);
      }
    }
    return epochsByPartition;
  }
}
