package io.quorumlog.simulation;

import io.quorumlog.recovery.MetadataRecovery;
import io.quorumlog.recovery.NodeInventory;
import io.quorumlog.recovery.RecoveredImage;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The steps of {@code quorumlog recover-metadata} on the disks of a stopped cluster. */
public final class MetadataRecoveryProcedure {
  private MetadataRecoveryProcedure() {}

  /**
   * Builds an image from the inventories of {@code sources}, installs it on the controllers, and
   * returns it.
   */
  public static RecoveredImage recoverMetadata(
      SimulatedCluster cluster,
      List<ClusterNode> sources,
      Set<Integer> waivedIds,
      Consumer<String> onWarning)
      throws IOException {
    Map<Integer, NodeInventory> inventories = new TreeMap<>();
    for (ClusterNode node : sources) {
      inventories.put(
          node.getId(),
          NodeInventory.readDirectory(node.getMachine().getDisk().openRoot(), onWarning));
    }
    Set<Integer> brokerIds =
        cluster.getBrokers().stream().map(ClusterNode::getId).collect(Collectors.toSet());
    RecoveredImage image =
        MetadataRecovery.buildImage(
            new MetadataRecovery.Request(inventories.keySet(), brokerIds, waivedIds),
            nodeId -> Objects.requireNonNull(inventories.get(nodeId)),
            onWarning);
    for (ClusterNode controller : cluster.getControllers()) {
      image.installImage(controller.getMachine().getDisk().openRoot());
    }
    cluster.resetImage();
    return image;
  }
}
