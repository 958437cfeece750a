package io.quorumlog.raft.log;

import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The files of a metadata log as they are, for offline tools.
 *
 * @param snapshot the one that {@code entries} follow, or null if it is unreadable
 * @param entries the valid prefix of the log file
 * @param commitOffset a lower bound of the offset below which entries are committed
 * @param damage describes the loss of synced data, if there is any
 */
public record StoredMetadataLog(
    @Nullable QuorumState state,
    @Nullable Snapshot snapshot,
    EntryBuffer entries,
    long commitOffset,
    @Nullable String damage) {

  /** Returns the voters as of {@code endOffset}, or null if no readable file names them. */
  public @Nullable VoterSet findVoters(long endOffset) {
    VoterSet voters = entries.findVoters(endOffset);
    return voters == null && snapshot != null ? snapshot.voters() : voters;
  }

  /** Returns the highest epoch that the node has voted in or holds an entry of. */
  public int getLastEpoch() {
    return Math.max(state == null ? 0 : state.epoch(), entries.getEndPosition().epoch());
  }

  /** Wraps {@code stateBytes}, the state at {@code endOffset}, unless the log is unreadable. */
  public Snapshot createSnapshot(long endOffset, byte[] stateBytes) {
    if (snapshot == null) {
      return Snapshot.EMPTY;
    }
    EpochHistory history = snapshot.history();
    for (long offset = snapshot.getEndOffset() + 1; offset <= endOffset; offset++) {
      history = history.extendTo(entries.getPosition(offset));
    }
    for (LogEntry entry : entries.readEntries(snapshot.getEndOffset(), endOffset)) {
      history = history.addEpochId(entry);
    }
    return new Snapshot(entries.getPosition(endOffset), history, findVoters(endOffset), stateBytes);
  }

  /** Reads the log in {@code dataDirectory}, and writes nothing. Blocks. */
  public static StoredMetadataLog readLog(Disk dataDirectory) throws IOException {
    Disk disk = dataDirectory.openDirectory(RecoveredLog.DIRECTORY_NAME);
    SyncMarker marker = SyncMarker.UNKNOWN;
    if (disk.containsFile(SyncMarker.FILE_NAME)) {
      try (DiskFile file = disk.openFile(SyncMarker.FILE_NAME)) {
        marker = SyncMarker.readFrom(disk, file);
      }
    }
    QuorumState state = RecoveredLog.readState(disk);
    LogFile.Contents contents = LogFile.readContents(disk);
    if (contents == null) {
      String damage = LogFile.NAME + " is missing or has an invalid header";
      return new StoredMetadataLog(state, null, new EntryBuffer(LogPosition.EMPTY), 0, damage);
    }
    EntryBuffer entries = contents.entries();
    Snapshot snapshot = new SnapshotFiles(disk).readSnapshot(entries.getStartOffset());
    // Damage can uncover entries that a lost truncation had replaced.
    long commitOffset = marker.isCoveredBy(contents) ? marker.commitOffset() : 0;
    return new StoredMetadataLog(
        state,
        snapshot,
        entries,
        Math.clamp(commitOffset, entries.getStartOffset(), entries.getEndOffset()),
        RecoveredLog.describeDamage(state, contents, snapshot, marker));
  }
}
