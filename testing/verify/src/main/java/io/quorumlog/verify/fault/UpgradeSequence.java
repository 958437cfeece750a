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
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;

/** Upgrades a loaded cluster, rolls it back, upgrades it again and raises its feature level. Without a full stop, the faults hit while brokers and controllers of both releases run. */
public record UpgradeSequence(FaultyCluster cluster, ClusterHealth health, History history, Faults faults, boolean usesFullStop, Consumer<Event.FaultEpisode> progressListener) {
/** Injects and undoes the faults of one step. */
@FunctionalInterface
public interface Faults { void runFaults() throws IOException, ExecutionException, InterruptedException; }

/** Returns early if the cluster does not recover from a restart, which the history records. */
public void runSteps(String previousLauncherPath, Admin admin) throws IOException, ExecutionException, InterruptedException {
String ownLauncherPath = ClusterProcesses.getLauncherPath();
for (String launcherPath : List.of(ownLauncherPath, previousLauncherPath, ownLauncherPath)) {
for (int index = 0; !selectNodes(index).isEmpty(); index++) {
cluster.setLauncher(selectNodes(index), launcherPath);
if (!restartNodes(launcherPath.equals(ownLauncherPath) ? "UPGRADE" : "DOWNGRADE", selectNodes(index))) { return; }
if (index == 0) { faults.runFaults(); }
}
}
var update = new FeatureUpdate((short) FeatureLevels.LATEST, FeatureUpdate.UpgradeType.UPGRADE);
admin.updateFeatures(Map.of(FeatureLevels.FEATURE_NAME, update), new UpdateFeaturesOptions()).all().get();
faults.runFaults();
}

/** Returns the nodes of the restart at {@code index}: all, or one of each role. */
private List<Integer> selectNodes(int index) {
if (usesFullStop) { return index == 0 ? cluster.listAllIds() : List.of(); }
return Stream.of(NodeRole.BROKER, NodeRole.CONTROLLER).flatMap(role -> cluster.listIds(role).stream().skip(index).limit(1)).toList();
}

private boolean restartNodes(String episodeName, List<Integer> nodeIds) throws IOException, InterruptedException {
long startMicros = history.getMicros();
cluster.listExitedIds().forEach(nodeId -> history.addEvent(new Event.UnexpectedExit(startMicros, nodeId)));
for (NodeRole role : List.of(NodeRole.BROKER, NodeRole.CONTROLLER)) {
cluster.terminateNodes(cluster.listIds(role).stream().filter(nodeIds::contains).toList());
}
long stoppedMicros = history.getMicros();
cluster.undoFaults();
boolean recovered = health.waitUntilHealthy();
var episode = new Event.FaultEpisode(episodeName, Event.Scope.MIXED, nodeIds, startMicros, stoppedMicros, stoppedMicros, recovered ? history.getMicros() : -1);
history.addEvent(episode);
progressListener.accept(episode);
return recovered;
}
}
