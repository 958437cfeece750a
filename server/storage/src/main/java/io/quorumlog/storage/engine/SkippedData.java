package io.quorumlog.storage.engine;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.VersionedFile;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.StoreState;
import io.quorumlog.storage.state.StoredProducer;
import io.quorumlog.storage.state.TailIndex;
import io.quorumlog.storage.wal.WalCursor;
import io.quorumlog.storage.wal.WalFrame;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Locates what one checkpoint has left out because of bad sectors, for {@link SkippedDataRestore}.
 * Its file has that checkpoint's number, and is durable before it.
 *
 * @param fileNames the WAL and tail files that must be retained once they are obsolete
 * @param hasWalLoss whether there was a {@code walSuffix}, which is removed once no log needs it
 */
record SkippedData(
    List<String> fileNames,
    List<Batch> batches,
    @Nullable WalSuffix walSuffix,
    boolean hasWalLoss) {
  private static final Logger LOG = LoggerFactory.getLogger(SkippedData.class);
  private static final WireCodec<SkippedData> CODEC = WireCodec.forType(SkippedData.class);

  /**
   * A batch that its log still lists.
   *
   * @param fromOffset the end offset of the batch before it
   * @param tombstoneHorizon that of the log when the batch was skipped
   * @param producers the batch as a part of its producer's history; empty if it has no producer
   *     that may retry it, and null if that is unknown
   */
  record Batch(
      PartitionId partitionId,
      long fromOffset,
      long endOffset,
      WalFrame frame,
      long position,
      int sizeBytes,
      long tombstoneHorizon,
      @Since(value = 6, ignorable = true) @Nullable List<StoredProducer> producers) {
    static Batch fromTail(PartitionId partitionId, LogState log, int index, WalFrame frame) {
      TailIndex tail = log.tail;
      return new Batch(
          partitionId,
          tail.getPreviousEndOffset(index),
          tail.getEndOffset(index),
          frame,
          tail.getPosition(index),
          tail.getSizeBytes(index),
          log.getTombstoneHorizon(),
          /* producers= */ null);
    }

    Batch withProducers(List<StoredProducer> newProducers) {
      return new Batch(
          partitionId,
          fromOffset,
          endOffset,
          frame,
          position,
          sizeBytes,
          tombstoneHorizon,
          newProducers);
    }
  }

  /**
   * The WAL frames from {@code start} on, which a start-up could not replay.
   *
   * @param generations the WAL files that may hold them, or none if they are lost permanently
   * @param logs all logs at {@code start}
   * @param incompletePartitionIds the logs that had lost their tails before
   * @param hasOtherLoss whether an earlier loss was unacknowledged at {@code start}
   */
  record WalSuffix(
      WalCursor start,
      List<Integer> generations,
      List<LogPosition> logs,
      List<PartitionId> incompletePartitionIds,
      boolean hasOtherLoss) {
    static WalSuffix fromState(WalCursor start, List<Integer> generations, StoreState state) {
      List<LogPosition> logs = new ArrayList<>();
      List<PartitionId> incompletePartitionIds = new ArrayList<>();
      new TreeMap<>(state.logs)
          .forEach(
              (partitionId, log) -> {
                logs.add(LogPosition.fromLog(partitionId, log));
                if (log.hasLostTail) {
                  incompletePartitionIds.add(partitionId);
                }
              });
      return new WalSuffix(
          start, generations, logs, incompletePartitionIds, state.hasUnacknowledgedLoss);
    }
  }

  /** While these values are unchanged, a {@link WalSuffix} continues the log. */
  record LogPosition(
      PartitionId partitionId,
      long startOffset,
      long endOffset,
      long highWatermark,
      int lastEpoch,
      int caughtUpEpoch) {
    static LogPosition fromLog(PartitionId partitionId, LogState log) {
      return new LogPosition(
          partitionId,
          log.startOffset,
          log.endOffset,
          log.highWatermark,
          log.epochs.getLastEpoch(),
          log.caughtUpEpoch);
    }
  }

  /** Returns the readable files by their numbers. */
  static NavigableMap<Integer, SkippedData> readFiles(Disk disk) throws IOException {
    NavigableMap<Integer, SkippedData> dataByNumber = new TreeMap<>();
    for (int number : FileNames.listSkippedDataNumbers(disk)) {
      try {
        SkippedData data = getFile(number).read(disk);
        if (data != null) {
          dataByNumber.put(number, data);
        }
      } catch (MalformedMessageException e) {
        LOG.warn(
            "{} is unreadable, so each start-up keeps the WAL files that it may refer to. Delete it once all partitions are repaired: {}",
            getFile(number).name(),
            e.getMessage());
      }
    }
    return dataByNumber;
  }

  /** Deletes the files of the checkpoints after {@code checkpointNumber}, which never completed. */
  static void deleteFilesAfter(Disk disk, int checkpointNumber) throws IOException {
    for (int number : FileNames.listSkippedDataNumbers(disk)) {
      if (number > checkpointNumber) {
        disk.deleteFile(getFile(number).name());
      }
    }
  }

  void writeFile(Disk disk, int number, int featureLevel) throws IOException {
    getFile(number).write(disk, this, featureLevel);
  }

  boolean hasRestorableSuffix() {
    return walSuffix != null && !walSuffix.generations().isEmpty();
  }

  boolean isEmpty() {
    return batches.isEmpty() && walSuffix == null;
  }

  private static VersionedFile<SkippedData> getFile(int number) {
    return new VersionedFile<>(FileNames.getSkippedDataFileName(number), 1, CODEC);
  }
}
