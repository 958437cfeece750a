package io.quorumlog.metadata;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The value of a topic's {@code *.replication.throttled.replicas} key (KIP-73).
 *
 * @param replicas entries of the form {@code partitionIndex:brokerId}, or {@code *}
 */
public record ThrottledReplicas(Set<String> replicas) {
  static final ThrottledReplicas NONE = new ThrottledReplicas(Set.of());

  /** Returns this object if it already has exactly {@code entries}. */
  ThrottledReplicas withReplicas(List<String> entries) {
    Set<String> entrySet = new HashSet<>(entries);
    return entrySet.equals(replicas) ? this : new ThrottledReplicas(entrySet);
  }

  public boolean containsReplica(int partitionIndex, int brokerId) {
    return !replicas.isEmpty()
        && (replicas.contains("*") || replicas.contains(partitionIndex + ":" + brokerId));
  }
}
