package io.quorumlog.tier;

import io.quorumlog.tier.ObjectCatalog.Span;
import org.jspecify.annotations.Nullable;

/** Serves consumers from the {@link ObjectCache}, and loads the blocks that they will read next. */
final class RemoteReader {
  /** At 50 ms for a request, one partition can then be read at 160 MB/s. */
  private static final int READ_AHEAD_COUNT = 8;

  private final ObjectCache cache;

  RemoteReader(ObjectCache cache) {
    this.cache = cache;
  }

  /** See {@link StorageTier#readRecords}. */
  @Nullable RemoteRecords readRecords(
      TieredPartition partition,
      long fromOffset,
      long toOffset,
      int maxBytes,
      Runnable onProgress) {
    long startOffset = partition.getLog().getStartOffset();
    long offset = fromOffset;
    while (true) {
      Span first = partition.findSpan(offset, onProgress);
      if (first == null) {
        return null;
      }
      var records = new RemoteRecords(offset, toOffset, maxBytes);
      for (Span span = first; span != null; ) {
        boolean hasMore =
            addBlock(partition, span, records, records.getSizeBytes() == 0 ? onProgress : null);
        span = hasMore ? findNextSpan(partition, first, records.getEndOffset()) : null;
      }
      if (records.getSizeBytes() == 0) {
        return null;
      }
      offset = records.getEndOffset();
      // Some clients do not advance over a response in which compaction has emptied all batches.
      if (records.hasRecords() || offset >= startOffset) {
        readAhead(partition, offset);
        return records;
      }
    }
  }

  /**
   * An object with a later tombstone horizon may lack the marker of a transaction that an earlier
   * one lists as aborted, so one response does not have both.
   */
  private static @Nullable Span findNextSpan(TieredPartition partition, Span first, long offset) {
    Span span =
        offset < partition.getLog().getStartOffset()
            ? partition.getCatalog().findSpan(offset)
            : null;
    return span != null && span.object().tombstoneHorizon() == first.object().tombstoneHorizon()
        ? span
        : null;
  }

  /** Returns whether the next block was loaded, and {@code records} took all the rest of it. */
  private boolean addBlock(
      TieredPartition partition, Span span, RemoteRecords records, @Nullable Runnable onProgress) {
    RemoteObject object = span.object();
    ObjectIndex index = cache.findIndex(partition, object, onProgress);
    if (index == null) {
      return false;
    }
    ObjectIndex.Block block = index.findBlock(records.getEndOffset());
    byte[] bytes = cache.findBlock(partition, object, block, onProgress);
    if (bytes == null
        || !records.addBlock(index, bytes, partition.getCatalog().getServedEndOffset(object))) {
      return false;
    }
    cache.releaseBlock(partition, object, block);
    if (block.endOffset() == object.endOffset()) {
      partition.getCatalog().recordRemoteRead(object);
    }
    return true;
  }

  private void readAhead(TieredPartition partition, long fromOffset) {
    long offset = fromOffset;
    for (int count = 0;
        count < READ_AHEAD_COUNT && offset < partition.getLog().getStartOffset();
        count++) {
      Span span = partition.getCatalog().findSpan(offset);
      if (span == null) {
        return;
      }
      ObjectIndex index = cache.findIndex(partition, span.object(), null);
      if (index == null) {
        offset = span.endOffset();
      } else {
        ObjectIndex.Block block = index.findBlock(offset);
        var _ = cache.findBlock(partition, span.object(), block, null);
        offset = block.endOffset();
      }
    }
  }
}
