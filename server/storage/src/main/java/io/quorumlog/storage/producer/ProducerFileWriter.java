package io.quorumlog.storage.producer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.PartitionId;
import io.quorumlog.runtime.Disk;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.segment.SegmentWriter;
import io.quorumlog.storage.state.ProducerBlockCodec;
import io.quorumlog.storage.state.StoredProducer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes both copies of a {@link ProducerFile} from entries that are sorted by partition and
 * producer id. Blocks.
 */
public final class ProducerFileWriter implements Closeable {
  /** A lookup decodes one block of each file. */
  private static final int BLOCK_BYTES = 2048;

  private final int number;
  private final SegmentWriter firstCopy;
  private final SegmentWriter secondCopy;
  private final ByteBuf block = Unpooled.buffer(2 * BLOCK_BYTES);
  private ProducerBlockCodec codec = new ProducerBlockCodec();
  private @Nullable PartitionId blockPartitionId;
  private long lastProducerId;
  private long maxAppendMillis;

  /** Each copy is written through half of {@code window}, which has an even number of pages. */
  public ProducerFileWriter(Disk disk, int number, ByteBuffer window) throws IOException {
    int halfBytes = window.capacity() / 2;
    this.number = number;
    this.firstCopy = new SegmentWriter(disk, -number, 1, window.slice(0, halfBytes));
    this.secondCopy = new SegmentWriter(disk, -number - 1, 1, window.slice(halfBytes, halfBytes));
  }

  public void addEntry(PartitionId partitionId, StoredProducer producer) throws IOException {
    if (block.readableBytes() >= BLOCK_BYTES || !partitionId.equals(blockPartitionId)) {
      finishBlock();
      blockPartitionId = partitionId;
    }
    codec.encodeEntry(producer, block);
    lastProducerId = producer.producerId();
    maxAppendMillis = Math.max(maxAppendMillis, producer.lastAppendMillis());
  }

  /** Syncs both copies, but not their directory. */
  public ProducerFile finishFile(int lastSpillNumber) throws IOException {
    finishBlock();
    firstCopy.finishSegment();
    Segment copy = secondCopy.finishSegment();
    return new ProducerFile(
        number, lastSpillNumber, copy.indexFileOffset(), copy.blockCount(), maxAppendMillis);
  }

  @Override
  public void close() throws IOException {
    try (secondCopy) {
      firstCopy.close();
    }
  }

  private void finishBlock() throws IOException {
    if (blockPartitionId != null) {
      for (SegmentWriter copy : List.of(firstCopy, secondCopy)) {
        copy.indexBatch(blockPartitionId, lastProducerId, -1, block.nioBuffer(), false);
        copy.writeBytes(block.nioBuffer().slice());
      }
    }
    block.clear();
    codec = new ProducerBlockCodec();
  }
}
