package io.quorumlog.recovery;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataBatches;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.SecurityChange;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.recovery.MetadataHistories.Head;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives each {@link SettingKey} the value of the history that has changed it since the histories
 * diverged. If several may have, it warns, and prefers a known change and then the higher log
 * position.
 */
final class SettingsMerge {
  /** What a history has done to a key since a divergence, in ascending order of precedence. */
  private enum Evidence {
    UNCHANGED,
    /** A snapshot has replaced entries after the divergence. */
    UNKNOWN,
    CHANGED
  }

  /** The settings of one history. Each value is the record that sets it. */
  private static final class Version {
    final Head head;
    final Map<SettingKey, MetadataRecord> recordsByKey = new LinkedHashMap<>();
    final Map<SettingKey, Long> changeOffsetsByKey = new HashMap<>();
    final long snapshotOffset;
    final Map<Integer, Long> divergenceOffsetsByNodeId = new HashMap<>();

    Version(Head head, SettingChanges log) {
      this.head = head;
      ClusterImage image = head.image();
      for (TopicImage topic : image.getTopics()) {
        recordsByKey.put(
            new SettingKey.Topic(topic.getId()),
            new MetadataRecord.SetTopicConfig(topic.getId(), topic.getConfig().overrides()));
      }
      image
          .getBrokerConfigs()
          .overridesByBrokerId()
          .forEach(
              (brokerId, overrides) ->
                  recordsByKey.put(
                      new SettingKey.Broker(brokerId),
                      new MetadataRecord.SetBrokerConfig(brokerId, overrides)));
      for (SecurityChange change : image.getSecurity().listChanges()) {
        recordsByKey.put(
            SettingKey.Security.fromChange(change),
            new MetadataRecord.ChangeSecurity(List.of(change)));
      }
      snapshotOffset = log.snapshotOffset();
      log.changes().forEach(change -> changeOffsetsByKey.put(change.key(), change.endOffset()));
    }

    /** Returns null for a topic that this history lacks. */
    @Nullable MetadataRecord findRecord(SettingKey key) {
      MetadataRecord record = recordsByKey.get(key);
      return record != null
          ? record
          : switch (key) {
            case SettingKey.Topic _ -> null;
            case SettingKey.Broker(int brokerId) ->
                new MetadataRecord.SetBrokerConfig(brokerId, Map.of());
            case SettingKey.Security(SecurityChange removal) ->
                new MetadataRecord.ChangeSecurity(List.of(removal));
          };
    }

    long getDivergenceOffset(Version other) {
      return divergenceOffsetsByNodeId.computeIfAbsent(
          other.head.nodeId(), _ -> head.findDivergenceOffset(other.head));
    }

    Evidence findEvidence(SettingKey key, long divergenceOffset) {
      if (changeOffsetsByKey.getOrDefault(key, 0L) > divergenceOffset) {
        return Evidence.CHANGED;
      }
      return snapshotOffset > divergenceOffset ? Evidence.UNKNOWN : Evidence.UNCHANGED;
    }
  }

  private final ClusterImage image;
  private final List<Version> versions;
  private final Consumer<String> onWarning;

  private SettingsMerge(
      ClusterImage image, MetadataHistories histories, Consumer<String> onWarning) {
    this.image = image;
    this.versions =
        histories.getHeads().stream()
            .map(head -> new Version(head, histories.getSettingChanges(head)))
            .toList();
    this.onWarning = onWarning;
  }

  /**
   * Returns the records that give {@code image} the merged values.
   *
   * @param image the first head's, with the topics that the recovery keeps
   */
  static List<MetadataRecord> planChanges(
      ClusterImage image, MetadataHistories histories, Consumer<String> onWarning) {
    return histories.getHeads().size() == 1
        ? List.of()
        : new SettingsMerge(image, histories, onWarning).mergeKeys();
  }

  private List<MetadataRecord> mergeKeys() {
    Set<SettingKey> keys = new LinkedHashSet<>();
    versions.forEach(version -> keys.addAll(version.recordsByKey.keySet()));
    keys.removeIf(key -> key instanceof SettingKey.Topic(var id) && image.getTopic(id) == null);
    List<MetadataRecord> records = new ArrayList<>();
    for (SettingKey key : keys) {
      List<Version> holders =
          versions.stream().filter(version -> version.findRecord(key) != null).toList();
      if (holders.stream().anyMatch(other -> !haveSameValue(key, holders.getFirst(), other))) {
        records.add(Objects.requireNonNull(selectVersion(key, holders).findRecord(key)));
      }
    }
    return records;
  }

  private Version selectVersion(SettingKey key, List<Version> holders) {
    Version selected = holders.getFirst();
    boolean hasConflict = false;
    for (Version other : holders.subList(1, holders.size())) {
      long divergenceOffset = selected.getDivergenceOffset(other);
      Evidence selectedEvidence = selected.findEvidence(key, divergenceOffset);
      Evidence otherEvidence = other.findEvidence(key, divergenceOffset);
      hasConflict |=
          selectedEvidence != Evidence.UNCHANGED
              && otherEvidence != Evidence.UNCHANGED
              && !haveSameValue(key, selected, other);
      selected = otherEvidence.compareTo(selectedEvidence) > 0 ? other : selected;
    }
    if (hasConflict) {
      onWarning.accept(
          "Several metadata logs may have changed %s since they diverged. The image has the version of node %d"
              .formatted(describeKey(key), selected.head.nodeId()));
    }
    return selected;
  }

  /** Credentials contain arrays, which records compare by identity. */
  private static boolean haveSameValue(SettingKey key, Version first, Version second) {
    return Arrays.equals(encodeValue(key, first), encodeValue(key, second));
  }

  private static byte[] encodeValue(SettingKey key, Version version) {
    return MetadataBatches.encode(
        List.of(Objects.requireNonNull(version.findRecord(key))), FeatureLevels.LATEST);
  }

  private String describeKey(SettingKey key) {
    return switch (key) {
      case SettingKey.Topic(var topicId) ->
          "the settings of topic " + Objects.requireNonNull(image.getTopic(topicId)).getName();
      case SettingKey.Broker(int brokerId) ->
          switch (brokerId) {
            case BrokerConfigs.CLUSTER_DEFAULT, BrokerConfigs.CONTROLLER_FILE ->
                "the cluster's default settings";
            case BrokerConfigs.STORE_LOCATION -> "the location of the object store";
            default -> "the settings of broker " + brokerId;
          };
      case SettingKey.Security(SecurityChange.RemoveCredential(var userName, var mechanism)) ->
          "the %s password of user %s".formatted(mechanism, userName);
      case SettingKey.Security(SecurityChange.RemoveAcl(var acl)) -> acl.toString();
      case SettingKey.Security(SecurityChange.RemoveQuota(var quotaKey)) -> "the quota " + quotaKey;
      case SettingKey.Security _ -> throw new IllegalArgumentException("not a removal: " + key);
    };
  }
}
