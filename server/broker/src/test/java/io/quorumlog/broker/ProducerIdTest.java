package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.TestRequests.createProduce;
import static io.quorumlog.broker.TestRequests.sendProduce;
import static io.quorumlog.broker.TestRequests.waitForFirstResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.controllerclient.ControllerSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** How producer ids are issued and limited. */
class ProducerIdTest extends ProduceFixture {

  @Test
  void delaysOnlyNewProducersWhileProducerStateGrowsTooFast() {
    IntFunction<MemoryRecords> batches =
        sequence ->
            MemoryRecords.withIdempotentRecords(
                Compression.NONE, 7, (short) 0, sequence, new SimpleRecord(1, new byte[1]));
    assertThat(produceBatch(TOPIC, batches.apply(0))).isEqualTo(Errors.NONE);
    broker.setAcceptingNewProducers(false);

    assertThat(produceBatch(TOPIC, batches.apply(1))).isEqualTo(Errors.NONE);
    var first =
        sendProduce(
            broker.client,
            createProduce(
                TOPIC,
                MemoryRecords.withIdempotentRecords(
                    Compression.NONE, 8, (short) 0, 0, new SimpleRecord(1, new byte[1])),
                0));
    broker.runForMillis(100);
    assertThat(broker.getReplica(0).getEndOffset()).isEqualTo(2);

    broker.setAcceptingNewProducers(true);
    assertThat(waitForFirstResult(first).baseOffset()).isEqualTo(2);
  }

  /** A restart forgets the counter, but has a new broker epoch. */
  @Test
  void admitsFurtherProducerIdsAsTheLimitRefills() {
    var limited =
        new BrokerFixture(
            1, 1, Map.of("max.producer.ids.per.client", "2", "producer.id.expiration.ms", "60000"));
    List<Errors> errors = new ArrayList<>();
    for (int delayMillis : new int[] {0, 0, 0, 30_000, 0}) {
      limited.runForMillis(delayMillis);
      MemoryRecords batch =
          MemoryRecords.withIdempotentRecords(
              Compression.NONE, errors.size(), (short) 0, 0, new SimpleRecord(1, new byte[1]));
      errors.add(
          Errors.forCode(
              waitForFirstResult(sendProduce(limited.client, createProduce(TOPIC, batch, 0)))
                  .errorCode()));
    }
    assertThat(errors)
        .containsExactly(
            Errors.NONE,
            Errors.NONE,
            Errors.POLICY_VIOLATION,
            Errors.NONE,
            Errors.POLICY_VIOLATION);
  }

  @Test
  void unregisteredBrokerMakesProducerRetryWithoutCoordinatorLookup() {
    broker.brokerEpoch = ControllerSession.UNREGISTERED;

    var call =
        broker.client.sendRequest(
            new InitProducerIdRequestData().setTransactionalId(null),
            5,
            InitProducerIdResponseData.class);

    assertThat(call.waitForResponse().errorCode())
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
  }

  @Test
  void neverReissuesProducerId() {
    BrokerFixture restarted = new BrokerFixture(2, 1, Map.of());
    restarted.brokerEpoch = 3;
    List<Long> producerIds = new ArrayList<>();
    for (short version = 0; version <= 5; version++) {
      for (BrokerFixture process : List.of(broker, restarted)) {
        producerIds.add(
            process
                .client
                .sendRequest(
                    new InitProducerIdRequestData().setTransactionalId(null),
                    version,
                    InitProducerIdResponseData.class)
                .waitForResponse()
                .producerId());
      }
    }

    assertThat(producerIds).doesNotHaveDuplicates().allMatch(id -> id >= 0);
  }
}
