package io.quorumlog.simulation.scenarios;

import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.SimulatedObjectStore;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.BufferCheck;
import io.quorumlog.simulation.ClusterBuilder;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.ProducerBatch;
import io.quorumlog.simulation.client.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Consumers of a backlog on one broker with small budgets. {@link BufferCheck} compares its buffers
 * with those after every event.
 */
class BacklogMemoryTest {
  private static final int LIMIT_BYTES = 256 << 10;
  private static final int CLIENT_MEMORY_BYTES = 4 << 20;

  private final Simulator simulator = new Simulator(Long.getLong("scenario.seed", 1));
  private final ClusterBuilder builder =
      SimulatedCluster.builder()
          .voterCount(1)
          .brokerCount(1)
          .setting("offsets.topic.replication.factor", 1)
          .setting("log.index.interval.bytes", 4096)
          .setting("log.wal.file.bytes", 1 << 20)
          .setting("log.checkpoint.bytes", 1 << 20)
          .setting("log.checkpoint.interval.ms", 500)
          .setting("connections.max.memory.bytes", CLIENT_MEMORY_BYTES)
          .setting("fetch.max.disk.read.bytes", 1 << 20)
          .setting("log.read.cache.bytes", 1 << 20);

  private SimulatedCluster cluster;
  private List<TopicPartition> partitions;
  private int recordCount;

  @AfterEach
  void checkNoBufferHasLeaked() {
    BufferCheck.waitUntilReleased(cluster);
  }

  @Test
  void readsSmallBatchesThatPrecedeLargeOnes() {
    builder.setting("connections.max.memory.bytes", 16 << 20);
    writeBacklog(25, 17_000, 520_000);

    readBacklog(530_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16_000})
  void readsBatchesAbovePartitionLimit(int partitionMaxBytes) {
    writeBacklog(40, 200_000, 100, 20_000);

    readBacklog(partitionMaxBytes);
  }

  @ParameterizedTest
  @ValueSource(ints = {16_000, 4 << 20})
  void readsBatchesAboveReservation(int partitionMaxBytes) {
    writeBacklog(3, 10_000, 1_100_000, 10_000, 10_000);

    readBacklog(partitionMaxBytes);
  }

  @Test
  void readsSmallRangesThatAnotherConsumerHasCached() {
    builder
        .setting("connections.max.memory.bytes", 8 << 20)
        .setting("log.read.cache.bytes", 64 << 20);
    writeBacklog(25, repeatSize(16, 17_000));
    readBacklog(300_000);

    readBacklog(18_000);
  }

  @Test
  void readsRemoteBatchOfNearlyHalfOfClientMemory() {
    builder
        .objectStore(new SimulatedObjectStore(simulator))
        .setting("log.retention.check.interval.ms", 200)
        .setting("remote.log.manager.task.interval.ms", 200);
    writeBacklog(1, CLIENT_MEMORY_BYTES / 2 - 1000, 100);
    cluster.setTopicConfig("backlog", "segment.ms", 300);
    cluster.setTopicConfig("backlog", "local.retention.ms", 0);
    cluster.setTopicConfig("backlog", "remote.storage.enable", true);
    simulator.runFor(Duration.ofSeconds(10));
    var localStart = new Pending<Outcome<Long>>(simulator);
    cluster
        .createClient(Duration.ofSeconds(3))
        .listOffset(1, partitions.getFirst(), EARLIEST_LOCAL_TIMESTAMP, localStart::complete);
    assertThat(localStart.waitForResult().getResult()).isPositive();

    readBacklog(LIMIT_BYTES);
  }

  @Test
  @ExpectedToFail("each first batch displaces an earlier response")
  void servesMoreConsumersOfLargeBatchesThanFitIntoClientMemory() {
    builder.setting("log.read.cache.bytes", 4 << 20);
    writeBacklog(1, 900_000);
    cluster.getBroker(1).getMachine().setSendDelay(Duration.ofMillis(200));

    var fetches =
        IntStream.range(0, 12)
            .mapToObj(
                _ ->
                    startFetch(
                        cluster.createClient(Duration.ofSeconds(10)), createFetch(0, LIMIT_BYTES)))
            .toList();

    for (var fetch : fetches) {
      var result = fetch.waitForResult().getResult().responses().getFirst().partitions().getFirst();
      assertThat(result.records().sizeInBytes()).isGreaterThan(900_000);
    }
    assertThat(simulator.getEventCount("protocol.memory_limit")).isZero();
  }

  @Test
  void releasesBufferedResponseOfClientThatDisconnects() {
    writeBacklog(1, 100_000);
    SimulatedClient client = cluster.createClient(Duration.ofSeconds(1));

    var waiting =
        startFetch(client, createFetch(1, LIMIT_BYTES).setSessionEpoch(0).setMaxWaitMs(5000));
    startFetch(client, createFetch(0, LIMIT_BYTES).setSessionEpoch(0));

    assertThat(waiting.waitForResult().error()).isEqualTo(Errors.NETWORK_EXCEPTION);
    assertThat(cluster.getBroker(1).getMachine().getLiveBufferBytes()).isPositive();
  }

