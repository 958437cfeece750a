package io.quorumlog.bench.fault;

import io.quorumlog.common.StartupException;
import io.quorumlog.harness.fault.FaultTargets;
import io.quorumlog.launcher.ClusterManifest;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.Signal;
import io.quorumlog.node.NodeRole;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;

/** The faults that the benchmark times. Each is undone before the next. */
public enum FaultKind {
  KILL_BROKER(Target.BROKER, Signal.KILL),
  PAUSE_BROKER(Target.BROKER, Signal.STOP),
  RESTART_BROKER(Target.BROKER, Signal.TERM),
  BROKER_OUTAGE(Target.BROKER, Signal.KILL),
  KILL_CONTROLLER(Target.ACTIVE_CONTROLLER, Signal.KILL),
  PAUSE_CONTROLLER(Target.ACTIVE_CONTROLLER, Signal.STOP),
  KILL_STANDBY(Target.STANDBY_CONTROLLER, Signal.KILL),
  PAUSE_STANDBY(Target.STANDBY_CONTROLLER, Signal.STOP),
  KILL_BOTH(Target.BROKER_AND_ACTIVE_CONTROLLER, Signal.KILL),
  PAUSE_BOTH(Target.BROKER_AND_ACTIVE_CONTROLLER, Signal.STOP),
  KILL_RACK(Target.RACK, Signal.KILL),
  PAUSE_RACK(Target.RACK, Signal.STOP),
  KILL_MAJORITY(Target.CONTROLLER_MAJORITY, Signal.KILL),
  PAUSE_MAJORITY(Target.CONTROLLER_MAJORITY, Signal.STOP);

  private enum Target {
    BROKER,
    ACTIVE_CONTROLLER,
    STANDBY_CONTROLLER,
    BROKER_AND_ACTIVE_CONTROLLER,
    RACK,
    CONTROLLER_MAJORITY
  }

  private final Target target;
  final Signal signal;

  FaultKind(Target target, Signal signal) {
    this.target = target;
    this.signal = signal;
  }

  boolean isQuorumLost() {
    return target == Target.CONTROLLER_MAJORITY;
  }

  Duration getDefaultOutage() {
    if (this == BROKER_OUTAGE) {
      return Duration.ofSeconds(10);
    }
    return signal == Signal.TERM
        ? Duration.ZERO
        : Duration.ofSeconds(signal == Signal.STOP || isQuorumLost() ? 2 : 1);
  }

  /** Draws the nodes that receive the signal from those on this machine. */
  List<NodeEntry> drawTargets(ClusterManifest manifest, int activeControllerId, Random random) {
    var targets =
        FaultTargets.shuffleNodes(
            listIds(manifest, NodeRole.BROKER), listIds(manifest, NodeRole.CONTROLLER), random);
    List<Integer> nodeIds =
        switch (target) {
          case BROKER -> List.of(getFirstId(targets.brokerIds()));
          case ACTIVE_CONTROLLER -> List.of(activeControllerId);
          case STANDBY_CONTROLLER ->
              List.of(getFirstId(targets.selectStandbys(activeControllerId, 1)));
          case BROKER_AND_ACTIVE_CONTROLLER ->
              List.of(getFirstId(targets.brokerIds()), activeControllerId);
          case RACK -> {
            String rack = manifest.getNode(getFirstId(targets.brokerIds())).rack();
            yield targets.brokerIds().stream()
                .filter(id -> Objects.equals(manifest.getNode(id).rack(), rack))
                .toList();
          }
          case CONTROLLER_MAJORITY ->
              targets.selectControllers(activeControllerId, targets.getMajorityCount());
        };
    return nodeIds.stream().map(manifest::getNode).toList();
  }

  private static List<Integer> listIds(ClusterManifest manifest, NodeRole role) {
    return manifest.listNodes(role).stream().map(NodeEntry::id).toList();
  }

  private int getFirstId(List<Integer> candidateIds) {
    if (candidateIds.isEmpty()) {
      throw new StartupException("this machine has no node for the fault " + this);
    }
    return candidateIds.getFirst();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
