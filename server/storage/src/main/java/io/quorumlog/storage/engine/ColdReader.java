package io.quorumlog.storage.engine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.OversizedBatch;
import io.quorumlog.storage.ReadableLog.TimestampSearch;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.TimestampScan;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.file.OpenFiles;
import io.quorumlog.storage.segment.BatchScan;
import io.quorumlog.storage.segment.BufferSlice;
import io.quorumlog.storage.segment.CopiedSlice;
import io.quorumlog.storage.segment.ExtentScan;
import io.quorumlog.storage.segment.PageCache;
import io.quorumlog.storage.segment.PagePool;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.segment.SegmentBlock;
import io.quorumlog.storage.segment.SegmentReader;
import io.quorumlog.storage.segment.SliceBuilder;
import io.quorumlog.storage.state.Extent;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.TailIndex;
import io.quorumlog.storage.wal.WalFrame;
import io.quorumlog.storage.wal.WalSector;
import io.quorumlog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Reads batches from files in a {@link ReaderPool}. Each read is planned on the event loop from
 * immutable values, so it needs no lock; the caller discards the result if the log has changed
 * meanwhile.
 */
final class ColdReader {

  /** A batch that is not in a segment, in a form that the worker may read. */
  private interface TailBatch {
    ByteBuf readBatch(FileReaders readers) throws IOException;
  }

  /** Beyond this, a timestamp search reads its batches from the WAL's files when its turn comes. */
  private static final int MAX_SEARCH_COPY_BYTES = 1 << 20;

  /** About three times a thread's buffers, which share their pool with checkpoints and pages. */
  private static final int BUFFER_BYTES_PER_THREAD = 2_400_000;

  private final WriteAheadLog wal;
  private final EventLoop loop;
  private final ReaderPool pool;
  private final PageCache pageCache;
  private final BacklogCache backlogCache;
  private final PagePool pagePool = new PagePool();

  /** The cached batches that were copied for the timestamp searches in progress. */
  private long searchCopyBytes;

  ColdReader(EventLoop loop, Settings settings, Disk disk, WriteAheadLog wal, MemoryBudget budget) {
    this.loop = loop;
    this.wal = wal;
    PageCache sharedPages =
        new PageCache(
            Math.min(
                settings.get(StorageSettings.CACHE_BYTES) * 2L,
                budget.getLimitBytes(MemoryBudget.Pool.STORAGE_BUFFERS) / 2));
    this.pageCache = sharedPages;
    this.backlogCache =
        new BacklogCache(
            loop,
            budget.limitBytes(
                MemoryBudget.Pool.BACKLOG_CACHE,
                settings.get(StorageSettings.BACKLOG_CACHE_BYTES)));
    int threadCount =
        Math.clamp(
            budget.getLimitBytes(MemoryBudget.Pool.STORAGE_BUFFERS) / BUFFER_BYTES_PER_THREAD,
            1,
            settings.get(StorageSettings.READ_THREADS));
    int walBufferBytes = WalSector.getIoBufferBytes(settings);
    int fileCount = Math.ceilDiv(2 * OpenFiles.MAX_OPEN_FILES, Math.max(2, threadCount));
    this.pool =
        new ReaderPool(
            loop, threadCount, () -> new FileReaders(disk, sharedPages, walBufferBytes, fileCount));
  }

  /** Implements {@code ReadableLog.readFromDisk}. */
  void readBatches(
      PartitionId partitionId,
      LogState log,
      List<Segment> segments,
      long fromOffset,
      long toOffset,
      int maxBytes,
      Consumer<LogSlice> onRead,
      Consumer<IOException> onFailure) {
    CopiedSlice slice = new CopiedSlice(fromOffset, pagePool, maxBytes);
    Consumer<CopiedSlice> onFilled =
        _ -> {
          slice.releaseSparePages();
          onRead.accept(slice);
        };
    pool.submitRead(
        planRead(partitionId, log, segments, slice, toOffset, maxBytes), onFilled, onFailure);
  }

  /** Implements {@code PartitionLog.salvageBatches} for an offset in {@code extent}. */
  void salvageBatches(
      PartitionId partitionId,
      Extent extent,
      List<Segment> segments,
      long fromOffset,
      int maxBytes,
      Consumer<LogSlice> onRead,
      Consumer<IOException> onFailure) {
    pool.<LogSlice>submitRead(
        readers -> {
          var slice = new CopiedSlice(fromOffset);
          readers.getSegmentReader().salvageBatches(partitionId, extent, segments, slice, maxBytes);
          return slice;
        },
        onRead,
        onFailure);
  }

