package io.quorumlog.controller.placement;

import io.quorumlog.metadata.BrokerConfigs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Evens out the numbers of replicas and leaders, whatever their traffic. Between cells it moves all
 * partitions that a broker leads of a topic, so topics stay narrow and copysets inside their cells.
 * Within a cell it replaces members of copysets.
 *
 * <p>Cells that share partitions, as in a cluster that is older than its cells, form one region and
 * are treated as one cell, because separating them would copy most of their data.
 */
final class CountRebalancer {
  private static final int MAX_PASS_COUNT = 8;
  private static final int MAX_INACTIVE_PASS_COUNT = 3;

  /**
   * The quantiles of the partition sizes that are tried as a limit for brokers with little space.
   */
  private static final List<Double> SIZE_QUANTILES = List.of(0.9, 0.7, 0.5, 0.3, 0.1);

  private static final List<Double> RETRY_TOLERANCE_FACTORS = List.of(0.5, 0.2, 0.0);
  private static final List<Double> INACTIVE_TOLERANCE_FACTORS = List.of(1.0, 0.5, 0.0);

  private final ClusterModel model;
  private final double tolerance;

  /** The active brokers of cells that share partitions. */
  private static final class Region {
    final List<BrokerModel> brokers = new ArrayList<>();

    /** The partitions that may move to another region, by topic name. */
    final List<LedPartitions> movable = new ArrayList<>();

    /** Its number of active brokers, plus as many as would hold its inactive brokers' replicas. */
    double weight;

    double share;
    int partitionCount;

    double getExcess() {
      return partitionCount - share;
    }
  }

  /** The replicas and leaders per broker. */
  private record MeanCounts(double replicaCount, double leaderCount) {
    static MeanCounts computeMeans(List<BrokerModel> brokers) {
      return new MeanCounts(
          brokers.stream().mapToInt(broker -> broker.replicaCount).average().orElse(0),
          brokers.stream().mapToInt(broker -> broker.leaderCount).average().orElse(0));
    }

    String describeDifference(String subject, MeanCounts share) {
      return "%s has %.0f replicas and %.0f leaders, for a share of %.0f and %.0f"
          .formatted(subject, replicaCount, leaderCount, share.replicaCount, share.leaderCount);
    }
  }

  CountRebalancer(ClusterModel model, double tolerance) {
    this.model = model;
    this.tolerance = tolerance;
  }

  /** Only the separation of replicas may take a layout out of the tolerance. */
  void rebalanceBrokers() {
    separateReplicas();
    List<int[]> separatedAssignments = model.listAssignments();
    boolean wasBalanced = describeImbalances().isEmpty();
    boolean hasInactiveReplicas =
        listInactiveBrokers().stream()
            .anyMatch(broker -> model.getBroker(broker.brokerId()).replicaCount > 0);
    balanceWithSizeLimits();
    if (describeImbalances().isEmpty()) {
      return;
    }
    if (wasBalanced) {
      model.setAssignments(separatedAssignments);
      return;
    }
    List<int[]> firstAssignments = model.listAssignments();
    if (retryWithLowerTolerances(separatedAssignments)) {
      return;
    }
    // A repeated rebalance would start from firstAssignments, and must find no better layout.
    if (hasInactiveReplicas
        && (retryWithInactiveLeaders(separatedAssignments)
            || retryWithLowerTolerances(firstAssignments)
            || retryWithInactiveLeaders(firstAssignments))) {
      return;
    }
    model.setAssignments(firstAssignments);
  }

