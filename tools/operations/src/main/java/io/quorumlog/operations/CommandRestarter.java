package io.quorumlog.operations;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.protocol.admin.ProcessInventory;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.clients.admin.Admin;

/** Runs the operator's {@code --restart-command} for all nodes of a step at the same time. */
final class CommandRestarter implements RollingRestart.Restarter {
  private final String command;
  private final Admin admin;

  /** Cached, because a query would delay the stop after its check. */
  private final Map<Integer, ProcessInventory.Node> nodesById;

  CommandRestarter(String command, Admin admin, ProcessInventory inventory) {
    this.command = command;
    this.admin = admin;
    this.nodesById = new HashMap<>(inventory.nodesById());
  }

  @Override
  public void restartNodes(Set<Integer> nodeIds) throws IOException, InterruptedException {
    if (!nodeIds.stream().map(nodesById::get).allMatch(node -> node != null && hasHost(node))) {
      nodesById.putAll(OperationsClient.readInventory(admin).nodesById());
    }
    Map<Integer, ProcessInventory.Node> targetsByNodeId = new TreeMap<>();
    for (int nodeId : new TreeSet<>(nodeIds)) {
      ProcessInventory.Node node = nodesById.get(nodeId);
      if (node != null) {
        targetsByNodeId.merge(
            BrokerIds.getNodeId(nodeId), node, (first, other) -> hasHost(first) ? first : other);
      }
    }
    for (ProcessInventory.Node node : targetsByNodeId.values()) {
      if (!hasHost(node)) {
        throw new StartupException(
            "broker %d has not run since the cluster's addresses changed, so its host is unknown: start it on its machine"
                .formatted(node.nodeId()));
      }
    }
    Map<Integer, Process> processesByNodeId = new TreeMap<>();
    for (var target : targetsByNodeId.entrySet()) {
      processesByNodeId.put(target.getKey(), startCommand(target.getValue()));
    }
    // No command may still run when the operator repeats or reverts the step.
    for (Process process : processesByNodeId.values()) {
      process.waitFor();
    }
    processesByNodeId.forEach(
        (nodeId, process) -> {
          if (process.exitValue() != 0) {
            throw new StartupException(
                "--restart-command exited with status %d for node %d"
                    .formatted(process.exitValue(), nodeId));
          }
        });
  }

  private static boolean hasHost(ProcessInventory.Node node) {
    return !node.host().equals(Endpoint.UNKNOWN.host());
  }

  private Process startCommand(ProcessInventory.Node node) throws IOException {
    // A terminal's signals reach the command too, which would leave the node stopped.
    ProcessBuilder builder =
        new ProcessBuilder("sh", "-c", "trap '' INT HUP; " + command).inheritIO();
    builder.environment().put("NODE_ID", Integer.toString(BrokerIds.getNodeId(node.nodeId())));
    builder.environment().put("NODE_ROLE", node.isController() ? "controller" : "broker");
    builder.environment().put("NODE_HOST", node.host());
    return builder.start();
  }
}
