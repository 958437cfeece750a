package io.quorumlog.storage.cleaner;

import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.file.FileNames;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Holds bytes on disk until it is closed, in at most half of the space above the reserve. It is
 * named like a segment, so a start after a crash deletes it. Methods block.
 */
final class ScratchFile extends OutputStream {
  private static final int BUFFER_BYTES = 64 << 10;

  private final Disk disk;
  private final String name;
  private final long maxBytes;
  private final DiskFile file;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
  private final CRC32C checksum = new CRC32C();
  private long fileBytes;
  private boolean isTruncated;

  ScratchFile(CleanerContext context) throws IOException {
    disk = context.disk();
    name = FileNames.getSegmentFileName(context.segmentSet().allocateNumber());
    maxBytes = (disk.getUsableBytes() - context.settings().get(StorageSettings.MIN_FREE_BYTES)) / 2;
    file = disk.openFile(name);
  }

  /** Returns whether bytes were discarded, because they exceeded the space. */
  boolean isTruncated() {
    return isTruncated;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] source, int offset, int length) throws IOException {
    isTruncated |= fileBytes + buffer.position() + length > maxBytes;
    for (int copiedBytes = 0; copiedBytes < length && !isTruncated; ) {
      int partBytes = Math.min(length - copiedBytes, buffer.remaining());
      buffer.put(source, offset + copiedBytes, partBytes);
      copiedBytes += partBytes;
      if (!buffer.hasRemaining()) {
        flush();
      }
    }
  }

  @Override
  public void flush() throws IOException {
    int sizeBytes = buffer.position();
    if (sizeBytes > 0) {
      checksum.update(buffer.array(), 0, sizeBytes);
      file.write(fileBytes, buffer.flip());
      fileBytes += sizeBytes;
      buffer.clear();
    }
  }

  /** Throws afterwards if the disk has returned other bytes than were written. */
  void copyTo(OutputStream output) throws IOException {
    flush();
    var readChecksum = new CRC32C();
    for (long position = 0; position < fileBytes; position += BUFFER_BYTES) {
      int sizeBytes = (int) Math.min(BUFFER_BYTES, fileBytes - position);
      file.read(position, buffer.slice(0, sizeBytes));
      readChecksum.update(buffer.array(), 0, sizeBytes);
      output.write(buffer.array(), 0, sizeBytes);
    }
    if (readChecksum.getValue() != checksum.getValue()) {
      throw new IOException("checksum mismatch in %s/%s".formatted(disk.getPath(), name));
    }
  }

  @Override
  public void close() throws IOException {
    try {
      file.close();
    } finally {
      disk.deleteFile(name);
    }
  }
}
