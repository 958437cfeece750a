package io.quorumlog.storage.engine;

import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.segment.SegmentBlock;
import io.quorumlog.storage.segment.SegmentWriter;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.wal.FrameReader;
import io.quorumlog.storage.wal.WalFrame;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Copies batches from the WAL into a segment through a window of memory. The batches of one window
 * are read in WAL order, so that neighbours share a read. A batch that the segment has held since
 * it was open is only indexed.
 */
final class BatchMover {
  /** The gap up to which one larger read is cheaper than two system calls. */
  private static final int MAX_READ_GAP_BYTES = 8 * 1024;

  /** Consecutive batches of one log, from {@code firstTailIndex}, that are in the window. */
  private record Run(
      PartitionId partitionId,
      LogState log,
      int firstTailIndex,
      int firstBatchIndex,
      boolean startsBlock) {}

  /** Learns of each batch that cannot be read, once. */
  interface DamageHandler {
    void skipBatch(
        PartitionId partitionId, LogState log, int tailIndex, DamagedDataException cause);
  }

  private final DamageHandler damageHandler;
  private final List<WalFrame> frames;
  private final FrameReader reader;
  private final SegmentWriter writer;
  private final List<Run> runs = new ArrayList<>();

  /** The WAL position of each batch in the window. */
  private final LongArrayList positions = new LongArrayList();

  /** Where each batch starts in the window, and where the last one ends. */
  private final IntArrayList windowIndexes = IntArrayList.of(0);

  private final Int2ObjectMap<DamagedDataException> damageByBatchIndex =
      new Int2ObjectOpenHashMap<>();
  private ByteBuffer window;

  BatchMover(
      List<WalFrame> frames,
      FrameReader reader,
      SegmentWriter writer,
      DamageHandler damageHandler) {
    this.damageHandler = damageHandler;
    this.frames = frames;
    this.reader = reader;
    this.writer = writer;
    this.window = writer.getFreeSpace();
  }

  /**
   * Queues the first {@code batchCount} batches of the log's tail, which must not change before
   * {@link #flushWindow}.
   */
  void addBatches(PartitionId partitionId, LogState log, int batchCount) throws IOException {
    boolean followsKeptBatch = false;
    for (int tailIndex = 0; tailIndex < batchCount; tailIndex++) {
      if (tryIndexKeptBatch(partitionId, log, tailIndex)) {
        followsKeptBatch = true;
        continue;
      }
      int sizeBytes = log.tail.getSizeBytes(tailIndex);
      if ((long) windowIndexes.topInt() + sizeBytes > window.capacity()) {
        flushWindow();
      }
      if (sizeBytes > window.capacity()) {
        moveLargeBatch(partitionId, log, tailIndex);
        continue;
      }
      if (tailIndex == 0 || runs.isEmpty() || followsKeptBatch) {
        runs.add(new Run(partitionId, log, tailIndex, positions.size(), followsKeptBatch));
      }
      followsKeptBatch = false;
      positions.add(log.tail.getPosition(tailIndex));
      windowIndexes.add(windowIndexes.topInt() + sizeBytes);
    }
  }

  void flushWindow() throws IOException {
    int windowBytes = windowIndexes.topInt();
    readBatches(window);
    for (int index = 0; index < runs.size(); index++) {
      indexRun(
          runs.get(index),
          index + 1 < runs.size() ? runs.get(index + 1).firstBatchIndex() : positions.size(),
          window.duplicate());
    }
    writer.commitFreeSpace(windowBytes);
    window = writer.getFreeSpace();
    runs.clear();
    positions.clear();
    windowIndexes.size(1);
    damageByBatchIndex.clear();
  }

  private boolean tryIndexKeptBatch(PartitionId partitionId, LogState log, int tailIndex) {
    if (writer.getFileNumber() < FileNames.FIRST_OPEN_SEGMENT_NUMBER) {
      return false;
    }
    WalFrame frame = WalFrame.findFrame(frames, log.tail.getPosition(tailIndex));
    if (frame == null || !frame.isReference() || frame.generation() != writer.getFileNumber()) {
      return false;
    }
    writer.indexKeptBlock(
        new SegmentBlock(
            partitionId,
            log.tail.getEndOffset(tailIndex),
            log.tail.getMaxTimestamp(tailIndex),
            frame.fileOffset(),
            log.tail.getSizeBytes(tailIndex),
            frame.checksum(),
            false,
            false));
    return true;
  }

