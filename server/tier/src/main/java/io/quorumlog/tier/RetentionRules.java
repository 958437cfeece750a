package io.quorumlog.tier;

import io.quorumlog.metadata.RemoteStorageConfig;
import io.quorumlog.metadata.TopicConfig;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.RemoteSummary;
import io.quorumlog.tier.ObjectCatalog.Span;
import java.util.List;

/**
 * Decides, one whole object at a time, what a partition's settings let it remove. Retention stops
 * at an absent object, whose age and size are unknown. Without a listing, the remote records can
 * only expire together.
 */
final class RetentionRules {
  private final PartitionLog log;
  private final ObjectCatalog catalog;
  private final TopicConfig config;
  private final long nowMillis;
  private final TieredPartition partition;

  /**
   * @param nowMillis a time that other nodes have confirmed
   */
  RetentionRules(TieredPartition partition, TopicConfig config, long nowMillis) {
    this.log = partition.getLog();
    this.catalog = partition.getCatalog();
    this.partition = partition;
    this.config = config;
    this.nowMillis = nowMillis;
  }

  /** Returns the offset below which records may be deleted from both tiers. */
  long findEarliestOffset() {
    if (config.remote().isDeletionOrdered()) {
      return log.getStartOffset();
    }
    long offset = Math.max(log.getEarliestOffset(), catalog.findDeletedOffset());
    // Replication applies retention to a log without remote records.
    if (!config.deletionEnabled() || log.getRemoteOffsetCount() == 0) {
      return offset;
    }
    if (!partition.isListed()) {
      return haveAllRemoteRecordsExpired() ? log.getStartOffset() : offset;
    }
    List<Span> spans = catalog.listAdjacentSpans(offset);
    return Math.max(offset, Math.max(findAgeLimit(spans), findSizeLimit(spans)));
  }

  /** Returns the uploaded spans whose local batches have passed the local retention. */
  List<Span> listEvictableSpans() {
    RemoteStorageConfig remote = config.remote();
    if (!remote.isOffloading()) {
      return List.of();
    }
    long sizeLimit =
        remote.localRetentionBytes() < 0
            ? 0
            : log.findOffsetRetainingBytes(remote.localRetentionBytes());
    return catalog.listUploadedSpans().stream()
        .takeWhile(
            span ->
                span.endOffset() <= log.getStableOffset()
                    && (span.endOffset() <= sizeLimit
                        || isOlder(span, remote.localRetentionMillis())))
        .toList();
  }

  private boolean haveAllRemoteRecordsExpired() {
    RemoteSummary summary = log.getRemoteSummary();
    return (config.retentionBytes() >= 0 && hasLocalBytes(0, config.retentionBytes()))
        || (summary != null
            && summary.coversRemoteRecords(log)
            && summary.isLastBatchDated()
            && isOlder(summary.maxTimestampMillis(), config.retentionMillis()));
  }

  private boolean isOlder(Span span, long ageMillis) {
    return isOlder(span.object().maxTimestampMillis(), ageMillis);
  }

  private boolean isOlder(long timestampMillis, long ageMillis) {
    return ageMillis >= 0 && nowMillis > ageMillis && timestampMillis < nowMillis - ageMillis;
  }

  /** Records without a timestamp expire with the next dated record. */
  private long findAgeLimit(List<Span> spans) {
    return spans.stream()
        .takeWhile(span -> isOlder(span, config.retentionMillis()))
        .filter(span -> span.object().isLastBatchDated())
        .filter(span -> span.endOffset() == span.object().endOffset())
        .mapToLong(Span::endOffset)
        .max()
        .orElse(0);
  }

  /** Each offset counts once: by its span, or else by the local batches after the last span. */
  private long findSizeLimit(List<Span> spans) {
    long limitOffset = 0;
    if (config.retentionBytes() >= 0) {
      long retainedBytes = spans.stream().mapToLong(Span::getMinBytes).sum();
      for (Span span : spans) {
        retainedBytes -= span.getMinBytes();
        if (!hasLocalBytes(spans.getLast().endOffset(), config.retentionBytes() - retainedBytes)) {
          break;
        }
        limitOffset = span.endOffset();
      }
    }
    return limitOffset;
  }

  /** Returns whether committed local batches from {@code fromOffset} on have {@code minBytes}. */
  private boolean hasLocalBytes(long fromOffset, long minBytes) {
    return minBytes <= 0
        || log.findOffsetRetainingBytes(minBytes) >= Math.max(fromOffset, log.getStartOffset() + 1);
  }
}
