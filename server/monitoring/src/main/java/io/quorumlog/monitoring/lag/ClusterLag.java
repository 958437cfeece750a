package io.quorumlog.monitoring.lag;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The lag of every group in every topic that it subscribes to or has committed offsets for.
 *
 * @param groups in descending order of their lag's lower bound
 * @param endOffsetSumsByTopic only for topics whose partitions were all reported, so that a sum
 *     never decreases
 * @param incompleteBrokerCount the unfenced brokers that gave no complete report
 * @param unavailableOffsetsPartitionCount the offsets partitions that no leader reported. Their
 *     groups are listed with an unknown lag if an earlier poll saw them, and are missing otherwise.
 * @param omittedRowCount the rows that {@code groups} lacks because they did not fit the heap
 */
public record ClusterLag(
    List<GroupLag> groups,
    Map<String, Long> endOffsetSumsByTopic,
    int incompleteBrokerCount,
    int unavailableOffsetsPartitionCount,
    int omittedRowCount,
    @Nullable OpenTransaction oldestTransaction) {

  /** A transaction at which {@code read_committed} consumers of a partition wait. */
  public record OpenTransaction(
      String topic, int partitionIndex, long stableOffset, long ageMillis) {}

  /**
   * One group in one topic. A partition's lag runs from its committed offset, or its log start if
   * that is higher, to its stable offset. In a partition without a commit, a consumer may be
   * anywhere between the log start and the stable offset.
   *
   * @param minLag the lag in the reported partitions that have a commit
   * @param maxLag adds all records of the partitions without a commit. It is null if a partition or
   *     the group's offsets were not reported.
   * @param maxPartitionLag the largest part of {@code minLag}
   * @param blockedRecordCount the unconsumed records beyond the stable offsets of the reported
   *     partitions. Open transactions withhold them, so neither bound includes them.
   */
  public record GroupLag(
      String groupId,
      String topic,
      long minLag,
      @Nullable Long maxLag,
      long maxPartitionLag,
      long blockedRecordCount) {
    /** Returns null if the lag is unknown. */
    @JsonProperty("lag")
    public @Nullable Long getLag() {
      return maxLag != null && maxLag == minLag ? maxLag : null;
    }
  }
}
