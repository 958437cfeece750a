package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.TestRequests.createFetch;
import static io.quorumlog.broker.TestRequests.createPosition;
import static io.quorumlog.broker.TestRequests.produceValue;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fetch responses from which every stock consumer can advance in all its partitions. */
class FetchProgressTest extends FetchFixture {

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4})
  void returnsTheFirstRecordAfterEmptiedBatches(int memoryStartOffset) {
    for (String value : List.of("a", "b", "c", "retained")) {
      produceValue(broker, value, 0);
    }
    broker.getReplica(0).emptyBatchesBefore(3);
    broker.getReplica(0).memoryStartOffset = memoryStartOffset;

    var response =
        sendFetch(createFetch(TOPIC, createPosition(0, 0).setPartitionMaxBytes(130)))
            .waitForResponse();

    assertThat(listValues(response)).containsExactly("0:retained");
  }

  /** kafka-go panics at consecutive batches without records. */
  @ParameterizedTest
  @ValueSource(ints = {0, 7})
  void omitsEmptiedBatchesFromResponseWithRecords(int memoryStartOffset) {
    for (String value : List.of("a", "b", "c", "d", "e", "f", "g")) {
      produceValue(broker, value, 0);
    }
    List.of(0, 2, 3, 5).forEach(broker.getReplica(0)::emptyBatchAt);
    broker.getReplica(0).memoryStartOffset = memoryStartOffset;

    var response = sendFetch(createFetch(TOPIC, createPosition(0, 0))).waitForResponse();

    var records = (MemoryRecords) listPartitions(response).getFirst().records();
    assertThat(records.batches()).map(RecordBatch::baseOffset).containsExactly(1L, 4L, 6L);
    assertThat(listValues(response)).containsExactly("0:b", "0:e", "0:g");
  }

  /** Other consumers advance by its header, and would otherwise never reach the end offset. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void returnsTheLastEmptiedBatchIfNoRecordFollows(int memoryStartOffset) {
    produceValue(broker, "a", 0);
    produceValue(broker, "b", 0);
    broker.getReplica(0).emptyBatchesBefore(2);
    broker.getReplica(0).memoryStartOffset = memoryStartOffset;

    var response =
        sendFetch(createFetch(TOPIC, createPosition(0, 0).setPartitionMaxBytes(1)))
            .waitForResponse();

    var records = (MemoryRecords) listPartitions(response).getFirst().records();
    assertThat(records.batches()).singleElement().matches(batch -> batch.nextOffset() == 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void servesEveryPartitionOfAClientThatRepeatsItsOrder(int memoryStartOffset) {
    for (int index = 0; index < 6; index++) {
      produceValue(broker, "x".repeat(900_000), index);
      broker.getReplica(index).memoryStartOffset = memoryStartOffset;
    }

    Set<Integer> servedIndexes = new HashSet<>();
    for (int requestCount = 0; requestCount < 6; requestCount++) {
      var partitions =
          listPartitions(sendFetch(createFetch(TOPIC, createPositions(6))).waitForResponse());
      assertThat(partitions)
          .map(FetchResponseData.PartitionData::partitionIndex)
          .containsExactly(0, 1, 2, 3, 4, 5);
      partitions.stream()
          .filter(partition -> partition.records().sizeInBytes() > 0)
          .forEach(partition -> servedIndexes.add(partition.partitionIndex()));
    }

    assertThat(servedIndexes).hasSize(6);
  }

  @Test
  void listsEachTopicOnceInALargeResponse() {
    var largeBroker = new BrokerFixture(1, 1600, Map.of());
    largeBroker.applyRecords(BrokerFixture.createTopicRecords("payments", 1600, Map.of()));
    produceValue(largeBroker, "a", 7);
    var request = createFetch(TOPIC, createPositions(1600));
    request.setTopics(
        List.of(
            request.topics().getFirst(),
            createFetch("payments", createPositions(1600)).topics().getFirst()));

    var response =
        largeBroker.client.sendRequest(request, 11, FetchResponseData.class).waitForResponse();

    assertThat(response.responses())
        .map(topic -> topic.topic() + ":" + topic.partitions().size())
        .containsExactly(TOPIC + ":1600", "payments:1600");
    assertThat(listValues(response)).containsExactly("7:a");
  }
}
