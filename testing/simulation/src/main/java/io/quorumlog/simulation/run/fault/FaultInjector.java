package io.quorumlog.simulation.run.fault;

import static io.quorumlog.simulation.run.fault.RandomDraws.drawElement;
import static io.quorumlog.simulation.run.fault.RandomDraws.drawSubset;

import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.SimulatedNetwork;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.run.plan.Fault;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Defines what each {@link Fault} does. */
final class FaultInjector {
  static final Duration MAX_THREAD_STALL = Duration.ofMillis(400);

  private static final Duration MAX_DELAY_SPIKE = Duration.ofMillis(500);
  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SimulatedNetwork network;

  /** The nodes that faults may hit. */
  private final List<ClusterNode> nodes;

  private final Supervisor supervisor;
  private final DataLossFaults dataLossFaults;
  private final ControlPlaneFaults controlPlaneFaults;
  private final BiConsumer<ClusterNode, Duration> faultMarker;
  private final RandomGenerator random;

  /** {@code faultMarker} is told of each further node that a fault affects, and for how long. */
  FaultInjector(
      SimulatedCluster cluster,
      List<ClusterNode> nodes,
      Supervisor supervisor,
      DataLossFaults dataLossFaults,
      ControlPlaneFaults controlPlaneFaults,
      BiConsumer<ClusterNode, Duration> faultMarker,
      RandomGenerator random) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.network = simulator.getNetwork();
    this.nodes = nodes;
    this.supervisor = supervisor;
    this.dataLossFaults = dataLossFaults;
    this.controlPlaneFaults = controlPlaneFaults;
    this.faultMarker = faultMarker;
    this.random = random;
  }

  /** Returns the action that ends the fault. The supervisor restarts the nodes that it stops. */
  Runnable beginFault(Fault fault, ClusterNode node, Duration duration) {
    SimulatedMachine machine = node.getMachine();
    SimulatedDisk disk = machine.getDisk();
    return switch (fault) {
      case CRASH -> stopMachine(machine, duration, machine::crash);
      case CONTROLLED_SHUTDOWN ->
          machine.isRunning() ? stopMachine(machine, duration, node::shutDown) : () -> {};
      case PAUSE -> runThen(machine::pause, machine::resume);
      case THREAD_STALLS ->
          runThen(
              () -> machine.setThreadStalls(0.05, MAX_THREAD_STALL),
              () -> machine.setThreadStalls(0, Duration.ZERO));
      case EVENT_LOOP_STALL -> controlPlaneFaults.stallEventLoop(node, duration);
      case CLOCK_JUMP -> {
        // Two clocks that are ahead by the default retention of seven days would delete records.
        Duration offset =
            random.nextBoolean()
                ? Duration.ofSeconds(random.nextInt(-3600, 3600))
                : Duration.ofHours(random.nextInt(-10 * 24, 2 * 24));
        yield runThen(
            () -> machine.getClock().jumpWallClock(offset),
            () -> machine.getClock().jumpWallClock(offset.negated()));
      }
      case CLOCK_DRIFT ->
          runThen(
              () -> machine.getClock().setRate(random.nextDouble(0.25, 4)),
              () -> machine.getClock().setRate(1));
      case ISOLATION -> cutLinks(List.of(node), cluster.getNodes(), random.nextInt(4) != 0);
      case SPLIT -> {
        List<ClusterNode> side = drawSubset(random, nodes);
        side.forEach(member -> faultMarker.accept(member, duration));
        yield cutLinks(
            side,
            nodes.stream().filter(other -> !side.contains(other)).toList(),
            random.nextInt(4) != 0);
      }
      case LINK_CUTS -> cutLinks(List.of(node), drawSubset(random, nodes), random.nextBoolean());
      case REJECTED_CONNECTIONS -> {
        List<SimulatedMachine> others =
            (random.nextBoolean() ? cluster.getNodes() : drawSubset(random, cluster.getNodes()))
                .stream().map(ClusterNode::getMachine).toList();
        yield runThen(
            () -> network.reject(List.of(machine), others),
            () -> network.stopRejecting(List.of(machine), others));
      }
      case RACK_ISOLATION -> {
        List<ClusterNode> rack = findGroup(cluster.getTopology().racks(), node);
        rack.forEach(member -> faultMarker.accept(member, duration));
        yield cutLinks(rack, nodes.stream().filter(other -> !rack.contains(other)).toList(), true);
      }
      case SLOW_MACHINE ->
          runThen(
              () -> machine.setSendDelay(Duration.ofMillis(random.nextInt(100, 250))),
              () -> machine.setSendDelay(Duration.ZERO));
      case HOST_FAILURE -> stopGroup(findGroup(cluster.getTopology().hosts(), node), duration);
      case RACK_FAILURE -> stopGroup(findGroup(cluster.getTopology().racks(), node), duration);
      case CLIENT_CUT -> {
        SimulatedMachine client = cluster.getClientMachine();
        yield random.nextBoolean()
            ? runThen(() -> network.block(client, machine), () -> network.unblock(client, machine))
            : runThen(() -> network.block(machine, client), () -> network.unblock(machine, client));
      }
      case CLIENT_REQUEST_DELAYS -> {
        // Longer than any client's timeout, so that requests on its next connection arrive first.
        cluster
            .getBrokers()
            .forEach(
                broker ->
                    network.delayConnections(
                        cluster.getClientMachine(),
                        broker.getMachine(),
                        FaultScheduler.MAX_FAULT_DURATION));
        yield () -> {};
      }
      case CONNECTION_RESETS -> {
        drawSubset(random, simulator.getMachines())
            .forEach(other -> network.resetConnections(machine, other));
        yield () -> {};
      }
      case CONNECTION_DELAYS -> {
        boolean outbound = random.nextBoolean();
        drawSubset(random, simulator.getMachines())
            .forEach(
                other ->
                    network.delayConnections(
                        outbound ? machine : other, outbound ? other : machine, duration));
        yield () -> {};
      }
      case LEADER_CHURN -> controlPlaneFaults.isolateElectedLeaders();
      case STALLED_COMMITS -> runWithoutRepair(controlPlaneFaults::stallCommits);
      case CONTROLLER_REQUEST_DELAYS -> controlPlaneFaults.delayRequests(duration);
      case DELAY_SPIKES -> {
        nodes.forEach(other -> faultMarker.accept(other, duration.plus(MAX_DELAY_SPIKE)));
        yield runThen(
            () -> network.setDelaySpikes(0.05, MAX_DELAY_SPIKE),
            () -> network.setDelaySpikes(0, Duration.ZERO));
      }
      case POWER_LOSS -> stopMachine(machine, duration, machine::losePower);
      case POWER_LOSS_DURING_IO -> interruptDiskOperation(machine, 20);
      case POWER_LOSS_DURING_RECOVERY -> {
        stopMachine(
            machine,
            duration.dividedBy(2),
            random.nextBoolean() ? machine::crash : machine::losePower);
        yield interruptDiskOperation(machine, 150);
      }
      case POWER_LOSS_OF_MANY -> {
        List<ClusterNode> faultedNodes =
            drawElement(
                    random,
                    List.of(
                        nodes,
                        cluster.getBrokers(),
                        cluster.getControllers(),
                        drawSubset(random, nodes)))
                .stream()
                .filter(nodes::contains)
                .toList();
        LOG.info("Cutting the power of {}", faultedNodes);
        faultedNodes.forEach(faultedNode -> faultedNode.getMachine().losePower());
        faultedNodes.forEach(
            faultedNode ->
                supervisor.keepDown(
                    faultedNode.getMachine(),
                    Duration.ofMillis(random.nextLong(duration.toMillis()))));
        yield () -> {};
      }
      case DISK_STALL -> runThen(() -> disk.setStalled(true), () -> disk.setStalled(false));
      case DISK_FULL -> runThen(() -> disk.setFull(true), () -> disk.setFull(false));
      case DISK_ERROR -> {
        SimulatedDisk.Operation operation =
            drawElement(random, List.of(SimulatedDisk.Operation.values()));
        yield runThen(() -> disk.failNext(operation, 1), () -> disk.failNext(operation, 0));
      }
      case DISK_WIPE, DISK_ROLLBACK ->
          runWithoutRepair(
              () -> dataLossFaults.destroyData(node, duration, fault == Fault.DISK_WIPE));
      case RECENT_ROLLBACK -> runWithoutRepair(dataLossFaults::beginRecentRollback);
      case FORGOTTEN_COMMITS -> runWithoutRepair(dataLossFaults::beginForgottenCommits);
      case BARE_MAJORITY_ROLLBACK -> runWithoutRepair(dataLossFaults::beginBareMajorityRollback);
      case DATA_LOSS_OF_MANY ->
          runWithoutRepair(() -> dataLossFaults.destroyDataOfMany(nodes, duration));
      case BIT_FLIP -> runWithoutRepair(() -> dataLossFaults.corruptFile(machine, disk::flipBit));
      case FILE_TRUNCATION ->
          stopMachine(
              machine,
              duration,
              () -> {
                machine.crash();
                dataLossFaults.corruptFile(machine, disk::truncateFile);
              });
    };
  }

  /** Returns the group that contains {@code node}, or that node alone. */
  private static List<ClusterNode> findGroup(List<List<ClusterNode>> groups, ClusterNode node) {
    return groups.stream().filter(group -> group.contains(node)).findFirst().orElse(List.of(node));
  }

  private Runnable stopGroup(List<ClusterNode> group, Duration downtime) {
    Consumer<SimulatedMachine> stopAction =
        random.nextBoolean() ? SimulatedMachine::crash : SimulatedMachine::losePower;
    LOG.info("Stopping {}", group);
    for (ClusterNode member : group) {
      supervisor.keepDown(member.getMachine(), downtime);
      stopAction.accept(member.getMachine());
    }
    return () -> {};
  }

  private Runnable stopMachine(SimulatedMachine machine, Duration downtime, Runnable stopAction) {
    supervisor.keepDown(machine, downtime);
    return runWithoutRepair(stopAction);
  }

  private Runnable interruptDiskOperation(SimulatedMachine machine, int maxOperationCount) {
    machine
        .getDisk()
        .interruptOperation(
            random.nextInt(maxOperationCount),
            random.nextInt(3) == 0 ? machine::crash : machine::losePower);
    return machine.getDisk()::cancelInterruption;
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

  private static Runnable runWithoutRepair(Runnable fault) {
    return runThen(fault, () -> {});
  }

  private static Runnable runThen(Runnable fault, Runnable repair) {
    fault.run();
    return repair;
  }
}
