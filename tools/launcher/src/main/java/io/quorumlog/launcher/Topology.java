package io.quorumlog.launcher;

import io.quorumlog.common.StartupException;
import io.quorumlog.node.NodeRole;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The machines of a cluster and the nodes on each. Every machine derives the same ids and ports
 * from it.
 *
 * <p>Brokers are numbered from 1 and controllers from {@link #FIRST_CONTROLLER_ID}, in host order.
 * On each host, the brokers' client ports start at the base port, followed by their internal ports
 * and then the controllers' ports.
 */
public record Topology(List<Host> hosts) {
  public static final int FIRST_CONTROLLER_ID = 9001;
  public static final int MAX_CONTROLLER_COUNT = 9;

  /**
   * One machine.
   *
   * @param name the host name or address at which other machines and clients reach it
   * @param rack the rack of its brokers; if absent, brokers take the racks of {@code --racks} in
   *     turn
   */
  public record Host(String name, @Nullable String rack, int controllers, int brokers) {
    public Host {
      if (name == null || name.isBlank() || controllers < 0 || brokers < 0) {
        throw new IllegalArgumentException(
            "a host needs a name and counts of at least 0, got name=%s, controllers=%d, brokers=%d"
                .formatted(name, controllers, brokers));
      }
      name = name.strip();
      rack = rack == null ? null : rack.strip();
    }
  }

  public Topology {
    hosts = hosts == null ? List.of() : List.copyOf(hosts);
    long controllerCount = hosts.stream().mapToLong(Host::controllers).sum();
    long brokerCount = hosts.stream().mapToLong(Host::brokers).sum();
    if (controllerCount < 1
        || controllerCount > MAX_CONTROLLER_COUNT
        || brokerCount < 1
        || brokerCount >= FIRST_CONTROLLER_ID) {
      throw new IllegalArgumentException(
          "a cluster has 1 to %d controllers and 1 to %d brokers, got controllers=%d, brokers=%d"
              .formatted(
                  MAX_CONTROLLER_COUNT, FIRST_CONTROLLER_ID - 1, controllerCount, brokerCount));
    }
    if (hosts.stream().map(Host::name).distinct().count() != hosts.size()) {
      throw new IllegalArgumentException("a host name is listed twice");
    }
  }

  /** Returns the topology of a cluster that runs on the loopback address. */
  public static Topology createLocal(int controllerCount, int brokerCount) {
    try {
      return new Topology(List.of(new Host("127.0.0.1", null, controllerCount, brokerCount)));
    } catch (IllegalArgumentException e) {
      throw new StartupException(String.valueOf(e.getMessage()), e);
    }
  }

  /** Returns the nodes of all hosts. */
  public List<NodePlan> planNodes(int basePort, int rackCount) {
    if (rackCount < 1) {
      throw new StartupException("--racks must be at least 1, got " + rackCount);
    }
    List<NodePlan> nodes = new ArrayList<>();
    int controllerId = FIRST_CONTROLLER_ID;
    int brokerId = 1;
    for (Host host : hosts) {
      int portCount = 2 * host.brokers() + host.controllers();
      if (basePort < 1 || basePort > 65536 - portCount) {
        throw new StartupException(
            "--base-port %d leaves no room for %d ports from 1 to 65535"
                .formatted(basePort, portCount));
      }
      for (int index = 0; index < host.controllers(); index++) {
        int port = basePort + 2 * host.brokers() + index;
        nodes.add(new NodePlan(controllerId++, NodeRole.CONTROLLER, host.name(), port, port, null));
      }
      for (int index = 0; index < host.brokers(); index++) {
        String rack = host.rack() != null ? host.rack() : "rack-" + (brokerId - 1) % rackCount;
        nodes.add(
            new NodePlan(
                brokerId++,
                NodeRole.BROKER,
                host.name(),
                basePort + index,
                basePort + host.brokers() + index,
                rack));
      }
    }
    return nodes;
  }
}
