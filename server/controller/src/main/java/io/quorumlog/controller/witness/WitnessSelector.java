package io.quorumlog.controller.witness;

import io.quorumlog.metadata.BrokerRegistration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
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
    return 2 * witnessIds.stream().filter(liveIds::contains).count() > witnessIds.size()
        ? witnessIds
        : currentIds;
  }

  /** Returns all candidates if they are too few to tolerate any failure. */
  private List<BrokerRegistration> selectLargestSet() {
    for (int size = Math.min(MAX_WITNESS_COUNT, candidates.size()); size > 0; size--) {
      List<BrokerRegistration> selected = selectUpTo(size);
      if (selected.size() == size) {
        return selected;
      }
    }
    return candidates;
  }

  /** Prefers live brokers, then the least used rack and host, and then the current witnesses. */
  private List<BrokerRegistration> selectUpTo(int size) {
    int maxPerDomain = (size - 1) / 2;
    List<BrokerRegistration> selected = new ArrayList<>();
    while (selected.size() < size) {
      Map<String, Integer> domainCounts = countBrokers(selected, getDomain);
      Map<String, Integer> rackCounts = countBrokers(selected, BrokerRegistration::rack);
      Map<String, Integer> hostCounts = countBrokers(selected, WitnessSelector::getHost);
      Optional<BrokerRegistration> next =
          candidates.stream()
              .filter(broker -> !selected.contains(broker))
              .filter(
                  broker ->
                      broker.rack().equals(unlimitedRack)
                          || domainCounts.getOrDefault(getDomain.apply(broker), 0) < maxPerDomain)
              .min(
                  Comparator.comparing(
                          (BrokerRegistration broker) -> !liveIds.contains(broker.brokerId()))
                      .thenComparingInt(broker -> rackCounts.getOrDefault(broker.rack(), 0))
                      .thenComparingInt(broker -> hostCounts.getOrDefault(getHost(broker), 0))
                      .thenComparing(broker -> !currentIds.contains(broker.brokerId()))
                      .thenComparingInt(BrokerRegistration::brokerId));
      if (next.isEmpty()) {
        break;
      }
      selected.add(next.get());
    }
    return selected;
  }

  private static Map<String, Integer> countBrokers(
      List<BrokerRegistration> brokers, Function<BrokerRegistration, String> getKey) {
    Map<String, Integer> counts = new TreeMap<>();
    brokers.forEach(broker -> counts.merge(getKey.apply(broker), 1, Integer::sum));
    return counts;
  }

  private static String getHost(BrokerRegistration broker) {
    return broker.internalEndpoint().host();
  }
}
