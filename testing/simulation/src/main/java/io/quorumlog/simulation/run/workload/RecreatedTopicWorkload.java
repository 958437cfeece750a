package io.quorumlog.simulation.run.workload;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.ProducerBatch;
import io.quorumlog.simulation.client.SimulatedClient;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import io.quorumlog.simulation.replica.ReplicaReader;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.jspecify.annotations.Nullable;

/**
 * Writes to a topic, deletes it and creates it again under the same name. The earlier topics expire
 * their records at once, and the last one keeps them. It must end with every record that was
 * acknowledged for it, and with none of its predecessors.
 */
final class RecreatedTopicWorkload extends Workload {
  private static final TopicPartition PARTITION = new TopicPartition("recreated", 0);

  private final SimulatedCluster cluster;
  private final SimulatedClient uncheckedClient;
  private final int replicationFactor;

  /** The topic that the acknowledging broker knew under the name, throughout the request. */
  private final Map<String, UUID> topicIdsByValue = new LinkedHashMap<>();

  private int remainingDeletionCount;
  private int nextValueIndex;

  RecreatedTopicWorkload(SimulatedCluster cluster, int replicationFactor) {
    super("topic-recreator", cluster);
    this.cluster = cluster;
    this.uncheckedClient = cluster.createUncheckedClient(Duration.ofMillis(1500));
    this.replicationFactor = replicationFactor;
    this.remainingDeletionCount = random.nextInt(1, 4);
  }

  @Override
  void findTarget(int brokerId, Consumer<Outcome<Leader>> callback) {
    uncheckedClient.findLeader(brokerId, PARTITION, callback);
  }

  @Override
  void startOperation(Leader target) {
    TopicImage topic = cluster.getImage().getTopic(PARTITION.topic());
    if (topic == null) {
      createTopic();
    } else if (remainingDeletionCount > 0 && random.nextInt(isDegraded(topic) ? 2 : 30) == 0) {
      remainingDeletionCount--;
      new AdminRequests(uncheckedClient, drawBrokerId())
          .deleteTopic(PARTITION.topic(), this::finishOperation);
    } else {
      produceValue(target.brokerId());
    }
  }

  /** Checks each replica of the last topic. The workload must have stopped. */
  void checkReplicas() {
    cluster.waitUntilConverged();
    TopicImage topic = cluster.getImage().getTopic(PARTITION.topic());
    if (topic == null) {
      return;
    }
    boolean keepsRecords = topic.getConfig().retentionMillis() < 0;
    for (int brokerId : topic.getPartition(0).replicas()) {
      Observation.ReplicaRead log = new ReplicaReader(cluster).readSnapshot(PARTITION, brokerId);
      Set<String> storedValues =
          log.records().stream().map(Observation.StoredRecord::value).collect(Collectors.toSet());
      topicIdsByValue.forEach(
          (value, topicId) -> {
            boolean isStored = storedValues.contains(value);
            if (topicId.equals(topic.getId()) ? keepsRecords && !isStored : isStored) {
              throw new AssertionError(
                  "RecreatedTopicWorkload: broker %d %s %s of topicId=%s in topicId=%s"
                      .formatted(
                          brokerId, isStored ? "holds" : "lacks", value, topicId, topic.getId()));
            }
          });
    }
  }

  private void createTopic() {
    CreatableTopic topic =
        new CreatableTopic()
            .setName(PARTITION.topic())
            .setNumPartitions(1)
            .setReplicationFactor((short) replicationFactor);
    topic
        .configs()
        .add(
            new CreatableTopicConfig()
                .setName("retention.ms")
                .setValue(remainingDeletionCount > 0 ? "0" : "-1"));
    new AdminRequests(uncheckedClient, drawBrokerId()).createTopic(topic, this::finishOperation);
  }

  private void produceValue(int brokerId) {
    String value = name + "#" + nextValueIndex++;
    UUID topicId = findTopicId(brokerId);
    uncheckedClient.produceBatch(
        brokerId,
        new ProducerBatch(PARTITION, List.of(value), 0, Acks.ALL, null),
        false,
        outcome -> {
          if (outcome.isSuccess() && topicId != null && topicId.equals(findTopicId(brokerId))) {
            topicIdsByValue.put(value, topicId);
          }
          finishOperation(outcome);
        });
  }

  private @Nullable UUID findTopicId(int brokerId) {
    ClusterImage image = cluster.getBroker(brokerId).getImage();
    TopicImage topic = image.getTopic(PARTITION.topic());
    return topic == null ? null : topic.getId();
  }

  private static boolean isDegraded(TopicImage topic) {
    PartitionState state = topic.getPartition(0);
    return Integer.bitCount(state.isrMask()) < state.replicas().length;
  }
}
