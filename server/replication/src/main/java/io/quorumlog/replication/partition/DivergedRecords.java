package io.quorumlog.replication.partition;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.RecoveryHistory.UncleanElection;
import io.quorumlog.metadata.RecoveryState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.replication.DivergedFile;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Worker;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.ReadableLog;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the records that a broker must discard without a committed deletion. They may have been
 * acknowledged, and this replica may hold their last copy. Copies one log at a time to a {@link
 * DivergedFile}. Only an operator deletes one, unless it is the backup of a log that has caught up.
 */
public final class DivergedRecords {
  private static final Logger LOG = LoggerFactory.getLogger(DivergedRecords.class);
  private static final int READ_SIZE_BYTES = 1 << 20;
  private static final String TEMPORARY_NAME = "incomplete.tmp";

  /** A copy of a whole log, and the partition's unclean leader epoch when it was requested. */
  private record Backup(DivergedFile file, int uncleanLeaderEpoch) {}

  private final NodeRuntime runtime;
  private final MetadataView metadata;
  private final Worker worker;

  /** The first entry is being copied. */
  private final SequencedMap<DivergedFile, PartitionLog> pendingCopies = new LinkedHashMap<>();

  private final Set<DivergedFile> savedFiles = new HashSet<>();
  private final Set<DivergedFile> failedFiles = new HashSet<>();
  private final Map<PartitionId, Backup> backups = new HashMap<>();
  private final ReconciledEpochs reconciledEpochs;

  public DivergedRecords(NodeRuntime runtime, EventLoop loop, MetadataView metadata) {
    this.runtime = runtime;
    this.metadata = metadata;
    this.worker = loop.createWorker("diverged-records");
    this.reconciledEpochs = new ReconciledEpochs(runtime.getDisk(), worker);
  }

  boolean hasHadUncleanElection(PartitionId partitionId) {
    return getUncleanLeaderEpoch(partitionId) != RecoveryState.NO_EPOCH;
  }

  /** Returns whether {@code leaderEpoch} was started by a leader that may lack records. */
  boolean isUncleanEpoch(PartitionId partitionId, int leaderEpoch) {
    return getUncleanLeaderEpoch(partitionId) == leaderEpoch;
  }

  /**
   * Returns whether a log with that {@link Reconciliation#getLatestEpoch} may belong to a history
   * that an unclean election has ended. Then none of its offsets says anything about today's log.
   */
  boolean predatesUncleanElection(PartitionId partitionId, int latestEpoch) {
    return latestEpoch < getUncleanLeaderEpoch(partitionId);
  }

  void recordReconciliation(PartitionId partitionId, int leaderEpoch) {
    reconciledEpochs.setEpoch(partitionId, leaderEpoch);
  }

  public void handleLogDeletion(PartitionId partitionId) {
    reconciledEpochs.removeEpoch(partitionId);
    deleteBackup(partitionId);
  }

  /**
   * Returns whether {@code log} has records, and predates an unclean election. An unfinished copy
   * does not count if it has followed a later leader, or the elected log had all its records.
   */
  public boolean mayHoldLostRecords(PartitionId partitionId, PartitionLog log) {
    int latestEpoch =
        Math.max(Reconciliation.getLatestEpoch(log), reconciledEpochs.getEpoch(partitionId));
    return log.getStartOffset() < log.getEndOffset()
        && predatesUncleanElection(partitionId, latestEpoch)
        && (log.getCaughtUpEpoch() != ReadableLog.NO_EPOCH
            || findElectedPrefixEnd(partitionId, log) < log.getEndOffset());
  }

  /**
   * Returns whether the readable records of {@code log} that the leader may lack are durable in a
   * file. Otherwise starts to copy them, and the caller must leave them in the log and ask again
   * later.
   *
   * @param matchOffset up to where the leader's log is known to be equal, or 0
   */
  boolean saveRecords(PartitionId partitionId, PartitionLog log, long matchOffset) {
    long offset = matchOffset > 0 ? matchOffset : findElectedPrefixEnd(partitionId, log);
    return saveFile(describeFile(partitionId, log, offset), log, /* mayStartCopy= */ true);
  }

  /** Like {@link #saveRecords}, for the whole of a {@code log} that is about to be deleted. */
  public boolean saveLog(PartitionId partitionId, PartitionLog log, boolean mayStartCopy) {
    return saveFile(describeFile(partitionId, log, log.getStartOffset()), log, mayStartCopy);
  }

