package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import io.quorumlog.simulation.run.plan.RunPlan;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsResponseData;

/** Adds partitions to a topic that is in use, and changes its {@code min.insync.replicas}. */
final class TopicChangeWorkload extends Workload {
  private static final int MAX_PARTITION_COUNT = 6;

  private final String topicName;
  private final RunPlan plan;
  private int partitionCount;

  TopicChangeWorkload(SimulatedCluster cluster, String topicName, RunPlan plan) {
    super("topic-changer", cluster);
    this.topicName = topicName;
    this.plan = plan;
    this.partitionCount = plan.partitionCount();
  }

  @Override
  void startOperation(Leader target) {
    if (partitionCount < MAX_PARTITION_COUNT && random.nextInt(15) == 0) {
      growTopic(++partitionCount);
    } else {
      changeMinIsr(random.nextInt(plan.lowestMinIsr(), plan.replicationFactor() + 1));
    }
  }

  private void growTopic(int newCount) {
    var request = new CreatePartitionsRequestData().setTimeoutMs(1000);
    request
        .topics()
        .add(
            new CreatePartitionsRequestData.CreatePartitionsTopic()
                .setName(topicName)
                .setCount(newCount)
                .setAssignments(null));
    client.sendCheckedRequest(
        drawBrokerId(),
        request,
        3,
        CreatePartitionsResponseData.class,
        response -> response.results().getFirst().errorCode(),
        outcome -> {
          if (outcome.isSuccess()) {
            history.recordObservation(new Observation.TopicGrown(topicName, newCount));
          }
          finishOperation(outcome);
        });
  }

  private void changeMinIsr(int minIsr) {
    new AdminRequests(client, drawBrokerId())
        .changeConfig(
            new ConfigResource(ConfigResource.Type.TOPIC, topicName),
            "min.insync.replicas",
            Integer.toString(minIsr),
            this::finishOperation);
  }
}
