package io.quorumlog.simulation.client;

import io.quorumlog.common.Endpoint;
import io.quorumlog.simulated.SimulatedEventLoop;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.check.History;
import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.check.Observation.StoredRecord;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/**
 * Sends each request to the broker that the caller names, without retries, and records every answer
 * in the history. It has the requests for partitions; {@link OffsetRequests} and {@link
 * AdminRequests} have the others.
 */
public final class SimulatedClient {
  private static final int BROKER_TIMEOUT_MILLIS = 1000;
  private static final int FETCH_WAIT_MILLIS = 100;
  private static final int RACK_FETCH_BYTES = 16_384;

  private final Simulator simulator;
  private final History history;
  private final SimulatedEventLoop loop;
  private final BrokerConnections connections;

  /** As in Java and librdkafka, the retry of an idempotent batch has its original timestamp. */
  private final Map<ProducerBatch, Long> timestampsByBatch = new HashMap<>();

  private boolean restampsRetries;

  public SimulatedClient(
      Simulator simulator,
      History history,
      SimulatedEventLoop loop,
      NavigableMap<Integer, Endpoint> brokerEndpoints,
      Duration requestTimeout) {
    this.simulator = simulator;
    this.history = history;
    this.loop = loop;
    this.connections = new BrokerConnections(loop, brokerEndpoints, requestTimeout);
  }

  public void setClientId(String clientId) {
    connections.setClientId(clientId);
  }

  /** Leaves the responses of {@code brokerId} unread, until a timeout closes the connection. */
  public void stopReading(int brokerId) {
    connections.stopReading(brokerId);
  }

  public void resumeReading(int brokerId) {
    connections.resumeReading(brokerId);
  }

  /** Starts each later connection with an ApiVersions request that names this client library. */
  public void announceSoftware(String name, String version) {
    connections.announceSoftware(name, version);
  }

  /** Gives each retry a new timestamp, as some clients other than Java and librdkafka do. */
  public void restampRetries() {
    restampsRetries = true;
  }

