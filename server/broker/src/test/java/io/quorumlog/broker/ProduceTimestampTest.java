package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.BrokerFixture.createTopicRecords;
import static io.quorumlog.broker.TestRequests.createBatch;
import static io.quorumlog.broker.TestRequests.createProduce;
import static io.quorumlog.broker.TestRequests.mutateBatch;
import static io.quorumlog.broker.TestRequests.readLog;
import static io.quorumlog.broker.TestRequests.readValues;
import static io.quorumlog.broker.TestRequests.sendProduce;
import static io.quorumlog.broker.TestRequests.waitForFirstResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.storage.BatchHeader;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** How Produce checks and sets the timestamps of records. */
class ProduceTimestampTest extends ProduceFixture {

  @Test
  void limitsTheTimestampOfEveryRecord() {
    broker.applyRecords(
        createTopicRecords("recent", 1, Map.of("message.timestamp.before.max.ms", "60000")));
    broker.applyRecords(createTopicRecords("plain", 1, Map.of()));
    broker.applyRecords(
        createTopicRecords("stamped", 1, Map.of("message.timestamp.type", "LogAppendTime")));
    long nowMillis = broker.loop.getWallClockMillis();

    assertThat(
            List.of(
                produceTimestamps("plain", nowMillis, nowMillis * 1000),
                produceTimestamps("recent", nowMillis, -1, nowMillis - 61_000)))
        .containsOnly(Errors.INVALID_TIMESTAMP);
    assertThat(
            List.of(
                produceTimestamps("plain", 0, nowMillis + 3_600_000),
                produceTimestamps("recent", nowMillis - 30_000, -1),
                produceTimestamps("stamped", nowMillis * 1000)))
        .containsOnly(Errors.NONE);
  }

  @Test
  void stampsLogAppendTime() {
    broker.applyRecords(
        createTopicRecords("stamped", 1, Map.of("message.timestamp.type", "LogAppendTime")));

    var result =
        waitForFirstResult(
            sendProduce(
                broker.client,
                createProduce("stamped", createBatch("gzip", List.of("a", "b")), 0)));

    MemoryRecords log = readLog(broker.getReplica("stamped", 0));
    assertThat(readValues(log)).containsExactly("a", "b");
    assertThat(result.logAppendTimeMs())
        .isBetween(broker.loop.getWallClockMillis() - 1000, broker.loop.getWallClockMillis());
    assertThat(log.records()).allMatch(record -> record.timestamp() == result.logAppendTimeMs());
  }

  @Test
  void stampsBatchWithoutTimestampsSoThatItCanExpire() {
    broker.applyRecords(createTopicRecords("plain", 1, Map.of()));
    long startMillis = broker.loop.getWallClockMillis();

    assertThat(produceTimestamps("plain", -1, -1)).isEqualTo(Errors.NONE);

    assertThat(readLog(broker.getReplica("plain", 0)).records())
        .hasSize(2)
        .allMatch(record -> record.timestamp() >= startMillis);
  }

  @Test
  void correctsUnsetMaxTimestamp() {
    produceBatch(
        TOPIC,
        mutateBatch(createBatch("a"), bytes -> bytes.setLong(BatchHeader.MAX_TIMESTAMP, -1)));

    assertThat(readLog(broker.getReplica(0)).batches())
        .singleElement()
        .matches(batch -> batch.isValid() && batch.maxTimestamp() == 1000);
  }

  private Errors produceTimestamps(String topicName, long... timestampsMillis) {
    return produceBatch(
        topicName,
        MemoryRecords.withRecords(
            Compression.NONE,
            LongStream.of(timestampsMillis)
                .mapToObj(timestampMillis -> new SimpleRecord(timestampMillis, new byte[1]))
                .toArray(SimpleRecord[]::new)));
  }
}
