package io.quorumlog.raft.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.common.wire.Varints;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFullException;
import io.quorumlog.runtime.VersionedFile;
import java.io.IOException;
import java.util.Locale;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The snapshots in a directory, one file each. Methods block and may run on any worker. */
record SnapshotFiles(Disk disk) {
  private static final String PREFIX = "snapshot-";
  private static final WireCodec<Snapshot> CODEC = WireCodec.forType(Snapshot.class);

  void writeSnapshot(Snapshot snapshot) throws IOException {
    VersionedFile<Snapshot> file = createFile(snapshot.getEndOffset());
    // The state is the last component. It can take a fifth of the heap, so it is not copied.
    ByteBuf prefix = Unpooled.buffer();
    int level =
        snapshot.history().idsByEpoch().isEmpty()
            ? StoredLevels.IMPLICIT_LEVEL
            : FeatureLevels.RAFT_EPOCH_IDS;
    CODEC.encode(
        new Snapshot(snapshot.position(), snapshot.history(), snapshot.voters(), new byte[0]),
        level,
        prefix);
    Varints.writeLong(prefix.writerIndex(prefix.writerIndex() - 1), snapshot.bytes().length);
    try {
      file.writeEncodedValue(disk, level, prefix, snapshot.bytes());
    } catch (DiskFullException e) {
      // A later snapshot has another name, so nothing would reuse this space.
      if (disk.containsFile(file.getTemporaryName())) {
        disk.deleteFile(file.getTemporaryName());
      }
      throw e;
    }
  }

  /** Returns null if the file is missing or damaged. */
  @Nullable Snapshot readSnapshot(long endOffset) throws IOException {
    try {
      return endOffset == 0 ? Snapshot.EMPTY : createFile(endOffset).read(disk);
    } catch (MalformedMessageException e) {
      return null;
    }
  }

  /** Deletes the older finished snapshots. Another worker may be writing an unfinished one. */
  void deleteSnapshotsBefore(long endOffset) throws IOException {
    String retainedName = createFile(endOffset).name();
    deleteSnapshots(
        name -> name.length() == retainedName.length() && name.compareTo(retainedName) < 0);
  }

  /** Deletes every other snapshot, unfinished ones included. For start-up only. */
  void deleteSnapshotsExcept(long endOffset) throws IOException {
    String retainedName = createFile(endOffset).name();
    deleteSnapshots(name -> !name.equals(retainedName));
  }

  private void deleteSnapshots(Predicate<String> isObsolete) throws IOException {
    for (String name : disk.listFiles()) {
      if (name.startsWith(PREFIX) && isObsolete.test(name)) {
        disk.deleteFile(name);
      }
    }
  }

  private static VersionedFile<Snapshot> createFile(long endOffset) {
    return new VersionedFile<>(String.format(Locale.ROOT, "%s%020d", PREFIX, endOffset), 4, CODEC);
  }
}
