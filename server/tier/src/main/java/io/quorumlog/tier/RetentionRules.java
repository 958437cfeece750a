package io.quorumlog.tier;

import io.quorumlog.metadata.RemoteStorageConfig;
import io.quorumlog.metadata.TopicConfig;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.RemoteSummary;
import io.quorumlog.tier.ObjectCatalog.Span;
import java.util.List;

/**
 * Decides, one whole object at a time, what a partition's settings let it remove. Retention stops
 * at the start offset, above which an object may be from an undone history. Replication applies it
 * to the local log once no record is remote. The age of absent objects is known only from a
 * summary.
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
    if (deletesRemoteRecords()) {
      return log.getStartOffset();
    }
    long offset = Math.max(log.getEarliestOffset(), catalog.findDeletedOffset());
    // Replication applies retention to a log without remote records.
    if (!config.deletionEnabled() || log.getRemoteOffsetCount() == 0) {
      return offset;
    }
    if (awaitsLocalExpiry() && partition.hasExpiredLocalRecord(getCutoffMillis())) {
      return log.getStartOffset();
    }
    long limitOffset = findSummaryLimit();
    if (!partition.isListed()) {
      return haveAllRemoteRecordsExpired() ? log.getStartOffset() : Math.max(offset, limitOffset);
    }
    limitOffset = Math.max(limitOffset, findAgeLimit(catalog.listAdjacentSpans(offset)));
    limitOffset = Math.max(limitOffset, findSizeLimit(catalog.listSpansFrom(offset)));
    return Math.max(offset, limitOffset);
  }

  /**
   * Returns whether no remote record is younger than {@link #getCutoffMillis}, but the age of the
   * last batch is unknown. It expires with the next dated record, which may stay local for ever.
   */
  boolean awaitsLocalExpiry() {
    RemoteSummary summary = log.getRemoteSummary();
    return config.deletionEnabled()
        && log.getRemoteOffsetCount() > 0
        && summary != null
        && summary.coversRemoteRecords(log)
        && !summary.isLastBatchDated()
        && isOlder(summary.maxTimestampMillis(), config.retentionMillis());
  }

  /** Returns the time before which records have expired. Requires a limit by age. */
  long getCutoffMillis() {
    return nowMillis - config.retentionMillis();
  }

  /** Returns the uploaded spans whose local batches have passed the local retention. */
  List<Span> listEvictableSpans() {
    RemoteStorageConfig remote = config.remote();
    if (!remote.isOffloading() || deletesRemoteRecords()) {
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

  private boolean deletesRemoteRecords() {
    return config
        .remote()
        .deletesRemoteRecords(partition.getReplica().getPartitionId().partitionIndex());
  }

  private boolean haveAllRemoteRecordsExpired() {
    RemoteSummary summary = log.getRemoteSummary();
    return (config.retentionBytes() >= 0 && hasLocalBytes(config.retentionBytes(), 0))
        || (summary != null && summary.coversRemoteRecords(log) && isExpired(summary));
  }

  private boolean isExpired(RemoteSummary summary) {
    return summary.isLastBatchDated()
        && isOlder(summary.maxTimestampMillis(), config.retentionMillis());
  }

  /** Lets retention pass a lost object, at most one retention period late. */
  private long findSummaryLimit() {
    RemoteSummary summary = partition.getOldestSummary();
    return summary != null && isExpired(summary)
        ? Math.min(summary.endOffset(), log.getStartOffset())
        : 0;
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
        .takeWhile(span -> isRemote(span) && isOlder(span, config.retentionMillis()))
        .filter(span -> span.object().isLastBatchDated())
        .filter(span -> span.endOffset() == span.object().endOffset())
        .mapToLong(Span::endOffset)
        .max()
        .orElse(0);
  }

  private boolean isRemote(Span span) {
    return span.endOffset() <= log.getStartOffset();
  }

  /** An absent object counts as empty, so it goes only if the later records have enough bytes. */
  private long findSizeLimit(List<Span> spans) {
    if (config.retentionBytes() < 0) {
      return 0;
    }
    long limitOffset = log.getStartOffset();
    long retainedBytes = 0;
    long uploadedBytes = countUploadedLocalBytes(spans);
    for (Span span : spans.reversed()) {
      if (isRemote(span)) {
        if (hasLocalBytes(config.retentionBytes() - retainedBytes, uploadedBytes)) {
          return limitOffset;
        }
        retainedBytes += span.getMinBytes();
        limitOffset = span.startOffset();
      }
    }
    return hasLocalBytes(config.retentionBytes() - retainedBytes, uploadedBytes) ? limitOffset : 0;
  }

  /** An object counts only as far as the log's own estimate confirms its size. */
  private long countUploadedLocalBytes(List<Span> spans) {
    return Math.min(
        spans.stream().filter(span -> !isRemote(span)).mapToLong(Span::getMinBytes).sum(),
        log.getSizeBytes() - log.estimateBytesFrom(log.getHighWatermark()));
  }

  /**
   * Returns whether the committed local batches, at least {@code knownBytes}, have {@code
   * minBytes}.
   */
  private boolean hasLocalBytes(long minBytes, long knownBytes) {
    return minBytes <= knownBytes || log.findOffsetRetainingBytes(minBytes) > log.getStartOffset();
  }
}
