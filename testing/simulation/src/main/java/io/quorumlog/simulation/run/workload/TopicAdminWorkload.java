package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.util.ArrayDeque;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;

/** Creates topics and deletes the oldest, through any broker. */
final class TopicAdminWorkload extends Workload {
  private static final int MAX_TOPIC_COUNT = 3;

  private final ArrayDeque<String> createdTopics = new ArrayDeque<>();

  private int nextTopicIndex;

  TopicAdminWorkload(SimulatedCluster cluster) {
    super("admin", cluster);
  }

  @Override
  void startOperation(Leader target) {
    if (createdTopics.size() > random.nextInt(MAX_TOPIC_COUNT)) {
      new AdminRequests(client, drawBrokerId())
          .deleteTopic(createdTopics.remove(), this::finishOperation);
      return;
    }
    CreatableTopic topic =
        new CreatableTopic()
            .setName("temporary-" + nextTopicIndex++)
            .setNumPartitions(1)
            .setReplicationFactor((short) 3);
    new AdminRequests(client, drawBrokerId())
        .createTopic(
            topic,
            outcome -> {
              if (outcome.isSuccess()) {
                createdTopics.add(topic.name());
              }
              finishOperation(outcome);
            });
  }
}
