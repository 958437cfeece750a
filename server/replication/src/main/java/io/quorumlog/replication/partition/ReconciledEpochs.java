package io.quorumlog.replication.partition;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.VersionedFile;
import io.quorumlog.runtime.Worker;
import io.quorumlog.storage.ReadableLog;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For each log from before an unclean election, the epoch of the leader that it has become a prefix
 * of. An unfinished copy has no other trace of that leader, so the epochs are kept in a file.
 *
 * <p>A lost entry only keeps an obsolete log on disk, so no error of that file stops the broker.
 */
final class ReconciledEpochs {
  private static final Logger LOG = LoggerFactory.getLogger(ReconciledEpochs.class);

  private record Entry(PartitionId partitionId, int leaderEpoch) {}

  private record Contents(List<Entry> entries) {}

  private static final VersionedFile<Contents> FILE =
      new VersionedFile<>("reconciled-epochs", 1, WireCodec.forType(Contents.class));

  private final Disk disk;
  private final Worker worker;
  private final Map<PartitionId, Entry> entries = new LinkedHashMap<>();
  private boolean isWriting;
  private boolean isWriteRequested;

  /** Reads the file. Blocks. */
  ReconciledEpochs(Disk disk, Worker worker) {
    this.disk = disk;
    this.worker = worker;
    try {
      Contents contents = FILE.read(disk);
      if (contents != null) {
        contents.entries().forEach(entry -> entries.put(entry.partitionId(), entry));
      }
    } catch (IOException | MalformedMessageException e) {
      LOG.warn("Ignoring the unreadable file {}: {}", FILE.name(), e.getMessage());
    }
  }

  int getEpoch(PartitionId partitionId) {
    Entry entry = entries.get(partitionId);
    return entry == null ? ReadableLog.NO_EPOCH : entry.leaderEpoch();
  }

  /** The records that the leader of {@code leaderEpoch} lacks must have been saved. */
  void setEpoch(PartitionId partitionId, int leaderEpoch) {
    entries.put(partitionId, new Entry(partitionId, leaderEpoch));
    requestWrite();
  }

  /** An entry that stays in the file is harmless, because any later copy has no earlier leader. */
  void removeEpoch(PartitionId partitionId) {
    entries.remove(partitionId);
  }

  private void requestWrite() {
    isWriteRequested = isWriting;
    if (isWriting) {
      return;
    }
    isWriting = true;
    var contents = new Contents(List.copyOf(entries.values()));
    worker.submit(
        () -> {
          FILE.write(disk, contents);
          return true;
        },
        _ -> completeWrite(),
        cause -> {
          LOG.warn("Cannot write {}/{}: {}", disk.getPath(), FILE.name(), cause.toString());
          completeWrite();
        });
  }

  private void completeWrite() {
    isWriting = false;
    if (isWriteRequested) {
      requestWrite();
    }
  }
}
