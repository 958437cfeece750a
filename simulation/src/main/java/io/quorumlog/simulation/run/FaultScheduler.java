package io.quorumlog.simulation.run;

import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.SimulatedNetwork;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects overlapping faults at random times, each of which ends by itself. Faults that destroy
 * synced data hit only one broker and one controller per run, so every acknowledged record has a
 * surviving replica. All other faults hit any number of nodes.
 */
final class FaultScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(FaultScheduler.class);

  /** No fault lasts longer. */
  static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(3);

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final Supervisor supervisor;
  private final RandomGenerator random;
  private final List<ClusterNode> nodes;
  private final List<Fault> faults = new ArrayList<>();
  private final List<ClusterNode> nodesWithFragileDisks;
  private final Map<ClusterNode, SimulatedDisk.Snapshot> snapshots = new HashMap<>();
  private final int maxGapMillis;
  private boolean stopped;

  FaultScheduler(SimulatedCluster cluster, FaultProfile profile) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.network = simulator.getNetwork();
    this.supervisor = new Supervisor(cluster);
    this.random = simulator.createRandom();
    this.nodes = cluster.getNodes();
    this.nodesWithFragileDisks =
        List.of(drawElement(cluster.getBrokers()), drawElement(cluster.getControllers()));
    this.maxGapMillis = random.nextInt(200, 2000);
    while (faults.isEmpty() && profile != FaultProfile.NONE) {
      faults.addAll(drawSubset(profile.listFaults()));
    }
    nodesWithFragileDisks.forEach(
        node -> snapshots.put(node, node.getMachine().getDisk().takeSnapshot()));
  }

  void start() {
    simulator.schedule(
        Duration.ofMillis(random.nextInt(maxGapMillis)),
        () -> {
          if (!stopped && !faults.isEmpty()) {
            injectFault(drawElement(faults));
            start();
          }
        });
  }

  /** Injects no further fault. Those in progress end within {@link #MAX_FAULT_DURATION}. */
  void stop() {
    stopped = true;
  }

  private void injectFault(Fault fault) {
    ClusterNode node =
        fault.compareTo(Fault.DISK_WIPE) >= 0 ? drawElement(nodesWithFragileDisks) : drawNode();
    Duration duration =
        Duration.ofMillis(
            1 + random.nextLong(random.nextBoolean() ? 500 : MAX_FAULT_DURATION.toMillis()));
    LOG.info("Injecting {} on {} for {} ms", fault, node, duration.toMillis());
    simulator.countEvent("fault." + fault.name().toLowerCase(Locale.ROOT));
    Runnable repair = beginFault(fault, node, duration);
    simulator.schedule(duration, repair);
  }

  /** Returns the action that ends the fault. The supervisor restarts the nodes that it stops. */
  private Runnable beginFault(Fault fault, ClusterNode node, Duration duration) {
    SimulatedMachine machine = node.getMachine();
    SimulatedDisk disk = machine.getDisk();
    return switch (fault) {
      case CRASH -> stopMachine(machine, duration, machine::crash);
      case CONTROLLED_SHUTDOWN ->
          machine.isRunning() ? stopMachine(machine, duration, node::shutDown) : () -> {};
      case PAUSE -> runThen(machine::pause, machine::resume);
      case THREAD_STALLS ->
          runThen(
              () -> machine.setThreadStalls(0.05, Duration.ofMillis(400)),
              () -> machine.setThreadStalls(0, Duration.ZERO));
      case CLOCK_JUMP -> {
        Duration offset = Duration.ofSeconds(random.nextInt(-3600, 3600));
        yield runThen(
            () -> machine.getClock().jumpWallClock(offset),
            () -> machine.getClock().jumpWallClock(offset.negated()));
      }
      case CLOCK_DRIFT ->
          runThen(
              () -> machine.getClock().setRate(random.nextDouble(0.25, 4)),
              () -> machine.getClock().setRate(1));
      case ISOLATION -> cutLinks(List.of(node), nodes, random.nextInt(4) != 0);
      case SPLIT -> {
        List<ClusterNode> side = drawSubset(nodes);
        yield cutLinks(
            side,
            nodes.stream().filter(other -> !side.contains(other)).toList(),
            random.nextInt(4) != 0);
      }
      case LINK_CUTS -> cutLinks(List.of(node), drawSubset(nodes), random.nextBoolean());
      case CONNECTION_RESETS ->
          runThen(
              () ->
                  drawSubset(simulator.getMachines())
                      .forEach(other -> network.resetConnections(machine, other)),
              () -> {});
      case DELAY_SPIKES ->
          runThen(
              () -> network.setDelaySpikes(0.05, Duration.ofMillis(500)),
              () -> network.setDelaySpikes(0, Duration.ZERO));
      case POWER_LOSS -> stopMachine(machine, duration, machine::losePower);
      case POWER_LOSS_DURING_IO ->
          runThen(
              () ->
                  disk.interruptOperation(
                      random.nextInt(20),
                      random.nextInt(3) == 0 ? machine::crash : machine::losePower),
              disk::cancelInterruption);
      case POWER_LOSS_OF_MANY -> {
        List<ClusterNode> victims =
            drawElement(
                List.of(nodes, cluster.getBrokers(), cluster.getControllers(), drawSubset(nodes)));
        LOG.info("Cutting the power of {}", victims);
        victims.forEach(victim -> victim.getMachine().losePower());
        victims.forEach(
            victim ->
                supervisor.keepDown(
                    victim.getMachine(), Duration.ofMillis(random.nextLong(duration.toMillis()))));
        yield () -> {};
      }
      case DISK_STALL -> runThen(() -> disk.setStalled(true), () -> disk.setStalled(false));
      case DISK_FULL -> runThen(() -> disk.setFull(true), () -> disk.setFull(false));
      case DISK_ERROR -> {
        SimulatedDisk.Operation operation = drawElement(List.of(SimulatedDisk.Operation.values()));
        yield runThen(() -> disk.failNext(operation, 1), () -> disk.failNext(operation, 0));
      }
      case DISK_WIPE ->
          stopMachine(
              machine,
              duration,
              () -> {
                machine.crash();
                disk.wipe();
              });
      case DISK_ROLLBACK ->
          stopMachine(
              machine,
              duration,
              () -> {
                machine.crash();
                disk.restoreSnapshot(
                    Objects.requireNonNull(snapshots.put(node, disk.takeSnapshot())));
              });
      case BIT_FLIP -> runThen(() -> corruptFile(machine, disk::flipBit), () -> {});
      case FILE_TRUNCATION ->
          stopMachine(
              machine,
              duration,
              () -> {
                machine.crash();
                corruptFile(machine, disk::truncateFile);
              });
    };
  }

  private Runnable stopMachine(SimulatedMachine machine, Duration downtime, Runnable stopAction) {
    supervisor.keepDown(machine, downtime);
    return runThen(stopAction, () -> {});
  }

  private void corruptFile(SimulatedMachine machine, BiConsumer<String, Long> corruption) {
    SimulatedDisk disk = machine.getDisk();
    List<String> paths =
        disk.listPaths().stream().filter(path -> disk.getWrittenBytes(path) > 0).toList();
    if (!paths.isEmpty()) {
      String path = drawElement(paths);
      long position = random.nextLong(disk.getWrittenBytes(path));
      LOG.info(
          "Corrupting {} on {} at position {} of {}",
          path,
          machine,
          position,
          disk.getWrittenBytes(path));
      supervisor.expectCorruption(machine);
      corruption.accept(path, position);
    }
  }

  /** Blocks the links between the two groups, in both directions or in one random direction. */
  private Runnable cutLinks(
      List<ClusterNode> left, List<ClusterNode> right, boolean bothDirections) {
    boolean reversed = random.nextBoolean();
    List<ClusterNode> sources = reversed ? right : left;
    List<ClusterNode> targets = reversed ? left : right;
    LOG.info("Blocking {} {} {}", sources, bothDirections ? "<->" : "->", targets);
    Consumer<BiConsumer<SimulatedMachine, SimulatedMachine>> forEachLink =
        action -> {
          for (ClusterNode source : sources) {
            for (ClusterNode target : targets) {
              action.accept(source.getMachine(), target.getMachine());
              if (bothDirections) {
                action.accept(target.getMachine(), source.getMachine());
              }
            }
          }
        };
    return runThen(
        () -> forEachLink.accept(network::block), () -> forEachLink.accept(network::unblock));
  }

  /** Favors the active controller, because its faults have the most consequences. */
  private ClusterNode drawNode() {
    ClusterNode anyNode = drawElement(nodes);
    return random.nextInt(5) == 0
        ? nodes.stream().filter(ClusterNode::isActiveController).findFirst().orElse(anyNode)
        : anyNode;
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private <T> List<T> drawSubset(List<T> elements) {
    return elements.stream().filter(_ -> random.nextBoolean()).toList();
  }

  private static Runnable runThen(Runnable fault, Runnable repair) {
    fault.run();
    return repair;
  }
}
