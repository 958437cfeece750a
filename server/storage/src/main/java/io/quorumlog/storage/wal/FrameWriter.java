package io.quorumlog.storage.wal;

import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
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
    long sizeBytes = 0;
    for (ByteBuffer source : sources) {
      sizeBytes += source.remaining();
    }
    WalFrame frame =
        new WalFrame(generation, bufferFileOffset + bufferedBytes, position, sizeBytes);
    int sourceIndex = 0;
    for (long writtenBytes = 0; writtenBytes < sizeBytes; writtenBytes += WalSector.PAYLOAD_BYTES) {
      int sectorIndex = allocateSector();
      int payloadBytes = (int) Math.min(WalSector.PAYLOAD_BYTES, sizeBytes - writtenBytes);
      for (int copiedBytes = 0; copiedBytes < payloadBytes; ) {
        ByteBuffer source = sources.get(sourceIndex);
        int length = Math.min(payloadBytes - copiedBytes, source.remaining());
        buffer.put(
            sectorIndex + WalSector.HEADER_BYTES + copiedBytes, source, source.position(), length);
        copiedBytes += length;
        if (!source.position(source.position() + length).hasRemaining()) {
          sourceIndex++;
        }
      }
      int flags =
          (writtenBytes == 0 ? WalSector.FIRST_OF_FRAME : 0)
              | (writtenBytes + payloadBytes == sizeBytes ? WalSector.LAST_OF_FRAME : 0);
      sectors.writeHeader(sectorIndex, generation, position + writtenBytes, payloadBytes, flags);
    }
    return frame;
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
