package io.quorumlog.tier;

import java.util.Map;

/**
 * The metrics of one broker's storage tier.
 *
 * @param partitions the sum over the partitions that it led in the last sweep
 * @param unknownTopicCount the topics in the store that neither exist nor are known to be deleted.
 *     Only the broker that collects deleted topics counts them.
 * @param foreignClaimCount the claims by which a copy or the original of this cluster owns the
 *     store
 */
public record TierStatistics(
    Map<Operation, Long> requestCounts,
    Map<Operation, Long> failureCounts,
    long uploadedBytes,
    long downloadedBytes,
    Usage partitions,
    int unknownTopicCount,
    int foreignClaimCount) {
  /** A kind of request to the store. */
  public enum Operation {
    PUT,
    GET,
    LIST,
    DELETE
  }

  /**
   * What some partitions have in the store.
   *
   * @param divergedObjectCount the objects of a history that an unclean election or a restore has
   *     abandoned
   * @param pendingBytes local batches that have not been uploaded
   * @param missingOffsetCount remote offsets that no intact object has
   */
  public record Usage(
      long objectCount,
      long objectBytes,
      long divergedObjectCount,
      long pendingBytes,
      long missingOffsetCount) {
    static final Usage NONE = new Usage(0, 0, 0, 0, 0);

    Usage addUsage(Usage other) {
      return new Usage(
          objectCount + other.objectCount,
          objectBytes + other.objectBytes,
          divergedObjectCount + other.divergedObjectCount,
          pendingBytes + other.pendingBytes,
          missingOffsetCount + other.missingOffsetCount);
    }
  }
}
