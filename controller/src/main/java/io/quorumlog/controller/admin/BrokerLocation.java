package io.quorumlog.controller.admin;

import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import java.util.ArrayList;
import java.util.List;

/** What placement knows about a broker. Brokers without a rack count as one rack. */
record BrokerLocation(int brokerId, String rack, String host, boolean active) {
  static List<BrokerLocation> listLocations(ClusterImage image) {
    List<BrokerLocation> locations = new ArrayList<>();
    for (BrokerRegistration broker : image.getBrokers()) {
      locations.add(
          new BrokerLocation(
              broker.brokerId(),
              broker.rack(),
              broker.internalEndpoint().host(),
              broker.state() == BrokerRegistration.State.ACTIVE));
    }
    return locations;
  }
}
