package io.quorumlog.monitoring.dashboard;

import com.fasterxml.jackson.annotation.JsonValue;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import java.util.Locale;

/** A partition's most serious condition, in descending order of severity. */
public enum PartitionCondition {
  /** It serves nothing. */
  LEADERLESS,
  /** It serves reads, but refuses writes. */
  BELOW_MIN_ISR,
  UNDER_REPLICATED,
  HEALTHY;

  static PartitionCondition classifyPartition(TopicImage topic, PartitionState partition) {
    int isrSize = Integer.bitCount(partition.isrMask());
    if (partition.leaderId() == PartitionState.NO_LEADER) {
      return LEADERLESS;
    }
    if (isrSize < topic.getConfig().getEffectiveMinIsr(partition)) {
      return BELOW_MIN_ISR;
    }
    return isrSize < partition.replicas().length ? UNDER_REPLICATED : HEALTHY;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
