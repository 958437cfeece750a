package io.quorumlog.simulation.run.workload;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicConfig;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.check.Observation.CleanupConfigured;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Reports each change of a topic's retention and compaction when the first node applies it. */
final class CleanupSettingMonitor {
  private final SimulatedCluster cluster;
  private final String topicName;
  private final NavigableMap<Long, CleanupConfigured> settingsByMetadataOffset = new TreeMap<>();

  private CleanupSettingMonitor(SimulatedCluster cluster, String topicName) {
    this.cluster = cluster;
    this.topicName = topicName;
  }

  /** The topic must exist, and must not have been written to. */
  static void install(SimulatedCluster cluster, String topicName) {
    var monitor = new CleanupSettingMonitor(cluster, topicName);
    cluster.getNodes().forEach(monitor::checkNode);
    cluster.addNodeCheck(monitor::checkNode);
  }

  private void checkNode(ClusterNode node) {
    ClusterImage image = node.getImage();
    long offset = image.getEndOffset();
    TopicImage topic =
        settingsByMetadataOffset.containsKey(offset) ? null : image.getTopic(topicName);
    if (topic == null) {
      return;
    }
    CleanupConfigured setting = describeSetting(topic.getConfig());
    Map.Entry<Long, CleanupConfigured> earlier = settingsByMetadataOffset.lowerEntry(offset);
    Map.Entry<Long, CleanupConfigured> later = settingsByMetadataOffset.higherEntry(offset);
    settingsByMetadataOffset.put(offset, setting);
    if ((earlier == null || !earlier.getValue().equals(setting))
        && (later == null || !later.getValue().equals(setting))) {
      reportSetting(setting);
      if (later != null) {
        // The first node applied this setting and its successor in one event.
        reportSetting(settingsByMetadataOffset.lastEntry().getValue());
      }
    }
  }

  private void reportSetting(CleanupConfigured setting) {
    cluster
        .getHistory()
        .recordObservation(
            new Observation.CleanupChanged(setting, cluster.getSimulator().getNanos()));
  }

  private CleanupConfigured describeSetting(TopicConfig config) {
    return new CleanupConfigured(
        topicName,
        config.deletionEnabled() ? config.retentionMillis() : -1,
        config.deletionEnabled() ? config.retentionBytes() : -1,
        config.compactionEnabled(),
        config.minCompactionLagMillis(),
        config.tombstoneRetentionMillis());
  }
}
