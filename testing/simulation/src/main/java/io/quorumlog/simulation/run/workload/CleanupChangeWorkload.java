package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.Errors;

/**
 * Changes a topic's settings, mostly while a broker is fenced and may therefore miss the change.
 * The changes are few, because a later, laxer setting would excuse an earlier removal.
 */
final class CleanupChangeWorkload extends Workload {
  private final SimulatedCluster cluster;
  private final ConfigResource topic;
  private final boolean isTiered;
  private final Queue<Map.Entry<String, String>> changes;

  /** {@code changes} are keys and values, which it applies in order. */
  CleanupChangeWorkload(
      SimulatedCluster cluster,
      String topicName,
      boolean isTiered,
      List<Map.Entry<String, String>> changes) {
    super("cleanup-changer", cluster);
    this.cluster = cluster;
    this.topic = new ConfigResource(ConfigResource.Type.TOPIC, topicName);
    this.isTiered = isTiered;
    this.changes = new ArrayDeque<>(changes);
  }

  @Override
  void startOperation(Leader target) {
    boolean hasFencedBroker =
        cluster.getBrokers().stream().anyMatch(broker -> cluster.isFenced(broker.getId()));
    if (changes.isEmpty() || random.nextInt(hasFencedBroker ? 2 : 100) != 0) {
      finishOperation(new Outcome<>(Errors.NONE, target));
      return;
    }
    // A tiered topic refuses compaction.
    boolean expectsRefusal = isTiered && changes.element().getValue().contains("compact");
    new AdminRequests(client, drawBrokerId())
        .changeConfig(
            topic,
            changes.element().getKey(),
            changes.element().getValue(),
            outcome -> {
              if (outcome.isSuccess()
                  || (expectsRefusal && outcome.error() == Errors.INVALID_CONFIG)) {
                changes.remove();
              }
              finishOperation(outcome);
            });
  }
}
