package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.FetchFixture.createPositions;
import static io.quorumlog.broker.FetchFixture.listValues;
import static io.quorumlog.broker.TestRequests.createFetch;
import static io.quorumlog.broker.TestRequests.produceValue;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Full Fetch requests with thousands of partitions, and the client memory of a 512 MiB broker. */
class ConcurrentFullFetchTest {
  private static final int PARTITION_COUNT = 3500;
  private static final int NO_SESSION_EPOCH = -1;

  private final BrokerFixture broker =
      new BrokerFixture(1, PARTITION_COUNT, Map.of("connections.max.memory.bytes", "20971520"));

  @ParameterizedTest
  @CsvSource({"-1, 8, 5000", "0, 8, 5000", "-1, 40, 5000", "0, 40, 5000", "-1, 40, 60000"})
  void answersIdleFetchesThatTogetherExceedClientMemory(
      int sessionEpoch, int consumerCount, int maxWaitMillis) {
    var calls = sendFetches(consumerCount, sessionEpoch, maxWaitMillis);

    broker.runForMillis(60_000);

    assertThat(calls).allMatch(TestClient.Call::isAnswered);
    assertThat(broker.simulator.getEventCount("protocol.memory_limit")).isZero();
  }

  @Test
  void deliversRecordToAllWaitingFetches() {
    var calls = sendFetches(10, NO_SESSION_EPOCH, 5000);
    broker.runForMillis(500);
    assertThat(calls).noneMatch(TestClient.Call::isAnswered);

    produceValue(broker, "a", 7);
    broker.runForMillis(500);

    assertThat(calls).allMatch(TestClient.Call::isAnswered);
    assertThat(calls)
        .allSatisfy(call -> assertThat(listValues(call.waitForResponse())).containsExactly("7:a"));
  }

  private List<TestClient.Call<FetchResponseData>> sendFetches(
      int consumerCount, int sessionEpoch, int maxWaitMillis) {
    var request =
        createFetch(TOPIC, createPositions(PARTITION_COUNT))
            .setSessionEpoch(sessionEpoch)
            .setMaxWaitMs(maxWaitMillis);
    return Stream.generate(broker::connectClient)
        .limit(consumerCount)
        .map(client -> client.sendRequest(request, 16, FetchResponseData.class))
        .toList();
  }
}
