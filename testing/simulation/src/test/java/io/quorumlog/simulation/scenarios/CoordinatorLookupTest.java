package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.client.OffsetRequests;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.OffsetFetchRequestData;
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

  /** librdkafka's admin client crashes at an error that calls for a new lookup. */
  @ParameterizedTest
  @CsvSource({"librdkafka, NONE, 7", "apache-kafka-java, NOT_COORDINATOR,"})
  void answersOffsetFetchOfLibrdkafkaAtAnotherBroker(
      String software, Errors expectedError, Long expectedOffset) {
    int coordinatorId = scenario.cluster.getCoordinatorId(GROUP_ID);
    var requests = createRequests(coordinatorId);
    scenario
        .<Long>callClient(
            callback -> requests.commitOffset(GROUP_ID, scenario.partition, 7, callback))
        .getResult();

    OffsetFetchResponseData response = fetchAllOffsets(coordinatorId % 5 + 1, software);

    assertThat(Errors.forCode(response.errorCode())).isEqualTo(expectedError);
    assertThat(response.topics())
        .flatExtracting(topic -> topic.partitions())
        .extracting(partition -> partition.committedOffset())
        .isEqualTo(Stream.ofNullable(expectedOffset).toList());
  }

  @Test
  void givesLibrdkafkaNoCoordinatorErrorWhileNoCoordinatorAnswers() {
    int coordinatorId = scenario.cluster.getCoordinatorId(GROUP_ID);
    scenario.getControllerMachines().forEach(machine -> machine.crash());
    scenario.getMachine(coordinatorId).crash();

    assertThat(Errors.forCode(fetchAllOffsets(coordinatorId % 5 + 1, "librdkafka").errorCode()))
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
  }

  private OffsetFetchResponseData fetchAllOffsets(int brokerId, String software) {
    var client = scenario.cluster.createClient(Duration.ofSeconds(10));
    client.announceSoftware(software, "2.14.1");
    var request = new OffsetFetchRequestData().setGroupId(GROUP_ID).setTopics(null);
    return scenario
        .<OffsetFetchResponseData>callClient(
            callback ->
                client.sendRequest(brokerId, request, 7, OffsetFetchResponseData.class, callback))
        .getResult();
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
