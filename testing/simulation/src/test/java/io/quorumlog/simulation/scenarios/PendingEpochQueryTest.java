package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * librdkafka 2.14 can deadlock if Metadata omits a broker at which its OffsetForLeaderEpoch request
 * is pending. The deadlock is a race between the client's threads, so this checks its trigger.
 */
class PendingEpochQueryTest {
  private final Scenario scenario = new Scenario();
  private final SimulatedClient client =
      scenario.cluster.createUncheckedClient(Duration.ofSeconds(60));

  @BeforeEach
  void fenceLeaderWithPendingQuery() {
    var query = new OffsetForLeaderEpochRequestData();
    query
        .topics()
        .add(
            new OffsetForLeaderTopic()
                .setTopic(scenario.partition.topic())
                .setPartitions(List.of(new OffsetForLeaderPartition())));
    List<Outcome<?>> outcomes = new ArrayList<>();
    scenario.getMachine(1).pause();
    client.sendRequest(1, query, 4, OffsetForLeaderEpochResponseData.class, outcomes::add);
    scenario.waitForLeaderOtherThan(1);
    assertThat(outcomes).isEmpty();

    var versions =
        new ApiVersionsRequestData()
            .setClientSoftwareName("librdkafka")
            .setClientSoftwareVersion("2.14.1");
    scenario.<ApiVersionsResponseData>callClient(
        callback -> client.sendRequest(2, versions, 3, ApiVersionsResponseData.class, callback));
    assertThat(listBrokerIds()).contains(2);
  }

  @Test
  @ExpectedToFail("listing a fenced broker makes the client wait for that request's timeout")
  void listsBrokerAtWhichLibrdkafkaHasAPendingEpochQuery() {
    assertThat(listBrokerIds()).contains(1);
  }

  private List<Integer> listBrokerIds() {
    var request =
        new MetadataRequestData()
            .setTopics(List.of(new MetadataRequestTopic().setName(scenario.partition.topic())));
    Outcome<MetadataResponseData> outcome =
        scenario.callClient(
            callback -> client.sendRequest(2, request, 12, MetadataResponseData.class, callback));
    return outcome.getResult().brokers().stream()
        .map(MetadataResponseData.MetadataResponseBroker::nodeId)
        .toList();
  }
}
