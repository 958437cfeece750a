package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.TestRequests.createBatch;
import static io.quorumlog.broker.TestRequests.createFetch;
import static io.quorumlog.broker.TestRequests.createPosition;
import static io.quorumlog.broker.TestRequests.createProduce;
import static io.quorumlog.broker.TestRequests.produceValue;
import static io.quorumlog.broker.TestRequests.readValues;
import static io.quorumlog.broker.TestRequests.sendProduce;
import static io.quorumlog.runtime.SliceScheduler.UNITS_PER_SLICE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Fetch and Produce requests with thousands of partitions are served in slices. */
class LargePartitionRequestTest {
  private static final int PARTITION_COUNT = 20_000;

  private final BrokerFixture broker = new BrokerFixture(1, PARTITION_COUNT, Map.of());
  private final List<StubReplica> replicas =
      IntStream.range(0, PARTITION_COUNT).mapToObj(broker::getReplica).toList();

  @Test
  void examinesOneSliceOfFetchedPartitionsPerTask() {
    produceValue(broker, "a", 7);
    replicas.get(7).logAccessed = false;
    var call = sendFetch(createFullFetch());

    for (long examinedCount = 0; examinedCount < PARTITION_COUNT; ) {
      long previousCount = examinedCount;
      broker.simulator.waitUntil("a slice has run", () -> countExamined() > previousCount);
      examinedCount = countExamined();
      assertThat(examinedCount - previousCount).isLessThanOrEqualTo(UNITS_PER_SLICE);
    }

    List<PartitionData> partitions = listPartitions(call.waitForResponse());
    assertThat(partitions.stream().map(PartitionData::partitionIndex).sorted().toList())
        .isEqualTo(IntStream.range(0, PARTITION_COUNT).boxed().toList());
    assertThat(listValues(partitions)).containsExactly("a");
  }

  @Test
  void returnsRecordThatIsCommittedBetweenSlices() {
    replicas.getFirst().commitsAutomatically = false;
    sendProduce(broker.connectClient(), createProduce(TOPIC, createBatch("a"), 0));
    broker.runForMillis(100);
    replicas.getFirst().logAccessed = false;
    var call = sendFetch(createFullFetch());
    broker.simulator.waitUntil("a slice has run", () -> countExamined() > 0);
    broker.runOnBroker(replicas.getFirst()::commitAppends);

    broker.simulator.waitUntil("the fetch is answered", Duration.ofSeconds(1), call::isAnswered);
    assertThat(listValues(listPartitions(call.waitForResponse()))).containsExactly("a");
  }

  @Test
  void reportsResultOfLookupThatCompletesBetweenSlices() {
    FetchRequestData request = createFullFetch();
    request.topics().getFirst().partitions().getFirst().setFetchOffset(5);
    var call = sendFetch(request);
    broker.simulator.waitUntil("a slice has run", () -> countExamined() > 0);
    // The stall makes the confirmation's timer due before the next slice.
    broker.simulator.getMachines().getFirst().stallEventLoop("broker", Duration.ofMillis(100));

    assertThat(listPartitions(call.waitForResponse()))
        .filteredOn(partition -> partition.errorCode() != Errors.NONE.code())
        .extracting(PartitionData::errorCode)
        .containsExactly(Errors.OFFSET_OUT_OF_RANGE.code());
  }

  @Test
  void encodesProduceResponseInSlices() {
    replicas.getLast().commitsAutomatically = false;
    var call =
        sendProduce(
            broker.client,
            createProduce(TOPIC, createBatch("a"), IntStream.range(0, PARTITION_COUNT).toArray()));
    broker.runForMillis(1000);
    broker.runOnBroker(replicas.getLast()::commitAppends);
    long initialStepCount = broker.simulator.getStepCount();

    assertThat(call.waitForResponse().responses().iterator().next().partitionResponses())
        .hasSize(PARTITION_COUNT)
        .allMatch(result -> result.errorCode() == Errors.NONE.code());
    assertThat(broker.simulator.getStepCount() - initialStepCount)
        .isGreaterThanOrEqualTo(PARTITION_COUNT / UNITS_PER_SLICE - 1);
  }

  private long countExamined() {
    return replicas.stream().filter(replica -> replica.logAccessed).count();
  }

  private static FetchRequestData createFullFetch() {
    return createFetch(
            TOPIC,
            IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> createPosition(index, 0))
                .toArray(FetchPartition[]::new))
        .setSessionEpoch(0);
  }

  private TestClient.Call<FetchResponseData> sendFetch(FetchRequestData request) {
    return broker.client.sendRequest(request, 16, FetchResponseData.class);
  }

  private static List<PartitionData> listPartitions(FetchResponseData response) {
    return response.responses().stream().flatMap(topic -> topic.partitions().stream()).toList();
  }

  private static List<String> listValues(List<PartitionData> partitions) {
    return partitions.stream()
        .flatMap(partition -> readValues(partition.records()).stream())
        .toList();
  }
}
