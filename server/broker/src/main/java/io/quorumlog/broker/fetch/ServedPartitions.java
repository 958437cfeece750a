package io.quorumlog.broker.fetch;

import io.quorumlog.protocol.RequestContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Rotates the partitions of consumers that keep no fetch session, when a limit of the broker leaves
 * some out. Such a consumer expects records from all of them, so it may repeat its order.
 */
final class ServedPartitions {
  /** For all connections. Forgotten partitions are served in random order. */
  private static final int MAX_ENTRY_COUNT = 8192;

  /** Has a fixed size, whatever the topic name. A collision affects only the order. */
  private record Key(long connectionOpenNanos, int topicHash, int partitionIndex) {
    Key(RequestContext context, SessionPartition partition) {
      this(
          context.getConnectionOpenNanos(),
          partition.key.topicName().hashCode() ^ partition.key.topicId().hashCode(),
          partition.key.partitionIndex());
    }
  }

  private record RankedPartition(SessionPartition partition, long resultNumber) {}

  /** Numbers the last result with records of each partition, so that read-ahead knows the order. */
  private final LinkedHashMap<Key, Long> resultNumbers = new LinkedHashMap<>();

  private long resultCount;

  /** Orders the ready partitions by when the connection last got their records. */
  void sortReadyPartitions(FetchSession session, RequestContext context, RandomGenerator random) {
    List<RankedPartition> ranked = new ArrayList<>();
    for (SessionPartition partition : session.readyPartitions) {
      long resultNumber = resultNumbers.getOrDefault(new Key(context, partition), 0L);
      ranked.add(new RankedPartition(partition, resultNumber));
    }
    Collections.shuffle(ranked, random);
    ranked.sort(Comparator.comparingLong(RankedPartition::resultNumber));
    session.readyPartitions.clear();
    ranked.forEach(entry -> session.readyPartitions.add(entry.partition()));
  }

  void recordResponse(RequestContext context, List<PartitionResult> results) {
    for (PartitionResult result : results) {
      if (result.records() != null) {
        resultNumbers.putLast(new Key(context, result.partition()), ++resultCount);
        if (resultNumbers.size() > MAX_ENTRY_COUNT) {
          resultNumbers.pollFirstEntry();
        }
      }
    }
  }
}
