package io.quorumlog.broker.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.TopicImage;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class MetadataEncoderTest {
  private static final ClusterDescription CLUSTER =
      new ClusterDescription("PLAINTEXT", "cluster", 1, List.of(), IntSet.of(1));

  @Test
  void keepsNoGrowingSetOfDeletedTopics() {
    var broker = new AdminApisFixture(Map.of());
    var encoder = new MetadataEncoder(() -> Long.MAX_VALUE);
    long entrySizeBytes = 0;
    for (int index = 1; index <= 100; index++) {
      var topicId = new UUID(99, index);
      broker.createTopic(topicId, "temporary", 1);
      encoder.removeStaleEntries(broker.getImage());
      encoder.encodeResponse(
          (short) 13,
          CLUSTER,
          List.of(broker.getImage().getTopic(topicId)),
          Map.of(),
          List.of(),
          null,
          0);
      entrySizeBytes = index == 1 ? encoder.getSizeBytes() : entrySizeBytes;
      broker.applyRecords(new MetadataRecord.DeleteTopic(topicId));
    }

    assertThat(encoder.getSizeBytes()).isPositive().isEqualTo(entrySizeBytes);
  }

  @Test
  void encodesAgainOnlyTheTopicsOfABrokerThatChanged() {
    var broker = new AdminApisFixture(Map.of());
    var topicId = new UUID(99, 1);
    broker.createTopic(topicId, "cached", 100);
    List<TopicImage> topics = List.of(broker.getImage().getTopic(topicId));
    int[] replicaIds = topics.getFirst().getPartition(0).replicas();
    var encoder = new MetadataEncoder(() -> Long.MAX_VALUE);
    IntSet liveIds = new IntOpenHashSet(replicaIds);

    assertThat(countEncodedBytes(encoder, topics, liveIds)).isPositive();
    assertThat(countEncodedBytes(encoder, topics, liveIds)).isZero();
    liveIds.add(777);
    assertThat(countEncodedBytes(encoder, topics, liveIds)).isZero();
    liveIds.remove(replicaIds[0]);
    assertThat(countEncodedBytes(encoder, topics, liveIds)).isPositive();
  }

  @Test
  void countsLeaderlessPartitionsOfCachedTopic() {
    var broker = new AdminApisFixture(Map.of());
    var topicId = new UUID(99, 1);
    broker.createTopic(topicId, "cached", 7);
    List<TopicImage> topics = List.of(broker.getImage().getTopic(topicId));
    var encoder = new MetadataEncoder(() -> Long.MAX_VALUE);
    var cluster = new ClusterDescription("PLAINTEXT", "cluster", 1, List.of(), IntSet.of());

    var first = encoder.encodeResponse((short) 13, cluster, topics, Map.of(), List.of(), null, 0);
    var second = encoder.encodeResponse((short) 13, cluster, topics, Map.of(), List.of(), null, 0);

    assertThat(first.leaderlessCount()).isEqualTo(7);
    assertThat(second.encodedBytes()).isZero();
    assertThat(second.leaderlessCount()).isEqualTo(7);
  }

  private static long countEncodedBytes(
      MetadataEncoder encoder, List<TopicImage> topics, IntSet liveIds) {
    var cluster =
        new ClusterDescription("PLAINTEXT", "cluster", 1, List.of(), new IntOpenHashSet(liveIds));
    return encoder
        .encodeResponse((short) 13, cluster, topics, Map.of(), List.of(), null, 0)
        .encodedBytes();
  }
}
