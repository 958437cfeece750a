package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.config.NodeSettings;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Below feature level 9, no broker forwards an OffsetFetch to the coordinator. */
class OffsetFetchErrorTest {
  private static final String GROUP_ID = "moved";

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder().setting(NodeSettings.SIMULATED_MAX_FEATURE_LEVEL.key(), 8));

  @ParameterizedTest
  @CsvSource({"librdkafka, KAFKA_STORAGE_ERROR", "apache-kafka-java, NOT_COORDINATOR"})
  void refusesOffsetFetchWithErrorThatClientRetries(String softwareName, Errors expected) {
    int brokerId = scenario.cluster.getCoordinatorId(GROUP_ID) % 5 + 1;
    scenario.client.announceSoftware(softwareName, "1");
    var request = new OffsetFetchRequestData().setGroupId(GROUP_ID);

    var outcome =
        scenario.<OffsetFetchResponseData>callClient(
            callback ->
                scenario.client.sendRequest(
                    brokerId, request, 7, OffsetFetchResponseData.class, callback));

    assertThat(Errors.forCode(outcome.getResult().errorCode())).isEqualTo(expected);
  }
}
