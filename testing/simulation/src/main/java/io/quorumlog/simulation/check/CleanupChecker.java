package io.quorumlog.simulation.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;

/**
 * A topic with retention or compaction loses only the records that its configuration deletes. Reads
 * are checked at each {@link Observation.ReplicaRead}, when the offsets of the writes are known.
 */
final class CleanupChecker implements Checker {
  private final Map<String, List<Observation.CleanupChanged>> changesByTopic = new HashMap<>();
  private final Map<TopicPartition, CleanupHistory> histories = new HashMap<>();
  private long clockLeadMillis;

  @Override
  public void checkObservation(Observation observation) {
    switch (observation) {
      case Observation.CleanupConfigured config ->
          addChange(new Observation.CleanupChanged(config, Long.MIN_VALUE));
      case Observation.CleanupChanged change -> addChange(change);
      case Observation.ClocksAhead clocks -> clockLeadMillis = clocks.leadMillis();
      case Observation.BatchSent batch ->
          updateHistory(batch.partition(), history -> history.addBatch(batch));
      case Observation.Acknowledged write ->
          updateHistory(
              write.partition(), history -> history.placeRecord(write.offset(), write.value()));
      case Observation.RecordsDeleted deletion ->
          updateHistory(deletion.partition(), history -> history.allowDeletion(deletion.offset()));
      case Observation.StartOffsetRead read ->
          updateHistory(
              read.partition(),
              history ->
                  history.addStartOffset(
                      read.minStartOffset(), read.receiveNanos(), clockLeadMillis));
      case Observation.Fetched fetch when !fetch.records().isEmpty() ->
          updateHistory(
              fetch.partition(),
              history ->
                  history.addRead(
                      fetch.fetchOffset(),
                      fetch.records().getLast().offset() + 1,
                      fetch.records(),
                      fetch.receiveNanos(),
                      clockLeadMillis));
      case Observation.ReplicaRead log ->
          updateHistory(log.partition(), history -> checkReplica(history, log));
      default -> {}
    }
  }

  private void addChange(Observation.CleanupChanged change) {
    changesByTopic.computeIfAbsent(change.setting().topic(), _ -> new ArrayList<>()).add(change);
  }

  private void checkReplica(CleanupHistory history, Observation.ReplicaRead log) {
    history.addStartOffset(log.startOffset(), log.timeNanos(), clockLeadMillis);
    history.addRead(
        log.startOffset(), Long.MAX_VALUE, log.records(), log.timeNanos(), clockLeadMillis);
    String violation = history.drainFirstViolation();
    require(
        violation == null,
        () ->
            "%s %s (checked with broker %d)".formatted(log.partition(), violation, log.brokerId()));
  }

  private void updateHistory(TopicPartition partition, Consumer<CleanupHistory> update) {
    List<Observation.CleanupChanged> changes = changesByTopic.get(partition.topic());
    if (changes != null) {
      update.accept(histories.computeIfAbsent(partition, _ -> new CleanupHistory(changes)));
    }
  }
}
