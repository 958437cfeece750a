package io.quorumlog.raft.log;

import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;

/** Replaces the metadata log of a stopped node. Methods block. */
public final class LogReplacement {
  private LogReplacement() {}

  /**
   * Copies the old files to {@code metadata-before-OFFSET}, and leaves a log that consists of
   * {@code snapshot}. The rename of the log file is the atomic step.
   */
  public static void replaceLog(Disk dataDirectory, UUID clusterId, Snapshot snapshot)
      throws IOException {
    Disk disk = dataDirectory.openDirectory(RecoveredLog.DIRECTORY_NAME);
    for (String name : disk.listFiles()) {
      copyFileOnce(
          disk, dataDirectory.openDirectory("metadata-before-" + snapshot.getEndOffset()), name);
    }
    if (disk.containsFile(SyncMarker.FILE_NAME)) {
      disk.deleteFile(SyncMarker.FILE_NAME);
    }
    new SnapshotFiles(disk).writeSnapshot(snapshot);
    QuorumStateFile.writeState(
        disk,
        new QuorumState(
            clusterId,
            snapshot.position().epoch(),
            LogPosition.EMPTY,
            /* hasLostData= */ false,
            /* isWitness= */ false),
        /* allowsOverwrite= */ false);
    LogFile.createFile(disk, snapshot.position(), List.of()).close();
  }

  /**
   * An existing copy is from an interrupted replacement, which may have changed the source since.
   */
  private static void copyFileOnce(Disk source, Disk target, String name) throws IOException {
    if (target.containsFile(name)) {
      return;
    }
    String temporaryName = "incomplete-copy";
    try (DiskFile input = source.openFile(name);
        DiskFile output = target.openFile(temporaryName)) {
      ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(input.getSizeBytes()));
      input.readWithRetries(0, contents);
      output.truncate(0);
      output.write(0, contents.clear());
      output.sync();
    }
    target.renameFile(temporaryName, name);
    target.syncDirectory();
  }
}
