package io.quorumlog.storage.engine;

import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.PartitionLog.SequenceCheck;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.StoredProducer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The producers of one {@link WalPartitionLog}, whose newest batches are in memory and whose
 * earlier ones may be in producer files only.
 */
final class PartitionProducers {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionProducers.class);
  private static final SequenceCheck NOT_IN_MEMORY = new SequenceCheck.NotInMemory();

  private final ProducerMemory memory;
  private final ProducerLookup lookup;
  private final PartitionId partitionId;
  private final LogState state;
  private long accountedBytes;

  /** Counts evictions and resets, after which a running lookup may lack what memory has lost. */
  private int removalCount;

  PartitionProducers(
      ProducerMemory memory, ProducerLookup lookup, PartitionId partitionId, LogState state) {
    this.memory = memory;
    this.lookup = lookup;
    this.partitionId = partitionId;
    this.state = state;
    memory.addBytes(measureChange());
  }

  SequenceCheck checkSequence(
      long producerId, short producerEpoch, int baseSequence, int lastSequence) {
    SequenceCheck result =
        state.producers.checkHistory(producerId, producerEpoch, baseSequence, lastSequence);
    if (result instanceof SequenceCheck.Accepted
        || result instanceof SequenceCheck.Duplicate
        || result instanceof SequenceCheck.StaleEpoch) {
      return result;
    }
    if (!state.spill.isEmpty() && lookup.mayContain(producerId)) {
      return NOT_IN_MEMORY;
    }
    return result != null
        ? result
        : StoredProducer.checkSequence(null, producerEpoch, baseSequence, lastSequence);
  }

  void checkSequenceOnDisk(
      long producerId,
      short producerEpoch,
      int baseSequence,
      int lastSequence,
      Consumer<SequenceCheck> callback) {
    int plannedRemovalCount = removalCount;
    lookup.findProducer(
        partitionId,
        state.spill,
        producerId,
        spilled -> {
          if (removalCount != plannedRemovalCount) {
            checkSequenceOnDisk(producerId, producerEpoch, baseSequence, lastSequence, callback);
            return;
          }
          StoredProducer producer =
              StoredProducer.joinParts(
                  spilled.orElse(null), state.producers.copyProducer(producerId));
          callback.accept(
              StoredProducer.checkSequence(producer, producerEpoch, baseSequence, lastSequence));
        },
        error -> {
          // The cause may be transient, such as the limit of open files.
          LOG.warn("Cannot read the producers of partition {}: {}", partitionId, error.toString());
          callback.accept(NOT_IN_MEMORY);
        });
  }

  int getProducerCount() {
    return state.producers.getProducerCount();
  }

  void handleAppend() {
    memory.addAppendedBytes(measureChange());
  }

  void handleRemoval() {
    removalCount++;
    memory.addBytes(measureChange());
  }

  void expireProducers(long cutoffMillis) {
    removeProducers(cutoffMillis, state.highWatermark);
  }

  /** Evicts spilled producers if memory is short, and returns how many producers it visited. */
  int evictProducers() {
    if (!memory.needsEviction() || state.spill.endOffset() == 0) {
      return 0;
    }
    int producerCount = state.producers.getProducerCount();
    removeProducers(memory.getEvictionCutoffMillis(), state.spill.endOffset());
    return producerCount;
  }

  private void removeProducers(long cutoffMillis, long endOffset) {
    if (state.producers.removeIdleProducers(cutoffMillis, endOffset)) {
      handleRemoval();
    }
  }

  private long measureChange() {
    long changeBytes = state.producers.getMemoryBytes() - accountedBytes;
    accountedBytes += changeBytes;
    return changeBytes;
  }
}
