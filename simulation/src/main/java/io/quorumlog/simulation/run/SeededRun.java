package io.quorumlog.simulation.run;

import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One randomized run: workloads under faults, then convergence without faults, then a check of
 * everything that was promised.
 */
final class SeededRun {
  private static final Logger LOG = LoggerFactory.getLogger(SeededRun.class);
  private static final Duration FAULT_PHASE_DURATION = Duration.ofSeconds(10);

  private final Simulator simulator;
  private final FaultProfile profile;
  private final RandomGenerator random;

  SeededRun(Simulator simulator, FaultProfile profile) {
    this.simulator = simulator;
    this.profile = profile;
    this.random = simulator.createRandom();
  }

  /** Throws an {@link AssertionError} if a property is violated. */
  void execute() {
    SimulatedCluster cluster = startCluster();
    List<TopicPartition> partitions = cluster.createTopic("orders", random.nextInt(1, 4), 3);
    List<Workload> workloads = createWorkloads(cluster, partitions);
    workloads.forEach(Workload::start);

    FaultScheduler faults = new FaultScheduler(cluster, profile);
    faults.start();
    simulator.runFor(FAULT_PHASE_DURATION);
    faults.stop();
    simulator.runFor(FaultScheduler.MAX_FAULT_DURATION);

    LOG.info("The faults have ended");
    cluster.waitUntilConverged();
    waitForProgress(workloads);
    workloads.forEach(Workload::stop);
    simulator.waitUntil(
        "the workloads have stopped", () -> workloads.stream().allMatch(Workload::isStopped));
    partitions.forEach(cluster::readCommittedValues);

    // Only leaders serve reads, so a follower's divergence shows only after a failover.
    LOG.info("Crashing the leader of {} to read from a follower", partitions.getFirst());
    cluster.waitUntilConverged();
    cluster.getBroker(cluster.getLeaderId(partitions.getFirst())).getMachine().crash();
    partitions.forEach(cluster::readCommittedValues);
  }

  private SimulatedCluster startCluster() {
    Duration maxDelay = Duration.ofNanos(drawValue(250_000, 2_000_000, 10_000_000));
    LOG.info("Profile {}, network delay up to {}", profile, maxDelay);
    simulator.getNetwork().setDelay(Duration.ofNanos(50_000), maxDelay);
    simulator.getNetwork().setMaxRetransmissionDelay(Duration.ofMillis(drawValue(1, 200, 1000)));
    simulator.getNetwork().setWriteBufferBytes(drawValue(2048, 1 << 20));
    SimulatedCluster cluster =
        SimulatedCluster.builder()
            .voterCount(drawValue(3, 3, 5))
            .brokerCount(drawValue(3, 4, 5))
            .setting("metadata.log.max.entries.between.snapshots", drawValue(5, 30, 10_000))
            .setting("controller.quorum.message.max.bytes", drawValue(200, 512 * 1024))
            .setting("log.checkpoint.interval.ms", drawValue(300, 2000, 60_000))
            .setting("log.cache.retention.ms", drawValue(0, 5000))
            .setting("log.index.interval.bytes", drawValue(256, 32_768))
            .setting("replica.chunk.bytes", drawValue(512, 1 << 20))
            .setting("replica.window.bytes", drawValue(8192, 8 << 20))
            .setting("offsets.checkpoint.interval.bytes", drawValue(512, 1 << 20))
            .build(simulator);
    for (ClusterNode node : cluster.getNodes()) {
      node.getMachine()
          .getDisk()
          .setSyncLatency(Duration.ofNanos(150_000), Duration.ofMillis(drawValue(1, 5, 30)));
    }
    return cluster;
  }

  private static List<Workload> createWorkloads(
      SimulatedCluster cluster, List<TopicPartition> partitions) {
    List<Workload> workloads = new ArrayList<>();
    workloads.add(new TopicAdminWorkload(cluster));
    for (TopicPartition partition : partitions) {
      workloads.add(new ProducerWorkload(cluster, partition, true));
      workloads.add(new ProducerWorkload(cluster, partition, false));
      workloads.add(new ConsumerWorkload(cluster, partition));
      workloads.add(new OffsetCommitWorkload(cluster, partition));
    }
    return workloads;
  }

  private void waitForProgress(List<Workload> workloads) {
    long[] targetCounts =
        workloads.stream().mapToLong(workload -> workload.getSuccessCount() + 4).toArray();
    for (int index = 0; index < targetCounts.length; index++) {
      Workload workload = workloads.get(index);
      long targetCount = targetCounts[index];
      if (!simulator.runUntil(
          Duration.ofSeconds(30), () -> workload.getSuccessCount() >= targetCount)) {
        throw simulator.createFailure("no progress without faults: " + workload, null);
      }
    }
  }

  private int drawValue(int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
