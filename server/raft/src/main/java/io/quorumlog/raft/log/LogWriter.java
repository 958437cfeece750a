package io.quorumlog.raft.log;

import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The open files of a log. Confined to the sync worker. */
final class LogWriter {
  /** A state, and its position in the order of this process's state changes. */
  record StateChange(long sequenceNumber, QuorumState state) {}

  /**
   * The changes of one group commit.
   *
   * @param state the new state, if it changed
   * @param receivedSnapshot a snapshot that is not on disk yet
   * @param newStart if set, the log file is replaced by one that starts there
   * @param firstOffset the offset of the first of {@code entries}
   */
  record Batch(
      @Nullable StateChange state,
      @Nullable Snapshot receivedSnapshot,
      @Nullable LogPosition newStart,
      long firstOffset,
      List<LogEntry> entries,
      long commitOffset,
      boolean syncsMarker) {}

  private final Disk disk;
  private final SnapshotFiles snapshotFiles;
  private final DiskFile markerFile;
  private LogFile logFile;
  private long writtenSequenceNumber;

  LogWriter(Disk disk, LogFile logFile, DiskFile markerFile) {
    this.disk = disk;
    this.snapshotFiles = new SnapshotFiles(disk);
    this.logFile = logFile;
    this.markerFile = markerFile;
  }

  /**
   * Ignores a {@code change} that a later one has overtaken while it waited for disk space.
   *
   * @param allowsOverwrite whether the file is overwritten in place if the disk is full
   */
  void writeState(StateChange change, boolean allowsOverwrite) throws IOException {
    if (change.sequenceNumber() <= writtenSequenceNumber) {
      return;
    }
    QuorumStateFile.writeState(disk, change.state(), allowsOverwrite);
    writtenSequenceNumber = change.sequenceNumber();
  }

  /** Makes each step durable before the step that depends on it, so a crash may fall anywhere. */
  void writeBatch(Batch batch) throws IOException {
    if (batch.state() != null) {
      writeState(batch.state(), /* allowsOverwrite= */ false);
    }
    if (batch.receivedSnapshot() != null) {
      snapshotFiles.writeSnapshot(batch.receivedSnapshot());
    }
    if (batch.newStart() != null) {
      logFile.close();
      logFile = LogFile.createFile(disk, batch.newStart(), batch.entries());
      snapshotFiles.deleteSnapshotsBefore(batch.newStart().endOffset());
    } else if (!batch.entries().isEmpty()) {
      logFile.appendEntries(batch.firstOffset(), batch.entries());
    }
    logFile.createMarker(batch.commitOffset()).writeTo(markerFile);
    if (batch.syncsMarker()) {
      markerFile.sync();
    }
  }
}
