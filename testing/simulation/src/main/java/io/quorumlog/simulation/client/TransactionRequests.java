package io.quorumlog.simulation.client;

import io.quorumlog.coordinator.state.ProducerIdentity;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * The requests of one transactional producer, each sent once to the broker that the caller names.
 *
 * @param usesVersion2 whether it follows {@code transaction.version=2}
 */
public record TransactionRequests(
    SimulatedClient client, String transactionalId, boolean usesVersion2) {
  private static final int PADDING_BYTES = 200;

  /** {@code claimed} is {@link ProducerIdentity#NONE} for a new instance. */
  public void initProducer(
      int brokerId,
      ProducerIdentity claimed,
      int timeoutMillis,
      Consumer<Outcome<ProducerIdentity>> callback) {
    exchangeMessages(
        brokerId,
        new InitProducerIdRequestData()
            .setTransactionalId(transactionalId)
            .setTransactionTimeoutMs(timeoutMillis)
            .setProducerId(claimed.producerId())
            .setProducerEpoch(claimed.epoch()),
        5,
        InitProducerIdResponseData.class,
        callback,
        response ->
            Outcome.fromErrorCode(
                response.errorCode(),
                () -> new ProducerIdentity(response.producerId(), response.producerEpoch())));
  }

  public void addPartition(
      int brokerId,
      ProducerIdentity producer,
      TopicPartition partition,
      Consumer<Outcome<Boolean>> callback) {
    var request =
        new AddPartitionsToTxnRequestData()
            .setV3AndBelowTransactionalId(transactionalId)
            .setV3AndBelowProducerId(producer.producerId())
            .setV3AndBelowProducerEpoch(producer.epoch());
    request
        .v3AndBelowTopics()
        .add(
            new AddPartitionsToTxnTopic()
                .setName(partition.topic())
                .setPartitions(List.of(partition.partition())));
    exchangeMessages(
        brokerId,
        request,
        3,
        AddPartitionsToTxnResponseData.class,
        callback,
        response ->
            createOutcome(
                response
                    .resultsByTopicV3AndBelow()
                    .iterator()
                    .next()
                    .resultsByPartition()
                    .iterator()
                    .next()
                    .partitionErrorCode()));
  }

  public void addGroup(
      int brokerId,
      ProducerIdentity producer,
      String groupId,
      Consumer<Outcome<Boolean>> callback) {
    exchangeMessages(
        brokerId,
        new AddOffsetsToTxnRequestData()
            .setTransactionalId(transactionalId)
            .setProducerId(producer.producerId())
            .setProducerEpoch(producer.epoch())
            .setGroupId(groupId),
        4,
        AddOffsetsToTxnResponseData.class,
        callback,
        response -> createOutcome(response.errorCode()));
  }

  /** Writes one record whose key is {@code value}, and reports its offset. */
  public void produceValue(
      int brokerId,
      ProducerIdentity producer,
      TopicPartition partition,
      int sequence,
      String value,
      Consumer<Outcome<Long>> callback) {
    MemoryRecords records =
        MemoryRecords.withTransactionalRecords(
            Compression.NONE,
            producer.producerId(),
            producer.epoch(),
            sequence,
            new SimpleRecord(
                client.getWallClockMillis(),
                value.getBytes(StandardCharsets.UTF_8),
                "p".repeat(PADDING_BYTES).getBytes(StandardCharsets.UTF_8)));
    var request =
        new ProduceRequestData()
            .setTransactionalId(transactionalId)
            .setAcks((short) -1)
            .setTimeoutMs(1000);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(partition.topic())
                .setPartitionData(
                    List.of(
                        new ProduceRequestData.PartitionProduceData()
                            .setIndex(partition.partition())
                            .setRecords(records))));
    exchangeMessages(
        brokerId,
        request,
        usesVersion2 ? 12 : 11,
        ProduceResponseData.class,
        callback,
        response -> {
          var result = response.responses().iterator().next().partitionResponses().getFirst();
          return Outcome.fromErrorCode(result.errorCode(), result::baseOffset);
        });
  }

  /** Sends an offset without membership in {@code groupId}. */
  public void commitOffset(
      int brokerId,
      ProducerIdentity producer,
      String groupId,
      TopicPartition partition,
      long offset,
      Consumer<Outcome<Boolean>> callback) {
    exchangeMessages(
        brokerId,
        new TxnOffsetCommitRequestData()
            .setTransactionalId(transactionalId)
            .setProducerId(producer.producerId())
            .setProducerEpoch(producer.epoch())
            .setGroupId(groupId)
            .setTopics(
                List.of(
                    new TxnOffsetCommitRequestTopic()
                        .setName(partition.topic())
                        .setPartitions(
                            List.of(
                                new TxnOffsetCommitRequestPartition()
                                    .setPartitionIndex(partition.partition())
                                    .setCommittedOffset(offset))))),
        usesVersion2 ? 5 : 4,
        TxnOffsetCommitResponseData.class,
        callback,
        response ->
            createOutcome(response.topics().getFirst().partitions().getFirst().errorCode()));
  }

  /** Reports the identity for the next transaction. */
  public void endTransaction(
      int brokerId,
      ProducerIdentity producer,
      boolean isCommit,
      Consumer<Outcome<ProducerIdentity>> callback) {
    exchangeMessages(
        brokerId,
        new EndTxnRequestData()
            .setTransactionalId(transactionalId)
            .setProducerId(producer.producerId())
            .setProducerEpoch(producer.epoch())
            .setCommitted(isCommit),
        usesVersion2 ? 5 : 4,
        EndTxnResponseData.class,
        callback,
        response ->
            Outcome.fromErrorCode(
                response.errorCode(),
                () ->
                    usesVersion2
                        ? new ProducerIdentity(response.producerId(), response.producerEpoch())
                        : producer));
  }

  /** Reports the group's offset, or UNSTABLE_OFFSET_COMMIT while a transaction may change it. */
  public void readStableOffset(
      int brokerId, String groupId, TopicPartition partition, Consumer<Outcome<Long>> callback) {
    exchangeMessages(
        brokerId,
        new OffsetFetchRequestData()
            .setGroupId(groupId)
            .setRequireStable(true)
            .setTopics(
                List.of(
                    new OffsetFetchRequestData.OffsetFetchRequestTopic()
                        .setName(partition.topic())
                        .setPartitionIndexes(List.of(partition.partition())))),
        7,
        OffsetFetchResponseData.class,
        callback,
        response -> {
          if (response.errorCode() != Errors.NONE.code()) {
            return new Outcome<>(Errors.forCode(response.errorCode()), null);
          }
          var result = response.topics().getFirst().partitions().getFirst();
          return Outcome.fromErrorCode(result.errorCode(), result::committedOffset);
        });
  }

  private static Outcome<Boolean> createOutcome(short errorCode) {
    return Outcome.fromErrorCode(errorCode, () -> true);
  }

  /** Like stock clients, it uses a connection only after the broker has answered on it. */
  private <R extends ApiMessage, T> void exchangeMessages(
      int brokerId,
      ApiMessage request,
      int version,
      Class<R> responseType,
      Consumer<Outcome<T>> callback,
      Function<R, Outcome<T>> interpreter) {
    if (client.hasAnswered(brokerId)) {
      client.exchangeMessages(brokerId, request, version, responseType, callback, interpreter);
      return;
    }
    client.sendRequest(
        brokerId,
        new ApiVersionsRequestData(),
        0,
        ApiVersionsResponseData.class,
        handshake -> {
          if (handshake.isSuccess()) {
            client.exchangeMessages(
                brokerId, request, version, responseType, callback, interpreter);
          } else {
            callback.accept(new Outcome<>(handshake.error(), null));
          }
        });
  }
}
