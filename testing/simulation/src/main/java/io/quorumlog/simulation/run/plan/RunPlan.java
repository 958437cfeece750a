package io.quorumlog.simulation.run.plan;

import java.util.random.RandomGenerator;

/**
 * The shape of one run's cluster and topic, and the disk faults that this shape is claimed to
 * survive.
 *
 * @param nonVoterCount the further controllers of a run that adds and removes voters
 * @param brokerNodeCount less than {@code brokerCount} if nodes have several data directories
 * @param rackCount 0 if the brokers have no {@code broker.rack}
 * @param lowestMinIsr the lowest {@code min.insync.replicas} that the run may set
 * @param corruptsBroker whether one broker's files may be corrupted. That damage can stay
 *     unnoticed, so no other broker then loses data, and every record needs two replicas.
 */
public record RunPlan(
    int voterCount,
    int nonVoterCount,
    int brokerCount,
    int brokerNodeCount,
    int rackCount,
    int brokersPerHost,
    int partitionCount,
    int replicationFactor,
    int lowestMinIsr,
    boolean corruptsBroker) {
  private static final int MAX_REPLICATION_FACTOR = 5;

  public static RunPlan draw(RandomGenerator random, ClusterSize size, FaultProfile profile) {
    boolean isLarge = size == ClusterSize.LARGE;
    // Each doubling from 12 to 48 is equally likely.
    int brokerCount =
        isLarge ? (int) Math.round(12 * Math.pow(4, random.nextDouble())) : random.nextInt(3, 6);
    int replicationFactor =
        random.nextBoolean()
            ? 3
            : random.nextInt(1, Math.min(brokerCount, MAX_REPLICATION_FACTOR) + 1);
    boolean corruptsBroker = replicationFactor > 1 && random.nextBoolean();
    boolean changesVoters = random.nextInt(4) == 0 && profile != FaultProfile.PERSISTENT;
    // AvailabilityRule counts replicas, not nodes.
    int brokerNodeCount =
        random.nextInt(4) == 0 && profile != FaultProfile.PERSISTENT
            ? Math.max(Math.max(3, replicationFactor), brokerCount / random.nextInt(2, 5))
            : brokerCount;
    return new RunPlan(
        random.nextInt(3) < (isLarge ? 2 : 1) ? 5 : 3,
        changesVoters ? random.nextInt(1, 3) : 0,
        brokerCount,
        brokerNodeCount,
        isLarge ? random.nextInt(3, 5) : 3 * random.nextInt(2),
        isLarge ? random.nextInt(1, 7) : 1,
        random.nextInt(1, 4),
        replicationFactor,
        corruptsBroker ? 2 : 1,
        corruptsBroker);
  }
}
