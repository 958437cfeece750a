package io.quorumlog.storage.cleaner;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.PartitionLog.SequenceCheck;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.StoredProducer;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells one compaction which batches their producers may still retry. */
final class RecentBatches {
  private static final int MAX_CACHED_PRODUCER_COUNT = 4096;

  private final CleanerContext context;
  private final PartitionId partitionId;
  private final LogState log;

  /** An outdated history has every compacted batch that the current one has, so it stays usable. */
  private final Long2ObjectLinkedOpenHashMap<@Nullable StoredProducer> producersById =
      new Long2ObjectLinkedOpenHashMap<>(0);

  RecentBatches(CleanerContext context, PartitionId partitionId, LogState log) {
    this.context = context;
    this.partitionId = partitionId;
    this.log = log;
  }

  boolean containsBatch(ByteBuf batch) throws IOException {
    long producerId = batch.getLong(BatchHeader.PRODUCER_ID);
    return producerId >= 0
        && StoredProducer.checkSequence(
                findProducer(producerId),
                batch.getShort(BatchHeader.PRODUCER_EPOCH),
                batch.getInt(BatchHeader.BASE_SEQUENCE),
                BatchHeader.getLastSequence(batch, 0),
                Set.of())
            instanceof SequenceCheck.Duplicate;
  }

  /**
   * Lets a copy of the log learn from an emptied {@code header} which earlier batches were stored.
   */
  void writeFirstSequence(ByteBuf header) throws IOException {
    long producerId = header.getLong(BatchHeader.PRODUCER_ID);
    StoredProducer producer = producerId < 0 ? null : findProducer(producerId);
    if (producer != null) {
      producer.writeFirstSequence(header);
      header.setInt(BatchHeader.CRC, BatchHeader.computeChecksum(header, 0));
    }
  }

  void clear() {
    producersById.clear();
    producersById.trim();
  }

  private @Nullable StoredProducer findProducer(long producerId) throws IOException {
    if (!producersById.containsKey(producerId)) {
      if (producersById.size() == MAX_CACHED_PRODUCER_COUNT) {
        producersById.removeFirst();
      }
      StoredProducer spilled =
          context
              .createProducerReader()
              .findProducer(
                  context.producerFiles().toStored().files(),
                  partitionId,
                  log.spill,
                  producerId,
                  context.producerFiles().getCutoffMillis());
      producersById.put(
          producerId, StoredProducer.joinParts(spilled, log.producers.copyProducer(producerId)));
    }
    return producersById.getAndMoveToLast(producerId);
  }
}
