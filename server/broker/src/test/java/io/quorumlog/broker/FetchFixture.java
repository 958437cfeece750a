package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.TestRequests.createFetch;
import static io.quorumlog.broker.TestRequests.createPosition;
import static io.quorumlog.broker.TestRequests.readValues;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;

/** One broker with small fetch limits and one fetch session, for the tests of Fetch. */
abstract class FetchFixture {
  static final int PARTITION_COUNT = 20;

  final BrokerFixture broker =
      new BrokerFixture(
          1,
          PARTITION_COUNT,
          Map.of(
              "max.incremental.fetch.session.cache.slots",
              "2",
              "max.incremental.fetch.session.cache.partitions",
              "25",
              "fetch.max.disk.read.bytes",
              "1048576"));
  int sessionId;
  int sessionEpoch;

  int openSession(int partitionCount) {
    var response =
        sendFetch(
                createFetch(TOPIC, createPositions(partitionCount))
                    .setSessionEpoch(0)
                    .setMaxWaitMs(0))
            .waitForResponse();
    assertThat(listPartitions(response)).hasSize(partitionCount);
    sessionId = response.sessionId();
    sessionEpoch = 0;
    return sessionId;
  }

  static FetchPartition[] createPositions(int partitionCount) {
    return IntStream.range(0, partitionCount)
        .mapToObj(index -> createPosition(index, 0))
        .toArray(FetchPartition[]::new);
  }

  FetchRequestData createIncrementalFetch(FetchPartition... updates) {
    return createFetch(TOPIC, updates).setSessionId(sessionId).setSessionEpoch(++sessionEpoch);
  }

  TestClient.Call<FetchResponseData> sendFetch(FetchRequestData request) {
    return broker.client.sendRequest(request, 16, FetchResponseData.class);
  }

  static List<PartitionData> listPartitions(FetchResponseData response) {
    return response.responses().stream().flatMap(topic -> topic.partitions().stream()).toList();
  }

  static List<String> listValues(FetchResponseData response) {
    return listPartitions(response).stream()
        .flatMap(
            partition ->
                readValues(partition.records()).stream()
                    .map(value -> partition.partitionIndex() + ":" + value))
        .toList();
  }
}
