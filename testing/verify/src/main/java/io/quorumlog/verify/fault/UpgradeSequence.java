package io.quorumlog.verify.fault;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.node.NodeRole;
import io.quorumlog.verify.history.Event;
import io.quorumlog.verify.history.History;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;

/**
 * Upgrades a loaded cluster, rolls it back, upgrades it again and raises its feature level. The
 * faults hit while the controllers run both releases, and again while the brokers do.
 */
public record UpgradeSequence(
    FaultyCluster cluster,
    ClusterHealth health,
    History history,
    Faults faults,
    Consumer<Event.FaultEpisode> progressListener) {
  /** Injects and undoes the faults of one step. */
  @FunctionalInterface
  public interface Faults {
    /** Returns whether the cluster has recovered from each. */
    boolean runFaults() throws IOException, ExecutionException, InterruptedException;
  }

  private record Pass(String episodeName, String launcherPath, List<NodeRole> roles) {}

  /** Returns early if the cluster does not recover, which the history records. */
  public void runSteps(String previousLauncherPath, Admin admin)
      throws IOException, ExecutionException, InterruptedException {
    String ownLauncherPath = ClusterProcesses.getLauncherPath();
    List<NodeRole> roles = List.of(NodeRole.CONTROLLER, NodeRole.BROKER);
    for (Pass pass :
        List.of(
            new Pass("UPGRADE", ownLauncherPath, roles),
            new Pass("ROLL_BACK", previousLauncherPath, roles),
            new Pass("UPGRADE", ownLauncherPath, roles.reversed()))) {
      cluster.setDefaultLauncher(pass.launcherPath());
      if (!restartInTurn(pass)) {
        return;
      }
    }
    var update = new FeatureUpdate((short) FeatureLevels.LATEST, FeatureUpdate.UpgradeType.UPGRADE);
    admin
        .updateFeatures(Map.of(FeatureLevels.FEATURE_NAME, update), new UpdateFeaturesOptions())
        .all()
        .get();
    faults.runFaults();
  }

  private boolean restartInTurn(Pass pass)
      throws IOException, ExecutionException, InterruptedException {
    for (NodeRole role : pass.roles()) {
      List<Integer> nodeIds = cluster.listIds(role);
      for (int nodeId : nodeIds) {
        // A fault can replace a controller.
        if (cluster.listAllIds().contains(nodeId) && !restartNode(pass, nodeId)) {
          return false;
        }
        if (nodeId == nodeIds.getFirst() && !faults.runFaults()) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean restartNode(Pass pass, int nodeId) throws IOException, InterruptedException {
    long startMicros = history.getMicros();
    cluster
        .listExitedIds()
        .forEach(exitedId -> history.addEvent(new Event.UnexpectedExit(startMicros, exitedId)));
    cluster.terminateNodes(List.of(nodeId));
    long stoppedMicros = history.getMicros();
    cluster.adoptDefaultLauncher(nodeId);
    cluster.undoFaults();
    boolean recovered = health.waitUntilHealthy();
    var episode =
        new Event.FaultEpisode(
            pass.episodeName(),
            Event.Scope.ROLLING_UPGRADE,
            List.of(nodeId),
            startMicros,
            stoppedMicros,
            stoppedMicros,
            recovered ? history.getMicros() : -1);
    history.addEvent(episode);
    progressListener.accept(episode);
    return recovered;
  }
}
