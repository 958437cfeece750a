package io.quorumlog.controller.placement;

/** One broker of a {@link ClusterModel}. Loads are in microseconds of CPU time per second. */
final class BrokerModel {
  final BrokerLocation location;
  final Host host;

  /** The cost of all its replicas. */
  double load;

  /** The part of {@link #load} that is the cost of the partitions that it leads. */
  double leaderLoad;

  int leaderCount;
  int replicaCount;
  long storedBytes;

  /** The most replicas that its heap allows. */
  int maxReplicaCount = Integer.MAX_VALUE;

  /** What it has yet to copy for planned moves. */
  long backlogBytes;

  /** How much more it may be given to store. */
  long availableBytes = Long.MAX_VALUE / 2;

  /** The size of the largest partition that a rebalance may select for it. */
  long maxPartitionBytes = Long.MAX_VALUE;

  /** The sums over the brokers of one machine. */
  static final class Host {
    int brokerCount;

    /** The CPU time that a load takes here, as a multiple of that on a usual machine. */
    double costFactor = 1;

    double load;
  }

  BrokerModel(BrokerLocation location, Host host) {
    this.location = location;
    this.host = host;
  }

  int getId() {
    return location.brokerId();
  }

  int getCell() {
    return location.cell();
  }

  boolean isActive() {
    return location.active();
  }
}
