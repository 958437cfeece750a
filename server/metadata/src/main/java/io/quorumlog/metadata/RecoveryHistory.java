package io.quorumlog.metadata;

import io.quorumlog.common.PartitionId;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a partition remembers for the disks that may still return. The image stores it only for the
 * few partitions where it is not empty.
 *
 * @param replacedDisks the image drops them when the partition gets a leader
 */
public record RecoveryHistory(
    PartitionId partitionId,
    @Nullable UncleanElection lastUncleanElection,
    List<ReplacedDisk> replacedDisks) {
  /**
   * An unclean election that started {@code leaderEpoch}, with a log whose last batch had {@code
   * lastEpoch} and ended at {@code endOffset}.
   *
   * @param previousUncleanEpoch the {@link RecoveryState#uncleanLeaderEpoch} before it
   */
  public record UncleanElection(
      int leaderEpoch, int previousUncleanEpoch, int lastEpoch, long endOffset) {}

  /**
   * The disk of an ELR member whose broker has started on another one, with the last process that
   * was registered on it and its recorded WAL position.
   */
  public record ReplacedDisk(int brokerId, UUID directoryId, UUID incarnationId, long walPosition) {
    public static ReplacedDisk fromRegistration(BrokerRegistration broker) {
      return new ReplacedDisk(
          broker.brokerId(), broker.directoryId(), broker.incarnationId(), broker.walPosition());
    }
  }

  public RecoveryHistory withReplacedDisks(List<ReplacedDisk> disks) {
    return new RecoveryHistory(partitionId, lastUncleanElection, disks);
  }

  /** Returns whether an earlier disk of that broker may hold records that its current one lacks. */
  public boolean hasReplacedDisk(int brokerId) {
    return replacedDisks.stream().anyMatch(disk -> disk.brokerId() == brokerId);
  }

  static RecoveryHistory createEmpty(PartitionId partitionId) {
    return new RecoveryHistory(partitionId, null, List.of());
  }

  boolean isEmpty() {
    return lastUncleanElection == null && replacedDisks.isEmpty();
  }
}