  /**
   * Cells and replica counts are corrected only up to the tolerance, which can leave none for the
   * leaders. Stricter plans copy more, so the first is kept that ends within the tolerance.
   *
   * @return whether one does
   */
  private boolean retryWithLowerTolerances(List<int[]> initialAssignments) {
    for (double factor : RETRY_TOLERANCE_FACTORS) {
      model.setAssignments(initialAssignments);
      new CountRebalancer(model, factor * tolerance).balanceWithSizeLimits();
      if (stabilizeBalancedLayout()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Like {@link #retryWithLowerTolerances}, but also changes which partitions inactive brokers
   * lead.
   */
  private boolean retryWithInactiveLeaders(List<int[]> initialAssignments) {
    for (double factor : INACTIVE_TOLERANCE_FACTORS) {
      model.setAssignments(initialAssignments);
      var rebalancer = new CountRebalancer(model, factor * tolerance);
      // A move between cells can change the replicas of an inactive broker again.
      for (int pass = 0; pass < MAX_INACTIVE_PASS_COUNT; pass++) {
        rebalancer.balanceWithSizeLimits();
        InactiveLeaders.reorderReplicas(model, initialAssignments);
        rebalancer.balanceWithinRegions(findRegions());
        if (stabilizeBalancedLayout()) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether the layout is within the tolerance, also after a repeated rebalance. */
  private boolean stabilizeBalancedLayout() {
    if (!describeImbalances().isEmpty()) {
      return false;
    }
    balanceUntilStable();
    return describeImbalances().isEmpty();
  }

  /**
   * A few large partitions can take the space that a broker needs for its share. If the layout then
   * stays outside the tolerance, it is planned again with ever smaller partitions for such brokers.
   */
  private void balanceWithSizeLimits() {
    List<int[]> initialAssignments = model.listAssignments();
    balanceUntilStable();
    long[] sizeBytes = Arrays.stream(model.listPartitionSizes()).sorted().toArray();
    List<BrokerModel> limitedBrokers =
        listBrokersShortOfSpace(Arrays.stream(sizeBytes).max().orElse(0));
    if (limitedBrokers.isEmpty()) {
      return;
    }
    for (long limitBytes :
        SIZE_QUANTILES.stream()
            .map(quantile -> sizeBytes[(int) (quantile * sizeBytes.length)])
            .distinct()
            .toList()) {
      if (describeImbalances().isEmpty()) {
        return;
      }
      List<int[]> bestAssignments = model.listAssignments();
      long minImbalance = computeImbalance();
      model.setAssignments(initialAssignments);
      limitedBrokers.forEach(broker -> broker.maxPartitionBytes = limitBytes);
      balanceUntilStable();
      limitedBrokers.forEach(broker -> broker.maxPartitionBytes = Long.MAX_VALUE);
      balanceUntilStable();
      if (computeImbalance() >= minImbalance && !describeImbalances().isEmpty()) {
        model.setAssignments(bestAssignments);
      }
    }
  }

  /** Returns the receivers that cannot be filled further with partitions of {@code sizeBytes}. */
  private List<BrokerModel> listBrokersShortOfSpace(long sizeBytes) {
    double meanCount = MeanCounts.computeMeans(model.activeBrokers).replicaCount;
    return model.activeBrokers.stream()
        .filter(
            broker ->
                broker.availableBytes >= 0
                    && broker.availableBytes
                        < sizeBytes * Math.max(1, meanCount - broker.replicaCount))
        .toList();
  }

  /**
   * Ends at a layout that a further call keeps. One pass may not suffice. Where racks, hosts and
   * replication factors allow no layout within the tolerance, passes undo each other, and the most
   * even of their results stays.
   */
  private void balanceUntilStable() {
    List<int[]> bestAssignments = model.listAssignments();
    long minImbalance = computeImbalance();
    for (boolean hasImproved = true; hasImproved; ) {
      hasImproved = false;
      for (int pass = 0; pass < MAX_PASS_COUNT; pass++) {
        List<int[]> previous = model.listAssignments();
        model.resetCopysets();
        balanceCounts();
        separateReplicas();
        if (Arrays.deepEquals(previous.toArray(), model.listAssignments().toArray())) {
          return;
        }
        if (computeImbalance() < minImbalance) {
          bestAssignments = model.listAssignments();
          minImbalance = computeImbalance();
          hasImproved = true;
        }
      }
      model.setAssignments(bestAssignments);
    }
  }

  /** Describes each replica or leader count of a region or broker that is outside the tolerance. */
  List<String> describeImbalances() {
    Map<Integer, Integer> regionsByCell = findRegions();
    Map<Integer, List<int[]>> assignmentsByRegion =
        model.listAssignments().stream()
            .collect(Collectors.groupingBy(replicas -> getRegion(regionsByCell, replicas[0])));
    MeanCounts clusterMean = MeanCounts.computeMeans(model.activeBrokers);
    List<String> imbalances = new ArrayList<>();
    model.activeBrokers.stream()
        .collect(
            Collectors.groupingBy(
                broker -> getRegion(regionsByCell, broker.getId()),
                TreeMap::new,
                Collectors.toList()))
        .forEach(
            (region, brokers) -> {
              MeanCounts mean = MeanCounts.computeMeans(brokers);
              if (!isWithinTolerance(mean.replicaCount, clusterMean.replicaCount)
                  || !isWithinTolerance(mean.leaderCount, clusterMean.leaderCount)) {
                imbalances.add(
                    mean.describeDifference("the average broker of cell " + region, clusterMean));
              }
              imbalances.addAll(
                  describeBrokerImbalances(
                      brokers, assignmentsByRegion.getOrDefault(region, List.of())));
            });
    return imbalances;
  }

  private List<String> describeBrokerImbalances(
      List<BrokerModel> brokers, List<int[]> assignments) {
    MeanCounts mean = MeanCounts.computeMeans(brokers);
    var quotas =
        new ReplicaQuotas(
            brokers.stream().map(broker -> broker.location).toList(),
            listInactiveBrokers(),
            PlacementLoad.countPartitions(assignments),
            tolerance);
    Map<Integer, Double> leaderShares =
        quotas.computeLeaderShares(brokers.stream().mapToInt(broker -> broker.leaderCount).sum());
    List<String> imbalances = new ArrayList<>();
    for (BrokerModel broker : brokers) {
      double leaderShare = Objects.requireNonNull(leaderShares.get(broker.getId()));
      // An equal count is no imbalance, even where the rack rule gives unequal shares.
      boolean hasReplicaShare =
          quotas.isWithinTolerance(broker.getId(), broker.replicaCount)
              || isWithinTolerance(broker.replicaCount, mean.replicaCount);
      boolean hasLeaderShare =
          isWithinTolerance(broker.leaderCount, leaderShare)
              || isWithinTolerance(broker.leaderCount, mean.leaderCount);
      if (!hasReplicaShare || !hasLeaderShare) {
        imbalances.add(
            new MeanCounts(broker.replicaCount, broker.leaderCount)
                .describeDifference(
                    "broker " + broker.getId(),
                    new MeanCounts(quotas.getShare(broker.getId()), leaderShare)));
      }
    }
    return imbalances;
  }

  private boolean isWithinTolerance(double count, double share) {
    return count >= ReplicaQuotas.computeMinCount(share, tolerance)
        && count <= ReplicaQuotas.computeMaxCount(share, tolerance);
  }

  /** Sums the squares of the brokers' replica and leader counts. */
  private long computeImbalance() {
    return model.activeBrokers.stream()
        .mapToLong(
            broker ->
                (long) broker.replicaCount * broker.replicaCount
                    + (long) broker.leaderCount * broker.leaderCount)
        .sum();
  }

  private void separateReplicas() {
    var transfers =
        CopysetTransfers.createForBalancing(
            model.locations, model.listAssignments(), model.createCopySpace(), tolerance);
    transfers.separateReplicas();
    model.setAssignments(transfers.getAssignments());
  }

  private void balanceCounts() {
    Map<Integer, Integer> regionsByCell = findRegions();
    // Group coordinators must span all cells, so the offsets topic is spread by itself.
    balanceRegions(regionsByCell, TopicModel::isOffsetsTopic);
    List<int[]> assignments = model.listAssignments();
    balanceRegions(regionsByCell, topic -> !topic.isOffsetsTopic());
    if (!areReplicasSpread(regionsByCell)) {
      // Equal partition counts give equal replica counts only within one replication factor.
      model.setAssignments(assignments);
      for (int factor :
          assignments.stream()
              .mapToInt(replicas -> replicas.length)
              .distinct()
              .sorted()
              .toArray()) {
        balanceRegions(
            regionsByCell,
            topic -> !topic.isOffsetsTopic() && topic.getReplicas(0).length == factor);
      }
    }
    balanceWithinRegions(findRegions());
  }

  /** Returns the lowest cell of the region of each cell. */
  private Map<Integer, Integer> findRegions() {
    Map<Integer, Integer> regionsByCell = new TreeMap<>();
    model.locations.forEach(broker -> regionsByCell.put(broker.cell(), broker.cell()));
    for (int[] copyset : PlacementLoad.countPartitions(model.listAssignments()).listCopysets()) {
      SortedSet<Integer> regions = new TreeSet<>();
      Arrays.stream(copyset).forEach(brokerId -> regions.add(getRegion(regionsByCell, brokerId)));
      regionsByCell.replaceAll((_, region) -> regions.contains(region) ? regions.first() : region);
    }
    return regionsByCell;
  }

  /** Returns whether each region has its share of the replicas, within the tolerance. */
  private boolean areReplicasSpread(Map<Integer, Integer> regionsByCell) {
    double share =
        model.activeBrokers.stream().mapToInt(broker -> broker.replicaCount).average().orElse(0);
    return model.activeBrokers.stream()
        .collect(
            Collectors.groupingBy(
                broker -> getRegion(regionsByCell, broker.getId()),
                Collectors.averagingInt(broker -> broker.replicaCount)))
        .values()
        .stream()
        .allMatch(meanCount -> Math.abs(meanCount - share) <= share * tolerance);
  }

  private void balanceRegions(
      Map<Integer, Integer> regionsByCell, Predicate<TopicModel> isSelected) {
    Map<Integer, Region> regions = new TreeMap<>();
    for (BrokerModel broker : model.activeBrokers) {
      regions
          .computeIfAbsent(getRegion(regionsByCell, broker.getId()), _ -> new Region())
          .brokers
          .add(broker);
    }
    // Topics with similar names probably share clients, so they leave together.
    model.topics.stream()
        .filter(isSelected)
        .sorted(Comparator.comparing(TopicModel::getName))
        .forEach(
            topic ->
                topic
                    .groupByLeader()
                    .forEach(
                        (leaderId, indexes) -> {
                          Region region = regions.get(getRegion(regionsByCell, leaderId));
                          if (region != null) {
                            region.movable.add(new LedPartitions(topic, indexes));
                            region.partitionCount += indexes.size();
                          }
                        }));
    double partitionCount =
        regions.values().stream().mapToInt(region -> region.partitionCount).sum();
    assignWeights(regionsByCell, regions);
    double totalWeight = regions.values().stream().mapToDouble(region -> region.weight).sum();
    for (Region region : regions.values()) {
      region.share = partitionCount * region.weight / totalWeight;
    }
    for (Region region : regions.values()) {
      if (isUnbalanced(region)) {
        correctRegion(region, regions.values(), /* splitsGroups= */ false);
      }
    }
    for (Region region : regions.values()) {
      if (isUnbalanced(region)) {
        correctRegion(region, regions.values(), /* splitsGroups= */ true);
      }
    }
  }

  private void assignWeights(Map<Integer, Integer> regionsByCell, Map<Integer, Region> regions) {
    regions.values().forEach(region -> region.weight = region.brokers.size());
    double meanCount = Math.max(1, MeanCounts.computeMeans(model.activeBrokers).replicaCount);
    for (BrokerLocation broker : listInactiveBrokers()) {
      Region region = regions.get(getRegion(regionsByCell, broker.brokerId()));
      if (region != null) {
        region.weight += model.getBroker(broker.brokerId()).replicaCount / meanCount;
      }
    }
  }

  private List<BrokerLocation> listInactiveBrokers() {
    return model.locations.stream().filter(broker -> !broker.active()).toList();
  }

  private boolean isUnbalanced(Region region) {
    return Math.abs(region.getExcess()) > region.share * tolerance;
  }

  /**
   * Exchanges partitions with the regions that are furthest off in the other direction. A group
   * that is too large is skipped, or moves in part if {@code splitsGroups}.
   */
  private void correctRegion(Region region, Collection<Region> regions, boolean splitsGroups) {
    boolean isGiving = region.getExcess() > 0;
    Comparator<Region> byExcess = Comparator.comparingDouble(Region::getExcess);
    for (Region partner :
        regions.stream().sorted(isGiving ? byExcess : byExcess.reversed()).toList()) {
      Region source = isGiving ? region : partner;
      Region receiver = isGiving ? partner : region;
      for (int index = source.movable.size() - 1; index >= 0; index--) {
        double neededCount = Math.min(source.getExcess(), -receiver.getExcess());
        if (neededCount <= 0.5) {
          break;
        }
        LedPartitions group = removeOversizedPartitions(source.movable.get(index), receiver);
        int groupSize = group.indexes().size();
        int movedCount =
            splitsGroups ? (int) Math.min(groupSize, Math.round(neededCount)) : groupSize;
        double toleratedCount =
            Math.min(
                source.getExcess() + source.share * tolerance,
                receiver.share * tolerance - receiver.getExcess());
        if (movedCount >= 2 * neededCount || (!splitsGroups && movedCount > toleratedCount)) {
          continue;
        }
        var moved =
            new LedPartitions(
                group.topic(), group.indexes().subList(groupSize - movedCount, groupSize));
        if (movedCount == groupSize) {
          source.movable.remove(index);
        } else {
          source.movable.set(
              index,
              new LedPartitions(group.topic(), group.indexes().subList(0, groupSize - movedCount)));
        }
        var change = new TopicChange(model, moved.topic());
        BrokerModel leader =
            Collections.min(
                receiver.brokers,
                Comparator.comparing((BrokerModel broker) -> broker.availableBytes < 0)
                    .thenComparingInt(broker -> broker.leaderCount));
        if (change.movePartitions(moved.indexes(), leader)) {
          source.partitionCount -= moved.indexes().size();
          receiver.partitionCount += moved.indexes().size();
        } else {
          change.revert();
        }
      }
    }
  }

  private static LedPartitions removeOversizedPartitions(LedPartitions group, Region receiver) {
    long limitBytes =
        receiver.brokers.stream().mapToLong(broker -> broker.maxPartitionBytes).min().orElseThrow();
    long[] sizeBytes = group.topic().traffic.sizeBytes();
    return new LedPartitions(
        group.topic(),
        IntArrayList.toList(
            group.indexes().intStream().filter(index -> sizeBytes[index] <= limitBytes)));
  }

  private void balanceWithinRegions(Map<Integer, Integer> regionsByCell) {
    List<int[]> assignments = new ArrayList<>(model.listAssignments());
    Map<Integer, List<Integer>> indexesByRegion =
        IntStream.range(0, assignments.size())
            .boxed()
            .collect(
                Collectors.groupingBy(
                    index -> getRegion(regionsByCell, assignments.get(index)[0])));
    indexesByRegion.forEach(
        (region, indexes) -> {
          List<BrokerLocation> brokers =
              model.locations.stream()
                  .filter(broker -> getRegion(regionsByCell, broker.brokerId()) == region)
                  .toList();
          List<int[]> previous = indexes.stream().map(assignments::get).toList();
          if (!balancePartitions(brokers, indexes, assignments)) {
            // A broker that has mostly single replicas must lead them all, so each replication
            // factor is spread by itself first.
            for (int rank = 0; rank < indexes.size(); rank++) {
              assignments.set(indexes.get(rank), previous.get(rank));
            }
            indexes.stream()
                .collect(Collectors.groupingBy(index -> assignments.get(index).length))
                .values()
                .forEach(
                    sameFactorIndexes ->
                        balancePartitions(brokers, sameFactorIndexes, assignments));
            balancePartitions(brokers, indexes, assignments);
          }
        });
    model.setAssignments(assignments);
  }

  /**
   * Replaces {@code assignments} at {@code indexes}, and returns whether their leaders are within
   * the tolerance.
   */
  private boolean balancePartitions(
      List<BrokerLocation> brokers, List<Integer> indexes, List<int[]> assignments) {
    var transfers =
        CopysetTransfers.createForBalancing(
            brokers,
            indexes.stream().map(assignments::get).toList(),
            model.createCopySpace(indexes::get),
            tolerance);
    boolean areLeadersBalanced = transfers.balanceBrokers();
    for (int rank = 0; rank < indexes.size(); rank++) {
      assignments.set(indexes.get(rank), transfers.getAssignments().get(rank));
    }
    return areLeadersBalanced;
  }

  private int getRegion(Map<Integer, Integer> regionsByCell, int brokerId) {
    return regionsByCell.getOrDefault(model.getBroker(brokerId).getCell(), BrokerConfigs.NO_CELL);
  }
}
