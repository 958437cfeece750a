package io.quorumlog.storage.wal;

import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.runtime.DiskFullException;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.file.DamagedInodes;
import io.quorumlog.storage.file.FileNames;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Appends frames to the WAL files, and syncs each before it writes the next. It belongs to the sync
 * worker. Recovery relies on two more rules:
 *
 * <ul>
 *   <li>A file's durable size exceeds a frame's end before the frame is written, so a scan that
 *       reaches the end of a file has found a truncated file.
 *   <li>A file is sealed after its successor is durable and before the successor is written, so a
 *       missing file is noticed.
 * </ul>
 */
public final class WalFileWriter implements Closeable {
  private static final int MIN_GROWTH_BYTES = 64 * 1024;
  private static final int MAX_GROWTH_BYTES = 1024 * 1024;
  private static final int MIN_FILL_BYTES = 16 * 1024;

  private final Disk disk;
  private final int maxFileBytes;
  private final ByteBuffer buffer;
  private final ArrayDeque<Integer> spareGenerations = new ArrayDeque<>();
  private final long maxSpareCount;

  private WalCursor cursor;
  private DiskFile file;
  private long allocatedBytes;

  /**
   * Null until the first write, which starts a new generation: after the recovered end, the old
   * file may hold sectors of a torn write that later frames must not adopt.
   */
  private @Nullable FrameWriter frameWriter;

  public WalFileWriter(Disk disk, Settings settings, WalCursor end, ByteBuffer buffer)
      throws IOException {
    this.disk = disk;
    this.maxFileBytes = settings.get(StorageSettings.WAL_FILE_BYTES);
    this.maxSpareCount = 2 + 8L * settings.get(StorageSettings.CHECKPOINT_BYTES) / maxFileBytes;
    this.buffer = buffer;
    this.cursor = end;
    this.file = disk.openFile(FileNames.getFrameFileName(end.generation()));
  }

  /** Durably creates the file of {@code generation} with no frames. */
  public static void createFile(Disk disk, int generation) throws IOException {
    try (DiskFile file = disk.openFile(FileNames.getFrameFileName(generation))) {
      file.write(0, ByteBuffer.allocate(WalSector.PAGE_BYTES));
      file.sync();
    }
    disk.syncDirectory();
  }

  /**
   * Writes and syncs one frame, without the batches of {@code references}. After a {@link
   * DiskFullException}, only the same bytes may be written next, because some of their sectors may
   * be in the file.
   */
  public SyncedFrame writeFrame(
      FrameBytes frame, List<WalFrame> references, @Nullable FrameHeaders headers)
      throws IOException {
    if (frameWriter == null || cursor.fileOffset() >= maxFileBytes) {
      frameWriter = startNextFile();
    }
    long frameBytes = FrameWriter.computeDiskBytes(frame, references);
    allocateSpace(cursor.fileOffset() + frameBytes, frameBytes);
    frameWriter.rewindTo(cursor.fileOffset());
    List<WalFrame> parts = frameWriter.addFrame(frame, references);
    frameWriter.syncFile();
    cursor =
        new WalCursor(
            cursor.generation(), cursor.fileOffset() + frameBytes, frame.getEndPosition());
    return new SyncedFrame(frame.getPosition(), cursor, parts, headers);
  }

  /**
   * Keeps the files of {@code generations} for reuse, and returns the names of those that are not
   * needed.
   */
  public List<String> recycleFiles(List<Integer> generations) {
    List<String> surplusNames = new ArrayList<>();
    for (int generation : generations) {
      if (spareGenerations.size() < maxSpareCount) {
        spareGenerations.add(generation);
      } else {
        surplusNames.add(FileNames.getFrameFileName(generation));
      }
    }
    return surplusNames;
  }

  /** Deletes all but {@code keptCount} of the files that wait for reuse. */
  public void deleteSpareFiles(int keptCount) throws IOException {
    while (spareGenerations.size() > keptCount) {
      DamagedInodes.deleteUnlessDamaged(
          disk, FileNames.getFrameFileName(spareGenerations.remove()));
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private FrameWriter startNextFile() throws IOException {
    int nextGeneration = cursor.generation() + 1;
    String nextName = FileNames.getFrameFileName(nextGeneration);
    Integer spareGeneration = spareGenerations.peek();
    String spareName = spareGeneration == null ? null : FileNames.getFrameFileName(spareGeneration);
    if (spareName != null
        && DamagedInodes.findLookupError(disk, spareName) == null
        && disk.containsFile(spareName)) {
      disk.renameFile(spareName, nextName);
    }
    // After a failed rename the file stays a spare one, which a full disk then deletes.
    spareGenerations.poll();
    createFile(disk, nextGeneration);
    FrameWriter sealWriter =
        new FrameWriter(disk, buffer, file, cursor.generation(), cursor.fileOffset());
    sealWriter.addSeal(cursor.position());
    sealWriter.syncFile();
    file.close();

    file = disk.openFile(nextName);
    allocatedBytes = file.getSizeBytes() / WalSector.PAGE_BYTES * WalSector.PAGE_BYTES;
    cursor = new WalCursor(nextGeneration, 0, cursor.position());
    return new FrameWriter(disk, buffer, file, nextGeneration, 0);
  }

  /**
   * Grows the file beyond {@code frameEndOffset}, with written zeros so that later syncs update no
   * file metadata.
   */
  private void allocateSpace(long frameEndOffset, long frameBytes) throws IOException {
    if (frameEndOffset < allocatedBytes) {
      return;
    }
    long growthBytes =
        Math.min(
            Math.clamp(frameEndOffset, MIN_GROWTH_BYTES, MAX_GROWTH_BYTES),
            Math.max(0, maxFileBytes - frameEndOffset));
    long newSizeBytes =
        WalSector.roundUpToPage(frameEndOffset + growthBytes + WalSector.PAGE_BYTES);
    WalSector sectors = new WalSector(buffer);
    for (int index = 0; index < buffer.capacity(); index += WalSector.SIZE_BYTES) {
      sectors.fillWithZeros(index);
    }
    // Linux caches each write in one folio, and a sync visits every block of a dirty folio. Folios
    // that are much larger than the frames make each sync an eighth more expensive.
    long writeBytes =
        Math.min(buffer.capacity(), Math.max(MIN_FILL_BYTES, Long.highestOneBit(frameBytes)));
    for (long offset = frameEndOffset; offset < newSizeBytes; ) {
      long endOffset = Math.min(newSizeBytes, (offset / writeBytes + 1) * writeBytes);
      file.write(offset, buffer.slice(0, (int) (endOffset - offset)));
      offset = endOffset;
    }
    file.sync();
    allocatedBytes = newSizeBytes;
  }
}
