package io.quorumlog.launcher;

import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataBatches;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.node.NodeRole;
import io.quorumlog.raft.log.StoredMetadataLog;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the nodes whose brokers have been drained and unregistered. A start would register them
 * again, without their cordon. It reads this machine's metadata logs, so it needs neither running
 * nodes nor credentials.
 */
final class DecommissionedNodes {
  private DecommissionedNodes() {}

  /** Returns those of {@code stoppedNodes} that the stored metadata shows as decommissioned. */
  static List<NodeEntry> selectNodes(ClusterDirectory directory, List<NodeEntry> stoppedNodes) {
    List<NodeEntry> brokers =
        stoppedNodes.stream().filter(node -> node.role() == NodeRole.BROKER).toList();
    if (brokers.isEmpty()) {
      return List.of();
    }
    try {
      return findLatestLog(directory, NodeRole.CONTROLLER)
          .or(() -> findLatestLog(directory, NodeRole.BROKER))
          .map(DecommissionedNodes::replayLog)
          .map(image -> brokers.stream().filter(node -> isDecommissioned(directory, node, image)))
          .map(Stream::toList)
          .orElse(List.of());
    } catch (RuntimeException _) {
      // A log cannot be replayed, as that of a later release. Its node reports this when it starts.
      return List.of();
    }
  }

  private static Optional<StoredMetadataLog> findLatestLog(
      ClusterDirectory directory, NodeRole role) {
    return directory.readManifest().listNodes(role).stream()
        .flatMap(node -> directory.readMetadataLogs(List.of(node)).values().stream())
        .max(
            Comparator.comparingInt(
                    (StoredMetadataLog log) -> log.entries().getEndPosition().epoch())
                .thenComparingLong(log -> log.entries().getEndOffset()));
  }

  private static boolean isDecommissioned(
      ClusterDirectory directory, NodeEntry node, ClusterImage image) {
    if (directory.listDataDirectories(node.id()).keySet().stream()
        .anyMatch(id -> image.getBroker(id) != null || image.listReplicaHolders().contains(id))) {
      return false;
    }
    // The image also lacks a broker that is newer than it, or has never registered.
    Map<Integer, StoredMetadataLog> logsById = directory.readMetadataLogs(List.of(node));
    return logsById.values().stream()
            .allMatch(log -> log.entries().getEndOffset() <= image.getEndOffset())
        && logsById.entrySet().stream()
            .anyMatch(entry -> wasRegistered(entry.getKey(), entry.getValue()));
  }

  /** A broker that ran while it was unregistered can have stored that record before its exit. */
  private static boolean wasRegistered(int brokerId, StoredMetadataLog log) {
    return replayLog(log).getBroker(brokerId) != null
        || log
            .entries()
            .readEntries(log.entries().getStartOffset(), log.entries().getEndOffset())
            .stream()
            .flatMap(entry -> MetadataBatches.decode(entry.payload()).stream())
            .anyMatch(new MetadataRecord.UnregisterBroker(brokerId)::equals);
  }

  private static ClusterImage replayLog(StoredMetadataLog log) {
    return ClusterImages.replayLog(log, log.entries().getEndOffset());
  }
}
