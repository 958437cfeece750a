package io.quorumlog.verify.load;

import io.quorumlog.launcher.BrokerConnection;
import io.quorumlog.verify.history.Event;
import io.quorumlog.verify.history.Event.Delivery;
import io.quorumlog.verify.history.Event.EndOffsetRead;
import io.quorumlog.verify.history.Event.Write;
import io.quorumlog.verify.history.History;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/**
 * Writes to and reads one partition on one broker. It ignores metadata and sends no leader epoch,
 * so only the broker can stop it.
 */
final class DirectPartitionClient {
  private static final Duration INTERVAL = Duration.ofMillis(10);
  private static final Duration REFUSAL_DELAY = Duration.ofMillis(60);
  private static final int PRODUCE_TIMEOUT_MILLIS = 5000;

  private final LoadContext context;
  private final History history;
  private final int brokerId;
  private final int partition;
  private final AtomicLong values;

  /**
   * The highest end offset that any broker reported, shared by the partition's clients. Reads start
   * just below it.
   */
  private final AtomicLong knownEndOffset;

  DirectPartitionClient(
      LoadContext context, int brokerId, int partition, AtomicLong knownEndOffset) {
    this.context = context;
    this.history = context.history;
    this.brokerId = brokerId;
    this.partition = partition;
    this.values = context.createValueSource();
    this.knownEndOffset = knownEndOffset;
  }

  void start() {
    BrokerConnection writeConnection = context.createConnection(brokerId);
    context.threads.startClient(writeConnection, INTERVAL, () -> writeRecord(writeConnection));
    BrokerConnection readConnection = context.createConnection(brokerId);
    context.threads.startClient(
        readConnection,
        REFUSAL_DELAY,
        () -> {
          readTail(readConnection);
          readEndOffset(readConnection);
        });
  }

  private void writeRecord(BrokerConnection connection) throws IOException, InterruptedException {
    connection.connect();
    long value = values.incrementAndGet();
    short acks = (short) (value % 2 == 0 ? 1 : -1);
    ProduceRequestData request =
        new ProduceRequestData().setAcks(acks).setTimeoutMs(PRODUCE_TIMEOUT_MILLIS);
    MemoryRecords records =
        MemoryRecords.withRecords(
            Compression.NONE,
            new SimpleRecord(
                System.currentTimeMillis(),
                ByteBuffer.allocate(Long.BYTES).putLong(value).array()));
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(context.topic)
                .setPartitionData(
                    List.of(
                        new ProduceRequestData.PartitionProduceData()
                            .setIndex(partition)
                            .setRecords(records))));
    long startMicros = history.getMicros();
    try {
      var response =
          connection
              .sendRequest(request, 9, ProduceResponseData.class)
              .responses()
              .iterator()
              .next()
              .partitionResponses()
              .getFirst();
      recordWrite(
          startMicros,
          acks,
          value,
          LoadContext.classifyError(response.errorCode()),
          Errors.forCode(response.errorCode()).name(),
          response.baseOffset());
      if (response.errorCode() != Errors.NONE.code()) {
        Thread.sleep(REFUSAL_DELAY);
      }
    } catch (IOException e) {
      recordWrite(
          startMicros, acks, value, Event.Outcome.UNKNOWN, e.getClass().getSimpleName(), -1);
      throw e;
    }
  }

  private void recordWrite(
      long startMicros, int acks, long value, Event.Outcome outcome, String error, long offset) {
    history.addEvent(
        new Write(
            startMicros,
            history.getMicros(),
            brokerId,
            acks,
            partition,
            value,
            outcome,
            error,
            offset));
  }

  private void readTail(BrokerConnection connection) throws IOException {
    var position =
        new FetchRequestData.FetchPartition()
            .setPartition(partition)
            .setFetchOffset(Math.max(0, knownEndOffset.get() - 1))
            .setPartitionMaxBytes(16_384);
    var request =
        new FetchRequestData()
            .setTopics(
                List.of(
                    new FetchRequestData.FetchTopic()
                        .setTopic(context.topic)
                        .setPartitions(List.of(position))));
    for (var topic : connection.sendRequest(request, 12, FetchResponseData.class).responses()) {
      for (var record : FetchResponse.recordsOrFail(topic.partitions().getFirst()).records()) {
        history.addEvent(
            new Delivery(
                history.getMicros(),
                "broker-" + brokerId,
                partition,
                record.offset(),
                record.value().getLong()));
      }
    }
  }

  private void readEndOffset(BrokerConnection connection) throws IOException {
    var query =
        new ListOffsetsRequestData.ListOffsetsPartition()
            .setPartitionIndex(partition)
            .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP);
    var request =
        new ListOffsetsRequestData()
            .setReplicaId(-1)
            .setTopics(
                List.of(
                    new ListOffsetsRequestData.ListOffsetsTopic()
                        .setName(context.topic)
                        .setPartitions(List.of(query))));
    long startMicros = history.getMicros();
    var response =
        connection
            .sendRequest(request, 7, ListOffsetsResponseData.class)
            .topics()
            .getFirst()
            .partitions()
            .getFirst();
    if (response.errorCode() == Errors.NONE.code()) {
      history.addEvent(
          new EndOffsetRead(
              startMicros, history.getMicros(), brokerId, partition, response.offset()));
      knownEndOffset.accumulateAndGet(response.offset(), Math::max);
    }
  }
}
