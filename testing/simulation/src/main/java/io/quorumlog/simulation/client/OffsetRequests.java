package io.quorumlog.simulation.client;

import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;

/** The requests for committed offsets that {@code client} sends to {@code brokerId}. */
public record OffsetRequests(SimulatedClient client, int brokerId) {
  /** Reports the coordinator of {@code groupId}, with the leader epoch -1. */
  public void findCoordinator(String groupId, Consumer<Outcome<Leader>> callback) {
    client.exchangeMessages(
        brokerId,
        new FindCoordinatorRequestData().setKey(groupId),
        3,
        FindCoordinatorResponseData.class,
        callback,
        response ->
            Outcome.fromErrorCode(response.errorCode(), () -> new Leader(response.nodeId(), -1)));
  }

  /** Commits without membership. A group must use one partition, and each offset once. */
  public void commitOffset(
      String groupId, TopicPartition partition, long offset, Consumer<Outcome<Long>> callback) {
    var request =
        new OffsetCommitRequestData()
            .setGroupId(groupId)
            .setTopics(
                List.of(
                    new OffsetCommitRequestData.OffsetCommitRequestTopic()
                        .setName(partition.topic())
                        .setPartitions(
                            List.of(
                                new OffsetCommitRequestData.OffsetCommitRequestPartition()
                                    .setPartitionIndex(partition.partition())
                                    .setCommittedOffset(offset)))));
    boolean connectionAnswered = client.hasAnswered(brokerId);
    client.exchangeMessages(
        brokerId,
        request,
        8,
        OffsetCommitResponseData.class,
        (Outcome<Long> outcome) ->
            callback.accept(
                client.recordAndReturn(
                    new Observation.OffsetCommitted(
                        groupId, offset, outcome.isSuccess(), connectionAnswered),
                    outcome)),
        response ->
            Outcome.fromErrorCode(
                response.topics().getFirst().partitions().getFirst().errorCode(), () -> offset));
  }

  public void readCommittedOffset(
      String groupId, TopicPartition partition, Consumer<Outcome<Long>> callback) {
    var request =
        new OffsetFetchRequestData()
            .setGroupId(groupId)
            .setTopics(
                List.of(
                    new OffsetFetchRequestData.OffsetFetchRequestTopic()
                        .setName(partition.topic())
                        .setPartitionIndexes(List.of(partition.partition()))));
    client.exchangeMessages(
        brokerId,
        request,
        7,
        OffsetFetchResponseData.class,
        callback,
        response -> {
          if (response.errorCode() != Errors.NONE.code()) {
            return new Outcome<>(Errors.forCode(response.errorCode()), null);
          }
          var result = response.topics().getFirst().partitions().getFirst();
          return Outcome.fromErrorCode(
              result.errorCode(),
              () ->
                  client.recordAndReturn(
                      new Observation.CommittedOffsetRead(groupId, result.committedOffset()),
                      result.committedOffset()));
        });
  }
}
