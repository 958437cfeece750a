package io.quorumlog.simulation.run.plan;

/** The range from which a run draws its number of brokers. */
public enum ClusterSize {
  /** 3 to 5 brokers. These runs are cheap, and faults often hit the replicas of one partition. */
  SMALL,
  /** 12 to 48 brokers in three or four racks, with up to six on a host. */
  LARGE
}
