package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.ProducerBatch;
import io.quorumlog.simulation.client.SimulatedClient;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;

/**
 * Writes batches of mixed sizes, and pipelines fetches of them with mixed limits behind one that
 * waits. It may read no response, and may disconnect early, so {@code BufferCheck} sees every way
 * in which a response can end.
 */
final class PipelinedFetchWorkload extends Workload {
  private static final int[] PADDING_BYTES = {100, 100, 3000, 17_000, 17_000, 70_000};
  private static final int[] FETCH_BYTES = {1, 18_000, 80_000, 1 << 20};
  private static final int MAX_FETCH_DISTANCE = 12;

  private final SimulatedCluster cluster;
  private final TopicPartition partition;
  private int batchCount;

  PipelinedFetchWorkload(SimulatedCluster cluster, TopicPartition partition) {
    super("pipelined-consumer", cluster, 1000);
    this.cluster = cluster;
    this.partition = partition;
  }

  @Override
  void findTarget(int brokerId, Consumer<Outcome<Leader>> callback) {
    client.findLeader(brokerId, partition, callback);
  }

  @Override
  void startOperation(Leader target) {
    var batch =
        new ProducerBatch(
            partition,
            List.of(name + "-" + batchCount++),
            drawValue(PADDING_BYTES),
            Acks.ALL,
            null);
    client.produceBatch(
        target.brokerId(),
        batch,
        false,
        outcome -> {
          if (outcome.isSuccess()) {
            sendFetches(target.brokerId(), outcome.getResult());
            simulator.schedule(Duration.ofMillis(300), () -> finishOperation(outcome));
          } else {
            finishOperation(outcome);
          }
        });
  }

  /** The timeout of the fetches closes their connection. */
  private void sendFetches(int brokerId, long lastOffset) {
    SimulatedClient consumer = cluster.createClient(Duration.ofMillis(random.nextInt(50, 400)));
    if (random.nextInt(3) == 0) {
      consumer.stopReading(brokerId);
    }
    sendFetch(consumer, brokerId, lastOffset + 1);
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      sendFetch(consumer, brokerId, Math.max(0, lastOffset - random.nextInt(MAX_FETCH_DISTANCE)));
    }
  }

  /** Only a request with a session lets the next one start before it is answered. */
  private void sendFetch(SimulatedClient consumer, int brokerId, long fetchOffset) {
    consumer.sendCheckedRequest(
        brokerId,
        SimulatedClient.createFetch(partition, -1, fetchOffset, drawValue(FETCH_BYTES))
            .setSessionEpoch(0)
            .setMaxWaitMs(200),
        12,
        FetchResponseData.class,
        response -> response.responses().getFirst().partitions().getFirst().errorCode(),
        outcome -> {
          if (outcome.isSuccess()) {
            var result = outcome.getResult().responses().getFirst().partitions().getFirst();
            var _ = consumer.recordFetch(partition, fetchOffset, result);
          }
        });
  }

  private int drawValue(int[] choices) {
    return choices[random.nextInt(choices.length)];
  }
}
