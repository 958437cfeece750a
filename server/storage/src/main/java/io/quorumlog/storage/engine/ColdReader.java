package io.quorumlog.storage.engine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.runtime.Worker;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.ReadableLog.TimestampSearch;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.file.OpenFiles;
import io.quorumlog.storage.segment.CopiedSlice;
import io.quorumlog.storage.segment.PagePool;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.segment.SegmentReader;
import io.quorumlog.storage.state.Extent;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.TailIndex;
import io.quorumlog.storage.state.TimestampScan;
import io.quorumlog.storage.wal.FrameReader;
import io.quorumlog.storage.wal.WalFrame;
import io.quorumlog.storage.wal.WalSector;
import io.quorumlog.storage.wal.WriteAheadLog;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads batches from files on a worker. Each read is planned on the event loop from immutable
 * values, so it needs no lock; the caller discards the result if the log has changed meanwhile.
 */
final class ColdReader {

  /** A batch that is not in a segment, in a form that the worker may read. */
  private interface TailBatch {
    ByteBuf readBatch() throws IOException;
  }

  /** Beyond this, a timestamp search reads its batches from the WAL's files when its turn comes. */
  private static final int MAX_SEARCH_COPY_BYTES = 1 << 20;

  private final WriteAheadLog wal;
  private final Worker worker;
  private final int ioBufferBytes;
  private final PagePool pagePool = new PagePool();

  /** The cached batches that were copied for the timestamp searches in progress. */
  private long searchCopyBytes;

  // Confined to the worker.
  private final OpenFiles files;

  private final SegmentReader segmentReader;
  private @Nullable FrameReader frameReader;

  ColdReader(Worker worker, Settings settings, Disk disk, WriteAheadLog wal, MemoryBudget budget) {
    this.wal = wal;
    this.worker = worker;
    this.ioBufferBytes = WalSector.getIoBufferBytes(settings);
    this.files = new OpenFiles(disk);
    this.segmentReader =
        new SegmentReader(
            OpenFiles.createUncached(disk),
            Math.min(
                settings.get(StorageSettings.CACHE_BYTES) * 2L,
                budget.getLimitBytes(MemoryBudget.Pool.STORAGE_BUFFERS) / 2));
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
    Consumer<LogSlice> onFilled =
        _ -> {
          slice.releaseSparePages();
          onRead.accept(slice);
        };
    if (fromOffset < log.getCheckpointedOffset()) {
      List<Extent> extents = log.extents;
      worker.submit(
          () ->
              segmentReader.readBatches(partitionId, extents, segments, slice, toOffset, maxBytes),
          onFilled,
          onFailure);
      return;
    }
    int fromIndex = log.tail.findBatch(fromOffset);
    int toIndex = log.tail.findReadEnd(fromIndex, toOffset, maxBytes);
    List<TailBatch> batches = new ArrayList<>(toIndex - fromIndex);
    for (int index = fromIndex; index < toIndex; index++) {
      batches.add(planBatch(log.tail, index));
    }
    worker.submit(
        () -> {
          try {
            for (TailBatch batch : batches) {
              slice.addBatches(batch.readBatch(), toOffset, maxBytes);
            }
          } catch (DamagedDataException e) {
            // As in a segment, only the read that starts at the damage fails.
            if (slice.getSizeBytes() == 0) {
              throw e;
            }
          }
          return slice;
        },
        onFilled,
        onFailure);
  }

  /** Implements {@code PartitionLog.findReadableOffset}. */
  void findReadableOffset(
      PartitionId partitionId,
      LogState log,
      List<Segment> segments,
      long fromOffset,
      Consumer<Long> onFound,
      Consumer<IOException> onFailure) {
    List<Extent> extents = log.extents;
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
    worker.submit(
        () -> {
          for (Extent extent : extents) {
            long minOffset = Math.max(fromOffset, extent.startOffset());
            if (minOffset >= extent.endOffset()) {
              continue;
            }
            for (Segment segment : Segment.selectSegments(segments, extent)) {
              long intactOffset = segmentReader.findIntactOffset(segment, partitionId, minOffset);
              if (intactOffset >= 0 && intactOffset < extent.endOffset()) {
                return Math.max(minOffset, intactOffset);
              }
            }
          }
          for (Map.Entry<Long, TailBatch> batch : batchesByOffset.entrySet()) {
            try {
              batch.getValue().readBatch();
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
    List<Extent> extents = log.extents;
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
    worker.submit(
        () -> {
          for (Extent extent : extents) {
            if (extent.endOffset() > startOffset && scan.canMatch(extent.maxTimestampMillis())) {
              segmentReader.visitBlocks(
                  Segment.selectSegments(segments, extent),
                  partitionId,
                  Math.max(startOffset, extent.startOffset()),
                  (segment, block) -> {
                    if (scan.canMatch(block.maxTimestampMillis())) {
                      scan.scanBatches(
                          segmentReader.readBlock(segment, block), extent.startOffset());
                    }
                    return scan.canMatch(extent.maxTimestampMillis())
                        && block.endOffset() < extent.endOffset();
                  });
            }
          }
          for (TailBatch batch : batches) {
            scan.scanBatches(batch.readBatch(), startOffset);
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
    runAfterReads(
        () -> {
          for (String name : names) {
            files.closeFile(name);
          }
          segmentReader.close();
        },
        onClosed);
  }

  /** Frees the cached pages that no read has used since the previous call. */
  void releaseUnusedPages() {
    runAfterReads(segmentReader::releaseUnusedPages, () -> {});
  }

  /** Makes later reads come from the device. */
  void clearCache() {
    runAfterReads(segmentReader::clearCache, () -> {});
  }

  void close(Runnable onClosed) {
    runAfterReads(
        () -> {
          files.close();
          segmentReader.close();
        },
        onClosed);
  }

  private void runAfterReads(Closeable closeable, Runnable onClosed) {
    worker.submit(
        () -> {
          closeable.close();
          return true;
        },
        _ -> onClosed.run(),
        error -> {
          throw new UncheckedIOException(error);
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
      return () -> copy;
    }
    return planFileRead(position, sizeBytes);
  }

  private TailBatch planFileRead(long position, int sizeBytes) {
    WalFrame frame = wal.findFrame(position);
    return () -> {
      if (frameReader == null) {
        frameReader = new FrameReader(files, ByteBuffer.allocateDirect(ioBufferBytes));
      }
      return frameReader.readBatch(frame, position, sizeBytes);
    };
  }
}
