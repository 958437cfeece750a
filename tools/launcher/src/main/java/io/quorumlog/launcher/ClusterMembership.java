package io.quorumlog.launcher;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.node.NodeRole;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;

/**
 * Adds nodes to a launched cluster and removes them, while it serves. An interrupted operation can
 * be repeated.
 */
public final class ClusterMembership {
  /**
   * A node to add on this machine. Each absent value is chosen.
   *
   * @param port the only port of a controller, or the client port of a broker, whose internal port
   *     follows it
   */
  public record NewNode(
      NodeRole role,
      @Nullable Integer id,
      @Nullable String host,
      @Nullable Integer port,
      @Nullable String rack) {}

  private final ClusterDirectory directory;
  private final ClusterConfigurator configurator;
  private final ClusterProcesses processes;
  private final MembershipClient client;
  private final Duration timeout;

  /**
   * {@code admin} must have the client id of the operator's commands. {@code timeout} applies to
   * each step.
   */
  public ClusterMembership(
      ClusterDirectory directory, ClusterProcesses processes, Admin admin, Duration timeout) {
    this.directory = directory;
    this.configurator = new ClusterConfigurator(directory);
    this.processes = processes;
    this.client = new MembershipClient(admin, timeout);
    this.timeout = timeout;
  }

  /**
   * Starts a node, and returns once a broker is unfenced or a controller has caught up and is a
   * voter.
   */
  public NodeEntry addNode(NewNode request) throws IOException, InterruptedException {
    NodeEntry node = findLocalNode(request.id()).orElse(null);
    if (node == null) {
      node = createNode(request);
    } else if (node.role() != request.role()) {
      throw new StartupException("node %d exists and is a %s".formatted(node.id(), node.role()));
    }
    processes.spawnNodes(List.of(node));
    new ReadinessWaiter(directory, processes).waitUntilAnswering(node.id(), timeout);
    if (node.role() == NodeRole.CONTROLLER) {
      try {
        client.addVoter(node.id(), node.getEndpoint());
      } catch (StartupException e) {
        throw new StartupException(
            "controller %d runs, but was not made a voter: %s Repeat the command with --id %d, or remove the node."
                .formatted(node.id(), e.getMessage(), node.id()),
            e);
      }
      storeVoters();
    }
    return directory.readManifest().getNode(node.id());
  }

  /**
   * Removes a voter of any machine, or a node of this machine none of whose brokers has a replica.
   * A local node is stopped and its data deleted.
   */
  public void removeNode(int nodeId) throws IOException, InterruptedException {
    NodeEntry node = findLocalNode(nodeId).orElse(null);
    if (node == null && !client.fetchVoters().containsKey(nodeId)) {
      throw new StartupException(
          "node %d is neither a voter nor a node of this machine".formatted(nodeId));
    }
    if (node != null) {
      NodeOrigin.checkOwnData(directory, nodeId);
    }
    if (node != null && node.role() == NodeRole.BROKER) {
      // This description can be outdated. It only avoids the stop of a broker that is in use.
      checkEmpty(nodeId);
      processes.stopNodes(List.of(node));
      // A broker whose entry of log.dirs has been emptied can still be registered.
      Set<Integer> brokerIds = new TreeSet<>(directory.listDataDirectories(nodeId).keySet());
      client.fetchNodeIds().stream()
          .filter(brokerId -> BrokerIds.getNodeId(brokerId) == nodeId)
          .forEach(brokerIds::add);
      for (int brokerId : brokerIds) {
        client.unregisterEmptyBroker(brokerId);
      }
    } else {
      client.removeVoter(nodeId);
      storeVoters();
    }
    if (node != null) {
      processes.stopNodes(List.of(node));
      configurator.deleteNode(nodeId);
    }
  }

  private void checkEmpty(int nodeId) throws InterruptedException {
    SortedMap<Integer, Integer> countsByBrokerId = client.countAssignedReplicas(nodeId);
    if (!countsByBrokerId.isEmpty()) {
      throw new StartupException(
          countsByBrokerId.entrySet().stream()
              .map(
                  entry ->
                      "broker %d still has %d replicas".formatted(entry.getKey(), entry.getValue()))
              .collect(
                  Collectors.joining(", ", "", ": move them first with 'quorumlog decommission'")));
    }
  }

  private Optional<NodeEntry> findLocalNode(@Nullable Integer nodeId) {
    return directory.readManifest().nodes().stream()
        .filter(node -> Objects.equals(node.id(), nodeId))
        .findFirst();
  }

  private NodeEntry createNode(NewNode request) throws IOException, InterruptedException {
    ClusterManifest manifest = directory.readManifest();
    boolean isBroker = request.role() == NodeRole.BROKER;
    if (isBroker && manifest.listNodes(NodeRole.BROKER).isEmpty() && client.enforcesAcls()) {
      throw new StartupException(
          "the cluster enforces ACLs, and this machine has no broker whose security settings a new one could copy: start it with a configuration file of its own");
    }
    List<Integer> usedIds =
        Stream.concat(
                client.fetchNodeIds().stream().map(BrokerIds::getNodeId),
                manifest.nodes().stream().map(NodeEntry::id))
            .toList();
    int firstId = isBroker ? 1 : Topology.FIRST_CONTROLLER_ID;
    int nodeId =
        Objects.requireNonNullElse(
            request.id(),
            usedIds.stream()
                .filter(id -> (id < Topology.FIRST_CONTROLLER_ID) == isBroker)
                .mapToInt(id -> id + 1)
                .max()
                .orElse(firstId));
    if (usedIds.contains(nodeId)) {
      throw new StartupException("node id %d is in use on another machine".formatted(nodeId));
    }
    int port = Objects.requireNonNullElse(request.port(), findHighestPort(manifest) + 1);
    if (port < 1 || port >= 65535) {
      throw new StartupException("--port must be from 1 to 65534, got " + port);
    }
    String host = Objects.requireNonNullElse(request.host(), manifest.nodes().getFirst().host());
    String rack =
        isBroker ? Objects.requireNonNullElse(request.rack(), findSmallestRack(manifest)) : null;
    return configurator.createNode(
        new NodePlan(nodeId, request.role(), host, port, isBroker ? port + 1 : port, rack),
        client.fetchVoters());
  }

  private int findHighestPort(ClusterManifest manifest) {
    int highestPort = 0;
    for (NodeEntry node : manifest.nodes()) {
      int portOffset = directory.listEntries(node.id()).getLast().portOffset();
      for (Endpoint endpoint :
          directory.readSettings(node.id()).get(NodeSettings.LISTENERS).values()) {
        highestPort = Math.max(highestPort, endpoint.port() + portOffset);
      }
      highestPort = Math.max(highestPort, node.port() + portOffset);
    }
    return highestPort;
  }

  private static String findSmallestRack(ClusterManifest manifest) {
    List<String> racks =
        manifest.listNodes(NodeRole.BROKER).stream()
            .map(node -> Objects.requireNonNull(node.rack()))
            .toList();
    return racks.stream()
        .min(Comparator.comparingInt(rack -> Collections.frequency(racks, rack)))
        .orElse("rack-0");
  }

  private void storeVoters() throws IOException, InterruptedException {
    configurator.storeVoters(client.fetchVoters());
  }
}
