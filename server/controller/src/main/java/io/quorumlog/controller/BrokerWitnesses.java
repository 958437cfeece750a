package io.quorumlog.controller;

import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.raft.Witnesses;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The witnesses are the unfenced brokers. With fewer than two of those, all registered brokers
 * count: after a power loss the last unfenced broker is one that has not returned.
 */
final class BrokerWitnesses implements Witnesses {
  private final MetadataView metadata;
  private Set<Integer> witnessIds = Set.of();

  BrokerWitnesses(MetadataView metadata) {
    this.metadata = metadata;
    metadata.addListener(
        delta -> {
          if (!delta.changedBrokerIds().isEmpty()) {
            witnessIds = selectWitnessIds(delta.image());
          }
        });
  }

  @Override
  public Set<Integer> getWitnessIds() {
    return witnessIds;
  }

  @Override
  public List<Set<Integer>> previewWitnessSets(List<byte[]> payloads) {
    List<Set<Integer>> witnessSets = new ArrayList<>(List.of(witnessIds));
    ClusterImage image = metadata.getImage();
    for (byte[] payload : payloads) {
      image = image.applyBatch(image.getEndOffset() + 1, payload).image();
      witnessSets.add(selectWitnessIds(image));
    }
    return witnessSets;
  }

  private static Set<Integer> selectWitnessIds(ClusterImage image) {
    Set<Integer> registeredIds = new TreeSet<>();
    Set<Integer> unfencedIds = new TreeSet<>();
    for (BrokerRegistration broker : image.getBrokers()) {
      registeredIds.add(broker.brokerId());
      if (broker.state() != BrokerRegistration.State.FENCED) {
        unfencedIds.add(broker.brokerId());
      }
    }
    return Collections.unmodifiableSet(unfencedIds.size() < 2 ? registeredIds : unfencedIds);
  }
}
