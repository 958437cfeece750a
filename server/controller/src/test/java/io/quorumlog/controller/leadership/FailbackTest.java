package io.quorumlog.controller.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Endpoint;
import io.quorumlog.controller.leadership.Failback.Capacity;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.NewPartition;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailbackTest {
  private static final long DELAY_NANOS = 1000;
  private static final int RESTARTED_BROKER_ID = 1;
  private static final int OTHER_BROKER_ID = 2;

  private final PartitionTracker tracker = new PartitionTracker();
  private ClusterImage image = ClusterImages.createEmpty();

  @Test
  void growsBatchesWithTheLeadershipsThatTheBrokerHolds() {
    createDisplacedPartitions(500);

    List<Integer> batchSizes = returnAllLeaderships(createFailback(1250), Capacity.HIGH);

    assertThat(batchSizes).containsExactly(4, 4, 8, 16, 32, 64, 128, 244);
    assertThat(tracker.getLeaderCount(RESTARTED_BROKER_ID)).isEqualTo(500);
  }

  @Test
  void neverExceedsTheBatchSize() {
    createDisplacedPartitions(500);

    assertThat(Collections.max(returnAllLeaderships(createFailback(20), Capacity.HIGH)))
        .isEqualTo(20);
    assertThat(tracker.getLeaderCount(RESTARTED_BROKER_ID)).isEqualTo(500);
  }

  @Test
  void limitsStepSizeForBrokerThatIsLate() {
    createDisplacedPartitions(528);

    assertThat(returnAllLeaderships(createFailback(1250), Capacity.LIMITED))
        .containsExactly(4, 4, 8, 16, 32, 64, 128, 128, 128, 16);
  }

  @ParameterizedTest
  @CsvSource({"HIGH, 4", "LIMITED, 0"})
  void servesBrokersOfLateHostInTurn(Capacity firstCapacity, int expectedLeaderCount) {
    createDisplacedPartitions(8);
    int siblingId = 3;
    registerBroker(siblingId, "host" + RESTARTED_BROKER_ID);
    createDisplacedTopic(new UUID(4, 4), "sibling", 4, siblingId);
    Failback failback = createFailback(1250);
    IntFunction<Capacity> capacities =
        brokerId -> brokerId == RESTARTED_BROKER_ID ? firstCapacity : Capacity.HIGH;

    for (int step = 0; step < 2; step++) {
      applyRecords(failback.planBatch(image, tracker, capacities, (_, _) -> null, DELAY_NANOS));
    }
    assertThat(tracker.getLeaderCount(RESTARTED_BROKER_ID)).isEqualTo(8);
    assertThat(tracker.getLeaderCount(siblingId)).isEqualTo(expectedLeaderCount);

    applyRecords(failback.planBatch(image, tracker, capacities, (_, _) -> null, DELAY_NANOS));
    assertThat(tracker.getLeaderCount(siblingId)).isEqualTo(4);
  }

  @Test
  void movesThePartitionsOfATopicTogether() {
    createDisplacedPartitions(50);
    for (int index = 1; index < 10; index++) {
      createDisplacedTopic(new UUID(4, index), "topic-" + index, 50, RESTARTED_BROKER_ID);
    }

    assertThat(returnAllLeaderships(createFailback(1250), Capacity.HIGH))
        .containsExactly(4, 4, 8, 16, 18, 50, 100, 200, 100);
  }

  @Test
  void movesNothingBeforeTheDelayOrToAnUnhealthyBroker() {
    createDisplacedPartitions(10);
    Failback failback = createFailback(250);

    assertThat(
            failback.planBatch(image, tracker, _ -> Capacity.HIGH, (_, _) -> null, DELAY_NANOS - 1))
        .isEmpty();
    assertThat(failback.planBatch(image, tracker, _ -> Capacity.NONE, (_, _) -> null, DELAY_NANOS))
        .isEmpty();
  }

  @Test
  void waitsWhileBrokerCatchesUpInMoreThanAFewPartitions() {
    createDisplacedPartitions(16);
    Failback failback = createFailback(250);
    UUID laggingTopicId = createLaggingTopic("first", 1);
    createLaggingTopic("second", 2);
    assertThat(failback.planBatch(image, tracker, _ -> Capacity.HIGH, (_, _) -> null, DELAY_NANOS))
        .isEmpty();

    applyRecords(List.of(new MetadataRecord.DeleteTopic(laggingTopicId)));
    assertThat(returnAllLeaderships(failback, Capacity.HIGH)).containsExactly(4, 4, 8);
  }

  @Test
  void boundsTheEntryAndThePartitionsThatItVisits() {
    createDisplacedPartitions(60_000);
    Failback failback = createFailback(100_000);
    AtomicInteger lookupCount = new AtomicInteger();
    ClusterImage countingImage =
        (ClusterImage)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ClusterImage.class},
                (_, method, arguments) -> {
                  lookupCount.incrementAndGet();
                  return method.invoke(image, arguments);
                });

    failback.planBatch(countingImage, tracker, _ -> Capacity.NONE, (_, _) -> null, DELAY_NANOS);
    assertThat(lookupCount).hasValueLessThan(10);
    failback.planBatch(countingImage, tracker, _ -> Capacity.HIGH, (_, _) -> null, DELAY_NANOS);
    assertThat(lookupCount).hasValueLessThan(2_000);
    assertThat(Collections.max(returnAllLeaderships(failback, Capacity.HIGH))).isEqualTo(8_192);
  }

  private static Failback createFailback(int maxChangeCount) {
    return new Failback(DELAY_NANOS, maxChangeCount, 0, Long.MAX_VALUE);
  }

  /** Creates a topic in whose ISRs the restarted broker is missing. */
  private UUID createLaggingTopic(String name, int partitionCount) {
    var topicId = new UUID(5, partitionCount);
    var partition =
        new NewPartition(new int[] {OTHER_BROKER_ID, RESTARTED_BROKER_ID}, OTHER_BROKER_ID, 0b01);
    applyRecords(
        List.of(
            new MetadataRecord.CreateTopic(topicId, name, Map.of()),
            new MetadataRecord.AddPartitions(
                topicId, Collections.nCopies(partitionCount, partition))));
    return topicId;
  }

  /** Creates partitions whose preferred replica is in sync but does not lead. */
  private void createDisplacedPartitions(int partitionCount) {
    registerBroker(RESTARTED_BROKER_ID, "host" + RESTARTED_BROKER_ID);
    registerBroker(OTHER_BROKER_ID, "host" + OTHER_BROKER_ID);
    createDisplacedTopic(new UUID(3, 3), "orders", partitionCount, RESTARTED_BROKER_ID);
  }

  private void registerBroker(int brokerId, String host) {
    var endpoint = new Endpoint(host, brokerId);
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

  private void createDisplacedTopic(
      UUID topicId, String name, int partitionCount, int preferredId) {
    int[] replicas = {preferredId, OTHER_BROKER_ID};
    applyRecords(
        List.of(
            new MetadataRecord.CreateTopic(topicId, name, Map.of()),
            new MetadataRecord.AddPartitions(
                topicId,
                Collections.nCopies(
                    partitionCount, new NewPartition(replicas, OTHER_BROKER_ID, 0b11)))));
  }

  private List<Integer> returnAllLeaderships(Failback failback, Capacity capacity) {
    List<Integer> batchSizes = new ArrayList<>();
    while (failback.isDue(tracker, DELAY_NANOS)) {
      int previousCount = tracker.getLeaderCount(RESTARTED_BROKER_ID);
      applyRecords(failback.planBatch(image, tracker, _ -> capacity, (_, _) -> null, DELAY_NANOS));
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