  /**
   * Passes one batch through the empty window in pieces. A heap array of its size would start a
   * garbage collection cycle, whose pauses wait for the allocation.
   */
  private void moveLargeBatch(PartitionId partitionId, LogState log, int tailIndex)
      throws IOException {
    long position = log.tail.getPosition(tailIndex);
    long endPosition = position + log.tail.getSizeBytes(tailIndex);
    WalFrame frame = WalFrame.findFrame(frames, position);
    // A later piece may be damaged, which must not fail the batches before this one.
    writer.finishBlock();
    writer.indexBatch(
        partitionId,
        log.tail.getEndOffset(tailIndex),
        log.tail.getMaxTimestamp(tailIndex),
        window.slice(0, 0),
        false);
    boolean isDamaged = false;
    while (position < endPosition) {
      int pieceBytes = (int) Math.min(window.capacity(), endPosition - position);
      try {
        reader.readRange(frame, position, pieceBytes, endPosition, window, 0);
      } catch (DamagedDataException e) {
        if (!isDamaged) {
          damageHandler.skipBatch(partitionId, log, tailIndex, e);
        }
        isDamaged = true;
      }
      writer.extendBatch(window.slice(0, pieceBytes), isDamaged);
      writer.commitFreeSpace(pieceBytes);
      window = writer.getFreeSpace();
      position += pieceBytes;
    }
  }

  private void indexRun(Run run, int endBatchIndex, ByteBuffer view) {
    if (run.startsBlock()) {
      writer.finishBlock();
    }
    for (int index = run.firstBatchIndex(); index < endBatchIndex; index++) {
      int tailIndex = run.firstTailIndex() + index - run.firstBatchIndex();
      DamagedDataException damage = damageByBatchIndex.get(index);
      if (damage != null) {
        damageHandler.skipBatch(run.partitionId(), run.log(), tailIndex, damage);
      }
      writer.indexBatch(
          run.partitionId(),
          run.log().tail.getEndOffset(tailIndex),
          run.log().tail.getMaxTimestamp(tailIndex),
          view.limit(windowIndexes.getInt(index + 1)).position(windowIndexes.getInt(index)),
          damage != null);
    }
  }

  private void readBatches(ByteBuffer target) throws IOException {
    long[] sortedPositions = positions.toLongArray();
    long[] batchIndexes = LongStream.range(0, sortedPositions.length).toArray();
    LongArrays.radixSort(sortedPositions, batchIndexes);
    WalFrame frame = null;
    long readAheadPosition = 0;
    for (int rank = 0; rank < sortedPositions.length; rank++) {
      long position = sortedPositions[rank];
      int batchIndex = (int) batchIndexes[rank];
      if (frame == null || position >= readAheadPosition) {
        frame = WalFrame.findFrame(frames, position);
        readAheadPosition =
            frame == null ? 0 : findReadAheadPosition(sortedPositions, batchIndexes, rank, frame);
      }
      try {
        reader.readRange(
            frame,
            position,
            getSizeBytes(batchIndex),
            readAheadPosition,
            target,
            windowIndexes.getInt(batchIndex));
      } catch (DamagedDataException e) {
        damageByBatchIndex.put(batchIndex, e);
      }
    }
  }

  private long findReadAheadPosition(
      long[] sortedPositions, long[] batchIndexes, int firstRank, WalFrame frame) {
    long endPosition = sortedPositions[firstRank];
    for (int rank = firstRank; rank < sortedPositions.length; rank++) {
      long position = sortedPositions[rank];
      if (position >= frame.getEndPosition() || position - endPosition > MAX_READ_GAP_BYTES) {
        break;
      }
      endPosition = position + getSizeBytes((int) batchIndexes[rank]);
    }
    return endPosition;
  }

  private int getSizeBytes(int batchIndex) {
    return windowIndexes.getInt(batchIndex + 1) - windowIndexes.getInt(batchIndex);
  }
}
