package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.ClusterBuilder;
import io.quorumlog.simulation.check.Observation.ProducerSequence;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What broker 4 tells a Java producer while broker 1, which leads "orders", fails. */
class ClientReleaseTest {
  private Scenario scenario =
      createScenario(Scenario.createBuilder().setting("silent.broker.rebootstrap.enable", "true"));
  private int produceVersion = 12;

  private static Scenario createScenario(ClusterBuilder builder) {
    var scenario = new Scenario(builder);
    scenario.cluster.createPartition("other", List.of(4, 5, 3));
    scenario.cluster.stopCheckingHistory();
    scenario.client.announceSoftware("apache-kafka-java", "4.4.0");
    return scenario;
  }

  @Test
  void leavesJavaProducerAloneByDefault() {
    scenario = createScenario(Scenario.createBuilder());
    assertProducerIsLeftAlone();
  }

  @Test
  void leavesJavaProducerAloneThatCannotRebootstrap() {
    produceVersion = 11;
    assertProducerIsLeftAlone();
  }

  private void assertProducerIsLeftAlone() {
    long producerId = startIdempotentProducer();

    silenceBroker();

    assertThat(produceValue("b", new ProducerSequence(producerId, 1))).isEqualTo(Errors.NONE);
  }

  @Test
  void makesIdempotentProducerOfSilentBrokerRebootstrapOnce() {
    long producerId = startIdempotentProducer();

    silenceBroker();

    assertThat(produceValue("b", new ProducerSequence(producerId, 1)))
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(requestMetadata("orders")).isEqualTo(Errors.REBOOTSTRAP_REQUIRED);
    assertThat(requestMetadata("orders")).isEqualTo(Errors.NONE);
    assertThat(produceValue("b", new ProducerSequence(producerId, 1))).isEqualTo(Errors.NONE);
  }

  @Test
  void keepsConnectionsOfProducerWithoutTopicOnSilentBroker() {
    startIdempotentProducer();

    silenceBroker();

    assertThat(requestMetadata("other")).isEqualTo(Errors.NONE);
  }

  @Test
  void leavesProducerWithoutIdempotenceAlone() {
    assertThat(produceValue("a", null)).isEqualTo(Errors.NONE);

    silenceBroker();

    assertThat(produceValue("b", null)).isEqualTo(Errors.NONE);
    assertThat(requestMetadata("orders")).isEqualTo(Errors.NONE);
  }

  @Test
  void releasesProducerWithoutIdempotenceIfDuplicatesAreAccepted() {
    scenario =
        createScenario(
            Scenario.createBuilder()
                .setting("silent.broker.rebootstrap.enable", "true")
                .setting("silent.broker.duplicates.accept", "true"));
    assertThat(produceValue("a", null)).isEqualTo(Errors.NONE);

    silenceBroker();

    assertThat(produceValue("b", null)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(requestMetadata("orders")).isEqualTo(Errors.REBOOTSTRAP_REQUIRED);
  }

  /** Java releases before 3.1 send Fetch 12 at most, and do not know that error code. */
  @ParameterizedTest
  @CsvSource({"12, NETWORK_EXCEPTION", "13, FETCH_SESSION_TOPIC_ID_ERROR"})
  void releasesJavaConsumerInAWayThatItKnows(int version, Errors expectedError) {
    assertThat(fetchNothing(version)).isEqualTo(Errors.NONE);

    silenceBroker();

    List<Errors> errors = new ArrayList<>();
    for (long endNanos = scenario.simulator.getNanos() + 1_000_000_000;
        scenario.simulator.getNanos() < endNanos; ) {
      errors.add(fetchNothing(version));
    }
    assertThat(errors).filteredOn(error -> error != Errors.NONE).containsExactly(expectedError);
  }

  private Errors fetchNothing(int version) {
    var outcome =
        scenario.<FetchResponseData>callClient(
            callback ->
                scenario.client.sendRequest(
                    4, new FetchRequestData(), version, FetchResponseData.class, callback));
    return outcome.isSuccess() ? Errors.forCode(outcome.getResult().errorCode()) : outcome.error();
  }

  @Test
  void releasesNoClientAfterCrash() {
    scenario.crashAndFence(1);
    scenario.runForMillis(5000);

    assertThat(scenario.getEventCount("broker.clients_released")).isZero();
  }

  private void silenceBroker() {
    scenario.getMachine(1).losePower();
    scenario.cluster.waitUntil(
        "all survivors release clients",
        () -> scenario.getEventCount("broker.clients_released") == 4);
  }

  private long startIdempotentProducer() {
    long producerId =
        scenario
            .<Long>callClient(callback -> scenario.client.createProducerId(4, callback))
            .getResult();
    assertThat(produceValue("a", new ProducerSequence(producerId, 0))).isEqualTo(Errors.NONE);
    return producerId;
  }

  private Errors produceValue(String value, @Nullable ProducerSequence sequence) {
    var record = new SimpleRecord(value.getBytes(StandardCharsets.UTF_8));
    var records =
        sequence == null
            ? MemoryRecords.withRecords(Compression.NONE, record)
            : MemoryRecords.withIdempotentRecords(
                Compression.NONE, sequence.producerId(), (short) 0, sequence.sequence(), record);
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(1000);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName("other")
                .setPartitionData(
                    List.of(new ProduceRequestData.PartitionProduceData().setRecords(records))));
    var response =
        scenario
            .<ProduceResponseData>callClient(
                callback ->
                    scenario.client.sendRequest(
                        4, request, produceVersion, ProduceResponseData.class, callback))
            .getResult();
    return Errors.forCode(
        response.responses().iterator().next().partitionResponses().getFirst().errorCode());
  }

  private Errors requestMetadata(String topic) {
    var request =
        new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(topic)));
    return Errors.forCode(
        scenario
            .<MetadataResponseData>callClient(
                callback ->
                    scenario.client.sendRequest(
                        4, request, 13, MetadataResponseData.class, callback))
            .getResult()
            .errorCode());
  }
}
