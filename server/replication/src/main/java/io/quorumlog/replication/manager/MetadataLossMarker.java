package io.quorumlog.replication.manager;

import io.quorumlog.common.StartupException;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.VersionedFile;
import io.quorumlog.storage.LogStore;
import io.quorumlog.storage.PartitionLog;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Records that a broker has started with a used WAL but without metadata. The controllers may have
 * lost the moves that brought those logs here, so the lack of an assignment does not make one
 * obsolete. They may also have lost a move that deleted a log here.
 *
 * @param lastLeaderEpoch the highest epoch of any log at that start, or -1 if there was none. The
 *     broker's registration makes all later epochs higher.
 */
public record MetadataLossMarker(int lastLeaderEpoch) {
  private static final VersionedFile<MetadataLossMarker> FILE =
      new VersionedFile<>("metadata-loss", 1, WireCodec.forType(MetadataLossMarker.class));

  /** Marks the logs of {@code store}. Must precede the new metadata log. Blocks. */
  public static void markLogs(Disk disk, LogStore store) {
    int lastLeaderEpoch = findLastLeaderEpoch(store);
    try {
      if (lastLeaderEpoch >= 0 || store.getSyncedPosition() > 0) {
        FILE.write(disk, new MetadataLossMarker(lastLeaderEpoch));
      }
    } catch (IOException e) {
      throw new StartupException(
          "cannot write %s/%s: %s".formatted(disk.getPath(), FILE.name(), e.getMessage()), e);
    }
  }

  /**
   * Returns null without a file, and a marker that covers every log if it is unreadable. Blocks.
   */
  static @Nullable MetadataLossMarker readFrom(Disk disk) {
    try {
      return FILE.read(disk);
    } catch (IOException | MalformedMessageException e) {
      return new MetadataLossMarker(Integer.MAX_VALUE);
    }
  }

  /** Returns the highest leader epoch that any log holds, or -1. */
  static int findLastLeaderEpoch(LogStore store) {
    return store.listPartitions().stream()
        .map(store::openLog)
        .mapToInt(MetadataLossMarker::getLatestEpoch)
        .max()
        .orElse(-1);
  }

  private static int getLatestEpoch(PartitionLog log) {
    return Math.max(log.getLastEpoch(), log.getCaughtUpEpoch());
  }
}
