package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.OffsetRequests;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A Java consumer that is sent to a crashed coordinator sleeps, and fetches nothing meanwhile. */
class CoordinatorLookupTest {
  private static final String GROUP_ID = "group";

  private final Scenario scenario = new Scenario();

  @Test
  void namesTheSuccessorOfACoordinatorThatHasJustCrashed() {
    int crashedId = scenario.cluster.getCoordinatorId(GROUP_ID);
    var requests = createRequests(crashedId % 3 + 1);
    assertThat(findCoordinatorId(requests)).isEqualTo(crashedId);

    scenario.getMachine(crashedId).crash();
    scenario.runForMillis(1);
    assertThat(scenario.cluster.isFenced(crashedId)).isFalse();

    assertThat(findCoordinatorId(requests))
        .isNotEqualTo(crashedId)
        .isEqualTo(scenario.cluster.getCoordinatorId(GROUP_ID));
  }

  @Test
  void namesTheCoordinatorWithoutControllers() {
    int coordinatorId = scenario.cluster.getCoordinatorId(GROUP_ID);
    scenario.getControllerMachines().forEach(machine -> machine.crash());

    assertThat(findCoordinatorId(createRequests(coordinatorId % 3 + 1))).isEqualTo(coordinatorId);
  }

  /** kafka-go asks only its first bootstrap broker, on a new connection each time. */
  @ParameterizedTest
  @CsvSource({
    "'', false, NONE",
    "'', true, NETWORK_EXCEPTION",
    "librdkafka, false, NETWORK_EXCEPTION"
  })
  void isolatedBrokerNamesAnotherCoordinatorToClientThatMayAskNobodyElse(
      String software, boolean isCoordinator, Errors expectedError) {
    String groupId =
        IntStream.range(0, 1000)
            .mapToObj(index -> "group-" + index)
            .filter(id -> (scenario.cluster.getCoordinatorId(id) == 5) == isCoordinator)
            .findFirst()
            .orElseThrow();
    scenario.cluster.isolateNode(scenario.cluster.getBroker(5));
    scenario.runForMillis(8000);
    var client = scenario.cluster.createClient(Duration.ofSeconds(5));
    client.announceSoftware(software, "1");
    var requests = new OffsetRequests(client, 5);

    assertThat(
            scenario
                .<Leader>callClient(callback -> requests.findCoordinator(groupId, callback))
                .error())
        .isEqualTo(expectedError);
  }

  /** kafka-go asks the first bootstrap broker that accepts a connection, every 5 s. */
  @Test
  @ExpectedToFail("an isolated broker keeps its client ports open")
  void refusesNextConnectionOfClientThatMayAskNobodyElse() {
    int brokerId = scenario.cluster.getCoordinatorId(GROUP_ID);
    scenario.cluster.isolateNode(scenario.cluster.getBroker(brokerId));
    scenario.runForMillis(8000);

    for (int attempt = 0; attempt < 2; attempt++) {
      var requests =
          new OffsetRequests(scenario.cluster.createClient(Duration.ofSeconds(5)), brokerId);
      scenario.<Leader>callClient(callback -> requests.findCoordinator(GROUP_ID, callback));
      scenario.runForMillis(5000);
    }

    assertThat(scenario.getEventCount("protocol.closed_by_handler")).isOne();
  }

  @Test
  @ExpectedToFail(
      "librdkafka's admin client crashes at the error, and no broker forwards the request")
  void answersOffsetFetchOfLibrdkafkaAtAnotherBroker() {
    int brokerId = scenario.cluster.getCoordinatorId(GROUP_ID) % 5 + 1;
    scenario.client.announceSoftware("librdkafka", "2.14.1");
    var request = new OffsetFetchRequestData().setGroupId(GROUP_ID).setTopics(null);

    var outcome =
        scenario.<OffsetFetchResponseData>callClient(
            callback ->
                scenario.client.sendRequest(
                    brokerId, request, 7, OffsetFetchResponseData.class, callback));

    assertThat(Errors.forCode(outcome.getResult().errorCode())).isEqualTo(Errors.NONE);
  }

  /** The broker that is asked knows neither the topic nor its offset. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void sendsLibrdkafkaConsumerAwayFromCutOffBroker(boolean isCoordinator, boolean requiresStable) {
    int coordinatorId = scenario.cluster.getCoordinatorId(GROUP_ID);
    int brokerId = isCoordinator ? coordinatorId : coordinatorId % 5 + 1;
    scenario.network.partition(
        List.of(scenario.getMachine(brokerId)), scenario.getControllerMachines());
    scenario.cluster.waitUntil("the broker is fenced", () -> scenario.cluster.isFenced(brokerId));
    scenario.runForMillis(3000);
    var admin = new AdminRequests(scenario.client, brokerId % 5 + 1);
    var creation =
        new CreatableTopic().setName("new").setNumPartitions(1).setReplicationFactor((short) 3);
    scenario.<String>callClient(callback -> admin.createTopic(creation, callback)).getResult();
    scenario.runForMillis(1000);
    var partition = new TopicPartition("new", 0);
    var requests = new OffsetRequests(scenario.client, scenario.cluster.getCoordinatorId(GROUP_ID));
    scenario
        .<Long>callClient(callback -> requests.commitOffset(GROUP_ID, partition, 7, callback))
        .getResult();
    var client = scenario.cluster.createClient(Duration.ofSeconds(10));
    client.announceSoftware("librdkafka", "2.14.1");
    var topic = new OffsetFetchRequestTopic().setName("new").setPartitionIndexes(List.of(0));
    var request =
        new OffsetFetchRequestData()
            .setGroupId(GROUP_ID)
            .setTopics(List.of(topic))
            .setRequireStable(requiresStable);

    var outcome =
        scenario.<OffsetFetchResponseData>callClient(
            callback ->
                client.sendRequest(brokerId, request, 7, OffsetFetchResponseData.class, callback));

    assertThat(Errors.forCode(outcome.getResult().errorCode()))
        .isEqualTo(Errors.KAFKA_STORAGE_ERROR);
  }

  private OffsetRequests createRequests(int brokerId) {
    return new OffsetRequests(scenario.cluster.createClient(Duration.ofSeconds(5)), brokerId);
  }

  private int findCoordinatorId(OffsetRequests requests) {
    return scenario
        .<Leader>callClient(callback -> requests.findCoordinator(GROUP_ID, callback))
        .getResult()
        .brokerId();
  }
}
