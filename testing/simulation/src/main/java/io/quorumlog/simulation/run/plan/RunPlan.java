package io.quorumlog.simulation.run.plan;

import java.util.random.RandomGenerator;

/**
 * The shape of one run's cluster and topic, and the disk faults that this shape is claimed to
 * survive.
 *
 * @param nonVoterCount the further controllers of a run that adds and removes voters
 * @param lowestMinIsr the lowest {@code min.insync.replicas} that the run may set
 * @param corruptsBroker whether one broker's files may be corrupted. That damage can stay
 *     unnoticed, so no other broker then loses data, and every record needs two replicas.
 */
public record RunPlan(
    int voterCount,
    int nonVoterCount,
    int brokerCount,
    int partitionCount,
    int replicationFactor,
    int lowestMinIsr,
    boolean corruptsBroker) {
  public static RunPlan draw(RandomGenerator random) {
    int brokerCount = random.nextInt(3, 6);
    int replicationFactor = random.nextBoolean() ? 3 : random.nextInt(1, brokerCount + 1);
    boolean corruptsBroker = replicationFactor > 1 && random.nextBoolean();
    return new RunPlan(
        random.nextInt(3) == 0 ? 5 : 3,
        random.nextInt(4) == 0 ? random.nextInt(1, 3) : 0,
        brokerCount,
        random.nextInt(1, 4),
        replicationFactor,
        corruptsBroker ? 2 : 1,
        corruptsBroker);
  }
}