  /** A range of 2/15 of its buffer is copied, and one of 8/15 is shared. */
  @ParameterizedTest
  @ValueSource(ints = {80_000, 550_000})
  void chargesBuffersOfUnreadResponses(int responseBytes) {
    builder
        .setting("connections.max.memory.bytes", 16 << 20)
        .setting("log.read.cache.bytes", 3 << 20);
    writeBacklog(1, repeatSize(600, 17_000));
    SimulatedClient reader = cluster.createClient(Duration.ofSeconds(3));

    for (int index = 0; index < 40; index++) {
      SimulatedClient stalled = cluster.createClient(Duration.ofSeconds(10));
      stalled.stopReading(1);
      long offset = index * 67L % 500;
      startFetch(reader, createFetch(offset, 1 << 20)).waitForResult();
      startFetch(stalled, createFetch(offset, responseBytes));
      simulator.runFor(Duration.ofMillis(20));
    }

    assertThat(cluster.getBroker(1).getMachine().getLiveBufferBytes()).isGreaterThan(4 << 20);
  }

  private static int[] repeatSize(int count, int sizeBytes) {
    return IntStream.range(0, count).map(_ -> sizeBytes).toArray();
  }

  /** Gives each partition one batch of each size, and moves them all to segments. */
  private void writeBacklog(int partitionCount, int... valueSizesBytes) {
    simulator.getNetwork().setWriteBufferBytes(128 << 10);
    cluster = builder.build(simulator);
    partitions = cluster.createTopic("backlog", partitionCount, 1);
    cluster.setTopicConfig("backlog", "max.message.bytes", CLIENT_MEMORY_BYTES / 2);
    cluster.waitUntilConverged();
    recordCount = valueSizesBytes.length;
    SimulatedClient producer = cluster.createClient(Duration.ofSeconds(3));
    for (TopicPartition partition : partitions) {
      for (int offset = 0; offset < recordCount; offset++) {
        var batch =
            new ProducerBatch(
                partition,
                List.of(partition + ":" + offset),
                valueSizesBytes[offset],
                Acks.ALL,
                null);
        var result = new Pending<Outcome<Long>>(simulator);
        producer.produceBatch(1, batch, false, result::complete);
        assertThat(result.waitForResult().error()).isEqualTo(Errors.NONE);
      }
    }
    simulator.runFor(Duration.ofSeconds(2));
    cluster.getBroker(1).getMachine().crash();
    cluster.getBroker(1).start();
    simulator.runFor(Duration.ofSeconds(2));
    cluster.waitUntilConverged();
  }

  /** Reads every record in order, without a disconnection or a response that has none. */
  private void readBacklog(int partitionMaxBytes) {
    SimulatedClient consumer = cluster.createClient(Duration.ofSeconds(3));
    long[] positions = new long[partitions.size()];
    while (Arrays.stream(positions).anyMatch(position -> position < recordCount)) {
      List<FetchPartition> requested = new ArrayList<>();
      for (int index = 0; index < positions.length; index++) {
        requested.add(
            new FetchPartition()
                .setPartition(index)
                .setFetchOffset(positions[index])
                .setPartitionMaxBytes(partitionMaxBytes));
      }
      FetchRequestData request = createFetch(0, 50 << 20).setMaxWaitMs(2000);
      request.topics().getFirst().setPartitions(requested);
      long previousSum = Arrays.stream(positions).sum();

      Outcome<FetchResponseData> outcome = startFetch(consumer, request).waitForResult();

      assertThat(outcome.error()).isEqualTo(Errors.NONE);
      for (var result : outcome.getResult().responses().getFirst().partitions()) {
        int index = result.partitionIndex();
        for (var stored : consumer.recordFetch(partitions.get(index), positions[index], result)) {
          assertThat(stored.value()).isEqualTo(partitions.get(index) + ":" + positions[index]++);
        }
      }
      assertThat(simulator.getEventCount("protocol.memory_limit")).isZero();
      assertThat(Arrays.stream(positions).sum()).isGreaterThan(previousSum);
    }
  }

  private FetchRequestData createFetch(long offset, int maxBytes) {
    return SimulatedClient.createFetch(partitions.getFirst(), -1, offset, maxBytes);
  }

  private Pending<Outcome<FetchResponseData>> startFetch(
      SimulatedClient client, FetchRequestData request) {
    var result = new Pending<Outcome<FetchResponseData>>(simulator);
    client.sendRequest(1, request, 12, FetchResponseData.class, result::complete);
    return result;
  }
}
