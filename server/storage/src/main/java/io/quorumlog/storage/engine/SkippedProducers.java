package io.quorumlog.storage.engine;

import io.quorumlog.common.PartitionId;
import io.quorumlog.runtime.Disk;
import io.quorumlog.storage.file.OpenFiles;
import io.quorumlog.storage.producer.ProducerFile;
import io.quorumlog.storage.producer.ProducerFileReader;
import io.quorumlog.storage.producer.ProducerScan;
import io.quorumlog.storage.segment.SegmentReader;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.StoreState;
import io.quorumlog.storage.state.StoredProducer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the producer state of skipped batches in their {@link SkippedData}. A rebuild cannot read
 * their headers, and without that state would let their retries be stored again. Methods block.
 */
final class SkippedProducers {
  private static final int PAGE_CACHE_BYTES = 1 << 20;

  private SkippedProducers() {}

  /** Returns {@code batches} with their producers, sorted by partition. */
  static List<SkippedData.Batch> addProducers(
      Disk disk, StoreState state, List<ProducerFile> files, List<SkippedData.Batch> batches)
      throws IOException {
    Map<PartitionId, List<SkippedData.Batch>> batchesByPartition =
        batches.stream()
            .collect(
                Collectors.groupingBy(
                    SkippedData.Batch::partitionId, TreeMap::new, Collectors.toList()));
    List<SkippedData.Batch> result = new ArrayList<>();
    try (var reader = new SegmentReader(new OpenFiles(disk), PAGE_CACHE_BYTES)) {
      for (var entry : batchesByPartition.entrySet()) {
        LogState log = Objects.requireNonNull(state.logs.get(entry.getKey()));
        var scan =
            new ProducerScan(files, entry.getKey(), log.spill, Long.MAX_VALUE, Long.MIN_VALUE);
        result.addAll(addLogProducers(log, scan, reader, entry.getValue()));
      }
    }
    return result;
  }

  /** See {@link io.quorumlog.storage.cleaner.ProducerRebuildRequest.SkippedBatches}. */
  static @Nullable List<StoredProducer> findProducers(
      Disk disk, PartitionId partitionId, long fromOffset, long toOffset) throws IOException {
    List<StoredProducer> producers = new ArrayList<>();
    for (SkippedData data : SkippedData.readFiles(disk).values()) {
      for (SkippedData.Batch batch : data.batches()) {
        if (batch.partitionId().equals(partitionId)
            && batch.endOffset() > fromOffset
            && batch.endOffset() <= toOffset) {
          if (batch.producers() == null) {
            return null;
          }
          producers.addAll(batch.producers());
        }
      }
    }
    producers.sort(Comparator.comparingLong(StoredProducer::getLastEndOffset));
    return producers;
  }

  private static List<SkippedData.Batch> addLogProducers(
      LogState log, ProducerScan scan, SegmentReader reader, List<SkippedData.Batch> batches)
      throws IOException {
    NavigableMap<Long, SkippedData.Batch> batchesByEndOffset = new TreeMap<>();
    batches.forEach(batch -> batchesByEndOffset.put(batch.endOffset(), batch));
    // A skipped block has several batches.
    NavigableMap<Long, StoredProducer> producersByEndOffset = new TreeMap<>();
    Consumer<StoredProducer> collector =
        part ->
            part.splitIntoBatches()
                .forEach(
                    single -> {
                      var skipped = batchesByEndOffset.ceilingEntry(single.getLastEndOffset());
                      if (skipped != null
                          && single.getLastEndOffset() > skipped.getValue().fromOffset()) {
                        producersByEndOffset.put(single.getLastEndOffset(), single);
                      }
                    });
    List<ProducerFile> lostFiles = new ArrayList<>();
    while (!scan.isFinished()) {
      scan.readParts(new ProducerFileReader(reader, _ -> {}, lostFiles::add)).forEach(collector);
    }
    log.producers.forEachHistory(collector);
    boolean isStateComplete =
        lostFiles.isEmpty() && !log.hasLostProducers() && !log.needsSnapshot();
    List<SkippedData.Batch> result = new ArrayList<>();
    for (SkippedData.Batch batch : batches) {
      List<StoredProducer> producers =
          List.copyOf(
              producersByEndOffset
                  .subMap(batch.fromOffset(), false, batch.endOffset(), true)
                  .values());
      boolean isSingleBatchKnown = !producers.isEmpty() && batch.endOffset() > log.blockEndOffset;
      result.add(isStateComplete || isSingleBatchKnown ? batch.withProducers(producers) : batch);
    }
    return result;
  }
}
