package io.quorumlog.launcher;

import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.node.NodeRole;
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.raft.log.StoredMetadataLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Finds a controller that a restore of the cluster has left out. To the quorum it looks like the
 * only intact one, so its metadata would prevail, and the brokers would delete restored logs.
 */
final class PartialRestoreCheck {
  private PartialRestoreCheck() {}

  /**
   * @throws StartupException if most voters of the stopped {@code directory} have data but lack an
   *     entry that a controller has committed, and most brokers have no more than they have
   */
  static void checkControllers(ClusterDirectory directory) {
    ClusterManifest manifest = directory.readManifest();
    Map<Integer, StoredMetadataLog> logsById =
        directory.readMetadataLogs(manifest.listNodes(NodeRole.CONTROLLER));
    StoredMetadataLog latest =
        logsById.values().stream()
            .max(Comparator.comparingLong(StoredMetadataLog::commitOffset))
            .orElse(null);
    VoterSet voters = latest == null ? null : latest.findVoters(latest.commitOffset());
    if (latest == null || voters == null) {
      return;
    }
    List<Integer> newerIds = new ArrayList<>();
    List<Long> olderEndOffsets = new ArrayList<>();
    logsById.forEach(
        (nodeId, log) -> {
          if (log.entries().getEndOffset() >= latest.commitOffset()) {
            newerIds.add(nodeId);
          } else if (voters.getIds().contains(nodeId)) {
            olderEndOffsets.add(log.entries().getEndOffset());
          }
        });
    // If the brokers are newer too, only controllers have lost data, which the quorum repairs.
    if (2 * olderEndOffsets.size() > voters.getIds().size()
        && haveMostBrokersAtMost(directory, Collections.max(olderEndOffsets))) {
      throw new StartupException(
          "controllers %s have newer metadata than most controllers and brokers, and would undo a restore: restore or empty them too. To keep the newer metadata instead, start each node with 'cluster start-node'. No node was started"
              .formatted(newerIds));
    }
  }

  private static boolean haveMostBrokersAtMost(ClusterDirectory directory, long endOffset) {
    List<NodeEntry> brokers = directory.readManifest().listNodes(NodeRole.BROKER);
    long olderCount =
        brokers.stream()
            // A disk outside the cluster's directory is not restored with it.
            .filter(
                broker ->
                    directory.readMetadataLogs(List.of(broker)).values().stream()
                        .anyMatch(log -> log.entries().getEndOffset() <= endOffset))
            .count();
    return 2 * olderCount > brokers.size();
  }
}