  private boolean saveFile(DivergedFile file, PartitionLog log, boolean mayStartCopy) {
    if (isBackup(file)) {
      // The leader may lack all these records now, so the file must stay.
      backups.remove(file.partitionId());
      savedFiles.remove(file);
    }
    if (file.startOffset() >= file.endOffset() || savedFiles.remove(file)) {
      return true;
    }
    if (mayStartCopy) {
      enqueueCopy(file, log);
    }
    return false;
  }

  /**
   * Like {@link #saveRecords}, for the whole of a {@code log} that is about to be emptied and
   * copied again. The leader may lose its disk during that copy.
   */
  boolean saveBackup(PartitionId partitionId, PartitionLog log) {
    DivergedFile file = describeFile(partitionId, log, log.getStartOffset());
    backups.put(partitionId, new Backup(file, getUncleanLeaderEpoch(partitionId)));
    if (savedFiles.contains(file)) {
      return true;
    }
    enqueueCopy(file, log);
    return false;
  }

  boolean hasBackup(PartitionId partitionId) {
    return backups.containsKey(partitionId);
  }

  /** Returns an upper bound of the space that the pending copies need. */
  public long computePendingBytes() {
    return pendingCopies.values().stream().mapToLong(PartitionLog::getSizeBytes).sum();
  }

  /** Keeps the file if another unclean election may have dropped some of its records. */
  void deleteBackup(PartitionId partitionId) {
    Backup backup = backups.remove(partitionId);
    if (backup == null
        || !savedFiles.remove(backup.file())
        || getUncleanLeaderEpoch(partitionId) > backup.uncleanLeaderEpoch()) {
      return;
    }
    String name = backup.file().formatName();
    worker.submit(
        () -> {
          Disk directory = runtime.getDisk().openDirectory(DivergedFile.DIRECTORY);
          directory.deleteFile(name);
          directory.syncDirectory();
          return true;
        },
        _ -> {},
        cause ->
            LOG.warn("Cannot delete {}/{}: {}", DivergedFile.DIRECTORY, name, cause.toString()));
  }

  private boolean isBackup(DivergedFile file) {
    Backup backup = backups.get(file.partitionId());
    return backup != null && backup.file().equals(file);
  }

  private static DivergedFile describeFile(
      PartitionId partitionId, PartitionLog log, long fromOffset) {
    return new DivergedFile(
        partitionId,
        Math.max(fromOffset, log.getStartOffset()),
        log.getEndOffset(),
        log.getLastEpoch());
  }

  private void enqueueCopy(DivergedFile file, PartitionLog log) {
    if (pendingCopies.putIfAbsent(file, log) == null && pendingCopies.size() == 1) {
      startNextCopy();
    }
  }

  /**
   * Returns up to where the uncleanly elected log had the acknowledged records of {@code log}, or 0
   * if that is unknown. The leader cannot tell once it has deleted the epochs that they share.
   */
  private long findElectedPrefixEnd(PartitionId partitionId, PartitionLog log) {
    UncleanElection election =
        metadata.getImage().getRecoveryStates().getHistory(partitionId).lastUncleanElection();
    if (election == null
        || !isUncleanEpoch(partitionId, election.leaderEpoch())
        || Reconciliation.getLatestEpoch(log) < election.previousUncleanEpoch()) {
      return 0;
    }
    // A log with a batch of some epoch has all committed records of the earlier ones.
    ReadableLog.EpochEnd epochEnd = log.findEpochEnd(election.lastEpoch());
    return epochEnd.leaderEpoch() == election.lastEpoch()
        ? Math.min(epochEnd.endOffset(), election.endOffset())
        : epochEnd.endOffset();
  }

  private int getUncleanLeaderEpoch(PartitionId partitionId) {
    return metadata.getImage().getRecoveryStates().getState(partitionId).uncleanLeaderEpoch();
  }

  private void startNextCopy() {
    Map.Entry<DivergedFile, PartitionLog> next = pendingCopies.firstEntry();
    if (next != null) {
      writeBytes(Unpooled.copyInt(DivergedFile.FORMAT_VERSION), 0, next.getKey().startOffset());
    }
  }

