package io.quorumlog.controller.placement;

import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Divides the brokers into cells, each of which spans as many racks and hosts as possible. A broker
 * that holds replicas keeps its cell, unless that has shrunk below half or grown to twice the usual
 * size. The assignment is stored as {@link BrokerConfigs#CELL} once there are two cells.
 */
public final class Cells {
  /** A new cell must be able to hold three replicas in separate racks and on separate hosts. */
  private static final int MIN_DOMAIN_COUNT = 3;

  private Cells() {}

  /** Returns the registered brokers, each in its stored cell or in the one that it would join. */
  public static List<BrokerLocation> listLocations(ClusterImage image, int cellSize) {
    BrokerConfigs configs = image.getBrokerConfigs();
    List<BrokerLocation> locations = new ArrayList<>();
    // Topics can still be created while no usable broker has space.
    Set<Integer> avoidedIds =
        image.getBrokers().stream()
                .anyMatch(
                    broker ->
                        isUsable(configs, broker)
                            && !image.getFullBrokerIds().contains(broker.brokerId()))
            ? image.getFullBrokerIds()
            : Set.of();
    for (BrokerRegistration broker : image.getBrokers()) {
      locations.add(
          new BrokerLocation(
              broker.brokerId(),
              broker.rack(),
              broker.internalEndpoint().host(),
              configs.getValue(broker.brokerId(), BrokerConfigs.CELL),
              isUsable(configs, broker) && !avoidedIds.contains(broker.brokerId())));
    }
    return assignCells(locations, () -> Set.copyOf(image.listReplicaHolders()), cellSize);
  }

  /** Returns the records that store the cells of {@code locations}, or none if they are stored. */
  public static List<MetadataRecord> planRecords(
      ClusterImage image, List<BrokerLocation> locations) {
    BrokerConfigs configs = image.getBrokerConfigs();
    List<BrokerLocation> changed =
        locations.stream()
            .filter(
                broker -> configs.getValue(broker.brokerId(), BrokerConfigs.CELL) != broker.cell())
            .toList();
    if (changed.stream()
            .filter(
                broker ->
                    broker.cell() == 0
                        && configs.getValue(broker.brokerId(), BrokerConfigs.CELL)
                            == BrokerConfigs.NO_CELL)
            .count()
        == locations.size()) {
      return List.of();
    }
    List<MetadataRecord> records = new ArrayList<>();
    for (BrokerLocation broker : changed) {
      Map<String, String> overrides = new TreeMap<>(configs.getOverrides(broker.brokerId()));
      overrides.put(BrokerConfigs.CELL.key(), Integer.toString(broker.cell()));
      records.add(new MetadataRecord.SetBrokerConfig(broker.brokerId(), overrides));
    }
    return records;
  }

  /**
   * Returns {@code brokers} in the same order, each with a cell. If none has one, those that hold
   * replicas count as one cell.
   *
   * @param holderIds supplies the brokers that hold replicas. The others change cells whenever a
   *     broker is added, so that brokers which start one by one form the same cells as if they had
   *     started together.
   */
  public static List<BrokerLocation> assignCells(
      List<BrokerLocation> brokers, Supplier<Set<Integer>> holderIds, int cellSize) {
    long unassignedCount =
        brokers.stream().filter(broker -> broker.cell() == BrokerConfigs.NO_CELL).count();
    if (unassignedCount == brokers.size() && countCells(brokers.size(), cellSize) <= 1) {
      return brokers.stream().map(broker -> broker.withCell(0)).toList();
    }
    Predicate<BrokerLocation> keepsCell = _ -> true;
    List<BrokerLocation> assigned = brokers;
    if (unassignedCount > 0) {
      Set<Integer> holders = holderIds.get();
      keepsCell = broker -> holders.contains(broker.brokerId());
    }
    if (unassignedCount == brokers.size()) {
      Predicate<BrokerLocation> isHolder = keepsCell;
      assigned =
          brokers.stream()
              .map(broker -> isHolder.test(broker) ? broker.withCell(0) : broker)
              .toList();
    }
    // The second pass divides a cell that the first has filled to twice its size.
    return fillCells(fillCells(assigned, keepsCell, cellSize), _ -> true, cellSize);
  }

  private static List<BrokerLocation> fillCells(
      List<BrokerLocation> brokers, Predicate<BrokerLocation> keepsCell, int cellSize) {
    Map<Integer, Long> sizes =
        brokers.stream()
            .collect(Collectors.groupingBy(BrokerLocation::cell, Collectors.counting()));
    Map<Integer, List<BrokerLocation>> cells = new TreeMap<>();
    List<BrokerLocation> pool = new ArrayList<>();
    for (BrokerLocation broker : brokers) {
      long size = sizes.getOrDefault(broker.cell(), 0L);
      if (broker.cell() != BrokerConfigs.NO_CELL
          && keepsCell.test(broker)
          && 2 * size >= cellSize
          && size < 2L * cellSize) {
        cells.computeIfAbsent(broker.cell(), _ -> new ArrayList<>()).add(broker);
      } else {
        pool.add(broker);
      }
    }
    if (pool.isEmpty()) {
      return brokers;
    }
    int cellCount = Math.max(1, countCells(brokers.size(), cellSize));
    if (!cells.isEmpty()) {
      boolean canFormCell =
          hasEnoughDomains(pool, brokers, BrokerLocation::rack)
              && hasEnoughDomains(pool, brokers, BrokerLocation::host);
      cellCount =
          Math.min(cellCount, cells.size() + (canFormCell ? countCells(pool.size(), cellSize) : 0));
    }
    for (int cell = 0; cells.size() < cellCount; cell++) {
      cells.putIfAbsent(cell, new ArrayList<>());
    }
    Map<Integer, Integer> cellsByBrokerId = new HashMap<>();
    pool.sort(Comparator.comparing(BrokerLocation::rack).thenComparing(BrokerLocation::host));
    for (BrokerLocation broker : pool) {
      Map.Entry<Integer, List<BrokerLocation>> cell = chooseCell(cells, broker);
      cell.getValue().add(broker);
      cellsByBrokerId.put(broker.brokerId(), cell.getKey());
    }
    return brokers.stream()
        .map(
            broker ->
                broker.withCell(cellsByBrokerId.getOrDefault(broker.brokerId(), broker.cell())))
        .toList();
  }

  /** Ties go by a hash, so that the cells of one machine share few other machines. */
  private static Map.Entry<Integer, List<BrokerLocation>> chooseCell(
      Map<Integer, List<BrokerLocation>> cells, BrokerLocation broker) {
    return Collections.min(
        cells.entrySet(),
        Comparator.<Map.Entry<Integer, List<BrokerLocation>>>comparingLong(
                cell -> countMembers(cell.getValue(), broker, BrokerLocation::rack))
            .thenComparingInt(cell -> cell.getValue().size())
            .thenComparingLong(cell -> countMembers(cell.getValue(), broker, BrokerLocation::host))
            .thenComparingLong(
                cell ->
                    HashCommon.murmurHash3(
                        ((long) broker.brokerId() << Integer.SIZE) + cell.getKey() + 1)));
  }

  private static long countMembers(
      List<BrokerLocation> members,
      BrokerLocation broker,
      Function<BrokerLocation, String> domain) {
    return members.stream().map(domain).filter(domain.apply(broker)::equals).count();
  }

  private static boolean hasEnoughDomains(
      List<BrokerLocation> pool,
      List<BrokerLocation> brokers,
      Function<BrokerLocation, String> domain) {
    return pool.stream().map(domain).distinct().count()
        >= Math.min(MIN_DOMAIN_COUNT, brokers.stream().map(domain).distinct().count());
  }

  private static int countCells(int brokerCount, int cellSize) {
    return Math.round((float) brokerCount / cellSize);
  }

  private static boolean isUsable(BrokerConfigs configs, BrokerRegistration broker) {
    return broker.state() == BrokerRegistration.State.ACTIVE
        && !configs.getValue(broker.brokerId(), BrokerConfigs.CORDONED);
  }
}
