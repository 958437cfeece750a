package io.quorumlog.metadata;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A topic's effective configuration: its overrides on top of the {@link TopicDefaults} and the
 * built-in ones. It depends on the metadata log alone, so all nodes agree on it.
 *
 * @param overrides the explicitly set keys, sorted
 * @param compression null to store batches as the producer compressed them
 * @param retentionMillis -1 for no limit
 * @param retentionBytes -1 for no limit
 */
public record TopicConfig(
    Map<String, String> overrides,
    int minInSyncReplicas,
    int maxMessageBytes,
    @Nullable TopicCompression compression,
    boolean usesLogAppendTime,
    long maxTimestampAgeMillis,
    long maxTimestampLeadMillis,
    boolean deletionEnabled,
    boolean compactionEnabled,
    long retentionMillis,
    long retentionBytes,
    long tombstoneRetentionMillis,
    long minCompactionLagMillis,
    long maxCompactionLagMillis,
    double minDirtyRatio,
    long segmentMillis,
    int segmentBytes,
    ThrottledReplicas throttledLeaders,
    ThrottledReplicas throttledFollowers,
    RemoteStorageConfig remote) {
  /**
   * Returns the ISR size below which the high watermark of {@code partition} stops. Replicas that
   * are being added do not raise it.
   */
  public int getEffectiveMinIsr(PartitionState partition) {
    return Math.min(minInSyncReplicas, partition.getOriginalReplicaCount());
  }
}
