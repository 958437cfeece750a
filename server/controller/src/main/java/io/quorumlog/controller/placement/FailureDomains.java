package io.quorumlog.controller.placement;

import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The rule that no move of the balancer leaves a partition in fewer racks or on fewer hosts. */
public final class FailureDomains {
  private FailureDomains() {}

  /** An unregistered broker does not count. */
  public static boolean keepsDomains(ClusterImage image, int[] previousIds, int[] targetIds) {
    IntFunction<@Nullable BrokerRegistration> brokers = image::getBroker;
    return keepsCount(previousIds, targetIds, brokers, BrokerRegistration::rack)
        && keepsCount(previousIds, targetIds, brokers, broker -> broker.internalEndpoint().host());
  }

  /** Returns whether {@code targetIds} span as many values of {@code domain}. */
  static <B> boolean keepsCount(
      int[] previousIds,
      int[] targetIds,
      IntFunction<@Nullable B> brokers,
      Function<B, String> domain) {
    return countDomains(targetIds, brokers, domain) >= countDomains(previousIds, brokers, domain);
  }

  private static <B> int countDomains(
      int[] brokerIds, IntFunction<@Nullable B> brokers, Function<B, String> domain) {
    Set<String> domains = new HashSet<>();
    for (int brokerId : brokerIds) {
      B broker = brokers.apply(brokerId);
      if (broker != null) {
        domains.add(domain.apply(broker));
      }
    }
    return domains.size();
  }
}
