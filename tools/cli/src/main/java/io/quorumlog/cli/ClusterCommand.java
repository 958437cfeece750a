package io.quorumlog.cli;

import com.fasterxml.jackson.annotation.JsonValue;
import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.ClusterMembership;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.JsonFiles;
import io.quorumlog.launcher.LeaderlessProbe;
import io.quorumlog.launcher.NodeProbe;
import io.quorumlog.metadata.LeaderlessSummary;
import io.quorumlog.node.NodeRole;
import io.quorumlog.operations.ConnectionOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code cluster} commands. */
@Command(
    name = "cluster",
    description = "Runs a cluster's nodes on this machine, each as its own process.",
    subcommands = ClusterStartCommand.class)
final class ClusterCommand {
  private static final Duration MEMBERSHIP_TIMEOUT = Duration.ofMinutes(1);

  /** A node that is {@code RUNNING} has a process, but it or one of its brokers does not answer. */
  enum NodeState {
    DECOMMISSIONED,
    STOPPED,
    RUNNING,
    SERVING;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** One row of {@code cluster status}. */
  record NodeStatus(
      int id,
      NodeRole role,
      NodeState state,
      long pid,
      String address,
      @Nullable String rack,
      @Nullable String httpUrl) {}

  @Command(
      name = "start-node",
      description = "Starts one stopped node, and returns once its process exists.")
  void startNode(
      @Mixin DirectoryOption option,
      @Parameters(paramLabel = "NODE_ID", description = "An id that 'cluster status' lists.")
          int nodeId)
      throws IOException {
    NodeSpawner.spawnNode(option.getDirectory(), nodeId);
  }

  @Command(name = "stop-node", description = "Stops one node with a controlled shutdown.")
  void stopNode(
      @Mixin DirectoryOption option,
      @Parameters(paramLabel = "NODE_ID", description = "An id that 'cluster status' lists.")
          int nodeId)
      throws InterruptedException {
    ClusterDirectory directory = option.getDirectory();
    new ClusterProcesses(directory).stopNodes(List.of(directory.readManifest().getNode(nodeId)));
    System.out.printf("Node %d is stopped.%n", nodeId);
  }

  @Command(
      name = "add-node",
      description =
          "Adds a node on this machine to the running cluster. A controller catches up and then becomes a voter.")
  void addNode(
      @Mixin ConnectionOptions connection,
      @Option(
              names = "--role",
              required = true,
              paramLabel = "ROLE",
              description = "broker or controller.")
          NodeRole role,
      @Option(
              names = "--id",
              paramLabel = "N",
              description = "The node id (default: one above the highest of that role).")
          @Nullable Integer nodeId,
      @Option(
              names = "--port",
              paramLabel = "P",
              description =
                  "The node's port (default: one above this machine's highest). A broker also uses P+1.")
          @Nullable Integer port,
      @Option(
              names = "--rack",
              paramLabel = "RACK",
              description =
                  "A broker's rack (default: the one with the fewest brokers on this machine).")
          @Nullable String rack)
      throws IOException, InterruptedException {
    try (Admin admin = connection.createAdminOfDirectory()) {
      NodeEntry node =
          createMembership(connection, admin)
              .addNode(new ClusterMembership.NewNode(role, nodeId, null, port, rack));
      System.out.printf("Added %s %d at %s.%n", role, node.id(), node.getEndpoint());
    }
  }

  @Command(
      name = "remove-node",
      description =
          "Removes a controller, or a node whose brokers have no replicas, from the running cluster. A node of this machine is stopped and its data deleted.")
  void removeNode(
      @Mixin ConnectionOptions connection,
      @Parameters(paramLabel = "NODE_ID", description = "A node of this machine, or any voter.")
          int nodeId)
      throws IOException, InterruptedException {
    try (Admin admin = connection.createAdminOfDirectory()) {
      createMembership(connection, admin).removeNode(nodeId);
    }
    System.out.printf("Removed node %d.%n", nodeId);
  }

