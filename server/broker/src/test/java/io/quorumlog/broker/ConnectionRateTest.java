package io.quorumlog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.metadata.ClientQuota;
import io.quorumlog.metadata.ClientQuota.Kind;
import io.quorumlog.metadata.ClientQuota.Match;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.SecurityChange;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.junit.jupiter.api.Test;

/** Bursts of 50 connections against a rate of 10 per second. */
class ConnectionRateTest {
  @Test
  void delaysAndThenClosesConnectionsAboveRateOfBroker() {
    checkBurst(new BrokerFixture(1, 1, Map.of("max.connection.creation.rate", "10")));
  }

  @Test
  void delaysAndThenClosesConnectionsAboveDefaultRateOfAddresses() {
    BrokerFixture broker = createBrokerWithQuotaLevel();
    setQuota(broker, Match.DEFAULT, "", 10);

    checkBurst(broker);
  }

  @Test
  void prefersQuotaOfAddressToDefault() {
    BrokerFixture broker = createBrokerWithQuotaLevel();
    setQuota(broker, Match.DEFAULT, "", 1);
    setQuota(broker, Match.NAMED, "client", 10);
    setQuota(broker, Match.NAMED, "other", 2);

    checkBurst(broker);
  }

  private static BrokerFixture createBrokerWithQuotaLevel() {
    var broker = new BrokerFixture(1, 1, Map.of());
    broker.applyRecords(List.of(new MetadataRecord.SetFeatureLevel(FeatureLevels.RATE_QUOTAS)));
    return broker;
  }

  private static void checkBurst(BrokerFixture broker) {
    for (int burstIndex = 0; burstIndex < 2; burstIndex++) {
      broker.runForMillis(5000);
      List<TestClient> clients = Stream.generate(broker::connectClient).limit(50).toList();
      var calls =
          clients.stream()
              .map(
                  client ->
                      client.sendRequest(
                          new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class))
              .toList();

      broker.runForMillis(50);
      assertThat(calls).filteredOn(TestClient.Call::isAnswered).hasSize(10);
      broker.runForMillis(1000);
      assertThat(calls).filteredOn(TestClient.Call::isAnswered).hasSize(20);
      assertThat(clients).filteredOn(client -> client.closeReason != null).hasSize(30);
    }
  }

  private static void setQuota(BrokerFixture broker, Match match, String address, int rate) {
    var key = new ClientQuota.Key(Match.ABSENT, "", match, address, Kind.CONNECTION);
    broker.applyRecords(
        List.of(
            new MetadataRecord.ChangeSecurity(
                List.of(new SecurityChange.SetQuota(new ClientQuota(key, rate))))));
  }
}
