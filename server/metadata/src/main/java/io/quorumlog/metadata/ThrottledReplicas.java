package io.quorumlog.metadata;

import java.util.Set;

/**
 * The value of a topic's {@code *.replication.throttled.replicas} key (KIP-73).
 *
 * @param replicas entries of the form {@code partitionIndex:brokerId}, or {@code *}
 */
public record ThrottledReplicas(Set<String> replicas) {
  public boolean containsReplica(int partitionIndex, int brokerId) {
    return !replicas.isEmpty()
        && (replicas.contains("*") || replicas.contains(partitionIndex + ":" + brokerId));
  }
}
