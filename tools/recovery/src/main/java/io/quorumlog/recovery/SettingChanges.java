package io.quorumlog.recovery;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.Since;
import io.quorumlog.metadata.MetadataBatches;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.raft.log.LogEntry;
import io.quorumlog.raft.log.StoredMetadataLog;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which settings, credentials, ACLs and quotas the entries of one metadata log have changed.
 *
 * @param snapshotOffset the changes up to this end offset are unknown
 * @param changes the last one of each key
 */
@Since(FeatureLevels.SETTING_CHANGES)
record SettingChanges(long snapshotOffset, List<Change> changes) {
  /** The entry that ends at {@code endOffset} has changed {@code key}. */
  record Change(SettingKey key, long endOffset) {}

  /** Returns those up to {@code endOffset}, or null if the log is unreadable. */
  static @Nullable SettingChanges scanLog(StoredMetadataLog log, long endOffset) {
    if (log.snapshot() == null) {
      return null;
    }
    long snapshotOffset = log.snapshot().getEndOffset();
    Map<SettingKey, Change> changesByKey = new LinkedHashMap<>();
    long offset = snapshotOffset;
    for (LogEntry entry : log.entries().readEntries(snapshotOffset, endOffset)) {
      offset++;
      for (MetadataRecord record : MetadataBatches.decode(entry.payload())) {
        for (SettingKey key : listChangedKeys(record)) {
          changesByKey.put(key, new Change(key, offset));
        }
      }
    }
    return new SettingChanges(snapshotOffset, List.copyOf(changesByKey.values()));
  }

  /**
   * Adds the changes of {@code prefix}, a log of the same history that ends at {@code
   * prefixEndOffset}. It lowers the {@code snapshotOffset} only if it leaves no gap.
   */
  SettingChanges mergePrefix(SettingChanges prefix, long prefixEndOffset) {
    Map<SettingKey, Change> changesByKey = new LinkedHashMap<>();
    Stream.concat(prefix.changes.stream(), changes.stream())
        .forEach(
            change ->
                changesByKey.merge(
                    change.key(),
                    change,
                    BinaryOperator.maxBy(Comparator.comparingLong(Change::endOffset))));
    return new SettingChanges(
        prefixEndOffset >= snapshotOffset
            ? Math.min(snapshotOffset, prefix.snapshotOffset)
            : snapshotOffset,
        List.copyOf(changesByKey.values()));
  }

  private static List<? extends SettingKey> listChangedKeys(MetadataRecord record) {
    return switch (record) {
      case MetadataRecord.SetTopicConfig config -> List.of(new SettingKey.Topic(config.topicId()));
      case MetadataRecord.SetBrokerConfig config ->
          List.of(new SettingKey.Broker(config.brokerId()));
      case MetadataRecord.ChangeSecurity(var changes) ->
          changes.stream().map(SettingKey.Security::fromChange).toList();
      default -> List.of();
    };
  }
}
