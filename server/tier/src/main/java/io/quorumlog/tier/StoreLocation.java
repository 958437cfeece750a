package io.quorumlog.tier;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.LogThrottle;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.protocol.admin.AdminRequest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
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

  /** A hash of the endpoint, a space and the location. */
  private final String report;

  private boolean isReporting;

  /** Whether most nodes have reported one other endpoint, as of the last check. */
  private boolean hasOutvotedEndpoint;

  /** False for another server's bucket of the same name. */
  private boolean hasClusterObjects;

  StoreLocation(TierEnvironment environment, StoreClient client) {
    this.environment = environment;
    this.client = client;
    this.brokerId = environment.settings().get(NodeSettings.NODE_ID);
    this.report =
        UUID.nameUUIDFromBytes(client.getEndpoint().getBytes(StandardCharsets.UTF_8))
            + " "
            + client.getLocation();
  }

  /** Returns whether this broker uses the cluster's location, or the metadata cannot record one. */
  boolean isAccepted() {
    return !environment.hasTierProofs()
        || (hasClusterObjects
            && !hasOutvotedEndpoint
            && isOwnLocation(BrokerConfigs.STORE_LOCATION));
  }

  /** Requires that the broker is registered. */
  void reportLocation() {
    if (environment.hasTierProofs() && !isReporting && !report.equals(findReport(brokerId))) {
      isReporting = true;
      storeLocation(brokerId, () -> isReporting = false);
    }
  }

  /** Records this broker's location if that is due, and reports {@link #isAccepted}. */
  void checkLocation(Consumer<Boolean> callback) {
    hasOutvotedEndpoint = environment.hasTierProofs() && isEndpointOutvoted();
    if (isAccepted()) {
      callback.accept(true);
    } else if (hasOutvotedEndpoint) {
      logRefusal("most nodes report another endpoint, bucket or prefix");
      callback.accept(false);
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
            AdminRequest.CODEC.encodeToBytes(new AdminRequest.SetStoreLocation(configId, report)),
            TierSweep.BARRIER_TIMEOUT_NANOS,
            _ -> onComplete.run());
  }

  private boolean hasMajority() {
    List<Integer> countedIds = listCountedBrokers();
    return isMajority(countedIds.stream().filter(this::isOwnLocation).toList(), countedIds);
  }

  /**
   * After a move to another server, the former one still has the cluster's objects under the same
   * names. No endpoint is recorded, because each node may have a gateway of its own.
   */
  private boolean isEndpointOutvoted() {
    List<Integer> countedIds = listCountedBrokers();
    return countedIds.stream()
        .collect(Collectors.groupingBy(id -> Objects.requireNonNullElse(findReport(id), report)))
        .entrySet()
        .stream()
        .anyMatch(
            group -> !group.getKey().equals(report) && isMajority(group.getValue(), countedIds));
  }

  private static boolean isMajority(List<Integer> brokerIds, List<Integer> countedIds) {
    return 2 * BrokerIds.countNodes(brokerIds) > BrokerIds.countNodes(countedIds);
  }

  /** A stopped broker counts with its last report, so that an outage makes no majority. */
  private List<Integer> listCountedBrokers() {
    return getImage().getBrokers().stream()
        .filter(
            broker ->
                broker.state() == BrokerRegistration.State.ACTIVE
                    || findReport(broker.brokerId()) != null)
        .map(BrokerRegistration::brokerId)
        .toList();
  }

  private boolean isOwnLocation(int configId) {
    return client.getLocation().equals(findLocation(configId));
  }

  private @Nullable String findLocation(int configId) {
    String stored = findReport(configId);
    return stored == null ? null : stored.substring(stored.indexOf(' ') + 1);
  }

  private @Nullable String findReport(int configId) {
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
