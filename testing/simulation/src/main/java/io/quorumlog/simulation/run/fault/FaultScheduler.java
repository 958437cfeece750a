package io.quorumlog.simulation.run.fault;

import static io.quorumlog.simulation.run.fault.RandomDraws.drawElement;
import static io.quorumlog.simulation.run.fault.RandomDraws.drawSubset;

import io.quorumlog.simulated.SimulatedNetwork;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.run.plan.Fault;
import io.quorumlog.simulation.run.plan.FaultProfile;
import io.quorumlog.simulation.run.plan.RunPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which faults hit which nodes: at random times, and through {@link FaultTriggers}. They
 * overlap, and each ends by itself. {@link DiskFaultBudget} limits those that destroy synced data,
 * and all others hit any number of nodes.
 */
public final class FaultScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(FaultScheduler.class);

  /** No fault lasts longer. */
  public static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(3);

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final Supervisor supervisor;
  private final RandomGenerator random;

  /** The nodes that faults may hit. */
  private final List<ClusterNode> nodes;

  private final List<Fault> faults = new ArrayList<>();
  private final DiskFaultBudget budget;

  private final ControlPlaneFaults controlPlaneFaults;
  private final DataLossFaults dataLossFaults;
  private final FaultInjector injector;
  private final Map<ClusterNode, Long> faultEndNanos = new HashMap<>();
  private final int maxGapMillis;
  private boolean stopped;

  public FaultScheduler(SimulatedCluster cluster, FaultProfile profile, RunPlan plan) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.network = simulator.getNetwork();
    this.supervisor = new Supervisor(cluster);
    this.random = simulator.createRandom();
    this.nodes =
        profile == FaultProfile.CONTROLLERS ? cluster.getControllers() : cluster.getNodes();
    this.budget = new DiskFaultBudget(cluster, plan, random);
    this.controlPlaneFaults = new ControlPlaneFaults(cluster, this::markFault);
    this.dataLossFaults = new DataLossFaults(cluster, supervisor, budget, random);
    this.injector =
        new FaultInjector(
            cluster,
            nodes,
            supervisor,
            dataLossFaults,
            controlPlaneFaults,
            this::markFault,
            random);
    this.maxGapMillis = random.nextInt(200, 2000);
    while (faults.isEmpty() && !profile.listFaults().isEmpty()) {
      faults.addAll(drawSubset(random, profile.listFaults()));
    }
  }

  /** Returns scripted faults that share this scheduler's budget and supervisor. */
  public ReplicationFaults createReplicationFaults(List<TopicPartition> partitions) {
    return new ReplicationFaults(cluster, partitions, supervisor, budget);
  }

  public PersistentFaults createPersistentFaults() {
    return new PersistentFaults(cluster, supervisor);
  }

  public DataLossFaults getDataLossFaults() {
    return dataLossFaults;
  }

  public void start() {
    FaultTriggers.install(
        cluster,
        node -> injectFault(nodes.contains(node) && random.nextInt(3) != 0 ? node : drawNode()));
    controlPlaneFaults.interruptSnapshotTransfers(
        node -> injectFault(nodes.contains(node) ? node : drawNode()));
    scheduleFault();
  }

  /**
   * Returns whether a fault affects {@code node} or its links, or retransmissions after one may be
   * outstanding.
   */
  public boolean isUnderFault(ClusterNode node) {
    return simulator.getNanos() < faultEndNanos.getOrDefault(node, 0L);
  }

  /** Injects no further fault. Those in progress end within {@link #MAX_FAULT_DURATION}. */
  public void stop() {
    stopped = true;
    new EmptyPartitionOperator(cluster, budget::getPartitionsCreatedWithoutData).scheduleCheck();
  }

  private void scheduleFault() {
    simulator.schedule(
        Duration.ofMillis(random.nextInt(maxGapMillis)),
        () -> {
          injectFault(drawNode());
          if (!stopped) {
            scheduleFault();
          }
        });
  }

  private void injectFault(ClusterNode preferredNode) {
    if (stopped || faults.isEmpty()) {
      return;
    }
    Fault fault = drawElement(random, faults);
    List<ClusterNode> candidates =
        switch (fault) {
          case DISK_WIPE, DISK_ROLLBACK -> nodes.stream().filter(budget::mayLoseData).toList();
          case BIT_FLIP, FILE_TRUNCATION -> nodes.stream().filter(budget::mayCorrupt).toList();
          default -> nodes;
        };
    if (candidates.isEmpty()) {
      return;
    }
    ClusterNode node =
        candidates.contains(preferredNode) ? preferredNode : drawElement(random, candidates);
    Duration duration =
        Duration.ofMillis(
            1 + random.nextLong(random.nextBoolean() ? 500 : MAX_FAULT_DURATION.toMillis()));
    LOG.info("Injecting {} on {} for {} ms", fault, node, duration.toMillis());
    simulator.countEvent("fault." + fault.name().toLowerCase(Locale.ROOT));
    markFault(node, duration);
    simulator.schedule(duration, injector.beginFault(fault, node, duration));
  }

  /** Extends {@code duration} by the time that held segments and stalled threads may need. */
  private void markFault(ClusterNode node, Duration duration) {
    Duration tail = network.getMaxRetransmissionDelay().plus(FaultInjector.MAX_THREAD_STALL);
    faultEndNanos.merge(node, simulator.getNanos() + duration.plus(tail).toNanos(), Math::max);
  }

  /** Favors the active controller, because its faults have the most consequences. */
  private ClusterNode drawNode() {
    ClusterNode anyNode = drawElement(random, nodes);
    return random.nextInt(5) == 0
        ? nodes.stream().filter(ClusterNode::isActiveController).findFirst().orElse(anyNode)
        : anyNode;
  }
}
