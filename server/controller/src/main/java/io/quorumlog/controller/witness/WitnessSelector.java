package io.quorumlog.controller.witness;

import io.quorumlog.metadata.BrokerRegistration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a witness set of which a majority survives the loss of any one failure domain. A domain
 * is a rack, or a host in a cluster with too few racks, or else a single broker.
 *
 * <p>The limit per domain takes precedence over replacing a failed witness. Otherwise racks that
 * stop one after another would leave all witnesses in the last one, and the cluster could not
 * restart without it.
 */
public final class WitnessSelector {
  /** With three racks, this leaves one spare witness while a rack is down. */
  static final int MAX_WITNESS_COUNT = 9;

  /** With fewer domains, one of them must hold half of the witnesses. */
  private static final int MIN_DOMAIN_COUNT = 3;

  private final List<BrokerRegistration> candidates;
  private final List<Integer> currentIds;
  private final Set<Integer> liveIds;
  private final Function<BrokerRegistration, String> getDomain;

  /** The rack whose loss ends the voters' majority anyway, so it needs no limit. May be null. */
  private final @Nullable String unlimitedRack;

  private WitnessSelector(
      Collection<BrokerRegistration> brokers,
      List<Integer> currentIds,
      Set<Integer> liveIds,
      String voterMajorityRack) {
    this.currentIds = currentIds;
    this.liveIds = liveIds;
    candidates =
        brokers.stream()
            .filter(
                broker ->
                    liveIds.contains(broker.brokerId()) || currentIds.contains(broker.brokerId()))
            .toList();
    Set<String> racks = countBrokers(candidates, BrokerRegistration::rack).keySet();
    unlimitedRack =
        racks.size() == 2 && !voterMajorityRack.isEmpty() && racks.contains(voterMajorityRack)
            ? voterMajorityRack
            : null;
    if (racks.size() >= MIN_DOMAIN_COUNT || unlimitedRack != null) {
      getDomain = BrokerRegistration::rack;
    } else if (countBrokers(candidates, WitnessSelector::getHost).size() >= MIN_DOMAIN_COUNT) {
      getDomain = WitnessSelector::getHost;
    } else {
      getDomain = broker -> Integer.toString(broker.brokerId());
    }
  }

  /**
   * Returns the next witnesses in ascending order, or {@code currentIds} if no better set has a
   * live majority.
   *
   * @param liveIds the unfenced brokers that are known to run. No other one becomes a witness.
   * @param voterMajorityRack the rack that holds a majority of the voters, or empty
   */
  public static List<Integer> selectWitnesses(
      Collection<BrokerRegistration> brokers,
      List<Integer> currentIds,
      Set<Integer> liveIds,
      String voterMajorityRack) {
    List<Integer> witnessIds =
        new WitnessSelector(brokers, currentIds, liveIds, voterMajorityRack)
            .selectLargestSet().stream().map(BrokerRegistration::brokerId).sorted().toList();
    return hasLiveMajority(witnessIds, liveIds) ? witnessIds : currentIds;
  }

  public static boolean hasLiveMajority(List<Integer> witnessIds, Set<Integer> liveIds) {
    return 2 * witnessIds.stream().filter(liveIds::contains).count() > witnessIds.size();
  }

  /**
   * Prefers a set without a stopped broker, which would count as a failure for ever. Returns all
   * candidates if they are too few to tolerate any failure.
   */
  private List<BrokerRegistration> selectLargestSet() {
    List<BrokerRegistration> largest = List.of();
    for (int size = Math.min(MAX_WITNESS_COUNT, candidates.size()); size > 0; size--) {
      List<BrokerRegistration> selected = selectUpTo(size);
      if (selected.size() < size) {
        continue;
      }
      if (size >= MIN_DOMAIN_COUNT
          && selected.stream().allMatch(broker -> liveIds.contains(broker.brokerId()))) {
        return selected;
      }
      if (largest.isEmpty() || (!isMostlyLive(largest) && isMostlyLive(selected))) {
        largest = selected;
      }
    }
    return largest.isEmpty() ? candidates : largest;
  }

  private boolean isMostlyLive(List<BrokerRegistration> brokers) {
    return hasLiveMajority(brokers.stream().map(BrokerRegistration::brokerId).toList(), liveIds);
  }

  private List<BrokerRegistration> selectUpTo(int size) {
    int maxPerDomain = (size - 1) / 2;
    List<BrokerRegistration> selected = new ArrayList<>();
    List<BrokerRegistration> remaining = new ArrayList<>(candidates);
    while (selected.size() < size) {
      int index = findBestIndex(remaining, selected, maxPerDomain);
      if (index < 0) {
        break;
      }
      selected.add(remaining.remove(index));
    }
    return selected;
  }

  /**
   * Prefers live brokers, then the least used rack and host, and then the current witnesses.
   * Returns -1 if none may be added. Every takeover runs this as cold code, so it is a plain loop.
   */
  private int findBestIndex(
      List<BrokerRegistration> remaining, List<BrokerRegistration> selected, int maxPerDomain) {
    Map<String, Integer> domainCounts = countBrokers(selected, getDomain);
    Map<String, Integer> rackCounts = countBrokers(selected, BrokerRegistration::rack);
    Map<String, Integer> hostCounts = countBrokers(selected, WitnessSelector::getHost);
    int bestIndex = -1;
    int[] bestRank = {};
    for (int index = 0; index < remaining.size(); index++) {
      BrokerRegistration broker = remaining.get(index);
      if (broker.rack().equals(unlimitedRack)
          || domainCounts.getOrDefault(getDomain.apply(broker), 0) < maxPerDomain) {
        int[] rank = {
          liveIds.contains(broker.brokerId()) ? 0 : 1,
          rackCounts.getOrDefault(broker.rack(), 0),
          hostCounts.getOrDefault(getHost(broker), 0),
          currentIds.contains(broker.brokerId()) ? 0 : 1,
          broker.brokerId()
        };
        if (bestIndex < 0 || Arrays.compare(rank, bestRank) < 0) {
          bestIndex = index;
          bestRank = rank;
        }
      }
    }
    return bestIndex;
  }

  private static Map<String, Integer> countBrokers(
      List<BrokerRegistration> brokers, Function<BrokerRegistration, String> getKey) {
    Map<String, Integer> counts = new HashMap<>();
    brokers.forEach(broker -> counts.merge(getKey.apply(broker), 1, Integer::sum));
    return counts;
  }

  private static String getHost(BrokerRegistration broker) {
    return broker.internalEndpoint().host();
  }
}
