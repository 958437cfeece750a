package io.quorumlog.storage.cleaner;

import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.producer.ProducerFile;
import io.quorumlog.storage.producer.ProducerFileReader;
import io.quorumlog.storage.producer.ProducerFileWriter;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.StoredProducer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Merges adjacent producer files into one, so that a lookup reads few. It drops expired producers
 * and those of deleted logs.
 */
final class ProducerMerge implements CleanerJob {
  private static final Comparator<Cursor> KEY_ORDER =
      Comparator.comparing(Cursor::getPartitionId)
          .thenComparingLong(cursor -> cursor.getProducer().producerId());

  private final CleanerContext context;
  private final List<ProducerFile> inputs;
  private final int fileNumber;
  private final ProducerFileWriter writer;

  /** Equal keys come from the oldest file first. */
  private final PriorityQueue<Cursor> cursors =
      new PriorityQueue<>(KEY_ORDER.thenComparingInt(cursor -> cursor.file.lastSpillNumber()));

  private long readBytes;
  private boolean isFinished;

  ProducerMerge(CleanerContext context, List<ProducerFile> inputs, ByteBuffer window)
      throws IOException {
    this.context = context;
    this.inputs = inputs;
    this.fileNumber = context.segmentSet().allocateNumbers(2);
    for (ProducerFile input : inputs) {
      new Cursor(input).advanceEntry();
    }
    this.writer = new ProducerFileWriter(context.disk(), fileNumber, window);
  }

  @Override
  public long runStep(long maxBytes) throws IOException {
    if (!context.producerFiles().containsFiles(inputs)) {
      abortJob();
      return 0;
    }
    readBytes = 0;
    // An entry of a few bytes takes as long to merge as a hundred bytes of records take to copy.
    while (readBytes < maxBytes / 4 && !cursors.isEmpty()) {
      mergeNextProducer();
    }
    if (cursors.isEmpty()) {
      isFinished = true;
      ProducerFile output = writer.finishFile(inputs.getLast().lastSpillNumber());
      writer.close();
      context.producerFiles().replaceFiles(inputs, output);
      context.runtime().countEvent("storage.producer_files_merged");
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
    writer.close();
    context.disk().deleteFile(FileNames.getSegmentFileName(-fileNumber));
    context.disk().deleteFile(FileNames.getSegmentFileName(-fileNumber - 1));
  }

  private void mergeNextProducer() throws IOException {
    PartitionId partitionId = cursors.element().getPartitionId();
    long producerId = cursors.element().getProducer().producerId();
    LogState log = context.state().logs.get(partitionId);
    StoredProducer merged = null;
    do {
      Cursor cursor = cursors.remove();
      StoredProducer part = cursor.getProducer();
      if (log != null
          && cursor.file.isValidFor(log.spill)
          && part.lastAppendMillis() >= context.producerFiles().getCutoffMillis()) {
        merged =
            merged == null
                ? part
                : Objects.requireNonNull(StoredProducer.joinParts(merged, part))
                    .removeObsoleteBatches();
      }
      cursor.advanceEntry();
    } while (!cursors.isEmpty()
        && cursors.element().getProducer().producerId() == producerId
        && cursors.element().getPartitionId().equals(partitionId));
    if (merged != null) {
      writer.addEntry(partitionId, merged);
    }
  }

  /** The next entry of one input. */
  private final class Cursor {
    final ProducerFile file;
    private ProducerFileReader.@Nullable Block block;
    private int nextBlockIndex;
    private int entryIndex;

    Cursor(ProducerFile file) {
      this.file = file;
    }

    PartitionId getPartitionId() {
      return Objects.requireNonNull(block).partitionId();
    }

    StoredProducer getProducer() {
      return Objects.requireNonNull(block).producers().get(entryIndex);
    }

    /** Moves to the next entry and joins {@link #cursors}, unless the file has ended. */
    void advanceEntry() throws IOException {
      entryIndex++;
      while (block == null || entryIndex == block.producers().size()) {
        if (nextBlockIndex == file.blockCount()) {
          return;
        }
        block = context.createProducerReader().readBlock(file, nextBlockIndex++);
        entryIndex = 0;
        readBytes += file.indexFileOffset() / file.blockCount();
      }
      cursors.add(this);
    }
  }
}
