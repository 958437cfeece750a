package io.quorumlog.storage.file;

import io.quorumlog.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Reads segments past the page cache. The kernel's read-ahead would load the blocks of other
 * partitions, and a WAL sync would queue behind it. It belongs to one worker.
 */
public final class UncachedReader {
  private static final int ALIGNMENT_BYTES = Disk.UNCACHED_ALIGNMENT_BYTES;
  private static final int MAX_BUFFER_BYTES = 512 * 1024;

  private final OpenFiles files;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private String bufferFileName = "";
  private long bufferFileOffset;
  private int bufferedBytes;
  private long deviceReadCount;
  private long deviceReadBytes;

  /** {@code files} must open uncached files. */
  public UncachedReader(OpenFiles files) {
    this.files = files;
  }

  /** Returns a direct buffer that suits {@link Disk#openUncachedFile}. */
  public static ByteBuffer allocateAlignedBuffer(int sizeBytes) {
    return ByteBuffer.allocateDirect(sizeBytes + ALIGNMENT_BYTES)
        .alignedSlice(ALIGNMENT_BYTES)
        .slice(0, sizeBytes);
  }

  /**
   * Fills {@code target} from {@code fileOffset} of a file whose size is a multiple of the
   * alignment.
   *
   * @param readAheadOffset the end of the range that later calls are expected to ask for, or 0
   */
  public void readRange(String name, long fileOffset, ByteBuffer target, long readAheadOffset)
      throws IOException {
    for (long offset = fileOffset; target.hasRemaining(); ) {
      ByteBuffer piece = viewRange(name, offset, target.remaining(), readAheadOffset);
      offset += piece.remaining();
      target.put(piece);
    }
  }

  /**
   * Like {@link #readRange}, but returns a view that is valid until the next call. It may hold only
   * a prefix of the range, unless the range is within one aligned page.
   */
  public ByteBuffer viewRange(String name, long fileOffset, int sizeBytes, long readAheadOffset)
      throws IOException {
    if (!containsRange(name, fileOffset, 1)) {
      fillBuffer(name, fileOffset, sizeBytes, readAheadOffset - fileOffset);
    }
    int skippedBytes = (int) (fileOffset - bufferFileOffset);
    return buffer.slice(skippedBytes, Math.min(sizeBytes, bufferedBytes - skippedBytes));
  }

  public long getDeviceReadCount() {
    return deviceReadCount;
  }

  public long getDeviceReadBytes() {
    return deviceReadBytes;
  }

  public boolean containsRange(String name, long fileOffset, int sizeBytes) {
    return name.equals(bufferFileName)
        && fileOffset >= bufferFileOffset
        && fileOffset - bufferFileOffset <= bufferedBytes - sizeBytes;
  }

  /** Makes the next read start on the device. */
  public void clear() {
    bufferedBytes = 0;
  }

  private void fillBuffer(String name, long fileOffset, int requiredBytes, long readAheadBytes)
      throws IOException {
    int skippedBytes = Math.floorMod(fileOffset, ALIGNMENT_BYTES);
    int usedBytes =
        skippedBytes
            + (int)
                Math.min(Math.max(requiredBytes, readAheadBytes), MAX_BUFFER_BYTES - skippedBytes);
    int length = Math.ceilDiv(usedBytes, ALIGNMENT_BYTES) * ALIGNMENT_BYTES;
    if (buffer.capacity() < length) {
      buffer = allocateAlignedBuffer(Math.min(MAX_BUFFER_BYTES, 4 * length));
    }
    bufferedBytes = 0;
    bufferFileName = name;
    bufferFileOffset = fileOffset - skippedBytes;
    deviceReadCount++;
    deviceReadBytes += length;
    try {
      files.read(name, bufferFileOffset, buffer.slice(0, length));
      bufferedBytes = length;
    } catch (DamagedDataException e) {
      if (readAheadBytes <= requiredBytes) {
        throw e;
      }
      // A bad sector in a later block must not fail this one.
      fillBuffer(name, fileOffset, requiredBytes, 0);
    }
  }
}
