package io.quorumlog.launcher;

import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.node.NodeRole;
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.raft.log.StoredMetadataLog;
import io.quorumlog.runtime.system.ReadOnlyDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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
        readLogs(directory, manifest.listNodes(NodeRole.CONTROLLER));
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
                    readLogs(directory, List.of(broker)).values().stream()
                        .anyMatch(log -> log.entries().getEndOffset() <= endOffset))
            .count();
    return 2 * olderCount > brokers.size();
  }

  /** Leaves out the empty and the damaged logs, which are no sign of a restore. */
  private static Map<Integer, StoredMetadataLog> readLogs(
      ClusterDirectory directory, List<NodeEntry> nodes) {
    Map<Integer, StoredMetadataLog> logsById = new TreeMap<>();
    for (NodeEntry node :
        nodes.stream().flatMap(entry -> directory.listMembers(entry).stream()).toList()) {
      Path dataDirectory = Path.of(node.dataDir());
      try {
        StoredMetadataLog log = StoredMetadataLog.readLog(new ReadOnlyDisk(dataDirectory));
        if (log.damage() == null && log.entries().getEndOffset() > 0) {
          logsById.put(node.id(), log);
        }
      } catch (IOException | StartupException _) {
        // The node reports this when it starts.
      }
    }
    return logsById;
  }
}
