package io.quorumlog.controller.admin;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.SetBrokerConfig;
import io.quorumlog.metadata.MetadataRecord.SetTopicConfig;
import io.quorumlog.metadata.PendingDeletion;
import io.quorumlog.metadata.RemoteStorageConfig;
import io.quorumlog.metadata.TopicConfig;
import io.quorumlog.metadata.TopicConfigCatalog;
import io.quorumlog.metadata.TopicDefaults;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.admin.AdminRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Validates the keys of tiered storage together with the rest of a topic's configuration. */
final class RemoteStorageRules {
  private static final long SAME_AS_RETENTION = -2;

  private RemoteStorageRules() {}

  /** {@code wasEnabled} is the topic's previous {@code remote.storage.enable}. */
  static void checkOverrides(
      ClusterImage image, boolean wasEnabled, Map<String, String> overrides) {
    if (!wasEnabled && !TopicConfigCatalog.REMOTE_STORAGE_ENABLED.parseValue(overrides)) {
      return;
    }
    TopicDefaults defaults = TopicDefaults.extractFrom(image.getBrokerConfigs());
    TopicConfig config = TopicConfigCatalog.createConfig(defaults, overrides);
    RemoteStorageConfig remote = config.remote();
    if (!remote.isEnabled()) {
      if (!remote.deletesOnDisable()) {
        throw Errors.INVALID_CONFIG.exception(
            "Disabling remote.storage.enable deletes the records that are only in the object store. Confirm that with remote.log.delete.on.disable=true, or keep them readable with remote.log.copy.disable=true instead.");
      }
      return;
    }
    if (image.getFeatures().level() < FeatureLevels.REMOTE_STORAGE) {
      throw Errors.INVALID_CONFIG.exception(
          "remote.storage.enable needs feature level %d, but the cluster has level %d."
              .formatted(FeatureLevels.REMOTE_STORAGE, image.getFeatures().level()));
    }
    if (hasCompactPolicy(defaults, overrides)) {
      throw Errors.INVALID_CONFIG.exception(
          "remote.storage.enable cannot be combined with cleanup.policy=compact.");
    }
    checkLocalRetention("retention.ms", remote.localRetentionMillis(), config.retentionMillis());
    checkLocalRetention("retention.bytes", remote.localRetentionBytes(), config.retentionBytes());
  }

  /**
   * Records in {@code overrides} that the tier has been disabled. When it is enabled again, that
   * order becomes a {@link PendingDeletion}.
   */
  static void updateDeletionOrder(
      ClusterImage image, TopicImage topic, Map<String, String> overrides) {
    RemoteStorageConfig previous = topic.getConfig().remote();
    overrides.remove(RemoteStorageConfig.DELETION_ORDERED_KEY);
    PendingDeletion pending = null;
    if (!TopicConfigCatalog.REMOTE_STORAGE_ENABLED.parseValue(overrides)) {
      if (previous.isEnabled() || previous.isDeletionOrdered()) {
        overrides.put(RemoteStorageConfig.DELETION_ORDERED_KEY, "true");
      }
    } else if (!previous.isDeletionOrdered()) {
      pending = previous.pendingDeletion();
    } else if (image.getFeatures().level() >= FeatureLevels.TIER_PROOFS) {
      pending =
          PendingDeletion.createForAllPartitions(image.getEndOffset(), topic.getPartitionCount());
    }
    putPendingDeletion(overrides, pending);
  }

  /** Returns no records if {@code report} is outdated. */
  static List<MetadataRecord> planDeletionReport(
      ClusterImage image, AdminRequest.CompleteRemoteDeletion report) {
    TopicImage topic = image.getTopic(report.topicId());
    PendingDeletion pending = topic == null ? null : topic.getConfig().remote().pendingDeletion();
    if (topic == null || pending == null || pending.orderId() != report.orderId()) {
      return List.of();
    }
    PendingDeletion remaining = pending.removePartitions(report.partitionIndexes());
    Map<String, String> overrides = new TreeMap<>(topic.getConfig().overrides());
    putPendingDeletion(overrides, remaining);
    return remaining.equals(pending)
        ? List.of()
        : List.of(new SetTopicConfig(topic.getId(), overrides));
  }

  private static void putPendingDeletion(
      Map<String, String> overrides, @Nullable PendingDeletion pending) {
    if (pending == null || pending.partitionMask().signum() == 0) {
      overrides.remove(PendingDeletion.KEY);
    } else {
      overrides.put(PendingDeletion.KEY, pending.formatValue());
    }
  }

  /** Returns the tiered topics that would inherit compaction through {@code change}. */
  static List<TopicImage> listTopicsInheritingCompaction(
      ClusterImage image, SetBrokerConfig change) {
    BrokerConfigs configs = image.getBrokerConfigs();
    TopicDefaults next =
        TopicDefaults.extractFrom(
            configs.replaceOverrides(change.brokerId(), change.configOverrides()));
    if (!hasCompactPolicy(next, Map.of())
        || hasCompactPolicy(TopicDefaults.extractFrom(configs), Map.of())) {
      return List.of();
    }
    return image.getTopics().stream()
        .filter(topic -> topic.getConfig().remote().isEnabled())
        .filter(topic -> hasCompactPolicy(next, topic.getConfig().overrides()))
        .toList();
  }

  /** Returns the record that makes the current policy of {@code topic} its own. */
  static SetTopicConfig pinCleanupPolicy(TopicImage topic) {
    Map<String, String> overrides = new TreeMap<>(topic.getConfig().overrides());
    overrides.put(
        TopicConfigCatalog.CLEANUP_POLICY.getName(),
        topic.getConfig().deletionEnabled() ? "delete" : "");
    return new SetTopicConfig(topic.getId(), overrides);
  }

  private static boolean hasCompactPolicy(TopicDefaults defaults, Map<String, String> overrides) {
    Map<String, String> values = new TreeMap<>(defaults.valuesByTopicKey());
    values.putAll(overrides);
    return TopicConfigCatalog.CLEANUP_POLICY.parseValue(values).contains("compact");
  }

  private static void checkLocalRetention(String key, long localLimit, long totalLimit) {
    if (totalLimit >= 0
        && localLimit != SAME_AS_RETENTION
        && (localLimit < 0 || localLimit > totalLimit)) {
      throw Errors.INVALID_CONFIG.exception(
          "local.%s=%d must not exceed %s=%d.".formatted(key, localLimit, key, totalLimit));
    }
  }
}
