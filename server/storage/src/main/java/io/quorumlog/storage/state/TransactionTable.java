package io.quorumlog.storage.state;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.TransactionMarker;
import io.quorumlog.common.wire.Since;
import io.quorumlog.storage.AbortedTransaction;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.MarkerBatch;
import io.quorumlog.storage.OpenTransaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of one log. Nothing here is spilled, expires or is derived again from batches:
 * it is stored whole in each checkpoint, and sent whole in a state snapshot.
 */
public final class TransactionTable {
  private static final int OPEN_HEAP_BYTES = 160;

  /** An {@link AbortedTransaction} in a list, as a checkpoint of a lower level is decoded. */
  private static final int ABORTED_HEAP_BYTES = 48;

  /** A transaction whose marker may still be truncated. */
  public record Ended(OpenTransaction transaction, long markerOffset) {}

  /** The stored form. The feature level decides which of the last two components is used. */
  public record Stored(
      List<OpenTransaction> open,
      List<Ended> ended,
      List<RecentMarkers.Entry> markers,
      List<AbortedTransaction> aborted,
      @Since(FeatureLevels.PACKS_ABORTED_TRANSACTIONS) List<byte[]> abortedBlocks) {
    static final Stored EMPTY = new Stored(List.of(), List.of(), List.of(), List.of(), List.of());

    /** Decodes the aborted transactions as they are read, in the order of their markers. */
    public Iterator<AbortedTransaction> iterateAborted() {
      return loadAborted().iterateFrom(0);
    }

    private AbortedTransactions loadAborted() {
      var transactions = new AbortedTransactions(abortedBlocks);
      transactions.addTransactions(aborted);
      return transactions;
    }
  }

  /** In the order of their first offsets. */
  private final SequencedMap<Long, OpenTransaction> openByProducerId = new LinkedHashMap<>();

  /** In the order of their markers. */
  private final ArrayDeque<Ended> ended;

  private final AbortedTransactions aborted;
  private RecentMarkers markers;

  /** The lowest first offset in {@link #ended}, or {@link Long#MAX_VALUE}. */
  private long endedFirstOffset;

  TransactionTable(Stored stored) {
    ended = new ArrayDeque<>(stored.ended());
    aborted = stored.loadAborted();
    markers = new RecentMarkers(stored.markers());
    replaceOpenTransactions(stored.open());
    updateEndedFirstOffset();
  }

  Stored toStored(int featureLevel) {
    boolean isPacked = featureLevel >= FeatureLevels.PACKS_ABORTED_TRANSACTIONS;
    return new Stored(
        listOpenTransactions(),
        List.copyOf(ended),
        markers.copyEntries(),
        isPacked ? List.of() : aborted.listOverlapping(0, Long.MAX_VALUE),
        isPacked ? aborted.copyBlocks() : List.of());
  }

  /** Returns the state as of {@code offset}, which is at least the high watermark. */
  Stored copyStateAt(long offset) {
    var copy = new TransactionTable(toStored(FeatureLevels.LATEST));
    copy.truncateTo(offset);
    copy.applyHighWatermark(offset);
    return copy.toStored(FeatureLevels.LATEST);
  }

  /** Estimates the heap of the transactions without a committed marker. */
  public long getOpenBytes() {
    return (long) OPEN_HEAP_BYTES * (openByProducerId.size() + ended.size());
  }

  /**
   * Estimates the heap that returns only when records are removed. Below the level that stores them
   * packed, it is what a start or a rollback needs.
   */
  public long getAbortedBytes(int featureLevel) {
    return featureLevel >= FeatureLevels.PACKS_ABORTED_TRANSACTIONS
        ? aborted.getHeapBytes()
        : ABORTED_HEAP_BYTES * aborted.getCount();
  }

  public int getOpenCount() {
    return openByProducerId.size();
  }

  public List<OpenTransaction> listOpenTransactions() {
    return List.copyOf(openByProducerId.values());
  }

  public @Nullable OpenTransaction findOpenTransaction(long producerId) {
    return openByProducerId.get(producerId);
  }

  public @Nullable OpenTransaction findOldestOpenTransaction() {
    return openByProducerId.isEmpty() ? null : openByProducerId.firstEntry().getValue();
  }

  /** See {@link io.quorumlog.storage.PartitionLog#findLastMarker}. */
  public @Nullable TransactionMarker findLastMarker(long producerId) {
    OpenTransaction open = openByProducerId.get(producerId);
    return open == null ? markers.findSharedMarker(producerId) : open.previousMarker();
  }

  public boolean mayHaveForgottenMarkers() {
    return markers.isFull();
  }

  /** Returns the first offset of the transactions that have no committed marker. */
  long findUnstableOffset(long highWatermark) {
    applyHighWatermark(highWatermark);
    return Math.min(endedFirstOffset, findOpenOffset());
  }

