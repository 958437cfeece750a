package io.quorumlog.coordinator.consumer;

import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.state.PartitionSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;

/**
 * Keeps the previous targets, gives free partitions to the least loaded subscriber, and then moves
 * partitions from the most loaded members while a move narrows a difference.
 */
final class UniformAssignor implements Assignor {
  private static final Comparator<Share> LOAD_ORDER =
      Comparator.<Share>comparingInt(share -> share.partitionCount)
          .thenComparingInt(share -> share.subscriberIndex);

  @Override
  public String getName() {
    return "uniform";
  }

  @Override
  public List<PartitionSet> assignPartitions(
      List<Subscriber> subscribers, SortedMap<UUID, Integer> partitionCounts) {
    List<Share> shares = new ArrayList<>();
    Map<UUID, BitSet> keptIndexes = new HashMap<>();
    partitionCounts.keySet().forEach(topicId -> keptIndexes.put(topicId, new BitSet()));
    for (Subscriber subscriber : subscribers) {
      Share share = new Share(shares.size(), subscriber.topicIds());
      subscriber.previousTarget().stream()
          .filter(partition -> share.topicIds.contains(partition.topicId()))
          .forEach(
              partition -> {
                // Targets overlap if a static member was replaced during the last computation.
                BitSet kept = Objects.requireNonNull(keptIndexes.get(partition.topicId()));
                if (!kept.get(partition.partitionIndex())) {
                  kept.set(partition.partitionIndex());
                  share.addPartition(partition);
                }
              });
      shares.add(share);
    }
    TreeSet<Share> sharesByLoad = new TreeSet<>(LOAD_ORDER);
    sharesByLoad.addAll(shares);
    partitionCounts.forEach(
        (topicId, partitionCount) -> {
          for (int partitionIndex = 0; partitionIndex < partitionCount; partitionIndex++) {
            PartitionId partition = new PartitionId(topicId, partitionIndex);
            if (!Objects.requireNonNull(keptIndexes.get(topicId)).get(partitionIndex)) {
              Share receiver =
                  sharesByLoad.stream()
                      .filter(share -> share.topicIds.contains(topicId))
                      .findFirst()
                      .orElseThrow();
              sharesByLoad.remove(receiver);
              receiver.addPartition(partition);
              sharesByLoad.add(receiver);
            }
          }
        });
    boolean moved = true;
    while (moved) {
      moved = balanceShares(shares);
    }
    return shares.stream()
        .map(
            share ->
                PartitionSet.collectPartitions(
                    share.partitionsByTopic.values().stream().flatMap(List::stream)))
        .toList();
  }

  /**
   * Returns whether any partition moved. Each move lowers the sum of the squared loads, so
   * repeating this ends.
   */
  private static boolean balanceShares(List<Share> shares) {
    TreeSet<Share> candidates = new TreeSet<>(LOAD_ORDER);
    candidates.addAll(shares);
    boolean moved = false;
    while (!candidates.isEmpty()) {
      Share source = candidates.removeLast();
      if (movePartition(source, candidates)) {
        candidates.add(source);
        moved = true;
      }
    }
    return moved;
  }

  /** Moves one partition to the first of {@code receivers}, in load order, that can take it. */
  private static boolean movePartition(Share source, Set<Share> receivers) {
    Optional<Share> receiver =
        receivers.stream()
            .takeWhile(share -> share.partitionCount + 1 < source.partitionCount)
            .filter(share -> source.findTopicFor(share).isPresent())
            .findFirst();
    receiver.ifPresent(
        share -> {
          receivers.remove(share);
          share.addPartition(source.removePartition(source.findTopicFor(share).orElseThrow()));
          receivers.add(share);
        });
    return receiver.isPresent();
  }

  /** One subscriber's target while it is being computed. */
  private static final class Share {
    final int subscriberIndex;
    final Set<UUID> topicIds;
    final Map<UUID, List<PartitionId>> partitionsByTopic = new TreeMap<>();
    int partitionCount;

    Share(int subscriberIndex, Set<UUID> topicIds) {
      this.subscriberIndex = subscriberIndex;
      this.topicIds = topicIds;
    }

    void addPartition(PartitionId partition) {
      partitionsByTopic.computeIfAbsent(partition.topicId(), _ -> new ArrayList<>()).add(partition);
      partitionCount++;
    }

    PartitionId removePartition(UUID topicId) {
      List<PartitionId> partitions = Objects.requireNonNull(partitionsByTopic.get(topicId));
      if (partitions.size() == 1) {
        partitionsByTopic.remove(topicId);
      }
      partitionCount--;
      return partitions.removeLast();
    }

    /** Finds a topic of which this share holds a partition that {@code receiver} could take. */
    Optional<UUID> findTopicFor(Share receiver) {
      return partitionsByTopic.keySet().stream().filter(receiver.topicIds::contains).findFirst();
    }
  }
}
