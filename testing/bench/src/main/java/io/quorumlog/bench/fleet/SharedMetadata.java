package io.quorumlog.bench.fleet;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.raft.log.LogEntry;
import io.quorumlog.raft.log.LogPosition;
import io.quorumlog.raft.log.Snapshot;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The recent images of all simulated brokers. The first broker that receives an entry applies it.
 * Thread-safe.
 */
public final class SharedMetadata {
  private static final int MAX_VERSION_COUNT = 512;

  /**
   * The result of one entry or snapshot.
   *
   * @param applyNanos the {@link System#nanoTime} at which the first broker received it
   * @param leaderIds the old and new leaders of the partitions that it changed
   * @param receiverIds the replicas of the partitions that it created
   */
  public record Version(
      ClusterImage image,
      int epoch,
      long applyNanos,
      List<Integer> changedBrokerIds,
      Set<Integer> leaderIds,
      Set<Integer> receiverIds) {}

  private final ConcurrentSkipListMap<Long, Version> versionsByEndOffset =
      new ConcurrentSkipListMap<>(
          Map.of(
              0L,
              new Version(
                  ClusterImages.createEmpty(),
                  0,
                  System.nanoTime(),
                  List.of(),
                  Set.of(),
                  Set.of())));

  public ClusterImage getLatestImage() {
    return versionsByEndOffset.lastEntry().getValue().image();
  }

  LogPosition getLatestPosition() {
    Version latest = versionsByEndOffset.lastEntry().getValue();
    return new LogPosition(latest.epoch, latest.image.getEndOffset());
  }

  /** Returns the retained versions above {@code startOffset} and up to {@code endOffset}. */
  public List<Version> listVersions(long startOffset, long endOffset) {
    return List.copyOf(versionsByEndOffset.subMap(startOffset, false, endOffset, true).values());
  }

  /** Returns whether {@link #listVersions} omits nothing above {@code startOffset}. */
  boolean retainsVersionsAbove(long startOffset) {
    return versionsByEndOffset.firstKey() <= startOffset;
  }

  void applyEntries(long startOffset, List<LogEntry> entries) {
    for (int index = 0; index < entries.size(); index++) {
      if (startOffset + index == getLatestImage().getEndOffset()) {
        applyEntry(startOffset + index, entries.get(index));
      }
    }
  }

  synchronized void applySnapshot(Snapshot snapshot) {
    ClusterImage image = getLatestImage();
    if (snapshot.getEndOffset() > image.getEndOffset()) {
      addVersion(
          snapshot.position().epoch(),
          System.nanoTime(),
          ClusterImages.compareImages(image, ClusterImages.decodeSnapshot(snapshot)));
    }
  }

  private synchronized void applyEntry(long offset, LogEntry entry) {
    ClusterImage image = getLatestImage();
    if (offset == image.getEndOffset()) {
      addVersion(entry.epoch(), System.nanoTime(), image.applyBatch(offset + 1, entry.payload()));
    }
  }

  private void addVersion(int epoch, long applyNanos, MetadataDelta delta) {
    Set<Integer> leaderIds = new HashSet<>();
    Set<Integer> receiverIds = new HashSet<>();
    delta.visitChangedGroups(
        (previous, group) -> {
          leaderIds.add(group.state().leaderId());
          if (previous == null) {
            Arrays.stream(group.state().replicas()).forEach(receiverIds::add);
          } else {
            leaderIds.add(previous.leaderId());
          }
        });
    versionsByEndOffset.put(
        delta.image().getEndOffset(),
        new Version(
            delta.image(), epoch, applyNanos, delta.changedBrokerIds(), leaderIds, receiverIds));
    if (versionsByEndOffset.size() > MAX_VERSION_COUNT) {
      versionsByEndOffset.pollFirstEntry();
    }
  }
}