  /** Reports the base offset. {@code retried} says whether {@code batch} has been sent before. */
  public void produceBatch(
      int brokerId, ProducerBatch batch, boolean retried, Consumer<Outcome<Long>> callback) {
    long nowMillis = loop.getWallClockMillis();
    MemoryRecords records =
        batch.encode(
            batch.firstSequence() == null || restampsRetries
                ? nowMillis
                : timestampsByBatch.computeIfAbsent(batch, _ -> nowMillis));
    history.recordObservation(
        new Observation.BatchSent(
            batch.partition(), batch.values(), records.sizeInBytes(), simulator.getNanos()));
    var request =
        new ProduceRequestData()
            .setAcks((short) (batch.acks() == Acks.ALL ? -1 : 1))
            .setTimeoutMs(BROKER_TIMEOUT_MILLIS);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(batch.partition().topic())
                .setPartitionData(
                    List.of(
                        new ProduceRequestData.PartitionProduceData()
                            .setIndex(batch.partition().partition())
                            .setRecords(records))));
    long sendNanos = simulator.getNanos();
    exchangeMessages(
        brokerId,
        request,
        11,
        ProduceResponseData.class,
        callback,
        response -> {
          var result = response.responses().iterator().next().partitionResponses().getFirst();
          return Outcome.fromErrorCode(
              result.errorCode(),
              () -> {
                for (int index = 0; index < batch.values().size(); index++) {
                  history.recordObservation(
                      new Observation.Acknowledged(
                          batch.partition(),
                          result.baseOffset() + index,
                          batch.values().get(index),
                          brokerId,
                          retried,
                          batch.getSequence(index),
                          sendNanos,
                          simulator.getNanos()));
                }
                return result.baseOffset();
              });
        });
  }

  /**
   * Reports the records from {@code fetchOffset}. {@code leaderEpoch} is -1 to skip the broker's
   * epoch check.
   */
  public void fetchRecords(
      int brokerId,
      TopicPartition partition,
      int leaderEpoch,
      long fetchOffset,
      int maxBytes,
      Consumer<Outcome<List<StoredRecord>>> callback) {
    sendFetch(
        brokerId,
        createFetch(partition, leaderEpoch, fetchOffset, maxBytes),
        callback,
        result -> recordFetch(partition, fetchOffset, result));
  }

  /** Like {@link #fetchRecords}, for a consumer with a {@code client.rack}. */
  public void fetchInRack(
      int brokerId,
      TopicPartition partition,
      String rack,
      int leaderEpoch,
      long fetchOffset,
      int maxWaitMillis,
      Consumer<Outcome<FetchResult>> callback) {
    sendFetch(
        brokerId,
        createFetch(partition, leaderEpoch, fetchOffset, RACK_FETCH_BYTES)
            .setRackId(rack)
            .setMaxWaitMs(maxWaitMillis),
        callback,
        result ->
            new FetchResult(
                recordFetch(partition, fetchOffset, result), result.preferredReadReplica()));
  }

  public static FetchRequestData createFetch(
      TopicPartition partition, int leaderEpoch, long fetchOffset, int maxBytes) {
    return new FetchRequestData()
        .setMaxWaitMs(FETCH_WAIT_MILLIS)
        .setMinBytes(1)
        .setMaxBytes(maxBytes)
        .setTopics(
            List.of(
                new FetchRequestData.FetchTopic()
                    .setTopic(partition.topic())
                    .setPartitions(
                        List.of(
                            new FetchRequestData.FetchPartition()
                                .setPartition(partition.partition())
                                .setCurrentLeaderEpoch(leaderEpoch)
                                .setFetchOffset(fetchOffset)
                                .setPartitionMaxBytes(maxBytes)))));
  }

  <T> void sendFetch(
      int brokerId,
      FetchRequestData request,
      Consumer<Outcome<T>> callback,
      Function<FetchResponseData.PartitionData, T> interpreter) {
    exchangeMessages(
        brokerId,
        request,
        12,
        FetchResponseData.class,
        callback,
        response -> {
          var result = response.responses().getFirst().partitions().getFirst();
          return Outcome.fromErrorCode(result.errorCode(), () -> interpreter.apply(result));
        });
  }

  /**
   * Records a successful fetch of one partition, and returns its records from {@code fetchOffset}.
   */
  public List<StoredRecord> recordFetch(
      TopicPartition partition, long fetchOffset, FetchResponseData.PartitionData result) {
    List<StoredRecord> records =
        result.records() instanceof MemoryRecords batches
            ? RecordDecoder.decodeRecords(batches)
            : List.of();
    history.recordObservation(
        new Observation.Fetched(partition, fetchOffset, records, simulator.getNanos()));
    history.recordObservation(
        new Observation.StartOffsetRead(partition, result.logStartOffset(), simulator.getNanos()));
    return records.stream().filter(stored -> stored.offset() >= fetchOffset).toList();
  }

  public void readStartOffset(
      int brokerId, TopicPartition partition, Consumer<Outcome<Long>> callback) {
    listOffset(brokerId, partition, ListOffsetsRequest.EARLIEST_TIMESTAMP, callback);
  }

  public void readEndOffset(
      int brokerId, TopicPartition partition, Consumer<Outcome<Long>> callback) {
    long sendNanos = simulator.getNanos();
    listOffset(
        brokerId,
        partition,
        ListOffsetsRequest.LATEST_TIMESTAMP,
        outcome -> {
          if (outcome.isSuccess()) {
            history.recordObservation(
                new Observation.EndOffsetRead(partition, outcome.getResult(), sendNanos));
          }
          callback.accept(outcome);
        });
  }

  public void listOffset(
      int brokerId, TopicPartition partition, long timestamp, Consumer<Outcome<Long>> callback) {
    var request =
        new ListOffsetsRequestData()
            .setReplicaId(-1)
            .setTopics(
                List.of(
                    new ListOffsetsRequestData.ListOffsetsTopic()
                        .setName(partition.topic())
                        .setPartitions(
                            List.of(
                                new ListOffsetsRequestData.ListOffsetsPartition()
                                    .setPartitionIndex(partition.partition())
                                    .setTimestamp(timestamp)))));
    exchangeMessages(
        brokerId,
        request,
        timestamp < ListOffsetsRequest.MAX_TIMESTAMP ? 11 : 7,
        ListOffsetsResponseData.class,
        callback,
        response -> {
          var result = response.topics().getFirst().partitions().getFirst();
          return Outcome.fromErrorCode(result.errorCode(), result::offset);
        });
  }

  public void deleteRecords(
      int brokerId,
      TopicPartition partition,
      long offset,
      Consumer<Outcome<DeleteRecordsResponseData>> callback) {
    history.recordObservation(new Observation.RecordsDeleted(partition, offset, false));
    var topic =
        new DeleteRecordsRequestData.DeleteRecordsTopic()
            .setName(partition.topic())
            .setPartitions(
                List.of(
                    new DeleteRecordsRequestData.DeleteRecordsPartition()
                        .setPartitionIndex(partition.partition())
                        .setOffset(offset)));
    sendCheckedRequest(
        brokerId,
        new DeleteRecordsRequestData()
            .setTimeoutMs(BROKER_TIMEOUT_MILLIS)
            .setTopics(List.of(topic)),
        2,
        DeleteRecordsResponseData.class,
        response -> response.topics().iterator().next().partitions().iterator().next().errorCode(),
        outcome -> {
          if (outcome.isSuccess()) {
            history.recordObservation(new Observation.RecordsDeleted(partition, offset, true));
          }
          callback.accept(outcome);
        });
  }

  /** Reports the leader of {@code partition} as {@code brokerId} knows it. */
  public void findLeader(
      int brokerId, TopicPartition partition, Consumer<Outcome<Leader>> callback) {
    var request =
        new MetadataRequestData()
            .setAllowAutoTopicCreation(false)
            .setTopics(
                List.of(new MetadataRequestData.MetadataRequestTopic().setName(partition.topic())));
    exchangeMessages(
        brokerId,
        request,
        12,
        MetadataResponseData.class,
        callback,
        response ->
            response.topics().iterator().next().partitions().stream()
                .filter(entry -> entry.partitionIndex() == partition.partition())
                .findFirst()
                .map(
                    entry ->
                        Outcome.fromErrorCode(
                            entry.errorCode(),
                            () -> new Leader(entry.leaderId(), entry.leaderEpoch())))
                .orElse(new Outcome<>(Errors.UNKNOWN_TOPIC_OR_PARTITION, null)));
  }

  public void createProducerId(int brokerId, Consumer<Outcome<Long>> callback) {
    exchangeMessages(
        brokerId,
        new InitProducerIdRequestData().setTransactionalId(null),
        4,
        InitProducerIdResponseData.class,
        callback,
        response -> Outcome.fromErrorCode(response.errorCode(), response::producerId));
  }

  /**
   * Like {@link #sendRequest}, but reports the error that {@code errorCodeReader} finds in the
   * response.
   */
  public <R extends ApiMessage> void sendCheckedRequest(
      int brokerId,
      ApiMessage request,
      int version,
      Class<R> responseType,
      Function<R, Short> errorCodeReader,
      Consumer<Outcome<R>> callback) {
    exchangeMessages(
        brokerId,
        request,
        version,
        responseType,
        callback,
        response -> Outcome.fromErrorCode(errorCodeReader.apply(response), () -> response));
  }

  /** Sends any request. Its response is not recorded in the history. */
  public <R extends ApiMessage> void sendRequest(
      int brokerId,
      ApiMessage request,
      int version,
      Class<R> responseType,
      Consumer<Outcome<R>> callback) {
    exchangeMessages(
        brokerId,
        request,
        version,
        responseType,
        callback,
        response -> new Outcome<>(Errors.NONE, response));
  }

  <R extends ApiMessage, T> void exchangeMessages(
      int brokerId,
      ApiMessage request,
      int version,
      Class<R> responseType,
      Consumer<Outcome<T>> callback,
      Function<R, Outcome<T>> interpreter) {
    connections.sendRequest(
        brokerId,
        request,
        version,
        responseType,
        response -> {
          Outcome<T> outcome =
              response.map(interpreter).orElse(new Outcome<>(Errors.NETWORK_EXCEPTION, null));
          simulator.countEvent(
              "client." + ApiKeys.forId(request.apiKey()).name + "." + outcome.error());
          callback.accept(outcome);
        });
  }

  public long getWallClockMillis() {
    return loop.getWallClockMillis();
  }

  boolean hasAnswered(int brokerId) {
    return connections.hasAnswered(brokerId);
  }

  void recordObservation(Observation observation) {
    history.recordObservation(observation);
  }

  <T> T recordAndReturn(Observation observation, T result) {
    history.recordObservation(observation);
    return result;
  }

  /** The records of a fetch, or the broker that it was redirected to. */
  public record FetchResult(List<StoredRecord> records, int readReplicaId) {
    public static final int NO_REDIRECT = -1;
  }

  /** The broker to which requests should go. */
  public record Leader(int brokerId, int leaderEpoch) {}
}
