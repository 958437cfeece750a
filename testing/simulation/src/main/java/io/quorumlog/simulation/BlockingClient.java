package io.quorumlog.simulation;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.check.Observation.StoredRecord;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.ProducerBatch;
import io.quorumlog.simulation.client.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Client operations that run the simulation until they have ended. */
final class BlockingClient {
  private static final Duration RETRY_BACKOFF = Duration.ofMillis(50);
  private static final int MAX_ATTEMPT_COUNT = 200;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SimulatedClient client;

  BlockingClient(SimulatedCluster cluster, SimulatedClient client) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.client = client;
  }

  /** Sends one record to {@code brokerId}, once, and returns its offset or the error. */
  Outcome<Long> produceRecord(int brokerId, TopicPartition partition, String value, Acks acks) {
    return awaitOutcome(
        callback ->
            client.produceBatch(
                brokerId,
                new ProducerBatch(partition, List.of(value), 0, acks, null),
                false,
                callback));
  }

  /** Reads the whole partition from its leader, with retries, and checks that nothing is lost. */
  List<String> readCommittedValues(TopicPartition partition) {
    long endOffset =
        retryOnLeader(
            partition,
            (Integer leaderId, Consumer<Outcome<Long>> callback) ->
                client.readEndOffset(leaderId, partition, callback));
    long startOffset =
        retryOnLeader(
            partition,
            (Integer leaderId, Consumer<Outcome<Long>> callback) ->
                client.readStartOffset(leaderId, partition, callback));
    List<StoredRecord> records = new ArrayList<>();
    for (int emptyCount = 0; startOffset + records.size() < endOffset; ) {
      List<StoredRecord> fetched =
          retryOnLeader(
              partition,
              (leaderId, callback) ->
                  client.fetchRecords(
                      leaderId, partition, -1, startOffset + records.size(), 1 << 20, callback));
      if (!records.addAll(fetched) && ++emptyCount == MAX_ATTEMPT_COUNT) {
        throw simulator.createFailure(
            "%s returns no record at offset %d, below endOffset=%d"
                .formatted(partition, startOffset + records.size(), endOffset),
            null);
      }
    }
    cluster
        .getHistory()
        .recordObservation(new Observation.LogRead(partition, startOffset, records));
    return records.stream().map(StoredRecord::value).toList();
  }

  /** Creates {@code topic}, and waits until all its replicas are in sync. */
  List<TopicPartition> createTopic(CreatableTopic topic) {
    Outcome<String> outcome =
        awaitOutcome(callback -> new AdminRequests(client, 1).createTopic(topic, callback));
    if (!outcome.isSuccess()) {
      throw simulator.createFailure(
          "cannot create topic %s: %s".formatted(topic.name(), outcome.error()), null);
    }
    cluster.waitUntilConverged();
    int partitionCount =
        Objects.requireNonNull(cluster.getImage().getTopic(topic.name())).getPartitionCount();
    return IntStream.range(0, partitionCount)
        .mapToObj(index -> new TopicPartition(topic.name(), index))
        .toList();
  }

  /** Sets one key through the topic's first leader, with retries. */
  void setTopicConfig(String topicName, String key, String value) {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, topicName);
    this.<IncrementalAlterConfigsResponseData>retryOnLeader(
        new TopicPartition(topicName, 0),
        (leaderId, callback) ->
            new AdminRequests(client, leaderId).changeConfig(topic, key, value, callback));
  }

  private <T> T retryOnLeader(
      TopicPartition partition, BiConsumer<Integer, Consumer<Outcome<T>>> request) {
    Errors lastError = Errors.LEADER_NOT_AVAILABLE;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      int leaderId = cluster.getLeaderId(partition);
      if (leaderId != PartitionState.NO_LEADER) {
        Outcome<T> outcome = awaitOutcome(callback -> request.accept(leaderId, callback));
        if (outcome.isSuccess()) {
          return outcome.getResult();
        }
        lastError = outcome.error();
      }
      simulator.runFor(RETRY_BACKOFF);
    }
    throw simulator.createFailure(
        "cannot read %s (%s): %s".formatted(partition, cluster.getState(partition), lastError),
        null);
  }

  private <T> Outcome<T> awaitOutcome(Consumer<Consumer<Outcome<T>>> request) {
    List<Outcome<T>> outcomes = new ArrayList<>();
    request.accept(outcomes::add);
    simulator.waitUntil("the request has ended", () -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }
}