  List<AbortedTransaction> listAborted(long fromOffset, long toOffset) {
    return aborted.listOverlapping(fromOffset, toOffset);
  }

  /** Applies a transactional batch. A marker must be present whole. */
  void addBatch(ByteBuf batches, int batchIndex, long highWatermark, long nowMillis) {
    applyHighWatermark(highWatermark);
    long producerId = batches.getLong(batchIndex + BatchHeader.PRODUCER_ID);
    long offset = batches.getLong(batchIndex + BatchHeader.BASE_OFFSET);
    if (MarkerBatch.isMarker(batches, batchIndex)) {
      addMarker(offset, MarkerBatch.decodeMarker(batches, batchIndex));
    } else if (!openByProducerId.containsKey(producerId)) {
      openByProducerId.put(
          producerId,
          new OpenTransaction(
              producerId,
              batches.getShort(batchIndex + BatchHeader.PRODUCER_EPOCH),
              offset,
              nowMillis,
              markers.findLastMarker(producerId),
              /* isAborted= */ false));
    }
  }

  /** Undoes the batches from {@code endOffset} on, also those that only a snapshot has covered. */
  void truncateTo(long endOffset) {
    SequencedMap<Long, OpenTransaction> restoredByOffset = new LinkedHashMap<>();
    for (var suffix = aborted.iterateFrom(endOffset); suffix.hasNext(); ) {
      AbortedTransaction lost = suffix.next();
      // A snapshot's other transactions may be too many for the map.
      if (lost.firstOffset() < endOffset) {
        restoredByOffset.put(
            lost.firstOffset(),
            new OpenTransaction(
                lost.producerId(), (short) 0, lost.firstOffset(), 0, null, /* isAborted= */ true));
      }
    }
    aborted.removeFrom(endOffset);
    while (!ended.isEmpty() && ended.getLast().markerOffset() >= endOffset) {
      OpenTransaction transaction = ended.removeLast().transaction();
      restoredByOffset.put(transaction.firstOffset(), transaction);
    }
    replaceOpenTransactions(
        Stream.concat(openByProducerId.values().stream(), restoredByOffset.values().stream())
            .filter(transaction -> transaction.firstOffset() < endOffset)
            .toList());
    markers.truncateTo(endOffset);
    updateEndedFirstOffset();
  }

  void removeExcessMarkers(long highWatermark, int featureLevel) {
    applyHighWatermark(highWatermark);
    markers.removeExcessMarkers(featureLevel);
  }

  void removeAbortedBefore(long markerOffset) {
    aborted.removeBefore(markerOffset);
  }

  /** Adds a snapshot's {@code transactions}, of which it has those below {@code endOffset}. */
  void addAborted(List<AbortedTransaction> transactions, long endOffset) {
    aborted.addTransactions(
        transactions.stream()
            .filter(transaction -> transaction.markerOffset() >= endOffset)
            .toList());
  }

  void installSnapshot(List<OpenTransaction> open, List<RecentMarkers.Entry> markerEntries) {
    replaceOpenTransactions(open);
    markers = new RecentMarkers(markerEntries);
    ended.clear();
    updateEndedFirstOffset();
  }

  void applyHighWatermark(long highWatermark) {
    markers.removeObsoleteMarkers(highWatermark);
    int previousCount = ended.size();
    while (!ended.isEmpty() && ended.getFirst().markerOffset() < highWatermark) {
      ended.removeFirst();
    }
    if (ended.size() < previousCount) {
      updateEndedFirstOffset();
    }
  }

  private void addMarker(long offset, TransactionMarker marker) {
    markers.addMarker(offset, marker);
    OpenTransaction open = openByProducerId.remove(marker.producerId());
    if (open == null) {
      return;
    }
    ended.add(new Ended(open, offset));
    endedFirstOffset = Math.min(endedFirstOffset, open.firstOffset());
    if (!marker.isCommit()) {
      aborted.addTransactions(
          List.of(
              new AbortedTransaction(
                  open.producerId(),
                  open.firstOffset(),
                  offset,
                  Math.min(offset + 1, findOpenOffset()))));
    }
  }

  private long findOpenOffset() {
    OpenTransaction oldest = findOldestOpenTransaction();
    return oldest == null ? Long.MAX_VALUE : oldest.firstOffset();
  }

  private void replaceOpenTransactions(List<OpenTransaction> transactions) {
    List<OpenTransaction> sorted = new ArrayList<>(transactions);
    sorted.sort(Comparator.comparingLong(OpenTransaction::firstOffset));
    openByProducerId.clear();
    sorted.forEach(transaction -> openByProducerId.put(transaction.producerId(), transaction));
  }

  private void updateEndedFirstOffset() {
    endedFirstOffset = Long.MAX_VALUE;
    for (Ended entry : ended) {
      endedFirstOffset = Math.min(endedFirstOffset, entry.transaction().firstOffset());
    }
  }
}
