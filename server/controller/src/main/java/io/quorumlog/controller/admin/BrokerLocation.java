package io.quorumlog.controller.admin;

import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import java.util.ArrayList;
import java.util.List;

/** What placement knows about a broker. Brokers without a rack count as one rack. */
public record BrokerLocation(int brokerId, String rack, String host, boolean active) {
  /** Returns the registered brokers. A cordoned one is never active. */
  static List<BrokerLocation> listLocations(ClusterImage image, boolean includesCordoned) {
    List<BrokerLocation> locations = new ArrayList<>();
    for (BrokerRegistration broker : image.getBrokers()) {
      boolean isCordoned =
          image.getBrokerConfigs().getValue(broker.brokerId(), BrokerConfigs.CORDONED);
      if (isCordoned && !includesCordoned) {
        continue;
      }
      locations.add(
          new BrokerLocation(
              broker.brokerId(),
              broker.rack(),
              broker.internalEndpoint().host(),
              broker.state() == BrokerRegistration.State.ACTIVE && !isCordoned));
    }
    return locations;
  }
}
