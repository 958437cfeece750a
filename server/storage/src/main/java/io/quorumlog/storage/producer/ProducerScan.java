package io.quorumlog.storage.producer;

import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.state.SpillState;
import io.quorumlog.storage.state.StoredProducer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * One pass over the spilled producers of a log, in bounded steps. The parts of one history come in
 * order, the oldest first.
 */
public final class ProducerScan {
  /** A step ends with the block in which it has read this many batches. */
  public static final int STEP_BATCH_COUNT = 1024;

  private final List<ProducerFile> files;
  private final PartitionId partitionId;
  private final long endOffset;
  private final long cutoffMillis;
  private int fileIndex;
  private long lastProducerId = -1;

  /**
   * Selects the batches that end at or below {@code endOffset}. The other parameters are those of
   * {@link ProducerFileReader#findProducer}.
   */
  public ProducerScan(
      List<ProducerFile> files,
      PartitionId partitionId,
      SpillState spill,
      long endOffset,
      long cutoffMillis) {
    this.files = files.stream().filter(file -> file.isValidFor(spill)).toList();
    this.partitionId = partitionId;
    this.endOffset = endOffset;
    this.cutoffMillis = cutoffMillis;
  }

  public List<ProducerFile> getFiles() {
    return files;
  }

  public boolean isFinished() {
    return fileIndex == files.size();
  }

  /** Returns the parts of the next step, which may be none. Blocks. */
  public List<StoredProducer> readParts(ProducerFileReader reader) throws IOException {
    List<StoredProducer> parts = new ArrayList<>();
    for (int batchCount = 0; batchCount < STEP_BATCH_COUNT && !isFinished(); ) {
      List<StoredProducer> entries =
          reader.readNextBlock(files.get(fileIndex), partitionId, lastProducerId);
      if (entries.isEmpty()) {
        fileIndex++;
        lastProducerId = -1;
      }
      for (StoredProducer entry : entries) {
        lastProducerId = entry.producerId();
        batchCount += entry.getBatchCount();
        StoredProducer part = entry.truncateTo(endOffset);
        if (part != null && part.lastAppendMillis() >= cutoffMillis) {
          parts.add(part);
        }
      }
    }
    return parts;
  }
}
