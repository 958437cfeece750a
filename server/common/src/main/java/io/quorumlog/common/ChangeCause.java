package io.quorumlog.common;

/**
 * Why the active controller changes leaders or ISRs. The line of {@link
 * NodeEvent#PARTITIONS_CHANGED} names it, and tools may rely on these names.
 */
public enum ChangeCause {
  /** Brokers are fenced or unfenced. */
  FENCING,
  /** A broker has restarted. */
  REGISTRATION,
  /** A broker stops gracefully. */
  SHUTDOWN,
  /** Leaders have proposed new ISRs, or given up partitions. */
  ISR_PROPOSAL,
  /** Leaderships leave a slow broker. */
  SLOW_BROKER,

  /** Leaderships leave a broker that refuses producers for lack of disk space. */
  FULL_DISK,
  /** Leaderships leave a broker that reaches too few replicas. */
  DISCONNECTED_LEADER,
  /** Leaderships return to their preferred replicas. */
  FAILBACK,
  /** The balancer starts moves. */
  BALANCER,
  /** Reassignments complete, whoever started them. */
  REASSIGNMENT,
  /** Any other decision, such as an operator's request or the recovery of a partition. */
  OTHER
}