  @Command(name = "stop", description = "Stops all nodes and keeps their data.")
  void stopCluster(@Mixin DirectoryOption option) throws InterruptedException {
    new ClusterProcesses(option.getDirectory()).stopCluster();
    System.out.println("The cluster is stopped.");
  }

  @Command(
      name = "status",
      description =
          "Shows each node's state, and why any partition has no leader. The exit status is 0 only if all nodes serve or are decommissioned, and all controllers vote.")
  int printStatus(
      @Mixin DirectoryOption option,
      @Option(names = "--json", description = "Prints JSON instead of a table.") boolean json)
      throws IOException {
    ClusterDirectory directory = option.getDirectory();
    ClusterProcesses processes = new ClusterProcesses(directory);
    List<Integer> decommissionedIds = processes.listDecommissionedIds();
    List<NodeStatus> rows = new ArrayList<>();
    for (NodeEntry node : directory.readManifest().nodes()) {
      rows.add(probeNode(directory, processes, node, decommissionedIds.contains(node.id())));
    }
    if (json) {
      System.out.println(JsonFiles.formatValue(rows));
    } else {
      printRow("ID", "ROLE", "STATE", "PID", "ADDRESS", "RACK", "HTTP");
      rows.forEach(
          row ->
              printRow(
                  row.id(),
                  row.role(),
                  row.state(),
                  row.pid(),
                  row.address(),
                  Objects.requireNonNullElse(row.rack(), "-"),
                  Objects.requireNonNullElse(row.httpUrl(), "-")));
    }
    LeaderlessSummary leaderless = LeaderlessProbe.fetchSummary(directory);
    if (leaderless != null && leaderless.partitionCount() > 0) {
      (json ? System.err : System.out).println(leaderless.describeCause());
    }
    List<Integer> nonVoterIds = LeaderlessProbe.fetchNonVoterIds(directory);
    for (int nodeId : nonVoterIds) {
      System.err.printf(
          "Controller %d is no voter: add it with 'cluster add-node --role controller --id %d', or remove it.%n",
          nodeId, nodeId);
    }
    boolean areNodesServing =
        rows.stream()
            .filter(row -> row.state() != NodeState.DECOMMISSIONED)
            .allMatch(row -> row.state() == NodeState.SERVING);
    return nonVoterIds.isEmpty() && areNodesServing ? 0 : 1;
  }

  private static NodeStatus probeNode(
      ClusterDirectory directory,
      ClusterProcesses processes,
      NodeEntry node,
      boolean isDecommissioned)
      throws IOException {
    List<NodeEntry> members = directory.listMembers(node);
    NodeState state = processes.isRunning(node) ? NodeState.SERVING : NodeState.STOPPED;
    for (NodeEntry member : members) {
      if (state != NodeState.STOPPED && !NodeProbe.isAnswering(directory, member)) {
        state = NodeState.RUNNING;
        if (members.size() > 1) {
          System.err.printf("Broker %d of %s does not serve.%n", member.id(), member.dataDir());
        }
      }
    }
    return new NodeStatus(
        node.id(),
        node.role(),
        isDecommissioned ? NodeState.DECOMMISSIONED : state,
        node.pid(),
        members.getFirst().getEndpoint().toString(),
        node.rack(),
        state == NodeState.STOPPED ? null : directory.readHttpUrl(members.getFirst().id()));
  }

  private static ClusterMembership createMembership(ConnectionOptions connection, Admin admin) {
    ClusterDirectory directory = connection.getDirectory();
    return new ClusterMembership(
        directory, new ClusterProcesses(directory), admin, MEMBERSHIP_TIMEOUT);
  }

  private static void printRow(Object... cells) {
    System.out.printf("%-6s %-11s %-14s %-8s %-22s %-10s %s%n", cells);
  }
}
