package io.quorumlog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class FinalRefusalTest extends ProduceFixture {
  @Test
  void withholdsFinalErrorInEachOfTwoTopicsWithEqualNameHashes() {
    broker.client.sendRequest(
        new ApiVersionsRequestData().setClientSoftwareName("apache-kafka-java"),
        3,
        ApiVersionsResponseData.class);
    var oversized =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, 7, (short) 0, 1, new SimpleRecord(new byte[2000]));
    List<String> topicNames = List.of("orders-an", "orders-c0");
    for (String name : topicNames) {
      broker.applyRecords(
          BrokerFixture.createTopicRecords(name, 1, Map.of("max.message.bytes", "1000")));
    }

    for (Errors expected : List.of(Errors.NOT_ENOUGH_REPLICAS, Errors.MESSAGE_TOO_LARGE)) {
      assertThat(topicNames).map(name -> produceBatch(name, oversized)).containsOnly(expected);
    }
  }
}
