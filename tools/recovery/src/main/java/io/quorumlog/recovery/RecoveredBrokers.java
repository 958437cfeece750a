package io.quorumlog.recovery;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.FeatureRange;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BinaryOperator;

/**
 * Gives every broker on which a partition may rely a fenced registration. An election neither waits
 * for an unregistered broker, nor notices that its disk has been replaced.
 */
final class RecoveredBrokers {
  private record KnownBroker(BrokerRegistration registration, FeatureRange supportedLevels) {}

  private static final Comparator<KnownBroker> RECENCY =
      Comparator.comparingLong((KnownBroker broker) -> broker.registration().brokerEpoch())
          .thenComparingLong(broker -> broker.registration().walPosition());

  private final Map<Integer, UUID> directoryIdsByNodeId = new HashMap<>();
  private final Map<Integer, KnownBroker> latestBrokersById = new HashMap<>();

  void addInventory(NodeInventory inventory, ClusterImage image) {
    directoryIdsByNodeId.put(inventory.identity().nodeId(), inventory.identity().directoryId());
    for (BrokerRegistration broker : image.getBrokers()) {
      latestBrokersById.merge(
          broker.brokerId(),
          new KnownBroker(broker, image.getFeatures().getBrokerRange(broker.brokerId())),
          BinaryOperator.maxBy(RECENCY));
    }
  }

  boolean hasInventory(int brokerId) {
    return directoryIdsByNodeId.containsKey(brokerId);
  }

  /** Returns whether the inventoried directory is not the one that {@code image} has registered. */
  boolean isReplaced(ClusterImage image, int brokerId) {
    BrokerRegistration broker = image.getBroker(brokerId);
    return broker != null && isReplaced(broker);
  }

  private boolean isReplaced(BrokerRegistration broker) {
    return !getDirectoryId(broker).equals(broker.directoryId());
  }

  private UUID getDirectoryId(BrokerRegistration broker) {
    return directoryIdsByNodeId.getOrDefault(broker.brokerId(), broker.directoryId());
  }

  /**
   * Fences the brokers of {@code image} and {@code replicaIds}, each with its latest registration.
   *
   * @param lastBrokerEpoch at least every broker epoch that has been issued
   */
  List<MetadataRecord> planRegistrations(
      ClusterImage image, Set<Integer> replicaIds, long lastBrokerEpoch) {
    SortedSet<Integer> brokerIds = new TreeSet<>(replicaIds);
    image.getBrokers().forEach(broker -> brokerIds.add(broker.brokerId()));
    int level = image.getFeatures().level();
    List<MetadataRecord> records = new ArrayList<>();
    long brokerEpoch = lastBrokerEpoch;
    for (int brokerId : brokerIds) {
      KnownBroker latest = latestBrokersById.get(brokerId);
      if (latest == null) {
        records.addAll(planUnknownBroker(brokerId, ++brokerEpoch, level));
        continue;
      }
      BrokerRegistration broker = latest.registration();
      boolean recordsHandovers = level >= FeatureLevels.RECORDS_HANDOVERS;
      if (recordsHandovers && isReplaced(image, brokerId)) {
        records.add(new MetadataRecord.DetachProcess(brokerId));
      }
      if (recordsHandovers && isReplaced(broker) && !broker.equals(image.getBroker(brokerId))) {
        records.add(new MetadataRecord.RegisterBroker(broker));
        records.add(new MetadataRecord.DetachProcess(brokerId));
      }
      records.add(planFencing(broker));
      if (!latest.supportedLevels().equals(image.getFeatures().getBrokerRange(brokerId))) {
        records.add(new MetadataRecord.SetBrokerFeatureRange(brokerId, latest.supportedLevels()));
      }
    }
    return records;
  }

  /** The new process is compared with the inventoried directory, whose logs the plans rely on. */
  private MetadataRecord planFencing(BrokerRegistration broker) {
    return new MetadataRecord.RegisterBroker(
        new BrokerRegistration(
            broker.brokerId(),
            broker.brokerEpoch(),
            broker.incarnationId(),
            getDirectoryId(broker),
            broker.clientEndpoints(),
            broker.internalEndpoint(),
            broker.rack(),
            BrokerRegistration.State.FENCED,
            isReplaced(broker) ? 0 : broker.walPosition(),
            broker.rolledBack(),
            isReplaced(broker) ? null : broker.fingerprint()));
  }

  /** Registers the inventoried directory of a broker that no metadata log has. */
  private List<MetadataRecord> planUnknownBroker(int brokerId, long brokerEpoch, int level) {
    if (!hasInventory(brokerId)) {
      return List.of();
    }
    List<MetadataRecord> records = new ArrayList<>();
    records.add(
        new MetadataRecord.RegisterBroker(
            new BrokerRegistration(
                brokerId,
                brokerEpoch,
                BrokerRegistration.UNKNOWN_INCARNATION_ID,
                Objects.requireNonNull(directoryIdsByNodeId.get(brokerId)),
                Map.of(),
                Endpoint.UNKNOWN,
                /* rack= */ "",
                BrokerRegistration.State.FENCED,
                /* walPosition= */ 0,
                /* rolledBack= */ false)));
    if (level >= FeatureLevels.RECORDS_HANDOVERS) {
      // The inventory was taken from an unlocked directory.
      records.add(new MetadataRecord.ConfirmBrokersStopped(List.of(brokerId)));
    }
    return records;
  }
}
