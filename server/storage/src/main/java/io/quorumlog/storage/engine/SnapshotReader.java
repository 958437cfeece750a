package io.quorumlog.storage.engine;

import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.AbortedTransaction;
import io.quorumlog.storage.StateSnapshot;
import io.quorumlog.storage.producer.ProducerScan;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.SnapshotChunk;
import io.quorumlog.storage.state.StoredProducer;
import io.quorumlog.storage.state.TransactionTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a snapshot of one log: the producer files, which are immutable, and then the state that was
 * in memory, which is captured at once.
 */
final class SnapshotReader implements StateSnapshot {
  private final ProducerLookup lookup;
  private final PartitionProducers producers;
  private final LogState state;
  private final long offset;
  private final long nowMillis;
  private final ProducerScan scan;
  private final ArrayDeque<SnapshotChunk> memoryChunks = new ArrayDeque<>();
  private final Iterator<AbortedTransaction> aborted;
  private final Runnable lossHandler;

  /** A rebuild of the log's producers does not repair this snapshot. */
  private boolean hasLostProducers;

  SnapshotReader(
      WalLogStore store,
      PartitionId partitionId,
      LogState state,
      PartitionProducers producers,
      long offset) {
    this.lookup = store.getProducerLookup();
    this.producers = producers;
    this.state = state;
    this.offset = offset;
    this.nowMillis = store.getClock().getMillis();
    this.scan = lookup.openScan(partitionId, state, offset);
    this.lossHandler = producers.createLossHandler();
    this.hasLostProducers = state.hasLostProducers();
    captureProducers();
    TransactionTable.Stored transactions = state.copyTransactionsAt(offset);
    this.aborted = transactions.iterateAborted();
    memoryChunks.add(
        new SnapshotChunk.End(
            state.epochs.listEpochsBefore(state.startOffset),
            state.getCompleteProducersOffset(),
            transactions.open().stream()
                .map(open -> open.withOpenMillis(open.openMillis() - nowMillis))
                .toList(),
            transactions.markers()));
  }

  @Override
  public long getOffset() {
    return offset;
  }

  @Override
  public boolean hasMoreChunks() {
    return !memoryChunks.isEmpty();
  }

  @Override
  public void readChunk(Consumer<byte @Nullable []> callback) {
    if (scan.isFinished()) {
      callback.accept(encodeIfIntact(takeMemoryChunk()));
      return;
    }
    lookup.readParts(
        scan,
        () -> {
          hasLostProducers = true;
          lossHandler.run();
        },
        parts ->
            callback.accept(encodeIfIntact(SnapshotChunk.Producers.encodeParts(parts, nowMillis))),
        error -> {
          producers.logReadFailure(error);
          callback.accept(null);
        });
  }

  @Override
  public void close() {
    lookup.closeScan(scan);
  }

  /** The aborted transactions precede the last chunk, and are unpacked one chunk at a time. */
  private SnapshotChunk takeMemoryChunk() {
    if (memoryChunks.size() > 1 || !aborted.hasNext()) {
      return memoryChunks.remove();
    }
    List<AbortedTransaction> transactions = new ArrayList<>();
    while (aborted.hasNext() && transactions.size() < SnapshotChunk.Aborted.MAX_TRANSACTION_COUNT) {
      transactions.add(aborted.next());
    }
    return new SnapshotChunk.Aborted(transactions);
  }

  private void captureProducers() {
    List<StoredProducer> parts = new ArrayList<>();
    int[] batchCount = {0};
    Runnable finishChunk =
        () -> {
          memoryChunks.add(SnapshotChunk.Producers.encodeParts(parts, nowMillis));
          parts.clear();
          batchCount[0] = 0;
        };
    state.producers.forEachHistory(
        history -> {
          StoredProducer part = history.truncateTo(offset);
          if (part == null) {
            return;
          }
          parts.add(part.removeObsoleteBatches());
          batchCount[0] += part.getBatchCount();
          if (batchCount[0] >= ProducerScan.STEP_BATCH_COUNT) {
            finishChunk.run();
          }
        });
    if (!parts.isEmpty()) {
      finishChunk.run();
    }
  }

  private byte @Nullable [] encodeIfIntact(SnapshotChunk chunk) {
    return hasLostProducers ? null : SnapshotChunk.CODEC.encodeToBytes(chunk);
  }
}
