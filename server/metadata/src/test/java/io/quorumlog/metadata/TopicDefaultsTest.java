package io.quorumlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.MetadataRecord.AddPartitions;
import io.quorumlog.metadata.MetadataRecord.CreateTopic;
import io.quorumlog.metadata.MetadataRecord.NewPartition;
import io.quorumlog.metadata.MetadataRecord.SetBrokerConfig;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class TopicDefaultsTest {
  private ClusterImage image = ClusterImages.createEmpty();

  @Test
  void reconfiguresInheritingTopicsInOneBatchAndInSnapshots() {
    UUID inheritingId = createTopic("inheriting", Map.of());
    createTopic("overriding", Map.of("retention.bytes", "7", "min.insync.replicas", "1"));
    UUID offsetsId = createTopic(TopicImage.OFFSETS_TOPIC_NAME, Map.of());

    MetadataDelta delta =
        applyRecords(
            new SetBrokerConfig(
                BrokerConfigs.CONTROLLER_FILE,
                Map.of("log.retention.bytes", "5", "min.insync.replicas", "3")),
            new SetBrokerConfig(BrokerConfigs.CLUSTER_DEFAULT, Map.of("log.retention.bytes", "6")));
    createTopic("later", Map.of());

    assertThat(delta.reconfiguredTopicIds()).containsExactlyInAnyOrder(inheritingId, offsetsId);
    ClusterImage restored =
        MetadataSnapshots.decode(
            image.getEndOffset(), MetadataSnapshots.encode(image), ClusterImages.createEmpty());
    for (ClusterImage version : List.of(image, restored)) {
      assertThat(version.getTopics())
          .map(
              topic ->
                  "%s %d %d"
                      .formatted(
                          topic.getName(),
                          topic.getConfig().retentionBytes(),
                          topic.getConfig().minInSyncReplicas()))
          .containsExactlyInAnyOrder(
              "inheriting 6 3", "later 6 3", "overriding 7 1", "__consumer_offsets -1 3");
    }
  }

  /** The images before and after the change are live together, for all topics. */
  @Test
  void copiesNoCollectionsOfTopicsWhenDefaultChanges() {
    createTopic("plain", Map.of("retention.ms", "1"));
    createTopic("throttled", Map.of("leader.replication.throttled.replicas", "0:1,0:2"));
    TopicConfig before = image.getTopic("throttled").getConfig();

    applyRecords(
        new SetBrokerConfig(BrokerConfigs.CLUSTER_DEFAULT, Map.of("min.insync.replicas", "3")));

    TopicConfig after = image.getTopic("throttled").getConfig();
    assertThat(after.minInSyncReplicas()).isEqualTo(3);
    assertThat(after.overrides()).isSameAs(before.overrides());
    assertThat(after.throttledLeaders()).isSameAs(before.throttledLeaders());
    assertThat(after.throttledFollowers())
        .isSameAs(image.getTopic("plain").getConfig().throttledFollowers());
  }

  @Test
  void reconfiguresTopicsThatOtherRecordsOfTheBatchChange() {
    UUID earlierId = createTopic("earlier", Map.of());
    UUID laterId = createTopic("later", Map.of());
    UUID unchangedId = createTopic("unchanged", Map.of());
    UUID deletedId = createTopic("deleted", Map.of());

    MetadataDelta delta =
        applyRecords(
            new MetadataRecord.PinTopic(earlierId),
            new SetBrokerConfig(BrokerConfigs.CLUSTER_DEFAULT, Map.of("min.insync.replicas", "3")),
            new MetadataRecord.PinTopic(laterId),
            new MetadataRecord.DeleteTopic(deletedId));

    assertThat(delta.reconfiguredTopicIds()).containsExactly(earlierId, laterId, unchangedId);
    assertThat(image.getTopics())
        .map(topic -> topic.getConfig().minInSyncReplicas())
        .containsExactly(3, 3, 3);
  }

  private UUID createTopic(String name, Map<String, String> overrides) {
    UUID topicId = new UUID(1, image.getEndOffset() + 1);
    applyRecords(
        new CreateTopic(topicId, name, overrides),
        new AddPartitions(
            topicId, List.of(new NewPartition(new int[] {1}, PartitionState.NO_LEADER, 0))));
    return topicId;
  }

  private MetadataDelta applyRecords(MetadataRecord... records) {
    var editor = new ImageEditor((ColumnarImage) image, image.getEndOffset() + 1);
    List.of(records).forEach(editor::applyRecord);
    MetadataDelta delta = editor.buildDelta();
    image = delta.image();
    return delta;
  }
}
