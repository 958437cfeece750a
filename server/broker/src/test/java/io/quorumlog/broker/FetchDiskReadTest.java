package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.TestRequests.createFetch;
import static io.quorumlog.broker.TestRequests.createPosition;
import static io.quorumlog.broker.TestRequests.produceValue;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Fetch requests for records that are not in memory. */
class FetchDiskReadTest extends FetchFixture {

  @Test
  void combinesDiskAndMemoryReadsAndRedirectsFromDamagedLog() {
    produceValue(broker, "a", 0, 1, 2);
    broker.getReplica(0).memoryStartOffset = 1;
    broker.getReplica(2).memoryStartOffset = 1;
    broker.getReplica(2).damaged = true;

    var response =
        sendFetch(
                createFetch(TOPIC, createPosition(0, 0), createPosition(1, 0), createPosition(2, 0))
                    .setMaxWaitMs(0))
            .waitForResponse();

    assertThat(listValues(response)).containsExactly("0:a", "1:a");
    assertThat(listPartitions(response).get(2).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void readsSmallBacklogsOfAllPartitionsFromDiskTogether() {
    var positions = new FetchPartition[PARTITION_COUNT];
    for (int index = 0; index < PARTITION_COUNT; index++) {
      produceValue(broker, "a", index);
      broker.getReplica(index).memoryStartOffset = 1;
      positions[index] = createPosition(index, 0);
    }

    var call = sendFetch(createFetch(TOPIC, positions));
    broker.simulator.waitUntil(
        "a read starts", () -> broker.getReplica(0).runningDiskReadCount > 0);

    assertThat(broker.getReplica(PARTITION_COUNT - 1).runningDiskReadCount).isOne();
    assertThat(listValues(call.waitForResponse())).hasSize(PARTITION_COUNT);
  }

  @Test
  void runsFewLargeReadsOfOneRequestAtOnce() {
    var largeBroker = new BrokerFixture(1, 10, Map.of());
    int[] indexes = IntStream.range(0, 10).toArray();
    produceValue(largeBroker, "a".repeat(600_000), indexes);
    List<StubReplica> replicas = IntStream.of(indexes).mapToObj(largeBroker::getReplica).toList();
    replicas.forEach(replica -> replica.memoryStartOffset = 1);
    largeBroker.simulator.addInvariantCheck(
        () ->
            assertThat(replicas.stream().mapToInt(replica -> replica.runningDiskReadCount).sum())
                .isLessThanOrEqualTo(4));

    var request = createFetch(TOPIC, createPositions(10)).setMaxBytes(50 << 20);
    var call = largeBroker.client.sendRequest(request, 16, FetchResponseData.class);

    assertThat(listValues(call.waitForResponse())).hasSize(10);
  }

  @Test
  void queuesDiskReadsBeyondMemoryBudget() {
    String value = "a".repeat(300_000);
    produceValue(broker, value, 0);
    StubReplica replica = broker.getReplica(0);
    replica.memoryStartOffset = 1;
    broker.simulator.addInvariantCheck(
        () -> assertThat(replica.runningDiskReadCount).isLessThanOrEqualTo(1));

    var calls =
        IntStream.range(0, 5)
            .mapToObj(
                _ ->
                    broker
                        .connectClient()
                        .sendRequest(
                            createFetch(TOPIC, createPosition(0, 0)), 16, FetchResponseData.class))
            .toList();

    assertThat(calls)
        .allSatisfy(
            call -> assertThat(listValues(call.waitForResponse())).containsExactly("0:" + value));
  }

  @Test
  void runsOneDiskReadingRequestOfEachConnectionAtOnce() {
    produceValue(broker, "a", 0);
    StubReplica replica = broker.getReplica(0);
    replica.memoryStartOffset = 1;
    broker.simulator.addInvariantCheck(
        () -> assertThat(replica.runningDiskReadCount).isLessThanOrEqualTo(1));

    // All five together are within the memory budget.
    var request = createFetch(TOPIC, createPosition(0, 0)).setMaxBytes(1);
    var calls = IntStream.range(0, 5).mapToObj(_ -> sendFetch(request)).toList();

    assertThat(calls)
        .allSatisfy(call -> assertThat(listValues(call.waitForResponse())).containsExactly("0:a"));
  }
}
