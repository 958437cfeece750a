package io.quorumlog.bench.fault;

import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterManifest;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.Signal;
import io.quorumlog.node.NodeRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;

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
    List<NodeEntry> brokers = new ArrayList<>(manifest.listNodes(NodeRole.BROKER));
    List<NodeEntry> standbys = new ArrayList<>(manifest.listNodes(NodeRole.CONTROLLER));
    int majorityCount = standbys.size() / 2 + 1;
    standbys.removeIf(node -> node.id() == activeControllerId);
    Collections.shuffle(brokers, random);
    Collections.shuffle(standbys, random);
    return switch (target) {
      case BROKER -> List.of(getFirstNode(brokers));
      case ACTIVE_CONTROLLER -> List.of(manifest.getNode(activeControllerId));
      case STANDBY_CONTROLLER -> List.of(getFirstNode(standbys));
      case BROKER_AND_ACTIVE_CONTROLLER ->
          List.of(getFirstNode(brokers), manifest.getNode(activeControllerId));
      case RACK -> {
        String rack = getFirstNode(brokers).rack();
        yield brokers.stream().filter(node -> Objects.equals(node.rack(), rack)).toList();
      }
      case CONTROLLER_MAJORITY ->
          Stream.concat(Stream.of(manifest.getNode(activeControllerId)), standbys.stream())
              .limit(majorityCount)
              .toList();
    };
  }

  private NodeEntry getFirstNode(List<NodeEntry> candidates) {
    if (candidates.isEmpty()) {
      throw new StartupException("this machine has no node for the fault " + this);
    }
    return candidates.getFirst();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
