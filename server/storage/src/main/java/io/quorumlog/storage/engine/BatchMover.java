package io.quorumlog.storage.engine;

import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.segment.SegmentWriter;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.wal.FrameReader;
import io.quorumlog.storage.wal.WalFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Copies batches from the WAL into a segment through a window of memory. The batches of one window
 * are read in WAL order, so that neighbours share a read.
 */
final class BatchMover {
  /** The gap up to which one larger read is cheaper than two system calls. */
  private static final int MAX_READ_GAP_BYTES = 8 * 1024;

  /** A batch and its index in the window. */
  private static final class Copy {
    final PartitionId partitionId;
    final LogState log;
    final int tailIndex;
    final long position;
    final int sizeBytes;
    final int windowIndex;
    boolean isDamaged;

    Copy(PartitionId partitionId, LogState log, int tailIndex, int windowIndex) {
      this.partitionId = partitionId;
      this.log = log;
      this.tailIndex = tailIndex;
      this.position = log.tail.getPosition(tailIndex);
      this.sizeBytes = log.tail.getSizeBytes(tailIndex);
      this.windowIndex = windowIndex;
    }
  }

  private final List<WalFrame> frames;
  private final FrameReader reader;
  private final SegmentWriter writer;
  private final List<Copy> copies = new ArrayList<>();
  private ByteBuffer window;
  private int windowBytes;

  BatchMover(List<WalFrame> frames, FrameReader reader, SegmentWriter writer) {
    this.frames = frames;
    this.reader = reader;
    this.writer = writer;
    this.window = writer.getFreeSpace();
  }

  /**
   * Queues the batch at {@code tailIndex}. The log's tail must not change before {@link
   * #flushWindow}.
   */
  void addBatch(PartitionId partitionId, LogState log, int tailIndex) throws IOException {
    if ((long) windowBytes + log.tail.getSizeBytes(tailIndex) > window.capacity()) {
      flushWindow();
    }
    copies.add(new Copy(partitionId, log, tailIndex, windowBytes));
    windowBytes += log.tail.getSizeBytes(tailIndex);
  }

  void flushWindow() throws IOException {
    boolean fitsWindow = windowBytes <= window.capacity();
    ByteBuffer target = fitsWindow ? window : ByteBuffer.allocate(windowBytes);
    readBatches(target);
    ByteBuffer view = target.duplicate();
    for (Copy copy : copies) {
      view.limit(copy.windowIndex + copy.sizeBytes).position(copy.windowIndex);
      writer.indexBatch(
          copy.partitionId,
          copy.log.tail.getEndOffset(copy.tailIndex),
          copy.log.tail.getMaxTimestamp(copy.tailIndex),
          view,
          copy.isDamaged);
    }
    if (fitsWindow) {
      writer.commitFreeSpace(windowBytes);
    } else {
      writer.writeBytes(target);
    }
    window = writer.getFreeSpace();
    copies.clear();
    windowBytes = 0;
  }

  private void readBatches(ByteBuffer target) throws IOException {
    List<Copy> sorted = new ArrayList<>(copies);
    sorted.sort(Comparator.comparingLong(copy -> copy.position));
    WalFrame frame = null;
    long readAheadPosition = 0;
    for (int index = 0; index < sorted.size(); index++) {
      Copy copy = sorted.get(index);
      if (frame == null || copy.position >= readAheadPosition) {
        frame = WalFrame.findFrame(frames, copy.position);
        readAheadPosition = frame == null ? 0 : findReadAheadPosition(sorted, index, frame);
      }
      try {
        reader.readRange(
            frame, copy.position, copy.sizeBytes, readAheadPosition, target, copy.windowIndex);
      } catch (DamagedDataException e) {
        copy.isDamaged = true;
        copy.log.markUnreadable(copy.partitionId, e);
      }
    }
  }

  private static long findReadAheadPosition(List<Copy> sorted, int firstIndex, WalFrame frame) {
    long endPosition = sorted.get(firstIndex).position;
    for (int index = firstIndex; index < sorted.size(); index++) {
      Copy next = sorted.get(index);
      if (next.position >= frame.getEndPosition()
          || next.position - endPosition > MAX_READ_GAP_BYTES) {
        break;
      }
      endPosition = next.position + next.sizeBytes;
    }
    return endPosition;
  }
}
