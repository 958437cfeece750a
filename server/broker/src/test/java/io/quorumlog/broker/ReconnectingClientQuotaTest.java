package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.TestRequests.createBatch;
import static io.quorumlog.broker.TestRequests.createFetch;
import static io.quorumlog.broker.TestRequests.createPosition;
import static io.quorumlog.broker.TestRequests.createProduce;
import static io.quorumlog.broker.TestRequests.sendProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.ClientQuota;
import io.quorumlog.metadata.ClientQuota.Kind;
import io.quorumlog.metadata.ClientQuota.Match;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.SecurityChange;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that close their connection in place of waiting for its throttle. */
class ReconnectingClientQuotaTest {
  private static final int BYTES_PER_SECOND = 1000;
  private static final int VALUE_BYTES = 10_000;

  private final BrokerFixture broker = new BrokerFixture(1, 2, Map.of());

  @ParameterizedTest
  @ValueSource(shorts = {0, -1})
  void limitsRateOfProducerThatKeepsReconnecting(short acks) {
    setQuota(Kind.PRODUCE);
    for (int second = 0; second < 600; second++) {
      TestClient client = broker.connectClient();
      sendProduce(client, createRequest(VALUE_BYTES).setAcks(acks));
      closeAfterMillis(client, 1000);
    }

    assertThat(broker.getReplica(0).getEndOffset() * VALUE_BYTES).isBetween(540_000L, 659_999L);
  }

  @Test
  void limitsRateOfConsumerThatKeepsReconnecting() {
    TestRequests.produceValue(broker, "x".repeat(VALUE_BYTES), 0);
    setQuota(Kind.FETCH);
    int totalBytes = 0;
    for (int second = 0; second < 600; second++) {
      TestClient client = broker.connectClient();
      var call =
          client.sendRequest(createFetch(TOPIC, createPosition(0, 0)), 12, FetchResponseData.class);
      closeAfterMillis(client, 1000);
      totalBytes += call.isAnswered() ? VALUE_BYTES : 0;
    }

    assertThat(totalBytes).isBetween(540_000, 659_999);
  }

  @Test
  void limitsDebtOfClientThatReconnectsDuringItsThrottles() {
    setQuota(Kind.PRODUCE);
    for (int second = 0; second < 60; second++) {
      TestClient client = broker.connectClient();
      sendProduce(client, createRequest(VALUE_BYTES));
      sendProduce(client, createRequest(VALUE_BYTES));
      closeAfterMillis(client, 1000);
    }
    broker.runForMillis(11_000);

    assertThat(sendProduce(broker.client, createRequest(30)).waitForResponse().throttleTimeMs())
        .isZero();
  }

  @Test
  void servesAllNewConnectionsThatWaitInRequestOrder() {
    setQuota(Kind.PRODUCE);
    List<TestClient> clients =
        List.of(broker.connectClient(), broker.connectClient(), broker.connectClient());
    var largeCalls =
        clients.stream().map(client -> sendProduce(client, createRequest(VALUE_BYTES))).toList();
    var smallCalls = clients.stream().map(client -> sendProduce(client, createRequest(1))).toList();
    broker.runForMillis(31_000);

    assertThat(smallCalls).allMatch(TestClient.Call::isAnswered);
    for (int index = 0; index < clients.size(); index++) {
      assertThat(TestRequests.waitForFirstResult(largeCalls.get(index)).baseOffset())
          .isBetween(0L, TestRequests.waitForFirstResult(smallCalls.get(index)).baseOffset() - 1);
    }
  }

  private static ProduceRequestData createRequest(int valueBytes) {
    return createProduce(TOPIC, createBatch("x".repeat(valueBytes)), 0);
  }

  private void closeAfterMillis(TestClient client, long delayMillis) {
    broker.runForMillis(delayMillis);
    broker.clientLoop.execute(client.connection::close);
  }

  private void setQuota(Kind kind) {
    var key = new ClientQuota.Key(Match.DEFAULT, "", Match.ABSENT, "", kind);
    var change = new SecurityChange.SetQuota(new ClientQuota(key, BYTES_PER_SECOND));
    broker.applyRecords(List.of(new MetadataRecord.ChangeSecurity(List.of(change))));
  }
}
