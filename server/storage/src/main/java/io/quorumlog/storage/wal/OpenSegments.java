package io.quorumlog.storage.wal;

import java.util.Collections;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.storage.RetentionSource;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.file.UncachedReader;
import io.quorumlog.storage.state.SegmentClasses;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes large batches straight to the files that the next checkpoint completes as its segments,
 * one for each segment class (journal/large-batches.md). They are synced before the frame that
 * refers to them is written, so a mismatch of their checksums is damage and never a torn write. It
 * belongs to the sync worker.
 */
public final class OpenSegments {
  /** A batch of the frame that is large enough to be considered. */
  record Batch(PartitionId partitionId, long position, int sizeBytes) {}

  /** Batches that one thread writes, from a page boundary on. */
  private record Stripe(long fileOffset, List<Batch> batches) {}

  /** A file costs a sync, so it must get this many times the minimum of one partition. */
  private static final int MIN_FILE_TO_RUN_RATIO = 4;

  /** In units of {@link WalSector#getIoBufferBytes}. */
  private static final int STRIPE_BUFFER_COUNT = 2;

  private static final class OpenSegment {
    final int fileNumber;
    @Nullable DiskFile file;
    long sizeBytes;

    OpenSegment(int fileNumber) {
      this.fileNumber = fileNumber;
    }
  }

  private final Disk disk;
  private final long minRunBytes;
  private final int stripeBufferBytes;
  private final List<ByteBuffer> stripeBuffers = new ArrayList<>();
  private final SortedMap<Integer, OpenSegment> segmentsByClass = new TreeMap<>();

  /** Obsolete segments. Overwriting one allocates no blocks, so its syncs change no metadata. */
  private final ArrayDeque<String> spareNames = new ArrayDeque<>();

  private int nextFileNumber;

  /** {@code firstFileNumber} must exceed that of every file which anything refers to. */
  public OpenSegments(Disk disk, Settings settings, int firstFileNumber) {
    this.disk = disk;
    this.minRunBytes = settings.get(StorageSettings.WAL_BYPASS_BYTES);
    this.stripeBufferBytes = STRIPE_BUFFER_COUNT * WalSector.getIoBufferBytes(settings);
    this.nextFileNumber = firstFileNumber;
  }

  /**
   * Writes and syncs those of {@code batches} whose partition and class have enough bytes among
   * them, and returns their references, sorted by position. A failed call may be repeated.
   */
  List<WalFrame> writeBatches(FrameBytes frame, List<Batch> batches, RetentionSource source)
      throws IOException {
    List<WalFrame> references = Collections.synchronizedList(new ArrayList<>());
    List<Disk.BlockingIo> writes = new ArrayList<>();
    for (Map.Entry<Integer, List<Batch>> entry : selectBatches(batches, source).entrySet()) {
      OpenSegment segment =
          segmentsByClass.computeIfAbsent(entry.getKey(), _ -> new OpenSegment(nextFileNumber++));
      DiskFile file = segment.file != null ? segment.file : createFile(segment.fileNumber);
      segment.file = file;
      ByteBuffer buffer = getStripeBuffer(writes.size());
      var stripe = new Stripe(segment.sizeBytes, entry.getValue());
      writes.add(
          () -> {
            references.addAll(List.of(writeStripe(segment.fileNumber, file, stripe, frame, buffer)));
            file.sync();
            segment.sizeBytes = getEndOffset(stripe);
          });
    }
    if (!writes.isEmpty()) {
      runInParallel(writes);
    }
    references.sort(Comparator.comparingLong(WalFrame::position));
    return references;
  }

  /** Makes later batches go to new files. */
  void closeSegments() throws IOException {
    while (!segmentsByClass.isEmpty()) {
      DiskFile file = segmentsByClass.pollFirstEntry().getValue().file;
      if (file != null) {
        file.close();
      }
    }
  }

  void addSpareFiles(List<String> names) {
    spareNames.addAll(names);
  }

  /** Stops keeping {@code names} for reuse, and returns those that have not been reused. */
  List<String> removeSpareFiles(List<String> names) {
    return names.stream().filter(spareNames::remove).toList();
  }

  void deleteSpareFiles() throws IOException {
    while (!spareNames.isEmpty()) {
      disk.deleteFile(spareNames.remove());
    }
  }

