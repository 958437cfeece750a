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
import io.quorumlog.storage.producer.ProducerScan;
import io.quorumlog.storage.producer.SpilledProducers;
import io.quorumlog.storage.segment.CopiedSlice;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.state.Extent;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.ProducerTable;
import io.quorumlog.storage.state.SnapshotState;
import io.quorumlog.storage.state.SpillState;
import io.quorumlog.storage.state.StoredProducer;
import io.quorumlog.storage.state.TailIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Derives the spilled producer state of one log from its batches, if that state is lost and no
 * other replica can send a snapshot. The new files replace all earlier ones for that log. Of the
 * batches that were deleted, it keeps those that the old files still hold.
 */
final class ProducerRebuild implements CleanerJob {
  private static final int MAX_READ_BYTES = 256 * 1024;

  private final CleanerContext context;
  private final PartitionId partitionId;
  private final LogState log;

  /** A reset replaces the tail, so its identity tells whether the batches are still the same. */
  private final TailIndex tail;

  private final SnapshotState snapshot;
  private final ProducerRebuildRequest request;
  private final ByteBuffer window;
  private final long maxTableBytes;
  private final List<Integer> fileNumbers = new ArrayList<>();
  private final List<ProducerFile> files = new ArrayList<>();
  private final long[] maxProducerIds = new long[SpilledProducers.SLOT_COUNT];

  /** The producers that no file holds yet. */
  private ProducerTable table = new ProducerTable(List.of());

  private boolean isStarted;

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
    this.snapshot = log.snapshot;
    this.request = request;
    this.window = window;
    this.maxTableBytes =
        Math.min(4 << 20, context.settings().get(StorageSettings.CHECKPOINT_BYTES) / 8);
  }

  @Override
  public long runStep(long maxBytes) throws IOException {
    LogState current = context.state().logs.get(partitionId);
    if (current == null || current.tail != tail || !current.snapshot.equals(snapshot)) {
      abortJob();
      return 0;
    }
    if (!isStarted) {
      if (isStillBlocked()) {
        abortJob();
        return 0;
      }
      offset = log.startOffset;
      isStarted = true;
      addDeletedBatches();
    }
    long readBytes = 0;
    while (readBytes < maxBytes && offset < log.getCheckpointedOffset()) {
      long badSectorReadCount = context.reader().getBadSectorReadCount();
      try {
        readBytes += addNextBatches(table);
      } catch (DamagedDataException e) {
        log.markUnreadable(partitionId, offset, e);
        if (!request.skipsUnreadableBatches()) {
          abortJob();
          return readBytes;
        }
        long intactOffset = findNextIntactOffset();
        List<StoredProducer> skipped = request.skippedBatches().findProducers(offset, intactOffset);
        if (skipped == null || context.reader().getBadSectorReadCount() > badSectorReadCount) {
          // Unlike wrong bytes, a bad sector may recover, and a retry would then be stored twice.
          log.rebuildFailureOffset = offset;
          abortJob();
          return readBytes;
        }
        // Another leader epoch means that a truncation has replaced the skipped batch.
        skipped.stream()
            .filter(
                part ->
                    part.getLastLeaderEpoch()
                        == log.epochs.findEpochOfOffset(part.getLastEndOffset() - 1))
            .forEach(table::addPart);
        offset = intactOffset;
      } catch (IOException e) {
        context.reportReadFailure(partitionId, e);
        log.rebuildFailureOffset = offset;
        abortJob();
        return readBytes;
      }
      readBytes += Disk.UNCACHED_ALIGNMENT_BYTES;
      writeFileIfLarge();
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
      return context.reader().getBadSectorReadCount() > badSectorReadCount
          || request.skippedBatches().findProducers(offset, findNextIntactOffset()) == null;
    } catch (IOException _) {
      // The failure that set rebuildFailureOffset has been reported.
      return true;
    }
  }

  /** Takes a single step, because a merge may replace the old files between steps. */
  private void addDeletedBatches() throws IOException {
    // The loss is known for this log, and other logs find their own.
    var reader = ProducerFileReader.create(context.runtime(), context.reader(), _ -> {});
    // An abandoned snapshot has batches at offsets that the log has reused.
    long endOffset =
        log.snapshot.isAbandoned()
            ? Math.min(log.startOffset, log.snapshot.offset())
            : log.startOffset;
    var scan =
        new ProducerScan(
            context.producerFiles().toStored().files(),
            partitionId,
            log.spill,
            endOffset,
            context.producerFiles().getCutoffMillis());
    while (!scan.isFinished()) {
      scan.readParts(reader).forEach(table::addPart);
      writeFileIfLarge();
    }
  }

  private void writeFileIfLarge() throws IOException {
    if (table.getMemoryBytes() >= maxTableBytes) {
      writeFile(table);
      table = new ProducerTable(List.of());
    }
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
    log.snapshot = log.snapshot.toInstalled();
    context.runtime().countEvent("storage.producers_rebuilt");
  }
}
