package io.quorumlog.controller.leadership;

import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Records the brokers' WAL positions, by which a later registration reveals a rollback. */
public final class PositionCheckpoint {
  private PositionCheckpoint() {}

  /**
   * Plans one checkpoint.
   *
   * @param heartbeats the current heartbeats of healthy brokers, by broker id
   */
  public static List<MetadataRecord> planBatch(
      ClusterImage image, Map<Integer, Heartbeat> heartbeats) {
    Map<Integer, Long> walPositions = new TreeMap<>();
    for (BrokerRegistration broker : image.getBrokers()) {
      Heartbeat heartbeat = heartbeats.get(broker.brokerId());
      if (heartbeat != null
          && heartbeat.incarnationId().equals(broker.incarnationId())
          && broker.state() != BrokerRegistration.State.FENCED
          && heartbeat.walPosition() > broker.walPosition()) {
        walPositions.put(broker.brokerId(), heartbeat.walPosition());
      }
    }
    return walPositions.isEmpty()
        ? List.of()
        : List.of(new MetadataRecord.SetWalPositions(walPositions));
  }
}
