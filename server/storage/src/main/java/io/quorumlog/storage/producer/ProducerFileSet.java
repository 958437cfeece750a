package io.quorumlog.storage.producer;

import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.SpillState;
import io.quorumlog.storage.state.StoredProducer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * The producer files that the next checkpoint lists, and those that it makes obsolete. It belongs
 * to the checkpoint worker.
 */
public final class ProducerFileSet {
  /** A merge makes a file at least this many times larger, which bounds how often it is copied. */
  private static final int MIN_GROWTH_FACTOR = 3;

  private final List<ProducerFile> files;
  private final List<ProducerFile> removedFiles = new ArrayList<>();
  private long[] maxProducerIds;

  /** Producers that last wrote before it have expired. */
  private long cutoffMillis = Long.MIN_VALUE;

  public ProducerFileSet(SpilledProducers stored) {
    this.files = new ArrayList<>(stored.files());
    this.maxProducerIds = stored.maxProducerIds();
  }

  public SpilledProducers toStored() {
    return files.isEmpty()
        ? SpilledProducers.NONE
        : new SpilledProducers(List.copyOf(files), maxProducerIds);
  }

  public long getCutoffMillis() {
    return cutoffMillis;
  }

  /** Moves the committed producer state of {@code logs} to the file of {@code number}. */
  public void spillProducers(
      SortedMap<PartitionId, LogState> logs, int number, ProducerFileWriter writer)
      throws IOException {
    // The event loop may be reading the previous array.
    maxProducerIds = Arrays.copyOf(toStored().maxProducerIds(), SpilledProducers.SLOT_COUNT);
    for (Map.Entry<PartitionId, LogState> entry : logs.entrySet()) {
      LogState log = entry.getValue();
      List<StoredProducer> producers = log.producers.extractCommitted(log.getSpillableOffset());
      for (StoredProducer producer : producers) {
        writer.addEntry(entry.getKey(), producer);
        SpilledProducers.includeProducer(maxProducerIds, producer.producerId());
      }
      if (!producers.isEmpty()) {
        log.spill =
            new SpillState(Math.min(number, log.spill.firstFileNumber()), log.getSpillableOffset());
      }
    }
    files.add(writer.finishFile(number));
  }

  /** Adds {@code file} as the newest. {@code fileMaxProducerIds} bounds the ids in it. */
  public void addFile(ProducerFile file, long[] fileMaxProducerIds) {
    maxProducerIds = Arrays.copyOf(toStored().maxProducerIds(), SpilledProducers.SLOT_COUNT);
    for (long bound : fileMaxProducerIds) {
      if (bound != 0) {
        SpilledProducers.includeProducer(maxProducerIds, bound - 1);
      }
    }
    files.add(file);
  }

  /** Removes the files in which every producer last wrote before {@code cutoffMillis}. */
  public void expireFiles(long cutoffMillis) {
    this.cutoffMillis = cutoffMillis;
    removeFiles(
        files.stream()
            .filter(file -> file.blockCount() == 0 || file.maxAppendMillis() < cutoffMillis)
            .toList());
  }

  /** Returns the newest files, if they are worth merging, or none. */
  public List<ProducerFile> selectMergeInputs() {
    int firstIndex = files.size();
    long totalBytes = 0;
    long largestBytes = 0;
    for (int index = files.size() - 1; index >= 0; index--) {
      long sizeBytes = files.get(index).listCopies().getFirst().getFileBytes();
      totalBytes += sizeBytes;
      largestBytes = Math.max(largestBytes, sizeBytes);
      if (totalBytes >= MIN_GROWTH_FACTOR * largestBytes && largestBytes > 0) {
        firstIndex = index;
      }
    }
    return List.copyOf(files.subList(firstIndex, files.size()));
  }

  public boolean containsFiles(List<ProducerFile> inputs) {
    return files.containsAll(inputs);
  }

  /** Replaces the adjacent {@code inputs} with the result of their merge. */
  public void replaceFiles(List<ProducerFile> inputs, ProducerFile output) {
    files.add(files.indexOf(inputs.getFirst()), output);
    removeFiles(inputs);
  }

  /** Returns and forgets the names of the files that were removed since the previous call. */
  public List<String> drainRemovedFileNames() {
    List<String> names = listFileNames(removedFiles);
    removedFiles.clear();
    return names;
  }

  public static List<String> listFileNames(List<ProducerFile> files) {
    return files.stream()
        .flatMap(file -> file.listCopies().stream())
        .map(Segment::getFileName)
        .toList();
  }

  private void removeFiles(List<ProducerFile> obsoleteFiles) {
    files.removeAll(obsoleteFiles);
    removedFiles.addAll(obsoleteFiles);
  }
}
