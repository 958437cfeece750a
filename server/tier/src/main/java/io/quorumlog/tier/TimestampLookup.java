package io.quorumlog.tier;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Timer;
import io.quorumlog.runtime.Worker;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.ReadableLog.TimestampSearch;
import io.quorumlog.storage.RemoteSummary;
import io.quorumlog.storage.TimestampScan;
import io.quorumlog.tier.ObjectCatalog.Span;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One search by timestamp in both tiers. The names of the objects select the one to read, and a
 * search for a time above the {@link RemoteSummary} needs no listing either.
 */
final class TimestampLookup {
  /**
   * A connection's later responses wait for this one. The client repeats a failed search, which
   * then finds in the cache what has been loaded meanwhile.
   */
  static final long STORE_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The parts that all searches share. */
  record Services(EventLoop loop, Worker worker, LedPartitions partitions, ObjectCache cache) {}

  private final Services services;
  private final Replica leader;
  private final int leaderEpoch;
  private final ReadableLog log;
  private final Consumer<TimestampSearch> callback;
  private @Nullable Timer timer;
  private boolean isComplete;

  /** The step to repeat when the store has answered. */
  private Runnable pendingStep = () -> {};

  private final RequestWaiter waiter = new RequestWaiter(() -> pendingStep.run());

  TimestampLookup(Services services, Replica leader, Consumer<TimestampSearch> callback) {
    this.services = services;
    this.leader = leader;
    this.leaderEpoch = leader.getLeaderEpoch();
    this.log = leader.getLog();
    this.callback = callback;
  }

  void findFirstRecord(long timestampMillis) {
    long earliestOffset = log.getEarliestOffset();
    var scan = TimestampScan.forTimestamp(earliestOffset, timestampMillis);
    scanRemoteRecords(
        scan,
        earliestOffset,
        () -> {
          if (scan.getResult() instanceof TimestampSearch.Found) {
            completeLookup(scan.getResult());
            return;
          }
          long startOffset = log.getStartOffset();
          log.findOffsetByTimestamp(
              timestampMillis,
              result -> {
                if (log.getStartOffset() > startOffset && log.getRemoteOffsetCount() > 0) {
                  // The local search may have skipped the records that have become remote.
                  findFirstRecord(timestampMillis);
                } else {
                  completeLookup(result);
                }
              });
        });
  }

  /** The local maximum comes first, because it usually excludes all objects. */
  void findMaximum() {
    log.findMaxTimestamp(
        localResult -> {
          if (localResult instanceof TimestampSearch.Failed
              || log.getRemoteOffsetCount() == 0
              || (localResult instanceof TimestampSearch.Found found
                  && found.timestampMillis() > getMaxRemoteTimestamp())) {
            completeLookup(localResult);
          } else {
            findRemoteMaximum(localResult);
          }
        });
  }

  private void findRemoteMaximum(TimestampSearch localResult) {
    TieredPartition partition = findPartition();
    if (partition == null) {
      return;
    }
    if (!partition.isListed()) {
      partition.requestListing(prepareWaiter(() -> findRemoteMaximum(localResult)));
      return;
    }
    long earliestOffset = log.getEarliestOffset();
    // The maximum of an object that starts at or below the earliest offset may be deleted.
    long lowerBoundMillis =
        partition.getCatalog().listAdjacentSpans(earliestOffset).stream()
            .map(Span::object)
            .filter(object -> object.startOffset() > earliestOffset)
            .filter(object -> object.endOffset() <= log.getStartOffset())
            .mapToLong(RemoteObject::maxTimestampMillis)
            .reduce(
                localResult instanceof TimestampSearch.Found found ? found.timestampMillis() : 0,
                Math::max);
    var scan = TimestampScan.forMaximum(earliestOffset, lowerBoundMillis);
    scanRemoteRecords(
        scan,
        earliestOffset,
        () -> {
          if (log.getEarliestOffset() > earliestOffset) {
            findMaximum();
          } else {
            completeLookup(
                scan.getResult() instanceof TimestampSearch.Found ? scan.getResult() : localResult);
          }
        });
  }

  /** Runs {@code onScanned} in the task in which the scan reaches the start offset or its match. */
  private void scanRemoteRecords(TimestampScan scan, long fromOffset, Runnable onScanned) {
    long nextOffset = Math.max(fromOffset, log.getEarliestOffset());
    while (nextOffset < log.getStartOffset() && scan.canMatch(getMaxRemoteTimestamp())) {
      long offset = nextOffset;
      Runnable retry = prepareWaiter(() -> scanRemoteRecords(scan, offset, onScanned));
      TieredPartition partition = findPartition();
      Span span = partition == null ? null : partition.findSpan(offset, retry);
      if (partition == null || span == null) {
        return;
      }
      nextOffset = span.endOffset();
      if (scan.canMatch(span.object().maxTimestampMillis())) {
        ObjectIndex index = services.cache().findIndex(partition, span.object(), retry);
        if (index == null) {
          return;
        }
        ObjectIndex.Block block = index.findBlock(offset);
        long scanEndOffset =
            Math.min(block.endOffset(), partition.getCatalog().getServedEndOffset(span.object()));
        nextOffset = scanEndOffset;
        if (scan.canMatch(block.maxTimestampMillis())) {
          byte[] bytes = services.cache().findBlock(partition, span.object(), block, retry);
          if (bytes != null) {
            services.cache().releaseBlock(partition, span.object(), block);
            services
                .worker()
                .computeResult(
                    () -> {
                      scan.scanBatches(sliceBatchesBefore(bytes, scanEndOffset), offset);
                      return scanEndOffset;
                    },
                    endOffset -> scanRemoteRecords(scan, endOffset, onScanned));
          }
          return;
        }
      }
    }
    if (checkRunning()) {
      onScanned.run();
    }
  }

  private static ByteBuf sliceBatchesBefore(byte[] blockBytes, long endOffset) {
    ByteBuf block = Unpooled.wrappedBuffer(blockBytes);
    int endIndex = 0;
    while (endIndex < blockBytes.length && BatchHeader.getEndOffset(block, endIndex) <= endOffset) {
      endIndex += BatchHeader.getBatchSizeBytes(block, endIndex);
    }
    return block.writerIndex(endIndex);
  }

  /** A search waits for one event at a time. */
  private RequestWaiter prepareWaiter(Runnable step) {
    pendingStep = step;
    return waiter;
  }

  /** Returns an upper bound. */
  private long getMaxRemoteTimestamp() {
    RemoteSummary summary = log.getRemoteSummary();
    return summary != null && summary.coversRemoteRecords(log)
        ? summary.maxTimestampMillis()
        : Long.MAX_VALUE;
  }

  /** Starts the timeout. Returns null if the search has ended. */
  private @Nullable TieredPartition findPartition() {
    if (!checkRunning()) {
      return null;
    }
    if (timer == null) {
      timer =
          services
              .loop()
              .schedule(STORE_WAIT_NANOS, () -> completeLookup(new TimestampSearch.Failed()));
    }
    return services.partitions().getOrCreatePartition(leader);
  }

  private boolean checkRunning() {
    if (!leader.isLeader() || leader.getLeaderEpoch() != leaderEpoch) {
      completeLookup(new TimestampSearch.Failed());
    }
    return !isComplete;
  }

  private void completeLookup(TimestampSearch result) {
    if (!isComplete) {
      isComplete = true;
      waiter.cancel();
      if (timer != null) {
        timer.cancel();
      }
      callback.accept(result);
    }
  }
}
