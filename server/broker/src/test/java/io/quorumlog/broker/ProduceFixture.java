package io.quorumlog.broker;

import static io.quorumlog.broker.TestRequests.createProduce;
import static io.quorumlog.broker.TestRequests.sendProduce;
import static io.quorumlog.broker.TestRequests.waitForFirstResult;

import java.util.Map;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** One broker with three partitions, for the tests of Produce. */
abstract class ProduceFixture {
  final BrokerFixture broker =
      new BrokerFixture(1, 3, Map.of("message.max.decompressed.bytes", "2000000"));

  Errors produceBatch(String topicName, MemoryRecords batch) {
    return sendRequest(createProduce(topicName, batch, 0));
  }

  Errors sendRequest(ProduceRequestData request) {
    return Errors.forCode(waitForFirstResult(sendProduce(broker.client, request)).errorCode());
  }
}
