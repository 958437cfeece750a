package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.Topology;
import io.quorumlog.simulation.run.plan.FaultProfile;
import io.quorumlog.simulation.run.plan.RunPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The clients of one run. Producers and consumers always take part, and each other kind in some
 * runs.
 */
public final class Workloads {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final String topicName;
  private final @Nullable ReassignmentWorkload reassigner;
  private @Nullable BalancerWorkload balancerOperator;
  private final int initialPartitionCount;
  private final List<Workload> workloads = new ArrayList<>();
  private final List<GroupMember> classicMembers = new ArrayList<>();
  private final List<GroupMember> consumerMembers = new ArrayList<>();

  public Workloads(
      SimulatedCluster cluster,
      List<TopicPartition> partitions,
      RunPlan plan,
      FaultProfile profile) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.topicName = partitions.getFirst().topic();
    this.initialPartitionCount = partitions.size();
    RandomGenerator random = simulator.createRandom();
    workloads.add(new TopicAdminWorkload(cluster));
    workloads.add(new StaleLeaderWorkload(cluster, partitions.getFirst()));
    for (DeposedLeaderWorkload.Subject subject : DeposedLeaderWorkload.Subject.values()) {
      workloads.add(new DeposedLeaderWorkload(cluster, partitions.getFirst(), subject));
    }
    for (TopicPartition partition : partitions) {
      ProducerWorkload producer = new ProducerWorkload(cluster, partition, true);
      RecordDeletionWorkload deleter = new RecordDeletionWorkload(cluster, partition, producer);
      workloads.add(producer);
      workloads.add(new ProducerWorkload(cluster, partition, false));
      workloads.add(new ConsumerWorkload(cluster, partition, deleter::getRequestedOffset));
      workloads.add(new OffsetCommitWorkload(cluster, partition));
      if (plan.rackCount() > 0) {
        String rack = Topology.getRackName(random.nextInt(plan.rackCount()));
        workloads.add(
            new RackConsumerWorkload(cluster, partition, rack, deleter::getRequestedOffset));
      }
      if (random.nextInt(4) == 0) {
        workloads.add(deleter);
      }
    }
    if (plan.nonVoterCount() > 0) {
      workloads.add(new VoterChangeWorkload(cluster));
    }
    for (int count = random.nextInt(3); count > 0; count--) {
      workloads.add(new FetchSessionWorkload(cluster, partitions));
    }
    if (random.nextInt(3) == 0) {
      workloads.add(new TopicChangeWorkload(cluster, topicName, plan));
    }
    for (int index = random.nextBoolean() ? random.nextInt(2, 4) : 0; index > 0; index--) {
      classicMembers.add(new ClassicGroupMember(cluster, index, topicName, initialPartitionCount));
    }
    for (int index = random.nextBoolean() ? random.nextInt(2, 4) : 0; index > 0; index--) {
      consumerMembers.add(new ConsumerGroupMember(cluster, index, topicName));
    }
    // Under faults of controllers alone, no leader may move.
    reassigner =
        profile != FaultProfile.CONTROLLERS && random.nextInt(3) == 0
            ? new ReassignmentWorkload(cluster, partitions, plan)
            : null;
    if (reassigner != null) {
      workloads.add(reassigner);
    }
    workloads.addAll(classicMembers);
    workloads.addAll(consumerMembers);
  }

  public void addWorkloads(List<Workload> additionalWorkloads) {
    workloads.addAll(additionalWorkloads);
  }

  /** Includes {@code partitions} in the reassignments, if this run has any. */
  public void addMovablePartitions(List<TopicPartition> partitions) {
    if (reassigner != null) {
      reassigner.addPartitions(partitions);
    }
  }

  /** Requires a cluster with {@link BalancerWorkload#configureCluster}, and its topic. */
  public void addBalancerOperator(List<TopicPartition> partitions) {
    balancerOperator = new BalancerWorkload(cluster, partitions);
    for (int index = 0; index < partitions.size(); index++) {
      workloads.add(new WideTopicWorkload(cluster, partitions, 100 + index));
    }
    workloads.add(balancerOperator);
  }

  /** Adds a client that writes large batches to {@code partition}, and abandons fetches of them. */
  public void addPipelinedFetches(TopicPartition partition) {
    workloads.add(new PipelinedFetchWorkload(cluster, partition));
  }

  /** Adds one writer for every six of {@code partitions}. */
  public void addWideTopicWriters(List<TopicPartition> partitions) {
    for (int index = 0; index < partitions.size() / 6; index++) {
      workloads.add(new WideTopicWorkload(cluster, partitions, index));
    }
  }

  public void start() {
    workloads.forEach(Workload::start);
  }

  /** Makes the members of the groups stay, and the replicas too. */
  public void stopChanges() {
    if (reassigner != null) {
      reassigner.settle();
    }
    if (balancerOperator != null) {
      balancerOperator.settle();
    }
    Stream.concat(classicMembers.stream(), consumerMembers.stream()).forEach(GroupMember::settle);
  }

  /**
   * Waits until every client has succeeded a few more times, and each group has one owner for every
   * partition.
   */
  public void waitForProgress() {
    long[] targetCounts =
        workloads.stream().mapToLong(workload -> workload.getSuccessCount() + 4).toArray();
    for (int index = 0; index < targetCounts.length; index++) {
      Workload workload = workloads.get(index);
      long targetCount = targetCounts[index];
      if (!simulator.runUntil(PROGRESS_TIMEOUT, () -> workload.getSuccessCount() >= targetCount)) {
        throw simulator.createFailure("no progress without faults: " + workload, null);
      }
    }
    waitUntilStable(classicMembers, () -> initialPartitionCount);
    waitUntilStable(
        consumerMembers,
        () -> Objects.requireNonNull(cluster.getImage().getTopic(topicName)).getPartitionCount());
  }

  public void stop() {
    workloads.forEach(Workload::stop);
    simulator.waitUntil(
        "the workloads have stopped", () -> workloads.stream().allMatch(Workload::isStopped));
  }

  private void waitUntilStable(List<GroupMember> members, IntSupplier partitionCount) {
    if (!members.isEmpty()
        && !simulator.runUntil(
            PROGRESS_TIMEOUT, () -> isStable(members, partitionCount.getAsInt()))) {
      throw simulator.createFailure(
          "a group does not converge without faults: "
              + members.stream()
                  .map(
                      member ->
                          "%s has %s in generation %d"
                              .formatted(member, member.getPartitionIndexes(), member.generation))
                  .toList(),
          null);
    }
  }

  private static boolean isStable(List<GroupMember> members, int partitionCount) {
    int generation = members.getFirst().generation;
    // GroupGenerationChecker ensures that the members of one generation have different partitions.
    return members.stream().allMatch(member -> member.generation == generation)
        && members.stream().mapToInt(member -> member.getPartitionIndexes().size()).sum()
            == partitionCount;
  }
}
