package io.quorumlog.raft.log;

import io.quorumlog.common.StartupException;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.runtime.NodeRuntime;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node finds on its disk at start-up: one snapshot and the entries after it, whatever the
 * length of the history.
 */
record RecoveredLog(
    Disk disk,
    QuorumState state,
    Snapshot snapshot,
    EntryBuffer entries,
    long commitOffset,
    LogWriter writer) {
  static final String DIRECTORY_NAME = "metadata";

  private static final Logger LOG = LoggerFactory.getLogger(RecoveredLog.class);

  /**
   * Reads the log and removes a torn tail. After damage to synced data it keeps the valid prefix
   * and records the loss first, so that a further restart cannot hide it.
   *
   * @param hasOtherCopies whether peers can repair damage
   * @throws StartupException if the only copy is damaged, in which case it is left as it is
   */
  static RecoveredLog recoverLog(NodeRuntime runtime, Predicate<@Nullable VoterSet> hasOtherCopies)
      throws IOException {
    Disk disk = runtime.getDisk().openDirectory(DIRECTORY_NAME);
    DiskFile markerFile = disk.openFile(SyncMarker.FILE_NAME);
    // A killed process may have left renames that only the page cache holds.
    disk.syncDirectory();
    SyncMarker marker = SyncMarker.readFrom(disk, markerFile);
    QuorumState state = readState(disk);
    LogFile.Contents contents = LogFile.readContents(disk);
    Snapshot snapshot =
        contents == null
            ? null
            : new SnapshotFiles(disk).readSnapshot(contents.start().endOffset());

    String damage = describeDamage(state, contents, snapshot, marker);
    if (damage != null) {
      if (!hasOtherCopies.test(findLatestVoters(contents, snapshot))) {
        throw new StartupException(
            "the only copy of the metadata log in %s is damaged: %s"
                .formatted(disk.getPath(), damage));
      }
      LOG.warn(
          "The metadata log in {} is damaged and will be repaired from the controllers: {}",
          disk.getPath(),
          damage);
      runtime.countEvent("raft.log_damaged");
    }
    if (state == null) {
      state =
          new QuorumState(
              null,
              contents == null ? 0 : contents.entries().getEndPosition().epoch(),
              LogPosition.EMPTY,
              true,
              false);
    } else if (damage != null) {
      state = state.withLostData(true);
      QuorumState.FILE.write(disk, state);
    } else if (state.isWitness()) {
      QuorumStateFile.rewriteState(disk, state);
    }

    if (marker.equals(SyncMarker.UNKNOWN) && markerFile.getSizeBytes() > 0) {
      // The kernel reads a page before it changes a part of it, which a bad sector would fail.
      markerFile.truncate(0);
    }
    LogFile logFile;
    EntryBuffer entries;
    if (contents == null || snapshot == null) {
      snapshot = Snapshot.EMPTY;
      entries = new EntryBuffer(LogPosition.EMPTY);
      logFile = LogFile.createFile(disk, LogPosition.EMPTY, List.of());
    } else {
      entries = contents.entries();
      logFile = LogFile.openFile(disk, contents, marker);
    }
    // Damage can uncover entries that a lost truncation had replaced, which were never committed.
    long commitOffset =
        Math.clamp(
            damage == null ? marker.commitOffset() : 0,
            snapshot.getEndOffset(),
            entries.getEndOffset());
    if (damage != null) {
      logFile.createMarker(commitOffset).writeTo(markerFile);
      markerFile.sync();
    }
    new SnapshotFiles(disk).deleteSnapshotsExcept(snapshot.getEndOffset());
    return new RecoveredLog(
        disk, state, snapshot, entries, commitOffset, new LogWriter(disk, logFile, markerFile));
  }

  private static @Nullable VoterSet findLatestVoters(
      LogFile.@Nullable Contents contents, @Nullable Snapshot snapshot) {
    VoterSet voters = contents == null ? null : contents.entries().findVoters(Long.MAX_VALUE);
    return voters == null && snapshot != null ? snapshot.voters() : voters;
  }

  static @Nullable QuorumState readState(Disk disk) throws IOException {
    try {
      return QuorumState.readFrom(disk);
    } catch (MalformedMessageException e) {
      return null;
    }
  }

  static @Nullable String describeDamage(
      @Nullable QuorumState state,
      LogFile.@Nullable Contents contents,
      @Nullable Snapshot snapshot,
      SyncMarker marker) {
    if (contents == null) {
      return state == null && marker.syncedSizeBytes() == 0
          ? null
          : LogFile.NAME + " is missing or has an invalid header";
    }
    if (snapshot == null) {
      return "the snapshot at endOffset=%d is missing or invalid"
          .formatted(contents.start().endOffset());
    }
    if (!marker.isCoveredBy(contents)) {
      return "%s has validSizeBytes=%d from startOffset=%d, below %s"
          .formatted(LogFile.NAME, contents.validSizeBytes(), contents.start().endOffset(), marker);
    }
    if (state == null && contents.entries().getEndOffset() > 0) {
      return QuorumState.FILE.name() + " is missing or invalid";
    }
    return null;
  }
}
