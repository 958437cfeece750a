package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import io.quorumlog.simulation.replica.ReplicaReader;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Searches a partition by timestamp. The answers are compared with the final log. */
final class TimestampLookupWorkload extends Workload {
  /**
   * @param minEndOffset the records below it were committed before the search
   * @param offset -1 if no record was found
   */
  private record Search(long timestampMillis, long minEndOffset, long offset) {}

  private final SimulatedCluster cluster;
  private final TopicPartition partition;
  private final long startMillis;
  private final List<Search> searches = new ArrayList<>();
  private long endOffset;

  TimestampLookupWorkload(SimulatedCluster cluster, TopicPartition partition) {
    super("timestamp-searcher-" + partition, cluster);
    this.cluster = cluster;
    this.partition = partition;
    this.startMillis = client.getWallClockMillis();
  }

  @Override
  void findTarget(int brokerId, Consumer<Outcome<Leader>> callback) {
    client.findLeader(brokerId, partition, callback);
  }

  @Override
  void startOperation(Leader target) {
    if (random.nextInt(3) == 0) {
      client.readEndOffset(
          target.brokerId(),
          partition,
          outcome -> {
            endOffset = outcome.isSuccess() ? outcome.getResult() : endOffset;
            finishOperation(outcome);
          });
      return;
    }
    long timestampMillis =
        random.nextInt(4) == 0
            ? ListOffsetsRequest.MAX_TIMESTAMP
            : random.nextLong(startMillis, Math.max(startMillis, client.getWallClockMillis()) + 1);
    client.listOffset(
        target.brokerId(),
        partition,
        timestampMillis,
        outcome -> {
          if (outcome.isSuccess()) {
            searches.add(new Search(timestampMillis, endOffset, outcome.getResult()));
          }
          finishOperation(outcome);
        });
  }

  /** Only the records that are still retained can refute an answer. */
  void checkResults() {
    NavigableMap<Long, Long> timestamps = new ReplicaReader(cluster).readTimestamps(partition);
    for (Search search : searches) {
      Long foundMillis = timestamps.get(search.offset());
      if (search.offset() >= 0 && foundMillis == null) {
        continue;
      }
      boolean seeksMaximum = search.timestampMillis() == ListOffsetsRequest.MAX_TIMESTAMP;
      long minMillis = seeksMaximum && foundMillis != null ? foundMillis : search.timestampMillis();
      long skippedOffset = foundMillis == null ? search.minEndOffset() : search.offset();
      if ((foundMillis != null && foundMillis < minMillis)
          || timestamps.headMap(skippedOffset).values().stream()
              .anyMatch(millis -> millis >= minMillis)
          || (seeksMaximum
              && timestamps.headMap(search.minEndOffset()).values().stream()
                  .anyMatch(millis -> millis > minMillis))) {
        throw simulator.createFailure(
            "%s in %s contradicts the timestamps %s".formatted(search, partition, timestamps),
            null);
      }
    }
  }
}
