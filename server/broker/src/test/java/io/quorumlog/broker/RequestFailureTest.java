package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.TestRequests.createBatch;
import static io.quorumlog.broker.TestRequests.createFetch;
import static io.quorumlog.broker.TestRequests.createPosition;
import static io.quorumlog.broker.TestRequests.createProduce;
import static io.quorumlog.broker.TestRequests.sendProduce;
import static io.quorumlog.broker.TestRequests.waitForFirstResult;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.junit.jupiter.api.Test;

/** An exception in a callback of a request closes that request's connection, and nothing else. */
class RequestFailureTest extends FetchFixture {
  @Test
  void containsFailureOfWaitingFetch() {
    sendFetch(createFetch(TOPIC, createPosition(0, 0)).setMaxWaitMs(1000));
    broker.runForMillis(100);
    broker.getReplica(0).failsLogAccess = true;

    var call = sendProduce(broker.connectClient(), createProduce(TOPIC, createBatch("a"), 1));
    broker.runOnBroker(() -> broker.getReplica(0).setRole(true, 1));
    broker.runForMillis(2000);

    assertThat(waitForFirstResult(call).errorCode()).isZero();
    assertThat(broker.getReplica(0).listeners).isEmpty();
    assertOnlyConnectionFailed();
  }

  @Test
  void containsFailureOfDeferredBatch() {
    broker.setAcceptingAppends(false);
    sendProduce(broker.client, createProduce(TOPIC, createBatch("a"), 0));
    broker.runForMillis(100);
    broker.getReplica(0).failsLogAccess = true;

    broker.setAcceptingAppends(true);

    assertOnlyConnectionFailed();
  }

  @Test
  void containsFailureAfterLeadershipConfirmation() {
    broker.getReplica(0).failsLogAccess = true;
    var partition = new DeleteRecordsRequestData.DeleteRecordsPartition();
    var topic =
        new DeleteRecordsRequestData.DeleteRecordsTopic()
            .setName(TOPIC)
            .setPartitions(List.of(partition));

    broker.client.sendFrame(new DeleteRecordsRequestData().setTopics(List.of(topic)), 2, 0);

    assertOnlyConnectionFailed();
  }

  @Test
  void haltsOnFailureInsideAppend() {
    broker.simulator.allowHalts(_ -> true);
    broker.getReplica(0).failsAppend = true;

    sendProduce(broker.client, createProduce(TOPIC, createBatch("a"), 0));
    broker.runForMillis(100);

    assertThat(broker.simulator.getHalts()).hasSize(1);
  }

  private void assertOnlyConnectionFailed() {
    broker.runForMillis(100);
    assertThat(broker.client.closeReason).isNotNull();
    broker.getReplica(0).failsLogAccess = false;
    var call = sendProduce(broker.connectClient(), createProduce(TOPIC, createBatch("b"), 0));
    assertThat(waitForFirstResult(call).errorCode()).isZero();
  }
}
