package io.quorumlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.controller.liveness.NodeHeaps;
import io.quorumlog.controller.placement.PlacementConfig;
import io.quorumlog.controller.placement.ReplicaPlacer;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.protocol.admin.AdminRequest.CreateTopics;
import io.quorumlog.protocol.admin.AdminRequest.TopicCreation;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntFunction;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class HeapAdmissionTest {
  /** The heap of a node with 512 MiB. */
  private static final long HEAP_BYTES = 128L << 20;

  private final AdminFixture admin = new AdminFixture(Map.of()).addBrokers("rack");

  @Test
  void confirmsRetriedCreationBesideRefusedOne() {
    admin.heaps.recordBroker(0, 1 << 20);
    TopicCreation retried = admin.describeTopic("retried", 1, 1);
    assertThat(createTopics(retried)).containsExactly(Errors.NONE);

    assertThat(createTopics(retried, admin.describeTopic("wide", 1000, 1)))
        .containsExactly(Errors.NONE, Errors.POLICY_VIOLATION);
    assertThat(admin.image.getTopic("wide")).isNull();
  }

  @Test
  void reservesControllerHeapForLoadReportsAndBalancerModel() {
    var heaps = new NodeHeaps(9001, HEAP_BYTES);

    assertThat(admitsTopics(heaps, 50_000, 1, _ -> Map.of())).isTrue();
    assertThat(admitsTopics(heaps, 60_000, 1, _ -> Map.of())).isFalse();
  }

  @Test
  void reservesControllerHeapForLeaderlessPartitions() {
    var heaps = new NodeHeaps(9001, HEAP_BYTES);

    assertThat(admitsTopics(heaps, 2000, 100, _ -> Map.of())).isTrue();
    assertThat(admitsTopics(heaps, 3000, 100, _ -> Map.of())).isFalse();
  }

  @Test
  void reservesBrokerHeapForChangeOfDefaults() {
    var heaps = new NodeHeaps(9001, Long.MAX_VALUE);
    heaps.recordBroker(0, HEAP_BYTES);

    assertThat(admitsTopics(heaps, 110_000, 1, _ -> Map.of())).isTrue();
    assertThat(admitsTopics(heaps, 135_000, 1, _ -> Map.of())).isFalse();
  }

  @Test
  void admitsDesignSizeWithDistinctSettings() {
    // The manual gives the controllers of this size 1 GiB, and its brokers 0.5 GiB.
    var heaps = new NodeHeaps(9001, 2 * HEAP_BYTES);
    heaps.recordBroker(0, HEAP_BYTES);
    IntFunction<Map<String, String>> overridesFactory =
        index ->
            Map.of(
                "retention.ms",
                String.valueOf(259_200_000 + index),
                "cleanup.policy",
                "delete",
                "min.insync.replicas",
                "2");

    assertThat(admitsTopics(heaps, 33_334, 6, overridesFactory)).isTrue();
  }

  @Test
  void releasesImageOfLastPlacement() {
    var imageReference = new WeakReference<>(admin.image);
    assertThat(createTopics(admin.describeTopic("placed", 1, 1))).containsExactly(Errors.NONE);

    System.gc();

    assertThat(imageReference.get()).isNull();
  }

  private boolean admitsTopics(
      NodeHeaps heaps,
      int topicCount,
      int partitionsPerTopic,
      IntFunction<Map<String, String>> overridesFactory) {
    var partition = new MetadataRecord.NewPartition(new int[] {1, 2, 3}, 1, 0b111);
    List<MetadataRecord> records = new ArrayList<>();
    for (int index = 0; index < topicCount; index++) {
      var topicId = new UUID(1, index);
      records.add(
          new MetadataRecord.CreateTopic(
              topicId,
              "logistics.shipments.depot-" + (100_000 + index),
              overridesFactory.apply(index)));
      records.add(
          new MetadataRecord.AddPartitions(
              topicId, Collections.nCopies(partitionsPerTopic, partition)));
    }
    var placer = new ReplicaPlacer(PlacementConfig.DEFAULT);
    placer.countPartition(partition.replicas(), topicCount * partitionsPerTopic);
    var admission = new HeapAdmission(heaps, placer);
    return admission.findViolation(admin.image, records) == null;
  }

  private List<Errors> createTopics(TopicCreation... topics) {
    return admin.sendForErrors(new CreateTopics(List.of(topics), /* validateOnly= */ false, ""));
  }
}
