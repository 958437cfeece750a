package io.quorumlog.storage.producer;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.segment.SegmentBlock;
import io.quorumlog.storage.segment.SegmentReader;
import io.quorumlog.storage.state.ProducerBlockCodec;
import io.quorumlog.storage.state.SpillState;
import io.quorumlog.storage.state.StoredProducer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads producer files, from the second copy where the first is damaged. Blocks.
 *
 * @param onLoss gets a file if a read has skipped a part that is damaged in both copies
 */
public record ProducerFileReader(
    SegmentReader segmentReader, Consumer<String> onDamage, Consumer<ProducerFile> onLoss) {
  private static final Logger LOG = LoggerFactory.getLogger(ProducerFileReader.class);

  /** Returns a reader that counts damaged copies as events. */
  public static ProducerFileReader create(
      NodeRuntime runtime, SegmentReader segmentReader, Consumer<ProducerFile> onLoss) {
    return new ProducerFileReader(
        segmentReader, _ -> runtime.countEvent("storage.producer_file_damage_found"), onLoss);
  }

  /** The entries of one block, sorted by producer id. */
  public record Block(PartitionId partitionId, List<StoredProducer> producers) {}

  private interface CopyRead<T> {
    @Nullable T readCopy(Segment copy) throws IOException;
  }

  /**
   * Returns what {@code files} hold of one producer in the log with {@code spill}, apart from the
   * parts whose last batch was appended before {@code cutoffMillis}.
   */
  public @Nullable StoredProducer findProducer(
      List<ProducerFile> files,
      PartitionId partitionId,
      SpillState spill,
      long producerId,
      long cutoffMillis)
      throws IOException {
    StoredProducer producer = null;
    for (ProducerFile file : files) {
      StoredProducer part =
          file.isValidFor(spill)
              ? readIntactCopy(file, copy -> findPart(copy, partitionId, producerId))
              : null;
      if (part != null && part.lastAppendMillis() >= cutoffMillis) {
        producer = StoredProducer.joinParts(producer, part);
      }
    }
    return producer;
  }

  /**
   * Returns the entries of the partition's block that follows the one with {@code lastProducerId}.
   * The result is empty after the last block, or if both copies are damaged.
   */
  List<StoredProducer> readNextBlock(
      ProducerFile file, PartitionId partitionId, long lastProducerId) throws IOException {
    List<StoredProducer> entries = new ArrayList<>();
    readIntactCopy(
        file,
        copy ->
            segmentReader.visitOpaqueBlocks(
                copy,
                partitionId,
                lastProducerId,
                (_, block) -> {
                  entries.addAll(decodeBlock(copy, block, 0, Long.MAX_VALUE));
                  return false;
                }));
    return entries;
  }

  /** Returns null if the block is damaged in both copies. */
  public @Nullable Block readBlock(ProducerFile file, int blockIndex) throws IOException {
    return readIntactCopy(
        file,
        copy -> {
          SegmentBlock block = segmentReader.readEntry(copy, blockIndex);
          return new Block(block.partitionId(), decodeBlock(copy, block, 1, Long.MAX_VALUE));
        });
  }

  private @Nullable StoredProducer findPart(Segment copy, PartitionId partitionId, long producerId)
      throws IOException {
    List<StoredProducer> entries = new ArrayList<>();
    segmentReader.visitOpaqueBlocks(
        copy,
        partitionId,
        producerId - 1,
        (_, block) -> {
          entries.addAll(decodeBlock(copy, block, 0, producerId));
          return false;
        });
    return !entries.isEmpty() && entries.getLast().producerId() == producerId
        ? entries.getLast()
        : null;
  }

  /** Returns the block's entries up to the first whose id is at least {@code lastProducerId}. */
  private List<StoredProducer> decodeBlock(
      Segment copy, SegmentBlock block, int readAheadBytes, long lastProducerId)
      throws IOException {
    ByteBuf bytes = segmentReader.readBytes(copy, block, readAheadBytes);
    var codec = new ProducerBlockCodec();
    List<StoredProducer> entries = new ArrayList<>();
    try {
      do {
        entries.add(codec.decodeEntry(bytes));
      } while (bytes.isReadable() && entries.getLast().producerId() < lastProducerId);
    } catch (MalformedMessageException | IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new DamagedDataException(
          "cannot decode %s at fileOffset=%d".formatted(copy.getFileName(), block.fileOffset()), e);
    }
    return entries;
  }

  private <T> @Nullable T readIntactCopy(ProducerFile file, CopyRead<T> read) throws IOException {
    for (Segment copy : file.listCopies()) {
      try {
        return read.readCopy(copy);
      } catch (DamagedDataException e) {
        onDamage.accept(String.valueOf(e.getMessage()));
      }
    }
    LOG.error("Both copies of {} are damaged", file.listCopies().getFirst().getFileName());
    onLoss.accept(file);
    return null;
  }
}
