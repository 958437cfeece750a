package io.quorumlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controller.balancer.QueuedMove;
import io.quorumlog.controller.placement.Cells;
import io.quorumlog.controller.placement.CoordinatorSpreader;
import io.quorumlog.controller.placement.PartitionMove;
import io.quorumlog.controller.placement.PartitionRates;
import io.quorumlog.controller.placement.PlacementConfig;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.TopicImage;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The only broker of rack c is cordoned, and the other racks have grown. */
class MoveRackTest {
  private final AdminFixture admin =
      new AdminFixture(
              Map.of("offsets.topic.num.partitions", "12", "cluster.initial.broker.count", "3"))
          .addBrokers("a", "b", "c");
  private TopicImage topic;

  @BeforeEach
  void growCluster() {
    admin.createInternalTopics();
    admin.addBrokers("a", "a", "a", "b", "b", "b");
    admin.applyRecords(
        List.of(new MetadataRecord.SetBrokerConfig(2, Map.of(BrokerConfigs.CORDONED.key(), "*"))));
    topic = admin.image.getTopic(TopicImage.OFFSETS_TOPIC_NAME);
  }

  @Test
  void spreadsOffsetsTopicOverNoFewerRacks() {
    var spreader = new CoordinatorSpreader(topic, Cells.listLocations(admin.image, 100));

    List<PartitionMove> moves =
        spreader
            .planChange(admin.image, PlacementConfig.DEFAULT, _ -> PartitionRates.createIdle(12))
            .moves();

    assertThat(moves.stream().map(move -> countRacks(move.replicas()))).doesNotContain(1L, 2L);
  }

  @Test
  void startsOnlyMoveThatKeepsRacks() {
    admin.startMoves(List.of(createMove(0, 3, 6, 4), createMove(1, 3, 6, 2)));

    assertThat(admin.image.getTopic(topic.getId()).listReassigningPartitions()).containsExactly(1);
  }

  private QueuedMove createMove(int index, int... replicas) {
    return new QueuedMove(
        new PartitionId(topic.getId(), index),
        new PartitionMove(index, topic.getPartition(index).replicas(), replicas, 0));
  }

  private long countRacks(int[] replicas) {
    return Arrays.stream(replicas)
        .mapToObj(id -> admin.image.getBroker(id).rack())
        .distinct()
        .count();
  }
}