  /** Returns the batches by segment class, and within a class grouped by partition. */
  private SortedMap<Integer, List<Batch>> selectBatches(
      List<Batch> batches, RetentionSource source) {
    Map<PartitionId, List<Batch>> runs = new LinkedHashMap<>();
    for (Batch batch : batches) {
      runs.computeIfAbsent(batch.partitionId(), _ -> new ArrayList<>()).add(batch);
    }
    SortedMap<Integer, List<Batch>> batchesByClass = new TreeMap<>();
    runs.forEach(
        (partitionId, run) -> {
          if (sumSizeBytes(run) >= minRunBytes) {
            batchesByClass
                .computeIfAbsent(
                    SegmentClasses.addLane(SegmentClasses.getDenseClass(source.findRetention(partitionId.topicId())), partitionId),
                    _ -> new ArrayList<>())
                .addAll(run);
          }
        });
    batchesByClass
        .values()
        .removeIf(all -> sumSizeBytes(all) < MIN_FILE_TO_RUN_RATIO * minRunBytes);
    return batchesByClass;
  }

  private DiskFile createFile(int fileNumber) throws IOException {
    String name = FileNames.getSegmentFileName(fileNumber);
    String spareName = spareNames.peek();
    if (spareName != null && disk.containsFile(spareName)) {
      disk.renameFile(spareName, name);
    }
    // After a failed rename the file stays a spare one, which a full disk then deletes.
    spareNames.poll();
    DiskFile file = disk.openUncachedFile(name);
    try {
      disk.syncDirectory();
    } catch (IOException e) {
      file.close();
      throw e;
    }
    return file;
  }

  private ByteBuffer getStripeBuffer(int stripeIndex) {
    if (stripeIndex == stripeBuffers.size()) {
      stripeBuffers.add(UncachedReader.allocateAlignedBuffer(stripeBufferBytes));
    }
    return stripeBuffers.get(stripeIndex);
  }

  private static WalFrame[] writeStripe(
      int fileNumber, DiskFile file, Stripe stripe, FrameBytes frame, ByteBuffer buffer)
      throws IOException {
    WalFrame[] references = new WalFrame[stripe.batches().size()];
    CRC32C checksum = new CRC32C();
    long bufferFileOffset = stripe.fileOffset();
    int bufferedBytes = 0;
    for (int index = 0; index < references.length; index++) {
      Batch batch = stripe.batches().get(index);
      long fileOffset = bufferFileOffset + bufferedBytes;
      checksum.reset();
      for (int copiedBytes = 0; copiedBytes < batch.sizeBytes(); ) {
        if (bufferedBytes == buffer.capacity()) {
          file.write(bufferFileOffset, buffer.slice(0, bufferedBytes));
          bufferFileOffset += bufferedBytes;
          bufferedBytes = 0;
        }
        int length = Math.min(batch.sizeBytes() - copiedBytes, buffer.capacity() - bufferedBytes);
        frame.copyBytes(batch.position() + copiedBytes, length, buffer, bufferedBytes);
        checksum.update(buffer.slice(bufferedBytes, length));
        bufferedBytes += length;
        copiedBytes += length;
      }
      references[index] =
          new WalFrame(
              fileNumber,
              fileOffset,
              batch.position(),
              batch.sizeBytes(),
              true,
              (int) checksum.getValue());
    }
    // No later write touches a page that holds synced batches.
    int paddedBytes = (int) WalSector.roundUpToPage(bufferedBytes);
    buffer.put(bufferedBytes, new byte[paddedBytes - bufferedBytes]);
    file.write(bufferFileOffset, buffer.slice(0, paddedBytes));
    return references;
  }

  /** Returns or throws only once no operation runs, because a retry reuses their buffers. */
  private void runInParallel(List<Disk.BlockingIo> operations) throws IOException {
    if (operations.size() == 1) {
      operations.getFirst().run();
      return;
    }
    Disk.BlockingIo waiter = disk.startOperation(operations.getFirst());
    try {
      runInParallel(operations.subList(1, operations.size()));
    } finally {
      waiter.run();
    }
  }

  private static long getEndOffset(Stripe stripe) {
    return stripe.fileOffset() + WalSector.roundUpToPage(sumSizeBytes(stripe.batches()));
  }

  private static long sumSizeBytes(List<Batch> batches) {
    return batches.stream().mapToLong(Batch::sizeBytes).sum();
  }
}