  /** Writes {@code bytes} at {@code position}, and then goes on from {@code nextOffset}. */
  private void writeBytes(ByteBuf bytes, long position, long nextOffset) {
    DivergedFile file = pendingCopies.firstEntry().getKey();
    long endPosition = position + bytes.readableBytes();
    boolean isLast = nextOffset >= file.endOffset();
    boolean hasBatches = endPosition > Integer.BYTES;
    worker.submit(
        () -> {
          Disk directory = runtime.getDisk().openDirectory(DivergedFile.DIRECTORY);
          try (DiskFile output = directory.openFile(TEMPORARY_NAME)) {
            output.truncate(position);
            output.write(position, bytes.nioBuffer());
            output.sync();
          }
          if (isLast && hasBatches) {
            // An earlier copy may hold batches that have been damaged in the log since.
            if (!directory.containsFile(file.formatName())
                || getFileBytes(directory, file) <= endPosition) {
              directory.renameFile(TEMPORARY_NAME, file.formatName());
            }
            directory.syncDirectory();
          }
          return directory.getPath();
        },
        directoryPath -> {
          if (isLast) {
            completeCopy(directoryPath, hasBatches);
          } else {
            readBatches(nextOffset, endPosition);
          }
        },
        this::failCopy);
  }

  private static long getFileBytes(Disk directory, DivergedFile file) throws IOException {
    try (DiskFile input = directory.openFile(file.formatName())) {
      return input.getSizeBytes();
    }
  }

  private void readBatches(long offset, long position) {
    DivergedFile file = pendingCopies.firstEntry().getKey();
    PartitionLog log = pendingCopies.firstEntry().getValue();
    if (offset < log.getStartOffset()
        || log.getEndOffset() != file.endOffset()
        || log.getLastEpoch() != file.lastLeaderEpoch()) {
      failCopy(new IOException("the log has changed"));
    } else {
      log.readFromDisk(
          offset, file.endOffset(), READ_SIZE_BYTES, slice -> handleSlice(slice, offset, position));
    }
  }

  private void handleSlice(@Nullable LogSlice slice, long offset, long position) {
    if (slice == null || slice.getSizeBytes() == 0) {
      pendingCopies
          .firstEntry()
          .getValue()
          .findReadableOffset(offset, nextOffset -> skipRange(offset, nextOffset, position));
      return;
    }
    ByteBuf bytes = Unpooled.buffer(slice.getSizeBytes());
    slice.writeTo(bytes);
    writeBytes(bytes, position, slice.getEndOffset());
  }

  private void skipRange(long offset, long nextOffset, long position) {
    if (nextOffset <= offset) {
      failCopy(new IOException("a read has failed at offset=" + offset));
      return;
    }
    LOG.warn(
        "The records of {} at offsets {} to {}, which the leader may lack, are damaged and cannot be saved",
        describePartition(pendingCopies.firstEntry().getKey().partitionId()),
        offset,
        nextOffset - 1);
    writeBytes(Unpooled.EMPTY_BUFFER, position, nextOffset);
  }

  private void completeCopy(String directoryPath, boolean hasBatches) {
    DivergedFile file = pendingCopies.pollFirstEntry().getKey();
    savedFiles.add(file);
    if (hasBatches && isBackup(file)) {
      LOG.info(
          "The log of {} must be copied from the leader again. Until then, its records are kept in {}/{}",
          describePartition(file.partitionId()),
          directoryPath,
          file.formatName());
    } else if (hasBatches) {
      reportCopy(file, directoryPath);
    }
    startNextCopy();
  }

  private void reportCopy(DivergedFile file, String directoryPath) {
    runtime.countEvent("replication.diverged_records_saved");
    LOG.warn(
        "Saved the records of {} at offsets {} to {}, which may have been acknowledged: the leader was elected without this replica, or the partition is not assigned to this broker. They are kept in {}/{}, and `quorumlog dump diverged` prints them",
        describePartition(file.partitionId()),
        file.startOffset(),
        file.endOffset() - 1,
        directoryPath,
        file.formatName());
  }

  private void failCopy(IOException cause) {
    DivergedFile file = pendingCopies.pollFirstEntry().getKey();
    if (failedFiles.add(file)) {
      LOG.error(
          "The log of {} stays unchanged and out of the ISR until its records at offsets {} to {} are saved: {}",
          describePartition(file.partitionId()),
          file.startOffset(),
          file.endOffset() - 1,
          cause.getMessage());
    }
    startNextCopy();
  }

  private String describePartition(PartitionId partitionId) {
    TopicImage topic = metadata.getImage().getTopic(partitionId.topicId());
    return topic == null
        ? partitionId.toString()
        : topic.getName() + "-" + partitionId.partitionIndex();
  }
}
