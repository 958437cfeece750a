package io.quorumlog.monitoring.dashboard;

import com.fasterxml.jackson.annotation.JsonValue;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import java.util.Locale;
import java.util.Set;

/** A partition's most serious condition, in descending order of severity. */
public enum PartitionCondition {
  /** It serves nothing. */
  LEADERLESS,
  /** Its leader sends no heartbeats, and has not been replaced. */
  LEADER_UNREACHABLE,
  /** It serves reads, but refuses writes. */
  BELOW_MIN_ISR,
  /** Its writes wait for a member of the ISR that sends no heartbeats. */
  FOLLOWER_UNREACHABLE,
  /** Its leader refuses producers for lack of disk space. */
  LEADER_DISK_FULL,
  UNDER_REPLICATED,
  HEALTHY;

  static PartitionCondition classifyPartition(
      TopicImage topic,
      PartitionState partition,
      Set<Integer> unreachableBrokerIds,
      Set<Integer> fullBrokerIds) {

    if (partition.leaderId() == PartitionState.NO_LEADER) {
      return LEADERLESS;
    }
    if (unreachableBrokerIds.contains(partition.leaderId())) {
      return LEADER_UNREACHABLE;
    }
    if (partition.countNodes(partition.isrMask())
        < topic.getConfig().getEffectiveMinIsr(partition)) {
      return BELOW_MIN_ISR;
    }
    for (int brokerId : partition.replicas()) {
      if (unreachableBrokerIds.contains(brokerId) && partition.isInSync(brokerId)) {
        return FOLLOWER_UNREACHABLE;
      }
    }
    if (fullBrokerIds.contains(partition.leaderId())) {
      return LEADER_DISK_FULL;
    }
    return isUnderReplicated(partition) ? UNDER_REPLICATED : HEALTHY;
  }

  /** The replicas that a reassignment is adding do not raise the expected ISR size. */
  static boolean isUnderReplicated(PartitionState partition) {
    return partition.countNodes(partition.isrMask())
        < partition.replicas().length - Integer.bitCount(partition.getAddedMask());
  }

  /** Returns whether the metadata alone never shows this condition. */
  public boolean dependsOnHeartbeats() {
    return this == LEADER_UNREACHABLE || this == FOLLOWER_UNREACHABLE;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