  /** Lets consumers' reads yield to WAL syncs. */
  void recordSync(long durationNanos) {
    pool.recordSync(durationNanos);
  }

  BacklogCache getBacklogCache() {
    return backlogCache;
  }

  /** Implements {@link BacklogCache.Loader}. */
  Runnable loadBatches(
      PartitionId partitionId,
      LogState log,
      List<Segment> segments,
      long fromOffset,
      int maxBytes,
      ReaderPool.Priority priority,
      Consumer<? super LogSlice> onRead,
      Consumer<IOException> onFailure) {
    var slice = new BufferSlice(fromOffset, loop.getAllocator(), maxBytes);
    ReaderPool.Read<BufferSlice> read =
        planRead(partitionId, log, segments, slice, log.highWatermark, maxBytes);
    return pool.<LogSlice>submitRead(
        priority,
        readers -> read.runStep(readers) == null ? null : slice.takeResult(),
        onRead::accept,
        error -> {
          slice.release();
          onFailure.accept(error);
        });
  }

  /** Retains {@code batches} now, and reports them after the loop has done its other work. */
  void retainBatches(LogSlice batches, Consumer<? super LogSlice> onRetained) {
    LogSlice retained =
        batches instanceof OversizedBatch
            ? batches
            : RetainedSlice.retainBatches(batches, loop.getAllocator());
    loop.executeAfterFlush(() -> onRetained.accept(retained));
  }

  /** Returns the read that fills the empty {@code slice}. */
  private <T extends SliceBuilder> ReaderPool.Read<T> planRead(
      PartitionId partitionId,
      LogState log,
      List<Segment> segments,
      T slice,
      long toOffset,
      int maxBytes) {
    long fromOffset = slice.getEndOffset();
    if (fromOffset < log.getCheckpointedOffset()) {
      var scan = new BatchScan(partitionId, log.extents, segments, slice, toOffset, maxBytes);
      return readers -> scan.runStep(readers.getSegmentReader()) ? null : slice;
    }
    int fromIndex = log.tail.findBatch(fromOffset);
    int toIndex = log.tail.findReadEnd(fromIndex, toOffset, maxBytes);
    if (toIndex == fromIndex && fromOffset < log.blockEndOffset) {
      // toOffset lies inside a block.
      toIndex++;
    }
    List<TailBatch> batches = new ArrayList<>(toIndex - fromIndex);
    for (int index = fromIndex; index < toIndex; index++) {
      batches.add(planBatch(log.tail, index));
    }
    return readers -> {
      try {
        for (TailBatch batch : batches) {
          slice.addBatches(batch.readBatch(readers), toOffset, maxBytes);
        }
      } catch (DamagedDataException e) {
        // As in a segment, only the read that starts at the damage fails.
        if (slice.getSizeBytes() == 0) {
          throw e;
        }
      }
      return slice;
    };
  }

  /** Implements {@code PartitionLog.findReadableOffset}. */
  void findReadableOffset(
      PartitionId partitionId,
      LogState log,
      List<Segment> segments,
      long fromOffset,
      Consumer<Long> onFound,
      Consumer<IOException> onFailure) {
    long endOffset = log.endOffset;
    Map<Long, TailBatch> batchesByOffset = new LinkedHashMap<>();
    long offset = Math.max(fromOffset, log.getCheckpointedOffset());
    for (int index = log.tail.findBatch(offset); offset < endOffset; index++) {
      long position = log.tail.getPosition(index);
      if (position >= wal.getBuffer().getStartPosition()) {
        break;
      }
      batchesByOffset.put(offset, planFileRead(position, log.tail.getSizeBytes(index)));
      offset = log.tail.getEndOffset(index);
    }
    long cachedOffset = offset;
    Iterator<Map.Entry<Extent, Segment>> candidates =
        log.extents.stream()
            .filter(extent -> Math.max(fromOffset, extent.startOffset()) < extent.endOffset())
            .flatMap(
                extent ->
                    Segment.selectSegments(segments, extent).stream()
                        .map(segment -> Map.entry(extent, segment)))
            .iterator();
    pool.<Long>submitRead(
        readers -> {
          if (candidates.hasNext()) {
            Map.Entry<Extent, Segment> candidate = candidates.next();
            Extent extent = candidate.getKey();
            long minOffset = Math.max(fromOffset, extent.startOffset());
            long intactOffset =
                readers
                    .getSegmentReader()
                    .findIntactOffset(candidate.getValue(), partitionId, minOffset);
            return intactOffset >= 0 && intactOffset < extent.endOffset()
                ? Long.valueOf(Math.max(minOffset, intactOffset))
                : null;
          }
          for (Map.Entry<Long, TailBatch> batch : batchesByOffset.entrySet()) {
            try {
              batch.getValue().readBatch(readers);
              return batch.getKey();
            } catch (DamagedDataException _) {
              // A later batch may be intact.
            }
          }
          return cachedOffset;
        },
        onFound,
        onFailure);
  }

