package io.quorumlog.bench.fleet;

import io.quorumlog.controller.placement.PlacementConfig;
import io.quorumlog.controller.placement.PlacementHints;
import io.quorumlog.controller.placement.ReplicaPlacer;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Places topics as the controller would if only the simulated brokers could hold them. */
public final class SimulatedPlacement {
  private final ReplicaPlacer placer = new ReplicaPlacer(PlacementConfig.DEFAULT);
  private final ClusterImage image;

  /** {@code partitionCount} is the number of all partitions that will be placed. */
  public SimulatedPlacement(ClusterImage clusterImage, List<Integer> realIds, long partitionCount) {
    List<MetadataRecord> records = new ArrayList<>();
    for (int brokerId : realIds) {
      Map<String, String> overrides =
          new TreeMap<>(clusterImage.getBrokerConfigs().getOverrides(brokerId));
      overrides.put(BrokerConfigs.CORDONED.key(), "*");
      records.add(new MetadataRecord.SetBrokerConfig(brokerId, overrides));
    }
    image = clusterImage.applyRecords(clusterImage.getEndOffset() + 1, records).image();
    placer.startRequest(image, partitionCount);
  }

  public List<int[]> placeTopic(String name, int partitionCount, int replicationFactor) {
    return placer.placePartitions(
        image, new PlacementHints(name, /* group= */ name, ""), partitionCount, replicationFactor);
  }
}
