package io.quorumlog.tier;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.LogThrottle;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.protocol.admin.AdminRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this broker's bucket and prefix are the cluster's. Each broker reports its own to
 * the metadata, which records those of a majority at the first use. The record follows a later
 * majority only to a location that already has objects of the cluster, such as a copy of the
 * bucket.
 */
final class StoreLocation {
  private static final Logger LOG = LoggerFactory.getLogger(StoreLocation.class);

  /** An empty object, so that the cluster's directory in a recorded location is never empty. */
  private static final String MARKER_NAME = "location";

  private final TierEnvironment environment;
  private final StoreClient client;
  private final int brokerId;
  private final LogThrottle errorThrottle = new LogThrottle();
  private boolean isReporting;

  /** False for another server's bucket of the same name. */
  private boolean hasClusterObjects;

  StoreLocation(TierEnvironment environment, StoreClient client) {
    this.environment = environment;
    this.client = client;
    this.brokerId = environment.settings().get(NodeSettings.NODE_ID);
  }

  /** Returns whether this broker uses the cluster's location, or the metadata cannot record one. */
  boolean isAccepted() {
    return !environment.hasTierProofs()
        || (hasClusterObjects && isOwnLocation(BrokerConfigs.STORE_LOCATION));
  }

  /** Requires that the broker is registered. */
  void reportLocation() {
    if (environment.hasTierProofs() && !isReporting && !isOwnLocation(brokerId)) {
      isReporting = true;
      storeLocation(brokerId, () -> isReporting = false);
    }
  }

  /** Records this broker's location if that is due, and reports {@link #isAccepted}. */
  void checkLocation(Consumer<Boolean> callback) {
    if (isAccepted()) {
      callback.accept(true);
    } else if (!isOwnLocation(BrokerConfigs.STORE_LOCATION) && !hasMajority()) {
      if (isOwnLocation(brokerId)) {
        logRefusal("most brokers report no object store or another one");
      }
      callback.accept(false);
    } else {
      client.listPage(
          client.getClusterPrefix(),
          /* groupsDirectories= */ true,
          null,
          page -> {
            if (page == null) {
              callback.accept(false);
            } else if (page.names().isEmpty()
                && page.nextToken() == null
                && findLocation(BrokerConfigs.STORE_LOCATION) != null) {
              logRefusal(
                  "it has no object of this cluster. To move there, copy the objects, or at least %s%s"
                      .formatted(client.getClusterPrefix(), MARKER_NAME));
              callback.accept(false);
            } else {
              hasClusterObjects = true;
              recordLocation(callback);
            }
          });
    }
  }

  private void recordLocation(Consumer<Boolean> callback) {
    if (isAccepted()) {
      callback.accept(true);
      return;
    }
    client.putObject(
        client.getClusterPrefix() + MARKER_NAME,
        List.of(),
        isStored -> {
          if (isStored && hasMajority()) {
            storeLocation(BrokerConfigs.STORE_LOCATION, () -> callback.accept(isAccepted()));
          } else {
            callback.accept(false);
          }
        });
  }

  private void storeLocation(int configId, Runnable onComplete) {
    environment
        .session()
        .sendAdminRequest(
            AdminRequest.CODEC.encodeToBytes(
                new AdminRequest.SetStoreLocation(configId, client.getLocation())),
            TierSweep.BARRIER_TIMEOUT_NANOS,
            _ -> onComplete.run());
  }

  /** A stopped broker counts with its last report, so that an outage makes no majority. */
  private boolean hasMajority() {
    List<Integer> countedIds = new ArrayList<>();
    for (BrokerRegistration broker : getImage().getBrokers()) {
      if (broker.state() == BrokerRegistration.State.ACTIVE
          || findLocation(broker.brokerId()) != null) {
        countedIds.add(broker.brokerId());
      }
    }
    return 2 * BrokerIds.countNodes(countedIds.stream().filter(this::isOwnLocation).toList())
        > BrokerIds.countNodes(countedIds);
  }

  private boolean isOwnLocation(int configId) {
    return client.getLocation().equals(findLocation(configId));
  }

  private @Nullable String findLocation(int configId) {
    return getImage()
        .getBrokerConfigs()
        .getOverrides(configId)
        .get(BrokerConfigs.STORE_LOCATION_KEY);
  }

  private ClusterImage getImage() {
    return environment.metadata().getImage();
  }

  private void logRefusal(String reason) {
    if (errorThrottle.tryAcquire(environment.loop().getNanos())) {
      String recorded = findLocation(BrokerConfigs.STORE_LOCATION);
      LOG.error(
          "This broker keeps its records on disk, and does not change the object store at {}, because {}. Check remote.log.s3.endpoint, remote.log.s3.bucket and remote.log.s3.prefix. The cluster's recorded location is {}",
          client.getLocation(),
          reason,
          recorded == null ? "not set yet" : recorded);
    }
  }
}
