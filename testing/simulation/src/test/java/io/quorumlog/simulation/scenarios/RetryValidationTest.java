package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.SimulatedClient;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Retries of a stored batch that would be refused if it were new. */
class RetryValidationTest {
  private record ProduceResult(Errors error, long baseOffset) {}

  private static final long PRODUCER_ID = 7;

  /** Has no key, is old, and fits the default max.message.bytes only if it is compressed. */
  private static final SimpleRecord RECORD = new SimpleRecord(1, new byte[1_100_000]);

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder().voterCount(3).setting("max.producer.ids.per.client", 1));
  private final SimulatedClient client =
      scenario.cluster.createUncheckedClient(Duration.ofSeconds(60));

  @BeforeEach
  void storeTwoBatches() {
    scenario.cluster.stopCheckingHistory();
    assertOriginalOffsets(1);
  }

  @ParameterizedTest
  @CsvSource({
    "message.timestamp.before.max.ms, 1000, INVALID_TIMESTAMP",
    "max.message.bytes, 100, MESSAGE_TOO_LARGE",
    "cleanup.policy, compact, INVALID_RECORD",
    "compression.type, uncompressed, MESSAGE_TOO_LARGE"
  })
  void refusesOnlyNewBatchesAfterConfigChange(String key, String value, Errors expectedError) {
    changeTopicConfig(key, value);

    assertOriginalOffsets(1);
    assertThat(produceBatch(1, PRODUCER_ID, 2).error()).isEqualTo(expectedError);

    scenario.crashAndFence(1);
    int leaderId = scenario.waitForLeaderOtherThan(1);
    scenario.runForMillis(1000);
    assertOriginalOffsets(leaderId);
    assertThat(produceBatch(leaderId, PRODUCER_ID, 2).error()).isEqualTo(expectedError);
    assertThat(scenario.getLog(leaderId).getEndOffset()).isEqualTo(2);
  }

  @Test
  void refusesOnlyNewProducersAtProducerIdLimit() {
    assertThat(produceBatch(1, PRODUCER_ID + 1, 0).error()).isEqualTo(Errors.POLICY_VIOLATION);

    assertOriginalOffsets(1);
    assertThat(scenario.getLog(1).getEndOffset()).isEqualTo(2);
  }

  @Test
  void redirectsOversizedRetryFromFollowerToLeader() {
    changeTopicConfig("max.message.bytes", "100");

    assertThat(produceBatch(2, PRODUCER_ID, 1).error()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void reportsOversizedRetryBeforeLastFiveBatchesAsDuplicate() {
    client.announceSoftware("apache-kafka-java", "4.4.0");
    scenario.network.resetConnections(scenario.cluster.getClientMachine(), scenario.getMachine(1));
    scenario.runForMillis(100);
    for (int sequence = 2; sequence < 10; sequence++) {
      assertThat(produceBatch(1, PRODUCER_ID, sequence).error()).isEqualTo(Errors.NONE);
    }
    changeTopicConfig("max.message.bytes", "100");

    assertThat(produceBatch(1, PRODUCER_ID, 1).error()).isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER);
  }

  private void assertOriginalOffsets(int brokerId) {
    for (int sequence = 0; sequence < 2; sequence++) {
      assertThat(produceBatch(brokerId, PRODUCER_ID, sequence))
          .isEqualTo(new ProduceResult(Errors.NONE, sequence));
    }
  }

  private void changeTopicConfig(String key, String value) {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, scenario.partition.topic());
    var requests = new AdminRequests(scenario.client, 1);
    scenario
        .<IncrementalAlterConfigsResponseData>callClient(
            callback -> requests.changeConfig(topic, key, value, callback))
        .getResult();
    scenario.runForMillis(1000);
  }

  private ProduceResult produceBatch(int brokerId, long producerId, int sequence) {
    var records =
        MemoryRecords.withIdempotentRecords(
            Compression.gzip().build(), producerId, (short) 0, sequence, RECORD);
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(scenario.partition.topic())
                .setPartitionData(
                    List.of(new ProduceRequestData.PartitionProduceData().setRecords(records))));
    var outcome =
        scenario.<ProduceResponseData>callClient(
            callback ->
                client.sendRequest(brokerId, request, 11, ProduceResponseData.class, callback));
    var response =
        outcome.getResult().responses().iterator().next().partitionResponses().getFirst();
    return new ProduceResult(Errors.forCode(response.errorCode()), response.baseOffset());
  }
}
