package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.BrokerFixture.createElectionRecords;
import static io.quorumlog.broker.BrokerFixture.createTopicRecords;
import static io.quorumlog.broker.TestRequests.produceValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.TopicImage;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts from a log with offset 0 in epoch 0 and offset 1 in epoch 2. */
class OffsetRequestsTest {
  private final BrokerFixture broker = new BrokerFixture(1, 1, Map.of());

  @BeforeEach
  void fillLog() {
    produceValue(broker, "a", 0);
    broker.applyRecords(createElectionRecords(0, 2));
    broker.applyRecords(createElectionRecords(0, 1));
    produceValue(broker, "b", 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
  void listsOffsetsAtEveryVersion(int version) {
    assertThat(listOffset(-2, version).offset()).isZero();
    assertThat(listOffset(-1, version))
        .isEqualTo(
            new ListOffsetsPartitionResponse().setOffset(2).setLeaderEpoch(version >= 4 ? 2 : -1));
    assertThat(listOffset(500, version).timestamp()).isEqualTo(1000);
    assertThat(listOffset(-3, version).timestamp()).isEqualTo(1000);
    assertThat(listOffset(1001, version)).isEqualTo(new ListOffsetsPartitionResponse());
  }

  /**
   * A new leader's high watermark lags, and a deposed leader's is old. Either answer would be below
   * one that a client has already seen.
   */
  @Test
  void neverReportsOffsetThatMayBeStale() {
    broker.getReplica(0).highWatermarkCurrent = false;
    assertThat(listOffset(-1, 5).errorCode()).isEqualTo(Errors.OFFSET_NOT_AVAILABLE.code());
    assertThat(listOffset(-1, 4).errorCode()).isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());

    broker.getReplica(0).highWatermarkCurrent = true;
    broker.getReplica(0).confirmsLeadership = false;
    assertThat(listOffset(-1, 7).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(listOffset(-2, 7).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void findsEpochEnds(int version) {
    assertThat(findEpochEnd(1, 2, version))
        .isEqualTo(new EpochEndOffset().setLeaderEpoch(0).setEndOffset(1));
    assertThat(findEpochEnd(2, 2, version))
        .isEqualTo(new EpochEndOffset().setLeaderEpoch(2).setEndOffset(2));
    assertThat(findEpochEnd(3, -1, version)).isEqualTo(new EpochEndOffset());
    assertThat(findEpochEnd(0, 1, version).errorCode())
        .isEqualTo(Errors.FENCED_LEADER_EPOCH.code());
    assertThat(findEpochEnd(0, 3, version).errorCode())
        .isEqualTo(Errors.UNKNOWN_LEADER_EPOCH.code());
    broker.getReplica(0).confirmsLeadership = false;
    assertThat(findEpochEnd(3, -1, version).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void deletesRecordsUpToHighWatermark(int version) {
    assertThat(deleteRecords(TOPIC, 3, version).errorCode())
        .isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
    assertThat(deleteRecords(TOPIC, 1, version).lowWatermark()).isEqualTo(1);
    assertThat(deleteRecords(TOPIC, 0, version).lowWatermark()).isEqualTo(1);
    assertThat(deleteRecords(TOPIC, -1, version).lowWatermark()).isEqualTo(2);
    assertThat(listOffset(-2, 7).offset()).isEqualTo(2);
  }

  @Test
  void deletesRecordsWithTimeoutOfZero() {
    assertThat(deleteRecords(TOPIC, 1, 2, 0).lowWatermark()).isEqualTo(1);
  }

  @Test
  void refusesDeletionFromProtectedTopicsAndTimesOut() {
    broker.applyRecords(createTopicRecords("table", 1, Map.of("cleanup.policy", "compact")));
    broker.applyRecords(createTopicRecords(TopicImage.OFFSETS_TOPIC_NAME, 1, Map.of()));
    broker.getReplica(0).commitsAutomatically = false;

    assertThat(deleteRecords("table", 0, 2).errorCode()).isEqualTo(Errors.POLICY_VIOLATION.code());
    assertThat(deleteRecords(TopicImage.OFFSETS_TOPIC_NAME, 0, 2).errorCode())
        .isEqualTo(Errors.INVALID_TOPIC_EXCEPTION.code());
    assertThat(deleteRecords("absent", 0, 2).errorCode())
        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
    assertThat(deleteRecords(TOPIC, 1, 2).errorCode()).isEqualTo(Errors.REQUEST_TIMED_OUT.code());
  }

  @Test
  void answersEveryPartitionOfLargeRequest() {
    var large = new BrokerFixture(1, 1100, Map.of());
    var partitions =
        IntStream.range(0, 1100)
            .mapToObj(index -> new ListOffsetsPartition().setPartitionIndex(index).setTimestamp(-1))
            .toList();
    var request =
        new ListOffsetsRequestData()
            .setTopics(List.of(new ListOffsetsTopic().setName(TOPIC).setPartitions(partitions)));

    var response =
        large.client.sendRequest(request, 7, ListOffsetsResponseData.class).waitForResponse();

    assertThat(response.topics().getFirst().partitions())
        .hasSize(1100)
        .allMatch(partition -> partition.errorCode() == 0 && partition.offset() == 0);
  }

  private ListOffsetsPartitionResponse listOffset(long timestamp, int version) {
    var request =
        new ListOffsetsRequestData()
            .setTopics(
                List.of(
                    new ListOffsetsTopic()
                        .setName(TOPIC)
                        .setPartitions(
                            List.of(new ListOffsetsPartition().setTimestamp(timestamp)))));
    return broker
        .client
        .sendRequest(request, version, ListOffsetsResponseData.class)
        .waitForResponse()
        .topics()
        .getFirst()
        .partitions()
        .getFirst();
  }

  private EpochEndOffset findEpochEnd(int leaderEpoch, int currentLeaderEpoch, int version) {
    var request = new OffsetForLeaderEpochRequestData();
    request
        .topics()
        .add(
            new OffsetForLeaderTopic()
                .setTopic(TOPIC)
                .setPartitions(
                    List.of(
                        new OffsetForLeaderPartition()
                            .setLeaderEpoch(leaderEpoch)
                            .setCurrentLeaderEpoch(currentLeaderEpoch))));
    return broker
        .client
        .sendRequest(request, version, OffsetForLeaderEpochResponseData.class)
        .waitForResponse()
        .topics()
        .find(TOPIC)
        .partitions()
        .getFirst();
  }

  private DeleteRecordsPartitionResult deleteRecords(String topicName, long offset, int version) {
    return deleteRecords(topicName, offset, version, 1000);
  }

  private DeleteRecordsPartitionResult deleteRecords(
      String topicName, long offset, int version, int timeoutMillis) {
    var request =
        new DeleteRecordsRequestData()
            .setTimeoutMs(timeoutMillis)
            .setTopics(
                List.of(
                    new DeleteRecordsTopic()
                        .setName(topicName)
                        .setPartitions(List.of(new DeleteRecordsPartition().setOffset(offset)))));
    return broker
        .client
        .sendRequest(request, version, DeleteRecordsResponseData.class)
        .waitForResponse()
        .topics()
        .find(topicName)
        .partitions()
        .find(0);
  }
}
