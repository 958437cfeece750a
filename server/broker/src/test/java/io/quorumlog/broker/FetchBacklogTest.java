package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.TestRequests.createFetch;
import static io.quorumlog.broker.TestRequests.createPosition;
import static io.quorumlog.broker.TestRequests.produceValue;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A consumer's rate is its response size per round trip, so only its own limits may bound that. */
class FetchBacklogTest {
  private static final int BATCH_COUNT = 40;
  private static final int VALUE_BYTES = 100_000;

  private final BrokerFixture broker = new BrokerFixture(1, 2, Map.of());

  @ParameterizedTest
  @ValueSource(longs = {0, 15, BATCH_COUNT})
  void returnsWholeBacklogWithinClientLimits(long memoryStartOffset) {
    writeBacklog(memoryStartOffset);

    assertThat(fetchValues(50 << 20, 24 << 20))
        .isEqualTo(listExpectedValues(BATCH_COUNT, BATCH_COUNT));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 15, BATCH_COUNT})
  void stopsAtPartitionLimit(long memoryStartOffset) {
    writeBacklog(memoryStartOffset);

    assertThat(fetchValues(50 << 20, 2_550_000)).isEqualTo(listExpectedValues(25, 25));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 15, BATCH_COUNT})
  void stopsAtResponseLimit(long memoryStartOffset) {
    writeBacklog(memoryStartOffset);

    assertThat(fetchValues(5_050_000, 24 << 20)).hasSizeBetween(40, 50);
  }

  private void writeBacklog(long memoryStartOffset) {
    for (int offset = 0; offset < BATCH_COUNT; offset++) {
      produceValue(broker, offset + ":" + "x".repeat(VALUE_BYTES), 0, 1);
    }
    broker.getReplica(0).memoryStartOffset = memoryStartOffset;
    broker.getReplica(1).memoryStartOffset = memoryStartOffset;
  }

  /** Returns the partition index and the offset of each record. */
  private List<String> fetchValues(int maxBytes, int partitionMaxBytes) {
    FetchRequestData request =
        createFetch(
                TOPIC,
                createPosition(0, 0).setPartitionMaxBytes(partitionMaxBytes),
                createPosition(1, 0).setPartitionMaxBytes(partitionMaxBytes))
            .setMaxBytes(maxBytes);
    return FetchFixture.listValues(
            broker.client.sendRequest(request, 16, FetchResponseData.class).waitForResponse())
        .stream()
        .map(value -> value.substring(0, value.lastIndexOf(':')))
        .toList();
  }

  private static List<String> listExpectedValues(int... recordCounts) {
    return IntStream.range(0, recordCounts.length)
        .boxed()
        .flatMap(
            index ->
                IntStream.range(0, recordCounts[index]).mapToObj(offset -> index + ":" + offset))
        .toList();
  }
}
