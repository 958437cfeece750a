package io.quorumlog.storage.engine;

import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.PartitionLog.SequenceCheck;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.SpillState;
import io.quorumlog.storage.state.StoredProducer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The producers of one {@link WalPartitionLog}, whose newest batches are in memory and whose
 * earlier ones may be in producer files only.
 */
final class PartitionProducers {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionProducers.class);
  private static final SequenceCheck NOT_IN_MEMORY = new SequenceCheck.NotInMemory();

  /** A truncation or an eviction visits all of a log's producers in one task. */
  private static final int MAX_CACHED_PRODUCER_COUNT = 32_768;

  /** The producers of a snapshot chunk whose WAL entries end at {@code position}. */
  private record RestoredChunk(long position, LongList producerIds) {}

  private final ProducerMemory memory;
  private final ProducerLookup lookup;
  private final PartitionId partitionId;
  private final LogState state;
  private final Runnable onLoss;
  private long accountedBytes;

  /** Whether the files may hold a producer of this log of which memory has no batch. */
  private boolean hasEvictedProducers;

  /** Whether a batch was checked since the last pass that evicted from followed logs. */
  private boolean hasCheckedSequence;

  /** Counts evictions and resets, after which a running lookup may lack what memory has lost. */
  private int removalCount;

  /** A checkpoint below this WAL position describes state that a snapshot has replaced. */
  private long replacementPosition;

  /** The chunks after the last checkpoint. Their batches are in no file, whatever their offsets. */
  private final List<RestoredChunk> restoredChunks = new ArrayList<>();

  PartitionProducers(
      ProducerMemory memory,
      ProducerLookup lookup,
      PartitionId partitionId,
      LogState state,
      Runnable onLoss) {
    this.memory = memory;
    this.lookup = lookup;
    this.partitionId = partitionId;
    this.state = state;
    this.onLoss = onLoss;
    this.hasEvictedProducers = !state.spill.isEmpty();
    memory.addBytes(measureChange());
  }

  SequenceCheck checkSequence(
      long producerId,
      short producerEpoch,
      int baseSequence,
      int lastSequence,
      Set<Long> differentBatchOffsets) {
    hasCheckedSequence = true;
    SequenceCheck result =
        state.producers.checkHistory(
            producerId, producerEpoch, baseSequence, lastSequence, differentBatchOffsets);
    // An earlier batch with reused sequence numbers may be on disk only.
    if ((result instanceof SequenceCheck.Accepted && differentBatchOffsets.isEmpty())
        || result instanceof SequenceCheck.Duplicate
        || result instanceof SequenceCheck.StaleEpoch) {
      return result;
    }
    if (state.hasLostProducers()) {
      return NOT_IN_MEMORY;
    }
    boolean mayBeOnDisk = !state.spill.isEmpty() && lookup.mayContain(producerId);
    if (mayBeOnDisk && (result != null || hasEvictedProducers)) {
      return NOT_IN_MEMORY;
    }
    return result != null
        ? reclassifyGap(
            result, state.producers.copyProducer(producerId), producerEpoch, baseSequence)
        : StoredProducer.checkSequence(
            null, producerEpoch, baseSequence, lastSequence, differentBatchOffsets);
  }

  void checkSequenceOnDisk(
      long producerId,
      short producerEpoch,
      int baseSequence,
      int lastSequence,
      Set<Long> differentBatchOffsets,
      Consumer<SequenceCheck> callback) {
    int plannedRemovalCount = removalCount;
    lookup.findProducer(
        partitionId,
        state,
        producerId,
        createLossHandler(),
        spilled -> {
          if (removalCount != plannedRemovalCount) {
            checkSequenceOnDisk(
                producerId,
                producerEpoch,
                baseSequence,
                lastSequence,
                differentBatchOffsets,
                callback);
            return;
          }
          StoredProducer producer =
              StoredProducer.joinParts(
                  spilled.orElse(null), state.producers.copyProducer(producerId));
          SequenceCheck result =
              reclassifyGap(
                  StoredProducer.checkSequence(
                      producer, producerEpoch, baseSequence, lastSequence, differentBatchOffsets),
                  producer,
                  producerEpoch,
                  baseSequence);
          // Only a batch that was found is certain if a part of the history may be lost.
          boolean isCertain =
              !state.hasLostProducers()
                  || (result instanceof SequenceCheck.Duplicate && !state.snapshot.isAbandoned());
          callback.accept(isCertain ? result : NOT_IN_MEMORY);
        },
        error -> {
          logReadFailure(error);
          callback.accept(NOT_IN_MEMORY);
        });
  }

  /** Called when a WAL entry that ends at {@code position} has invalidated the earlier state. */
  void handleReplacement(long position) {
    replacementPosition = position;

    handleRemoval();
  }

  /** Called when the WAL entries up to {@code position} have added {@code parts} of a snapshot. */
  void handleRestoredParts(List<StoredProducer> parts, long position) {
    if (!parts.isEmpty()) {
      restoredChunks.add(
          new RestoredChunk(
              position,
              LongArrayList.toList(parts.stream().mapToLong(StoredProducer::producerId))));
      handleAppend();
    }
  }

  void handleAppend() {
    memory.addAppendedBytes(measureChange());
  }

  void handleRemoval() {
    removalCount++;
    memory.addBytes(measureChange());
  }

  /** Adopts a checkpoint's spill and expiry, and returns how many producers it visited. */
  int applyCheckpoint(CheckpointWriter.LogResult stored, CheckpointWriter.Result result) {
    long position = result.checkpoint().walStart().position();
    if (replacementPosition > position) {
      return 0;
    }
    restoredChunks.removeIf(chunk -> chunk.position() <= position);
    SpillState spill =
        restoredChunks.isEmpty() ? stored.spill() : stored.spill().withoutEndOffset();
    // Storing even an unchanged reference marks a G1 card, which the next collection scans.
    if (!state.spill.equals(spill)) {
      if (state.hasLostProducers()) {
        // The files may have been rebuilt, after which a running lookup's result would be trusted.
        removalCount++;
      }
      state.spill = spill;
    }
    if (state.snapshot.isAbandoned()) {
      // A rebuild ends that phase, and writes producers that memory has never held.
      state.snapshot = stored.snapshot();
      hasEvictedProducers = true;
    }
    int visitedCount = 0;
    if (stored.hasExpiredProducers()) {
      visitedCount += removeProducers(result.producerCutoffMillis(), state.highWatermark);
    }
    // No eviction pass applies to a log that is receiving chunks.
    if (state.producers.getProducerCount() > MAX_CACHED_PRODUCER_COUNT
        || (!restoredChunks.isEmpty() && memory.needsEviction())) {
      visitedCount += removeProducers(Long.MAX_VALUE, stored.spill().endOffset());
    }
    return visitedCount;
  }

  /** Evicts spilled producers if memory is short, and returns how many producers it visited. */
  int evictProducers() {
    long endOffset = state.spill.endOffset();
    if (!memory.needsEviction() || endOffset <= 0) {
      return 0;
    }
    return switch (memory.getEvictionPass()) {
      case IDLE_PRODUCERS -> removeProducers(memory.getIdleCutoffMillis(), endOffset);
      case OLDER_BATCHES -> {
        state.producers.removeOlderBatches(endOffset);
        handleRemoval();
        yield state.producers.getProducerCount();
      }
      case FOLLOWED_LOGS -> {
        boolean isFollowed = !hasCheckedSequence;
        hasCheckedSequence = false;
        yield isFollowed ? removeProducers(Long.MAX_VALUE, endOffset) : 0;
      }
      case ALL_PRODUCERS -> removeProducers(Long.MAX_VALUE, endOffset);
    };
  }

  /**
   * Compaction can remove the last batches of an expired producer and keep an earlier one. A gap
   * after that one is no error, so the producer counts as unknown, as on the replica that expired
   * it.
   */
  private SequenceCheck reclassifyGap(
      SequenceCheck result,
      @Nullable StoredProducer producer,
      short producerEpoch,
      int baseSequence) {
    return result instanceof SequenceCheck.OutOfOrder
            && producer != null
            && producer.getLastEndOffset() < state.getCompleteProducersOffset()
            && producer.precedesSequence(producerEpoch, baseSequence)
        ? new SequenceCheck.UnknownProducer()
        : result;
  }

  /** Returns a handler that ignores a loss in the files of a log that was reset or deleted. */
  Runnable createLossHandler() {
    int firstFileNumber = state.spill.firstFileNumber();
    return () -> {
      if (state.spill.firstFileNumber() == firstFileNumber) {
        onLoss.run();
      }
    };
  }

  private int removeProducers(long cutoffMillis, long endOffset) {
    int visitedCount = state.producers.getProducerCount();
    LongSet unspilledIds = new LongOpenHashSet(0);
    restoredChunks.forEach(chunk -> unspilledIds.addAll(chunk.producerIds()));
    if (state.producers.removeIdleProducers(cutoffMillis, endOffset, unspilledIds)) {
      hasEvictedProducers = true;
      handleRemoval();
    }
    return visitedCount;
  }

  /** The cause is not damage, and may be transient, such as the limit of open files. */
  void logReadFailure(IOException error) {
    LOG.warn("Cannot read the producers of partition {}: {}", partitionId, error.toString());
  }

  private long measureChange() {
    long changeBytes = state.producers.getMemoryBytes() - accountedBytes;
    accountedBytes += changeBytes;
    return changeBytes;
  }
}