  /** Runs {@code scan} over the committed batches of {@code log} that can satisfy it. */
  void searchTimestamp(
      PartitionId partitionId,
      LogState log,
      List<Segment> segments,
      TimestampScan scan,
      Consumer<TimestampSearch> onFound,
      Consumer<IOException> onFailure) {
    long startOffset = scan.getStartOffset();
    // The first match of the tail may lie below the start offset, in which case the second decides.
    List<TailBatch> batches = new ArrayList<>();
    long previousCopyBytes = searchCopyBytes;
    int committedCount = log.tail.findBatch(log.highWatermark);
    for (int index = log.tail.findBatch(Math.max(startOffset, log.getCheckpointedOffset()));
        index < committedCount && batches.size() < 2;
        index++) {
      if (scan.canMatch(log.tail.getMaxTimestamp(index))) {
        batches.add(planSearchedBatch(log.tail, index));
      }
    }
    long copyBytes = searchCopyBytes - previousCopyBytes;
    var extentScan =
        new ExtentScan(partitionId, log.extents, segments) {
          @Override
          protected long selectStartOffset(Extent extent) {
            return extent.endOffset() > startOffset && scan.canMatch(extent.maxTimestampMillis())
                ? Math.max(startOffset, extent.startOffset())
                : SKIP_EXTENT;
          }

          @Override
          protected boolean visitBlock(
              SegmentReader reader, Extent extent, Segment segment, SegmentBlock block)
              throws IOException {
            if (scan.canMatch(block.maxTimestampMillis())) {
              scan.scanBatches(reader.readBlock(segment, block), extent.startOffset());
            }
            return scan.canMatch(extent.maxTimestampMillis());
          }
        };
    var _ =
        pool.submitRead(
            ReaderPool.Priority.SEARCH,
            readers -> {
              if (extentScan.runStep(readers.getSegmentReader())) {
                return null;
              }
              for (TailBatch batch : batches) {
                scan.scanBatches(batch.readBatch(readers), startOffset);
              }
              return scan.getResult();
            },
            result -> {
              searchCopyBytes -= copyBytes;
              onFound.accept(result);
            },
            error -> {
              searchCopyBytes -= copyBytes;
              onFailure.accept(error);
            });
  }

  /**
   * Closes all segments and the named files, and calls {@code onClosed}, both after all reads
   * submitted so far.
   */
  void closeFiles(List<String> names, Runnable onClosed) {
    pool.runAfterReads(readers -> readers.closeFiles(names), onClosed);
  }

  /** Frees the cached pages that no read has used since the previous call. */
  void releaseUnusedPages() {
    pageCache.releaseUnusedPages();
  }

  /** Makes later reads come from the device. */
  void clearCache() {
    pageCache.clear();
  }

  void close(Runnable onClosed) {
    pool.runAfterReads(
        FileReaders::close,
        () -> {
          backlogCache.clear();
          onClosed.run();
        });
  }

  /** Only a follower has committed batches that it has not synced, and no client searches it. */
  private TailBatch planSearchedBatch(TailIndex tail, int index) {
    long position = tail.getPosition(index);
    int sizeBytes = tail.getSizeBytes(index);
    if (position < wal.getBuffer().getStartPosition()
        || (searchCopyBytes + sizeBytes > MAX_SEARCH_COPY_BYTES
            && wal.findFrame(position) != null)) {
      return planFileRead(position, sizeBytes);
    }
    searchCopyBytes += sizeBytes;
    return planBatch(tail, index);
  }

  private TailBatch planBatch(TailIndex tail, int index) {
    long position = tail.getPosition(index);
    int sizeBytes = tail.getSizeBytes(index);
    if (position >= wal.getBuffer().getStartPosition()) {
      ByteBuf copy = Unpooled.wrappedBuffer(new byte[sizeBytes]).clear();
      wal.getBuffer().copyBytes(position, sizeBytes, copy);
      return _ -> copy;
    }
    return planFileRead(position, sizeBytes);
  }

  private TailBatch planFileRead(long position, int sizeBytes) {
    WalFrame frame = wal.findFrame(position);
    return readers -> readers.readWalBatch(frame, position, sizeBytes);
  }
}
