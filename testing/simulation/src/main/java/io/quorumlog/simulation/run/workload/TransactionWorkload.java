package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One exactly-once pipeline, with a transaction per operation. Sometimes a new instance replaces
 * one that is in the middle of a transaction, and that continues as a zombie.
 */
final class TransactionWorkload extends Workload {
  private final TransactionTopic topic;
  private @Nullable PipelineInstance instance;
  private int instanceCount;
  private int runningCount;

  TransactionWorkload(TransactionTopic topic, String pipeline) {
    super(pipeline, topic.cluster);
    this.topic = topic;
  }

  @Override
  void startOperation(Leader target) {
    if (instance == null || instance.hasFailed()) {
      instance = new PipelineInstance(topic, name, ++instanceCount, random);
    } else if (random.nextInt(8) == 0) {
      PipelineInstance zombie = instance;
      instance = new PipelineInstance(topic, name, ++instanceCount, random);
      runningCount++;
      simulator.schedule(
          Duration.ofMillis(random.nextInt(50)), () -> zombie.runTransaction(_ -> runningCount--));
    }
    runningCount++;
    instance.runTransaction(
        error -> {
          runningCount--;
          finishOperation(new Outcome<>(error, null));
        });
  }

  @Override
  boolean hasPendingWork() {
    return runningCount > 0;
  }
}
