package io.quorumlog.storage.engine;

import io.netty.buffer.ByteBuf;
import io.quorumlog.runtime.Disk;
import io.quorumlog.storage.file.OpenFiles;
import io.quorumlog.storage.segment.PageCache;
import io.quorumlog.storage.segment.SegmentReader;
import io.quorumlog.storage.wal.FrameReader;
import io.quorumlog.storage.wal.WalFrame;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The open files and buffers of one thread of a {@link ReaderPool}. */
final class FileReaders implements Closeable {
  private final OpenFiles walFiles;
  private final SegmentReader segmentReader;
  private final int walBufferBytes;
  private @Nullable FrameReader frameReader;
  private long walReadBytes;

  FileReaders(Disk disk, PageCache pageCache, int walBufferBytes, int maxOpenFileCount) {
    this.walFiles = new OpenFiles(disk).limitFileCount(maxOpenFileCount);
    this.segmentReader =
        new SegmentReader(
            OpenFiles.createUncached(disk).limitFileCount(maxOpenFileCount), pageCache);
    this.walBufferBytes = walBufferBytes;
  }

  SegmentReader getSegmentReader() {
    return segmentReader;
  }

  /** Returns how often segments were read from the device. */
  long getDeviceReadCount() {
    return segmentReader.getDeviceReadCount();
  }

  long getDeviceReadBytes() {
    return segmentReader.getDeviceReadBytes() + walReadBytes;
  }

  ByteBuf readWalBatch(@Nullable WalFrame frame, long position, int sizeBytes) throws IOException {
    if (frameReader == null) {
      frameReader = new FrameReader(walFiles, ByteBuffer.allocateDirect(walBufferBytes));
    }
    walReadBytes += sizeBytes;
    return frameReader.readBatch(frame, position, sizeBytes);
  }

  /** Closes all segments and the named WAL files. */
  void closeFiles(List<String> names) throws IOException {
    for (String name : names) {
      walFiles.closeFile(name);
    }
    segmentReader.close();
  }

  @Override
  public void close() throws IOException {
    walFiles.close();
    segmentReader.close();
  }
}
