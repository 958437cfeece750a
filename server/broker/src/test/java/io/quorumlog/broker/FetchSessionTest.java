package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.BrokerFixture.getKafkaTopicId;
import static io.quorumlog.broker.TestRequests.createFetch;
import static io.quorumlog.broker.TestRequests.createPosition;
import static io.quorumlog.broker.TestRequests.produceValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.runtime.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Incremental fetch sessions. */
class FetchSessionTest extends FetchFixture {

  @Test
  void answersWaitingSessionOnceWithTheGrownPartitionsAndReadsNoOther() {
    openSession(PARTITION_COUNT);
    var call = sendFetch(createIncrementalFetch());
    broker.runForMillis(100);
    int idleReadCount = broker.getReplica(5).readCount;
    assertThat(call.isAnswered()).isFalse();

    produceValue(broker, "a", 3, 7);
    broker.runForMillis(50);

    assertThat(call.isAnswered()).isTrue();
    assertThat(listValues(call.waitForResponse())).containsExactly("3:a", "7:a");
    assertThat(listPartitions(call.waitForResponse())).hasSize(2);
    assertThat(broker.getReplica(5).readCount).isEqualTo(idleReadCount);
  }

  @Test
  void resendsRecordsUntilPositionAdvancesOrPartitionIsForgotten() {
    openSession(3);
    produceValue(broker, "a", 0, 1, 2);
    sendFetch(createIncrementalFetch()).waitForResponse();
    var request = createIncrementalFetch(createPosition(0, 1));
    request
        .forgottenTopicsData()
        .add(
            new FetchRequestData.ForgottenTopic()
                .setTopicId(getKafkaTopicId(TOPIC))
                .setPartitions(List.of(1)));

    assertThat(listValues(sendFetch(request).waitForResponse())).containsExactly("2:a");
    assertThat(broker.getReplica(1).listeners).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rotatesPartitionsWhenResponsesAreFull(boolean readsFromDisk) {
    openSession(3);
    for (int index = 0; index < 3; index++) {
      produceValue(broker, "a", index);
      produceValue(broker, "b", index);
      broker.getReplica(index).memoryStartOffset = readsFromDisk ? 2 : 0;
    }
    List<String> values = new ArrayList<>();
    FetchPartition[] updates = {};
    for (int round = 0; round < 6; round++) {
      var response = sendFetch(createIncrementalFetch(updates).setMaxBytes(1)).waitForResponse();
      values.addAll(listValues(response));
      updates = new FetchPartition[] {createPosition(round % 3, round / 3 + 1)};
    }

    assertThat(values).containsExactly("0:a", "1:a", "2:a", "0:b", "1:b", "2:b");
  }

  @Test
  void refusesRequestsThatDoNotMatchTheirSession() {
    openSession(1);
    var request = createFetch(TOPIC).setSessionId(sessionId);

    assertThat(sendFetch(request.setSessionEpoch(7)).waitForResponse().errorCode())
        .isEqualTo(Errors.INVALID_FETCH_SESSION_EPOCH.code());
    assertThat(
            broker
                .client
                .sendRequest(request.setSessionEpoch(1), 12, FetchResponseData.class)
                .waitForResponse()
                .errorCode())
        .isEqualTo(Errors.FETCH_SESSION_TOPIC_ID_ERROR.code());
    var superseded = sendFetch(request);
    sendFetch(request.setSessionEpoch(-1));
    broker.runForMillis(100);
    assertThat(superseded.isAnswered()).isTrue();
    assertThat(sendFetch(request.setSessionEpoch(2)).waitForResponse().errorCode())
        .isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
    assertThat(broker.getReplica(0).listeners).isEmpty();
  }

  @Test
  void boundsSessionsAndExpiresIdleOnes() {
    assertThat(openSession(20)).isNotZero();
    assertThat(openSession(6)).as("beyond the partition limit").isZero();
    assertThat(openSession(1)).isNotZero();
    var growth = createIncrementalFetch(createPositions(6));
    assertThat(openSession(1)).as("beyond the session limit").isZero();
    assertThat(sendFetch(growth).waitForResponse().errorCode())
        .isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());

    broker.runForMillis(200_000);
    assertThat(openSession(20)).isNotZero();
  }

  @Test
  void chargesTopicNamesToSessionMemory() {
    broker.machine.setMemoryBudget(new MemoryBudget(4 << 20, 128 << 20));
    var request = createFetch("x".repeat(32_000), createPositions(2)).setSessionEpoch(0);

    var response = broker.client.sendRequest(request, 11, FetchResponseData.class);

    assertThat(response.waitForResponse().sessionId()).isZero();
    assertThat(openSession(20)).isNotZero();
  }
}
