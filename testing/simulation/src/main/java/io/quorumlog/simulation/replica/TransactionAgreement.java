package io.quorumlog.simulation.replica;

import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.storage.OpenTransaction;
import io.quorumlog.storage.ReadableLog;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;

/**
 * Checks that the replicas of a partition know the same transactions, so that a consumer gets the
 * same records whichever of them serves it.
 */
public record TransactionAgreement(SimulatedCluster cluster) {
  /** Compares the offsets that every replica holds, and for which it has kept its abort markers. */
  public void checkPartition(TopicPartition partition) {
    cluster.waitUntilConverged();
    List<ReadableLog> logs =
        Arrays.stream(cluster.getState(partition).replicas())
            .mapToObj(brokerId -> new ReplicaReader(cluster).findLog(partition, brokerId))
            .filter(Objects::nonNull)
            .toList();
    long fromOffset =
        logs.stream()
            .mapToLong(log -> Math.max(log.getStartOffset(), log.getTombstoneHorizon()))
            .max()
            .orElseThrow();
    long toOffset = logs.stream().mapToLong(ReadableLog::getHighWatermark).min().orElseThrow();
    boolean hasEqualEnds = logs.stream().allMatch(log -> log.getEndOffset() == toOffset);
    List<List<?>> states =
        logs.stream()
            .<List<?>>map(
                log ->
                    List.of(
                        log.listAbortedTransactions(fromOffset, toOffset).stream()
                            .filter(aborted -> aborted.markerOffset() < toOffset)
                            .toList(),
                        hasEqualEnds
                            ? log.listOpenTransactions().stream()
                                .map(OpenTransaction::firstOffset)
                                .toList()
                            : List.of()))
            .toList();
    if (states.stream().distinct().count() > 1) {
      throw new AssertionError(
          "TransactionAgreement: the replicas of %s have these aborted and open transactions: %s"
              .formatted(partition, states));
    }
  }
}
