package io.quorumlog.storage.wal;

import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Splits frames into sectors and writes them through one buffer. It belongs to one worker. */
public final class FrameWriter {
  /** A large frame is synced in parts of this many buffers, while its next part is encoded. */
  private static final int BUFFERS_PER_PARTIAL_SYNC = 8;

  private final Disk disk;
  private final ByteBuffer buffer;
  private final WalSector sectors;
  private final DiskFile file;
  private final int generation;

  /** The file offset of the buffer's first byte. */
  private long bufferFileOffset;

  private int bufferedBytes;
  private int unsyncedBufferCount;
  private Disk.BlockingIo partialSyncWaiter = () -> {};

  public FrameWriter(Disk disk, ByteBuffer buffer, DiskFile file, int generation, long fileOffset) {
    this.disk = disk;
    this.buffer = buffer;
    this.sectors = new WalSector(buffer);
    this.file = file;
    this.generation = generation;
    this.bufferFileOffset = fileOffset;
  }

  /**
   * Adds a frame with the remaining bytes of {@code sources}, whose first byte has the WAL position
   * {@code position}.
   */
  public WalFrame addFrame(long position, List<ByteBuffer> sources) throws IOException {
    return addFrame(new FrameBytes(position, sources), List.of()).getFirst();
  }

  /** Adds a frame without the batches of the sorted {@code references}, and returns its parts. */
  List<WalFrame> addFrame(FrameBytes frame, List<WalFrame> references) throws IOException {
    List<WalFrame> parts = new ArrayList<>(references.size() + 1);
    long position = frame.getPosition();
    for (int index = 0; position < frame.getEndPosition(); ) {
      long runEndPosition = findRunEnd(frame, references, index);
      if (position < runEndPosition) {
        parts.add(addRun(frame, position, runEndPosition));
      } else {
        List<WalFrame> adjacent = selectSectorReferences(references, index);
        addReferences(frame, adjacent);
        parts.addAll(adjacent);
        index += adjacent.size();
      }
      position = parts.getLast().getEndPosition();
    }
    return parts;
  }

  /** Returns the file space of {@link #addFrame(FrameBytes, List)}, with the padding. */
  static long computeDiskBytes(FrameBytes frame, List<WalFrame> references) {
    long sizeBytes = 0;
    long position = frame.getPosition();
    for (int index = 0; index < references.size(); ) {
      List<WalFrame> adjacent = selectSectorReferences(references, index);
      sizeBytes +=
          WalSector.getEncodedBytes(findRunEnd(frame, references, index) - position)
              + WalSector.SIZE_BYTES;
      position = adjacent.getLast().getEndPosition();
      index += adjacent.size();
    }
    return WalSector.roundUpToPage(
        sizeBytes + WalSector.getEncodedBytes(frame.getEndPosition() - position));
  }

  private static long findRunEnd(FrameBytes frame, List<WalFrame> references, int nextIndex) {
    return nextIndex < references.size()
        ? BatchReference.getEntryPosition(references.get(nextIndex))
        : frame.getEndPosition();
  }

  /** Returns the references from {@code firstIndex} that share a sector. */
  private static List<WalFrame> selectSectorReferences(List<WalFrame> references, int firstIndex) {
    int endIndex = firstIndex + 1;
    while (endIndex < Math.min(references.size(), firstIndex + BatchReference.MAX_COUNT_PER_SECTOR)
        && BatchReference.getEntryPosition(references.get(endIndex))
            == references.get(endIndex - 1).getEndPosition()) {
      endIndex++;
    }
    return references.subList(firstIndex, endIndex);
  }

  private WalFrame addRun(FrameBytes frame, long startPosition, long endPosition)
      throws IOException {
    var run =
        new WalFrame(
            generation,
            bufferFileOffset + bufferedBytes,
            startPosition,
            endPosition - startPosition);
    for (long position = startPosition;
        position < endPosition;
        position += WalSector.PAYLOAD_BYTES) {
      int sectorIndex = allocateSector();
      int payloadBytes = (int) Math.min(WalSector.PAYLOAD_BYTES, endPosition - position);
      frame.copyBytes(position, payloadBytes, buffer, sectorIndex + WalSector.HEADER_BYTES);
      sectors.writeHeader(
          sectorIndex,
          generation,
          position,
          payloadBytes,
          getBoundaryFlags(frame, position, position + payloadBytes));
    }
    return run;
  }

  private void addReferences(FrameBytes frame, List<WalFrame> references) throws IOException {
    int sectorIndex = allocateSector();
    int payloadBytes = 0;
    for (WalFrame reference : references) {
      BatchReference.encode(
          reference, frame, buffer, sectorIndex + WalSector.HEADER_BYTES + payloadBytes);
      payloadBytes += BatchReference.ENCODED_BYTES;
    }
    long position = BatchReference.getEntryPosition(references.getFirst());
    sectors.writeHeader(
        sectorIndex,
        generation,
        position,
        payloadBytes,
        WalSector.REFERENCES
            | getBoundaryFlags(frame, position, references.getLast().getEndPosition()));
  }

  private static int getBoundaryFlags(FrameBytes frame, long startPosition, long endPosition) {
    return (startPosition == frame.getPosition() ? WalSector.FIRST_OF_FRAME : 0)
        | (endPosition == frame.getEndPosition() ? WalSector.LAST_OF_FRAME : 0);
  }

  void addSeal(long position) throws IOException {
    sectors.writeHeader(allocateSector(), generation, position, 0, WalSector.SEAL);
  }

  /** Pads the output to a page, writes it and syncs the file. */
  public void syncFile() throws IOException {
    while (bufferedBytes % WalSector.PAGE_BYTES != 0) {
      sectors.fillWithZeros(allocateSector());
    }
    flushBuffer();
    // The kernel reports a write error to one sync only, which may be the partial one.
    partialSyncWaiter.run();
    file.sync();
    unsyncedBufferCount = 0;
  }

  /** Forgets a frame whose write failed, so that it can be added again at {@code fileOffset}. */
  void rewindTo(long fileOffset) {
    bufferFileOffset = fileOffset;
    bufferedBytes = 0;
  }

  private int allocateSector() throws IOException {
    if (bufferedBytes == buffer.capacity()) {
      flushBuffer();
      if (++unsyncedBufferCount % BUFFERS_PER_PARTIAL_SYNC == 0) {
        partialSyncWaiter.run();
        partialSyncWaiter = disk.startOperation(file::sync);
      }
    }
    bufferedBytes += WalSector.SIZE_BYTES;
    return bufferedBytes - WalSector.SIZE_BYTES;
  }

  private void flushBuffer() throws IOException {
    file.write(bufferFileOffset, buffer.slice(0, bufferedBytes));
    bufferFileOffset += bufferedBytes;
    bufferedBytes = 0;
  }
}
