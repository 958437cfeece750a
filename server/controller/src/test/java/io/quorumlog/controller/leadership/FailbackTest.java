package io.quorumlog.controller.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Endpoint;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.NewPartition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FailbackTest {
  private static final long DELAY_NANOS = 1000;
  private static final int RESTARTED_BROKER_ID = 1;
  private static final int OTHER_BROKER_ID = 2;

  private final PartitionTracker tracker = new PartitionTracker();
  private ClusterImage image = ClusterImages.createEmpty();

  @Test
  void growsBatchesWithTheLeadershipsThatTheBrokerHolds() {
    createDisplacedPartitions(500);

    List<Integer> batchSizes = returnAllLeaderships(new Failback(DELAY_NANOS, 1250));

    assertThat(batchSizes).containsExactly(20, 100, 380);
    assertThat(tracker.getLeaderCount(RESTARTED_BROKER_ID)).isEqualTo(500);
  }

  @Test
  void neverExceedsTheBatchSize() {
    createDisplacedPartitions(500);

    assertThat(Collections.max(returnAllLeaderships(new Failback(DELAY_NANOS, 20)))).isEqualTo(20);
    assertThat(tracker.getLeaderCount(RESTARTED_BROKER_ID)).isEqualTo(500);
  }

  @Test
  void movesNothingBeforeTheDelayOrToAnUnhealthyBroker() {
    createDisplacedPartitions(10);
    Failback failback = new Failback(DELAY_NANOS, 250);

    assertThat(failback.planBatch(image, tracker, _ -> true, DELAY_NANOS - 1)).isEmpty();
    assertThat(failback.planBatch(image, tracker, _ -> false, DELAY_NANOS)).isEmpty();
  }

  @Test
  void waitsForBoundedTimeWhileBrokerCatchesUpElsewhere() {
    createDisplacedPartitions(10);
    var lagging =
        new NewPartition(new int[] {OTHER_BROKER_ID, RESTARTED_BROKER_ID}, OTHER_BROKER_ID, 0b01);
    applyRecords(List.of(new MetadataRecord.AddPartitions(new UUID(3, 3), List.of(lagging))));
    Failback failback = new Failback(DELAY_NANOS, 250);

    assertThat(failback.planBatch(image, tracker, _ -> true, 299 * DELAY_NANOS)).isEmpty();
    assertThat(failback.planBatch(image, tracker, _ -> true, 300 * DELAY_NANOS)).isNotEmpty();
  }

  /** Creates partitions whose preferred replica is in sync but does not lead. */
  private void createDisplacedPartitions(int partitionCount) {
    int[] replicas = {RESTARTED_BROKER_ID, OTHER_BROKER_ID};
    for (int brokerId : replicas) {
      var endpoint = new Endpoint("host" + brokerId, 1);
      var id = new UUID(1, brokerId);
      applyRecords(
          List.of(
              new MetadataRecord.RegisterBroker(
                  new BrokerRegistration(
                      brokerId,
                      brokerId,
                      id,
                      id,
                      endpoint,
                      endpoint,
                      "rack",
                      State.ACTIVE,
                      0,
                      false))));
    }
    UUID topicId = new UUID(3, 3);
    applyRecords(
        List.of(
            new MetadataRecord.CreateTopic(topicId, "orders", Map.of()),
            new MetadataRecord.AddPartitions(
                topicId,
                Collections.nCopies(
                    partitionCount, new NewPartition(replicas, OTHER_BROKER_ID, 0b11)))));
  }

  private List<Integer> returnAllLeaderships(Failback failback) {
    List<Integer> batchSizes = new ArrayList<>();
    while (failback.isDue(tracker, DELAY_NANOS)) {
      int previousCount = tracker.getLeaderCount(RESTARTED_BROKER_ID);
      applyRecords(failback.planBatch(image, tracker, _ -> true, DELAY_NANOS));
      batchSizes.add(tracker.getLeaderCount(RESTARTED_BROKER_ID) - previousCount);
      assertThat(batchSizes.getLast()).isPositive();
    }
    return batchSizes;
  }

  private void applyRecords(List<MetadataRecord> records) {
    MetadataDelta delta = image.applyRecords(image.getEndOffset() + 1, records);
    tracker.applyDelta(delta, 0);
    image = delta.image();
  }
}
