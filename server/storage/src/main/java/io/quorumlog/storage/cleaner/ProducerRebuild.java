package io.quorumlog.storage.cleaner;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.PartitionId;
import io.quorumlog.runtime.Disk;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.producer.ProducerFile;
import io.quorumlog.storage.producer.ProducerFileReader;
import io.quorumlog.storage.producer.ProducerFileWriter;
import io.quorumlog.storage.producer.SpilledProducers;
import io.quorumlog.storage.segment.CopiedSlice;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.state.Extent;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.ProducerTable;
import io.quorumlog.storage.state.SpillState;
import io.quorumlog.storage.state.StoredProducer;
import io.quorumlog.storage.state.TailIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Derives the spilled producer state of one log from its batches, as a replica that copies the log
 * does, after producer files were damaged. The new files replace all earlier ones for that log. Of
 * the producers whose batches were deleted, it keeps the latest that the old files still hold.
 */
final class ProducerRebuild implements CleanerJob {
  private static final int MAX_READ_BYTES = 256 * 1024;

  private final CleanerContext context;
  private final PartitionId partitionId;
  private final LogState log;

  /** A reset replaces the tail, so its identity tells whether the batches are still the same. */
  private final TailIndex tail;

  private final ProducerRebuildRequest request;
  private final ByteBuffer window;
  private final long maxTableBytes;
  private final List<Integer> fileNumbers = new ArrayList<>();
  private final List<ProducerFile> files = new ArrayList<>();
  private final long[] maxProducerIds = new long[SpilledProducers.SLOT_COUNT];

  /** The producers that no file holds yet. Null before the first step. */
  private @Nullable ProducerTable table;

  private long offset;
  private boolean isFinished;

  ProducerRebuild(
      CleanerContext context,
      PartitionId partitionId,
      LogState log,
      ProducerRebuildRequest request,
      ByteBuffer window) {
    this.context = context;
    this.partitionId = partitionId;
    this.log = log;
    this.tail = log.tail;
    this.request = request;
    this.window = window;
    this.maxTableBytes =
        Math.min(4 << 20, context.settings().get(StorageSettings.CHECKPOINT_BYTES) / 8);
  }

  @Override
  public long runStep(long maxBytes) throws IOException {
    LogState current = context.state().logs.get(partitionId);
    if (current == null || current.tail != tail) {
      abortJob();
      return 0;
    }
    if (table == null) {
      if (isStillBlocked()) {
        abortJob();
        return 0;
      }
      offset = log.startOffset;
      table = new ProducerTable(listDeletedProducers());
    }
    long readBytes = 0;
    while (readBytes < maxBytes && offset < log.getCheckpointedOffset()) {
      long badSectorReadCount = context.reader().getBadSectorReadCount();
      try {
        readBytes += addNextBatches(table);
      } catch (DamagedDataException e) {
        log.markUnreadable(partitionId, e);
        if (!request.skipsUnreadableBatches()) {
          abortJob();
          return readBytes;
        }
        long intactOffset = findNextIntactOffset();
        if (context.reader().getBadSectorReadCount() > badSectorReadCount) {
          // Unlike wrong bytes, a bad sector may recover, and a retry would then be stored twice.
          log.rebuildFailureOffset = offset;
          abortJob();
          return readBytes;
        }
        offset = intactOffset;
      }
      readBytes += Disk.UNCACHED_ALIGNMENT_BYTES;
      if (table.getMemoryBytes() >= maxTableBytes) {
        writeFile(table);
        table = new ProducerTable(List.of());
      }
    }
    if (offset >= log.getCheckpointedOffset()) {
      writeFile(table);
      commitFiles();
    }
    return readBytes;
  }

  @Override
  public boolean isFinished() {
    return isFinished;
  }

  @Override
  public void abortJob() throws IOException {
    isFinished = true;
    for (int number : fileNumbers) {
      context.disk().deleteFile(FileNames.getSegmentFileName(-number));
      context.disk().deleteFile(FileNames.getSegmentFileName(-number - 1));
    }
  }

  /** Repeats the read that stopped the last rebuild, which spares reading the log up to it. */
  private boolean isStillBlocked() throws IOException {
    if (log.rebuildFailureOffset < log.startOffset) {
      return false;
    }
    long badSectorReadCount = context.reader().getBadSectorReadCount();
    offset = log.rebuildFailureOffset;
    try {
      addNextBatches(new ProducerTable(List.of()));
      return false;
    } catch (DamagedDataException _) {
      return context.reader().getBadSectorReadCount() > badSectorReadCount;
    }
  }

  private List<StoredProducer> listDeletedProducers() throws IOException {
    // The loss is known for this log, and other logs find their own.
    return ProducerFileReader.create(context.runtime(), context.reader(), _ -> {})
        .listLatestProducers(
            context.producerFiles().toStored().files(),
            partitionId,
            log.spill,
            log.startOffset,
            context.producerFiles().getCutoffMillis());
  }

  /** Returns the size of the batches that it read. */
  private int addNextBatches(ProducerTable producers) throws IOException {
    offset = Math.max(offset, log.startOffset);
    if (offset >= log.getCheckpointedOffset()) {
      return 0;
    }
    LogSlice slice =
        context
            .reader()
            .readBatches(
                partitionId,
                log.extents,
                context.segmentSet().getSegments(),
                new CopiedSlice(offset),
                log.getCheckpointedOffset(),
                MAX_READ_BYTES);
    if (slice.getSizeBytes() == 0) {
      throw new DamagedDataException("no batch follows offset=" + offset);
    }
    ByteBuf batches = Unpooled.buffer(slice.getSizeBytes());
    slice.writeTo(batches);
    for (int index = 0;
        index < batches.writerIndex();
        index += BatchHeader.getBatchSizeBytes(batches, index)) {
      producers.addBatch(batches, index, Long.MAX_VALUE, request.nowMillis());
    }
    offset = slice.getEndOffset();
    return slice.getSizeBytes();
  }

  /** Returns an offset above {@link #offset}, before which no intact batch lies. */
  private long findNextIntactOffset() throws IOException {
    Extent extent =
        log.extents.stream().filter(each -> each.endOffset() > offset).findFirst().orElseThrow();
    for (Segment segment : Segment.selectSegments(context.segmentSet().getSegments(), extent)) {
      long baseOffset = context.reader().findIntactOffset(segment, partitionId, offset);
      if (baseOffset >= 0) {
        return Math.clamp(baseOffset, offset + 1, extent.endOffset());
      }
    }
    return extent.endOffset();
  }

  private void writeFile(ProducerTable producers) throws IOException {
    if (producers.getProducerCount() == 0) {
      return;
    }
    int number = context.segmentSet().allocateNumbers(2);
    fileNumbers.add(number);
    try (ProducerFileWriter writer = new ProducerFileWriter(context.disk(), number, window)) {
      for (StoredProducer producer : producers.extractCommitted(Long.MAX_VALUE)) {
        writer.addEntry(partitionId, producer);
        SpilledProducers.includeProducer(maxProducerIds, producer.producerId());
      }
      files.add(writer.finishFile(number));
    }
  }

  /** The files get new spill numbers, because checkpoints may have spilled during the job. */
  private void commitFiles() {
    isFinished = true;
    int firstFileNumber = context.segmentSet().allocateNumber();
    for (ProducerFile file : files) {
      context
          .producerFiles()
          .addFile(file.withLastSpillNumber(context.segmentSet().allocateNumber()), maxProducerIds);
    }
    fileNumbers.clear();
    log.spill = new SpillState(firstFileNumber, log.spill.endOffset());
    context.runtime().countEvent("storage.producers_rebuilt");
  }
}
