package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.client.OffsetRequests;
import io.quorumlog.simulation.client.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.Test;

/** Pipelined requests wait together for metadata that does not arrive. */
class PipelinedReadTest {
  private static final int REQUEST_COUNT = 20;

  private final Scenario scenario = new Scenario();
  private final List<Outcome<?>> outcomes = new ArrayList<>();

  @Test
  void answersMetadataRequestsAfterOneWait() {
    var request =
        new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName("orders")));

    assertRequestsShareOneWait(
        () ->
            scenario.client.sendRequest(5, request, 12, MetadataResponseData.class, outcomes::add));
  }

  @Test
  void answersOffsetFetchRequestsAfterOneWait() {
    var requests = new OffsetRequests(scenario.client, 5);

    assertRequestsShareOneWait(
        () -> requests.readCommittedOffset("group", scenario.partition, outcomes::add));
  }

  private void assertRequestsShareOneWait(Runnable requestSender) {
    scenario.network.partition(List.of(scenario.getMachine(5)), scenario.getControllerMachines());
    for (int count = 0; count < REQUEST_COUNT; count++) {
      requestSender.run();
    }

    scenario.runForMillis(200);
    assertThat(outcomes).isEmpty();
    scenario.runForMillis(100);
    assertThat(outcomes).hasSize(REQUEST_COUNT);
  }
}
