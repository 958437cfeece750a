package io.quorumlog.simulation.replica;

import io.netty.buffer.Unpooled;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.StateSnapshot;
import io.quorumlog.storage.state.SnapshotChunk;
import io.quorumlog.storage.state.StoredProducer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the replicas of a partition have the same producer state at the same offset, so that
 * a retry gets the same answer whichever of them leads. No producer may have expired.
 */
public final class ProducerAgreement {
  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final int RECENT_BATCH_COUNT = 5;

  /** What every replica must know of one producer. Each may keep further batches. */
  private record Producer(int firstSequence, List<String> recentBatches) {}

  private record ReplicaState(int brokerId, long offset, Map<Long, Producer> producersById) {}

  private final SimulatedCluster cluster;

  public ProducerAgreement(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Writes to {@code partition} must have ended. */
  public void checkPartition(TopicPartition partition) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      cluster.waitUntilConverged();
      int[] brokerIds = cluster.getState(partition).replicas();
      List<ReplicaState> states =
          Arrays.stream(brokerIds)
              .mapToObj(brokerId -> readState(partition, brokerId))
              .filter(Objects::nonNull)
              .toList();
      if (states.size() == brokerIds.length
          && states.stream().map(ReplicaState::offset).distinct().count() == 1) {
        states.forEach(state -> compareStates(partition, states.getFirst(), state));
        return;
      }
      cluster.getSimulator().runFor(Duration.ofMillis(200));
    }
    throw cluster
        .getSimulator()
        .createFailure(
            "cannot read the producers of all replicas of %s at one offset".formatted(partition),
            null);
  }

  private void compareStates(TopicPartition partition, ReplicaState first, ReplicaState second) {
    var producerIds = new TreeSet<>(first.producersById().keySet());
    producerIds.addAll(second.producersById().keySet());
    for (long producerId : producerIds) {
      Producer expected = first.producersById().get(producerId);
      Producer actual = second.producersById().get(producerId);
      if (!Objects.equals(expected, actual)) {
        throw new AssertionError(
            "ProducerAgreement: producerId=%d of %s at offset=%d is %s on broker %d and %s on broker %d"
                .formatted(
                    producerId,
                    partition,
                    first.offset(),
                    expected,
                    first.brokerId(),
                    actual,
                    second.brokerId()));
      }
    }
  }

  /** Returns null if the replica is damaged or a read fails. */
  private @Nullable ReplicaState readState(TopicPartition partition, int brokerId) {
    if (!(new ReplicaReader(cluster).findLog(partition, brokerId) instanceof PartitionLog log)) {
      return null;
    }
    Map<Long, StoredProducer> historiesById = new TreeMap<>();
    StateSnapshot snapshot = log.openSnapshot(0);
    try {
      while (snapshot.hasMoreChunks()) {
        List<byte @Nullable []> results = new ArrayList<>();
        snapshot.readChunk(results::add);
        cluster.getSimulator().runUntil(Duration.ofSeconds(1), () -> !results.isEmpty());
        byte[] chunk = results.isEmpty() ? null : results.getFirst();
        if (chunk == null) {
          return null;
        }
        SnapshotChunk decoded = SnapshotChunk.CODEC.decodeFully(Unpooled.wrappedBuffer(chunk));
        if (decoded instanceof SnapshotChunk.Producers producers) {
          producers
              .decodeParts(0)
              .forEach(
                  part -> historiesById.merge(part.producerId(), part, StoredProducer::joinParts));
        }
      }
    } finally {
      snapshot.close();
    }
    Map<Long, Producer> producersById = new TreeMap<>();
    historiesById.forEach(
        (producerId, history) -> producersById.put(producerId, summarizeHistory(history)));
    return new ReplicaState(brokerId, snapshot.getOffset(), producersById);
  }

  private static Producer summarizeHistory(StoredProducer history) {
    return new Producer(
        history.firstSequence(),
        history.splitIntoBatches().stream()
            .skip(Math.max(0, history.getBatchCount() - RECENT_BATCH_COUNT))
            .map(batch -> Arrays.toString(batch.batchFields()))
            .toList());
  }
}
