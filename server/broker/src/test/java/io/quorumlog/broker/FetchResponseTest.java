package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.BrokerFixture.createElectionRecords;
import static io.quorumlog.broker.BrokerFixture.getKafkaTopicId;
import static io.quorumlog.broker.BrokerFixture.getTopicId;
import static io.quorumlog.broker.TestRequests.createBatch;
import static io.quorumlog.broker.TestRequests.createFetch;
import static io.quorumlog.broker.TestRequests.createPosition;
import static io.quorumlog.broker.TestRequests.createProduce;
import static io.quorumlog.broker.TestRequests.produceValue;
import static io.quorumlog.broker.TestRequests.readLog;
import static io.quorumlog.broker.TestRequests.sendProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.MetadataRecord;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When Fetch responds, and with which records and errors. */
class FetchResponseTest extends FetchFixture {

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17})
  void encodesRecordsErrorsAndLeaderHintsAtEveryVersion(int version) {
    produceValue(broker, "x".repeat(300), 0);
    broker.applyRecords(createElectionRecords(2, 2));
    var request =
        createFetch(TOPIC, createPosition(0, 0), createPosition(1, 0), createPosition(2, 0));
    request.setTopics(
        List.of(
            request.topics().getFirst(),
            createFetch("absent", createPosition(0, 0)).topics().getFirst()));

    var response =
        broker.client.sendRequest(request, version, FetchResponseData.class).waitForResponse();

    assertThat(response.responses())
        .extracting(topic -> version >= 13 ? topic.topicId().toString() : topic.topic())
        .isEqualTo(
            Stream.of(TOPIC, "absent")
                .map(name -> version >= 13 ? getKafkaTopicId(name).toString() : name)
                .toList());
    List<PartitionData> partitions = listPartitions(response);
    assertThat(partitions.get(0))
        .isEqualTo(
            new PartitionData()
                .setHighWatermark(1)
                .setLastStableOffset(1)
                .setLogStartOffset(version >= 5 ? 0 : -1)
                .setRecords(readLog(broker.getReplica(0))));
    assertThat(partitions)
        .extracting(partition -> Errors.forCode(partition.errorCode()))
        .containsExactly(
            Errors.NONE,
            Errors.NONE,
            Errors.NOT_LEADER_OR_FOLLOWER,
            version >= 13 ? Errors.UNKNOWN_TOPIC_ID : Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(partitions.get(2).currentLeader().leaderId()).isEqualTo(version >= 16 ? 2 : -1);
    assertThat(response.nodeEndpoints())
        .extracting(endpoint -> endpoint.host())
        .isEqualTo(version >= 16 ? List.of("broker2") : List.of());
  }

  @Test
  void hidesUncommittedRecordsAndAcceptsPositionsUpToLogEnd() {
    broker.getReplica(0).commitsAutomatically = false;
    sendProduce(broker.connectClient(), createProduce(TOPIC, createBatch("a", "b"), 0));
    broker.runForMillis(100);

    for (long offset = 0; offset <= 2; offset++) {
      PartitionData partition = fetchPartition(createPosition(0, offset));
      assertThat(partition.errorCode()).isZero();
      assertThat(partition.records().sizeInBytes()).isZero();
    }
    assertThat(broker.getReplica(0).listeners).isEmpty();
  }

  /** A deposed leader's log can end below a position that the consumer reached on its successor. */
  @Test
  void reportsOffsetBeyondLogEndOnlyWithConfirmedLeadership() {
    assertThat(fetchPartition(createPosition(0, 5)).errorCode())
        .isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
    broker.getReplica(0).confirmsLeadership = false;
    assertThat(fetchPartition(createPosition(0, 5)).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(fetchPartition(createPosition(0, -1)).errorCode())
        .isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
  }

  @Test
  void checksLeaderEpochsAndReportsDivergence() {
    produceValue(broker, "a", 0);
    broker.commitWithoutApplying(createElectionRecords(0, 1));

    assertThat(fetchPartition(createPosition(0, 0).setCurrentLeaderEpoch(1)).errorCode()).isZero();
    assertThat(fetchPartition(createPosition(0, 0).setCurrentLeaderEpoch(0)).errorCode())
        .isEqualTo(Errors.FENCED_LEADER_EPOCH.code());
    assertThat(fetchPartition(createPosition(0, 0).setCurrentLeaderEpoch(2)).errorCode())
        .isEqualTo(Errors.UNKNOWN_LEADER_EPOCH.code());
    assertThat(fetchPartition(createPosition(0, 1).setLastFetchedEpoch(0)).divergingEpoch().epoch())
        .isEqualTo(-1);
    assertThat(fetchPartition(createPosition(0, 4).setLastFetchedEpoch(0)).divergingEpoch())
        .isEqualTo(new FetchResponseData.EpochEndOffset().setEpoch(0).setEndOffset(1));
  }

  @Test
  void waitsForMinBytesUntilMaxWait() {
    var satisfied = sendFetch(createFetch(TOPIC, createPosition(0, 0)).setMinBytes(100));
    var unsatisfied =
        sendFetch(createFetch(TOPIC, createPosition(0, 0)).setMinBytes(10_000).setMaxWaitMs(1000));
    produceValue(broker, "a", 0);
    broker.runForMillis(100);
    assertThat(satisfied.isAnswered()).isFalse();

    produceValue(broker, "b", 0);
    broker.runForMillis(100);
    assertThat(satisfied.isAnswered()).isTrue();
    assertThat(unsatisfied.isAnswered()).isFalse();
    broker.runForMillis(1000);
    assertThat(unsatisfied.isAnswered()).isTrue();
    assertThat(listValues(unsatisfied.waitForResponse())).containsExactly("0:a", "0:b");
  }

  @Test
  void completesWaitingFetchOnLeadershipLossAndTopicDeletion() {
    openSession(2);
    var call = sendFetch(createIncrementalFetch());
    broker.runForMillis(100);
    broker.applyRecords(createElectionRecords(1, 2));
    broker.runForMillis(50);
    assertThat(call.isAnswered()).isTrue();
    assertThat(listPartitions(call.waitForResponse()))
        .singleElement()
        .matches(partition -> partition.currentLeader().leaderId() == 2);

    call = sendFetch(createFetch(TOPIC, createPosition(0, 0)));
    broker.runForMillis(100);
    broker.applyRecords(List.of(new MetadataRecord.DeleteTopic(getTopicId(TOPIC))));
    assertThat(listPartitions(call.waitForResponse()).getFirst().errorCode())
        .isEqualTo(Errors.UNKNOWN_TOPIC_ID.code());
  }

  private PartitionData fetchPartition(FetchPartition position) {
    return listPartitions(
            sendFetch(createFetch(TOPIC, position).setMaxWaitMs(10)).waitForResponse())
        .getFirst();
  }
}
