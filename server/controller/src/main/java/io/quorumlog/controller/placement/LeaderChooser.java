package io.quorumlog.controller.placement;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the brokers that lead the new topics of one request: few for each topic, in the cell of
 * related topics while that has capacity, and there those that lead the fewest partitions.
 */
final class LeaderChooser {
  /**
   * A cell keeps receiving related topics up to this many partitions per broker, however empty the
   * others are. It is a tenth above the design size of a broker.
   */
  private static final int NOMINAL_LEADER_COUNT = 550;

  /** In a fuller cluster, a cell may exceed the mean by this factor. */
  private static final double MAX_IMBALANCE = 1.1;

  /** One topic supplies at most this part of a broker's leaderships, as far as its cell allows. */
  private static final double MAX_TOPIC_SHARE = 0.5;

  private final PlacementConfig config;
  private final PlacementLoad load;
  private final Map<Integer, Cell> cells = new TreeMap<>();
  private final int brokerCount;
  private final double capacityPerBroker;
  private final double internalCountPerBroker;
  private long remainingPartitionCount;

  /** The active brokers of one cell. */
  private static final class Cell {
    final int id;
    final List<Integer> brokerIds = new ArrayList<>();
    long leaderCount;

    Cell(int id) {
      this.id = id;
    }

    double getMeanLeaderCount() {
      return (double) leaderCount / brokerIds.size();
    }
  }

  /** The leaders of a topic, and the cell of the first one. */
  record Choice(int cell, List<Integer> leaderIds) {}

  /**
   * @param internalPartitionCount the partitions of the offsets topic, which {@code load} includes
   * @param requestPartitionCount the partitions that the request will place
   */
  LeaderChooser(
      PlacementConfig config,
      List<BrokerLocation> brokers,
      PlacementLoad load,
      int internalPartitionCount,
      long requestPartitionCount) {
    this.config = config;
    this.load = load;
    remainingPartitionCount = requestPartitionCount;
    List<BrokerLocation> active = brokers.stream().filter(BrokerLocation::active).toList();
    for (BrokerLocation broker : active) {
      Cell cell = cells.computeIfAbsent(broker.cell(), Cell::new);
      cell.brokerIds.add(broker.brokerId());
      cell.leaderCount += load.getLeaderCount(broker.brokerId());
    }
    brokerCount = active.size();
    double meanCount =
        (double) (load.getPartitionCount() + requestPartitionCount) / Math.max(1, brokerCount);
    capacityPerBroker = Math.max(NOMINAL_LEADER_COUNT, MAX_IMBALANCE * meanCount);
    internalCountPerBroker = (double) internalPartitionCount / Math.max(1, brokerCount);
  }

  int getBrokerCount() {
    return brokerCount;
  }

  /** Requires an active broker. The caller adds the partitions to the load before the next call. */
  Choice chooseLeaders(int partitionCount, int relatedCell) {
    remainingPartitionCount = Math.max(remainingPartitionCount, partitionCount);
    Cell first = chooseCell(partitionCount, cells.get(relatedCell));
    int leaderCount = computeLeaderCount(partitionCount, first);
    List<Integer> leaderIds = new ArrayList<>();
    List<Cell> unused = new ArrayList<>(cells.values());
    for (Cell cell = first; ; cell = findEmptiest(unused)) {
      List<Integer> chosenIds =
          sortByLeaderCount(cell.brokerIds).limit(leaderCount - leaderIds.size()).toList();
      leaderIds.addAll(chosenIds);
      cell.leaderCount += (long) partitionCount * chosenIds.size() / leaderCount;
      unused.remove(cell);
      if (leaderIds.size() == leaderCount) {
        break;
      }
    }
    remainingPartitionCount -= partitionCount;
    return new Choice(first.id, leaderIds);
  }

  /** Returns up to {@code partitionCount} brokers of all cells. */
  List<Integer> chooseLeadersInAllCells(int partitionCount) {
    return sortByLeaderCount(
            cells.values().stream().flatMap(cell -> cell.brokerIds.stream()).toList())
        .limit(partitionCount)
        .toList();
  }

  /** The rest of a request leaves the related cell early if another can hold all of it. */
  private Cell chooseCell(int partitionCount, @Nullable Cell related) {
    if (related != null && hasCapacity(related, remainingPartitionCount)) {
      return related;
    }
    Cell emptiest = findEmptiest(cells.values());
    return related != null
            && hasCapacity(related, partitionCount)
            && !hasCapacity(emptiest, remainingPartitionCount)
        ? related
        : emptiest;
  }

  /** A cell with few topics would leave brokers idle if those were narrow. */
  private int computeLeaderCount(int partitionCount, Cell cell) {
    int cellSize = cell.brokerIds.size();
    double share =
        Math.max(0, cell.getMeanLeaderCount() - internalCountPerBroker)
            + (double) remainingPartitionCount / cellSize;
    int evenCount = (int) Math.min(cellSize, Math.ceil(partitionCount / (MAX_TOPIC_SHARE * share)));
    return Math.min(
        Math.min(partitionCount, brokerCount),
        Math.max(config.computeMinLeaderCount(partitionCount), evenCount));
  }

  private boolean hasCapacity(Cell cell, long partitionCount) {
    return cell.leaderCount + partitionCount <= capacityPerBroker * cell.brokerIds.size();
  }

  private static Cell findEmptiest(Collection<Cell> candidates) {
    return Collections.min(candidates, Comparator.comparingDouble(Cell::getMeanLeaderCount));
  }

  private Stream<Integer> sortByLeaderCount(List<Integer> brokerIds) {
    return brokerIds.stream()
        .sorted(
            Comparator.comparingInt(load::getLeaderCount)
                .thenComparingInt(HashCommon::murmurHash3));
  }
}
