package io.quorumlog.convert;

import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.metadata.MetadataSnapshots;
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.raft.log.EpochHistory;
import io.quorumlog.raft.log.LogPosition;
import io.quorumlog.raft.log.Snapshot;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.VersionedFile;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Versions 2 and 3 of {@code metadata/snapshot-OFFSET}, and then the image in version 4. */
final class SnapshotConversions {
  static final List<FileConversion> ALL =
      List.of(
          FileConversion.fromVersion(
              2, SnapshotV2.class, SnapshotV3.class, SnapshotV2::convertSnapshot),
          FileConversion.fromVersion(
              3, SnapshotV3.class, Snapshot.class, SnapshotV3::convertSnapshot),
          SnapshotConversions::convertImage);

  private SnapshotConversions() {}

  /** The layout before the log held the voters. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared; the array is the stored form.
  private record SnapshotV2(LogPosition position, EpochHistory history, byte[] bytes) {
    SnapshotV3 convertSnapshot() {
      return new SnapshotV3(position, history, null, bytes);
    }
  }

  /** The layout before the log held the witnesses. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared; the array is the stored form.
  private record SnapshotV3(
      LogPosition position, EpochHistory history, @Nullable VoterSetV1 voters, byte[] bytes) {
    Snapshot convertSnapshot() {
      return new Snapshot(
          position,
          history,
          voters == null
              ? null
              : new VoterSet(voters.version, voters.changeId, voters.members, List.of()),
          bytes);
    }
  }

  private record VoterSetV1(int version, @Nullable UUID changeId, List<VoterSet.Member> members) {}

  private static boolean convertImage(Disk disk, String name) throws IOException {
    var file = new VersionedFile<>(name, 4, WireCodec.forType(Snapshot.class));
    Snapshot snapshot = FileConversion.readVersion(disk, file);
    if (snapshot == null || !MetadataSnapshots.needsConversion(snapshot.bytes())) {
      return false;
    }
    file.write(
        disk,
        new Snapshot(
            snapshot.position(),
            snapshot.history(),
            snapshot.voters(),
            ImageConversion.convertImage(snapshot.bytes())));
    return true;
  }
}
