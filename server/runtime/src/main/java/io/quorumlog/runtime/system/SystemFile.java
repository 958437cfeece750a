package io.quorumlog.runtime.system;

import io.quorumlog.common.DurationHistogram;
import io.quorumlog.runtime.DeviceFailureException;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.runtime.DiskFullException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** An open file of the file system. */
record SystemFile(
    Path path, FileChannel channel, DurationHistogram syncDurations, Disk.BlockingIo deviceProbe)
    implements DiskFile {
  /**
   * The JDK copies a heap buffer through a direct one of the same size, which each thread then
   * keeps.
   */
  private static final int MAX_HEAP_TRANSFER_BYTES = 256 * 1024;

  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    int limit = target.limit();
    try {
      while (target.position() < limit) {
        int byteCount = channel.read(limitTransfer(target, limit), position);
        position += Math.max(0, byteCount);
        // Direct I/O cannot continue at the unaligned end of a file to get the result -1.
        if (byteCount < 0 || (target.hasRemaining() && position >= channel.size())) {
          throw new EOFException(
              "%s ends at position %d, with %d bytes still to read"
                  .formatted(path, position, limit - target.position()));
        }
      }
    } finally {
      target.limit(limit);
    }
  }

  @Override
  public void delayRetry(long delayMillis) {
    sleepMillis(delayMillis);
  }

  static void sleepMillis(long delayMillis) {
    try {
      Thread.sleep(delayMillis);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void checkDevice() throws DeviceFailureException {
    runDeviceProbe(path, deviceProbe);
  }

  static void runDeviceProbe(Path path, Disk.BlockingIo deviceProbe) throws DeviceFailureException {
    try {
      deviceProbe.run();
    } catch (IOException e) {
      throw new DeviceFailureException(
          "cannot read %s, which is left unchanged because a probe of its device fails too: %s"
              .formatted(path, e.getMessage()),
          e);
    }
  }

  @Override
  public void write(long position, ByteBuffer source) throws IOException {
    int limit = source.limit();
    try {
      while (source.position() < limit) {
        position += channel.write(limitTransfer(source, limit), position);
      }
    } catch (IOException e) {
      throw classifyWriteError(path, e);
    } finally {
      source.limit(limit);
    }
  }

  /** Calls fdatasync, which covers the size but skips the timestamps. */
  @Override
  public void sync() throws IOException {
    long startNanos = System.nanoTime();
    channel.force(false);
    syncDurations.recordNanos(System.nanoTime() - startNanos);
  }

  @Override
  public void truncate(long sizeBytes) throws IOException {
    channel.truncate(sizeBytes);
  }

  @Override
  public long getSizeBytes() throws IOException {
    return channel.size();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** The JDK reports ENOSPC and EDQUOT only as the text of strerror. */
  static IOException classifyWriteError(Path path, IOException error) {
    String message = String.valueOf(error.getMessage());
    return message.contains("No space left on device") || message.contains("uota exceeded")
        ? new DiskFullException("cannot write %s: %s".formatted(path, message), error)
        : error;
  }

  private static ByteBuffer limitTransfer(ByteBuffer buffer, int limit) {
    return buffer.isDirect()
        ? buffer
        : buffer.limit(
            buffer.position() + Math.min(limit - buffer.position(), MAX_HEAP_TRANSFER_BYTES));
  }
}
