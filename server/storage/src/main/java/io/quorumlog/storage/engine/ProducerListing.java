package io.quorumlog.storage.engine;

import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.ActiveProducer;
import io.quorumlog.storage.OpenTransaction;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.producer.ProducerScan;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.StoredProducer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of {@link ReadableLog#listProducers}, over the producer files and then the memory. */
final class ProducerListing {
  private final ProducerLookup lookup;
  private final PartitionProducers producers;
  private final ProducerScan scan;
  private final Consumer<@Nullable List<ActiveProducer>> callback;
  private final Map<Long, OpenTransaction> openByProducerId = new TreeMap<>();
  private final Map<Long, ActiveProducer> producersById = new TreeMap<>();

  ProducerListing(
      ProducerLookup lookup,
      PartitionId partitionId,
      LogState state,
      PartitionProducers producers,
      List<OpenTransaction> openTransactions,
      Consumer<@Nullable List<ActiveProducer>> callback) {
    this.lookup = lookup;
    this.producers = producers;
    this.scan = lookup.openScan(partitionId, state, Long.MAX_VALUE);
    this.callback = callback;
    openTransactions.forEach(open -> openByProducerId.put(open.producerId(), open));
    state.producers.forEachHistory(this::addPart);
  }

  void readNextParts() {
    if (scan.isFinished()) {
      finishListing();
      return;
    }
    lookup.readParts(
        scan,
        producers.createLossHandler(),
        parts -> {
          parts.forEach(this::addPart);
          readNextParts();
        },
        error -> {
          lookup.closeScan(scan);
          producers.logReadFailure(error);
          callback.accept(null);
        });
  }

  private void addPart(StoredProducer part) {
    producersById.merge(
        part.producerId(),
        part.describeLastBatch(),
        (first, second) -> first.endOffset() > second.endOffset() ? first : second);
    if (producersById.size() > openByProducerId.size() + 2 * ReadableLog.LISTED_PRODUCER_COUNT) {
      removeEarlierProducers();
    }
  }

  private void removeEarlierProducers() {
    producersById.values().stream()
        .filter(producer -> !openByProducerId.containsKey(producer.producerId()))
        .sorted(Comparator.comparingLong(ActiveProducer::endOffset).reversed())
        .skip(ReadableLog.LISTED_PRODUCER_COUNT)
        .toList()
        .forEach(producer -> producersById.remove(producer.producerId()));
  }

  private void finishListing() {
    lookup.closeScan(scan);
    removeEarlierProducers();
    // A producer's history may expire while its transaction hangs.
    openByProducerId.forEach(
        (producerId, open) ->
            producersById.put(
                producerId,
                producersById
                    .getOrDefault(
                        producerId, new ActiveProducer(producerId, (short) 0, -1, -1, -1, -1))
                    .withTransaction(open)));
    callback.accept(List.copyOf(producersById.values()));
  }
}
