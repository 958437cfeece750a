package io.quorumlog.harness.check;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * A partition's leader epoch has one leader, whether metadata names it or it acknowledges a write.
 *
 * @param <P> identifies a partition
 */
public final class EpochLeaders<P> {
  private record Epoch<T>(T partition, int leaderEpoch) {}

  private final Map<Epoch<P>, Integer> leaderIds = new HashMap<>();

  /** Adds an observed leader, and describes its conflict with an earlier one, if any. */
  public Optional<String> checkLeader(P partition, int leaderEpoch, int brokerId) {
    Epoch<P> epoch = new Epoch<>(partition, leaderEpoch);
    int leaderId = leaderIds.computeIfAbsent(epoch, _ -> brokerId);
    return leaderId == brokerId
        ? Optional.empty()
        : Optional.of("brokers %d and %d both led %s".formatted(leaderId, brokerId, epoch));
  }

  public int getEpochCount() {
    return leaderIds.size();
  }
}
