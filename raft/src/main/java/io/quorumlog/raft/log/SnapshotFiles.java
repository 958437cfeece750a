package io.quorumlog.raft.log;

import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.VersionedFile;
import java.io.IOException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The snapshots in a directory, one file each. Methods block and may run on any worker. */
record SnapshotFiles(Disk disk) {
  private static final String PREFIX = "snapshot-";
  private static final WireCodec<Snapshot> CODEC = WireCodec.forType(Snapshot.class);

  void writeSnapshot(Snapshot snapshot) throws IOException {
    createFile(snapshot.getEndOffset()).write(disk, snapshot);
  }

  /** Returns null if the file is missing or damaged. */
  @Nullable Snapshot readSnapshot(long endOffset) throws IOException {
    try {
      return endOffset == 0 ? Snapshot.EMPTY : createFile(endOffset).read(disk);
    } catch (MalformedMessageException e) {
      return null;
    }
  }

  /** Deletes older snapshots, unfinished ones included. A newer one may be in the making. */
  void deleteSnapshotsBefore(long endOffset) throws IOException {
    String retainedName = createFile(endOffset).name();
    for (String name : disk.listFiles()) {
      if (name.startsWith(PREFIX) && name.compareTo(retainedName) < 0) {
        disk.deleteFile(name);
      }
    }
  }

  private static VersionedFile<Snapshot> createFile(long endOffset) {
    return new VersionedFile<>(String.format(Locale.ROOT, "%s%020d", PREFIX, endOffset), 1, CODEC);
  }
}
