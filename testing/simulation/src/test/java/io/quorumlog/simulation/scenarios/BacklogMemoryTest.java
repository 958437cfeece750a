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
import org.apache.kafka.common.requests.FetchResponse;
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
  private static final int LARGE_BATCH_BYTES = 900_000;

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
    writeRemoteBacklog(new SimulatedObjectStore(simulator), 1, CLIENT_MEMORY_BYTES / 2 - 1000, 100);

    readBacklog(LIMIT_BYTES);
  }

  /** The cache holds two blocks. */
  @Test
  void loadsEachRemoteBlockOnceForSlowConsumers() {
    var store = new SimulatedObjectStore(simulator);
    builder.setting("remote.log.cache.bytes", 2 << 20);
    writeRemoteBacklog(store, 8, 900_000);
    cluster.getBroker(1).getMachine().setSendDelay(Duration.ofMillis(300));
    int[] readCount = {0};
    store.holdRequests(
        (operation, _) -> {
          readCount[0] += operation == SimulatedObjectStore.Operation.GET ? 1 : 0;
          return false;
        });
    List<TopicPartition> unreadPartitions = new ArrayList<>(partitions);

    for (TopicPartition partition : partitions) {
      fetchFirstBatch(cluster.createClient(Duration.ofSeconds(10)), partition, unreadPartitions);
    }
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(unreadPartitions).isEmpty();
    assertThat(readCount[0]).as("one index and one block each").isEqualTo(2 * partitions.size());
  }

  /** Several batches of 500 kB fit into the client memory, and one of 1.5 MB. */
  @ParameterizedTest
  @ValueSource(ints = {500_000, 1_500_000})
  void servesFastConsumerAtItsOwnRateBesideSlowOnes(int valueBytes) {
    builder.setting("log.read.cache.bytes", 4 << 20);
    writeBacklog(1, valueBytes);
    long endNanos = simulator.getNanos() + Duration.ofSeconds(24).toNanos();
    for (int index = 0; index < 4; index++) {
      fetchSlowlyUntil(cluster.createClient(Duration.ofSeconds(10)), endNanos);
    }
    SimulatedClient fastConsumer = cluster.createClient(Duration.ofSeconds(10));
    int fastCount = 0;

    while (simulator.getNanos() < endNanos) {
      fastCount += fetchRecordBytes(fastConsumer, 0) > 0 ? 1 : 0;
      simulator.runFor(Duration.ofMillis(100));
    }

    assertThat(fastCount).isGreaterThan(50);
  }

  /** A fetch may wait for one sweep of the client memory, which runs every 100 ms. */
  @Test
  void servesSmallBatchesAtOnceBesideUnreadLargeOnes() {
    builder.setting("log.read.cache.bytes", 4 << 20);
    writeBacklog(1, 700_000, 100_000, 100_000, 100_000);
    startUnreadFetches(6);

    SimulatedClient consumer = cluster.createClient(Duration.ofSeconds(10));
    for (int offset = 1; offset < recordCount; offset++) {
      long startNanos = simulator.getNanos();
      assertThat(fetchRecordBytes(consumer, offset)).isGreaterThan(100_000);
      assertThat(Duration.ofNanos(simulator.getNanos() - startNanos))
          .isLessThan(Duration.ofMillis(110));
    }
  }

  @Test
  void waitsOnlyOnceForClientsThatDoNotReadLargeBatches() {
    writeBacklog(1, repeatSize(4, 900_000));
    startUnreadFetches(4);
    long startNanos = simulator.getNanos();

    SimulatedClient consumer = cluster.createClient(Duration.ofSeconds(10));
    for (int offset = 0; offset < recordCount; ) {
      offset += fetchRecordBytes(consumer, offset) > 0 ? 1 : 0;
      assertThat(Duration.ofNanos(simulator.getNanos() - startNanos))
          .isLessThan(Duration.ofSeconds(4));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesMoreConsumersOfLargeBatchesThanFitIntoClientMemory(boolean sharesClientId) {
    List<SlowConsumer> consumers = startContendingConsumers(sharesClientId);

    checkServedWithoutDisplacement(consumers);
  }

  @Test
  @ExpectedToFail("a consumer queues only after its responses were displaced")
  void servesMoreConsumersOfLargeBatchesThanFitWithoutDisconnection() {
    builder.setting("log.read.cache.bytes", 4 << 20);
    writeBacklog(1, LARGE_BATCH_BYTES);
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
      assertThat(result.records().sizeInBytes()).isGreaterThan(LARGE_BATCH_BYTES);
    }
    assertThat(simulator.getEventCount("protocol.memory_limit")).isZero();
  }

  @Test
  void neverDelaysNewConsumerOfOtherRecordsWithClientIdOfDisplacedOnes() {
    builder.setting("log.read.cache.bytes", 4 << 20);
    writeBacklog(1, LARGE_BATCH_BYTES, 1000);
    List<SlowConsumer> consumers = startSlowConsumers(true);
    int emptyCount = 0;

    for (int index = 0; index < 100; index++) {
      SimulatedClient consumer = cluster.createClient(Duration.ofSeconds(10));
      consumer.setClientId("slow");
      var outcome = startFetch(consumer, createFetch(1, 1).setMaxWaitMs(0)).waitForResult();
      emptyCount += getRecordBytes(outcome) == 0 ? 1 : 0;
      simulator.runFor(Duration.ofMillis(50));
    }

    consumers.forEach(SlowConsumer::stop);
    assertThat(simulator.getEventCount("protocol.memory_limit")).isPositive();
    assertThat(emptyCount).isZero();
  }

  @Test
  void queuesSlightlyFasterConsumerThatJoinsContendingOnes() {
    List<SlowConsumer> consumers = new ArrayList<>(startContendingConsumers(false));
    consumers.add(new SlowConsumer("joiner", Duration.ofMillis(400)));
    simulator.runFor(Duration.ofSeconds(5));

    checkServedWithoutDisplacement(consumers);
  }

  @Test
  void servesContendingConsumersAfterOthersStopReading() {
    List<SlowConsumer> consumers = startContendingConsumers(false);
    consumers.subList(2, consumers.size()).forEach(consumer -> consumer.isFrozen = true);
    simulator.runFor(Duration.ofSeconds(8));

    checkServedWithoutDisplacement(consumers.subList(0, 2));
    consumers.forEach(SlowConsumer::stop);
  }

  @Test
  void neverDelaysFastConsumerBesideContendingOnes() {
    List<SlowConsumer> consumers = startContendingConsumers(true);

    fetchWithoutWaiting();

    consumers.forEach(SlowConsumer::stop);
  }

  @Test
  @ExpectedToFail(
      value = "a fast consumer never waits, so its large responses displace the slow ones",
      withExceptions = AssertionError.class)
  void displacesNoContendingConsumerForFastOne() {
    List<SlowConsumer> consumers = startContendingConsumers(false);
    long displacementCount = simulator.getEventCount("protocol.memory_limit");

    fetchWithoutWaiting();

    consumers.forEach(SlowConsumer::stop);
    assertThat(simulator.getEventCount("protocol.memory_limit")).isEqualTo(displacementCount);
  }

  @Test
  @ExpectedToFail(
      value = "a response above the client memory closes its connection, even as the only holder",
      withExceptions = AssertionError.class)
  void readsStoredBatchAboveClientMemory() {
    writeBacklog(1, 1_500_000);
    cluster.getBroker(1).getMachine().crash();
    cluster.getBroker(1).setSetting("connections.max.memory.bytes", "1048576");
    cluster.getBroker(1).start();
    simulator.runFor(Duration.ofSeconds(2));
    cluster.waitUntilConverged();

    readBacklog(LIMIT_BYTES);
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

  private void writeRemoteBacklog(
      SimulatedObjectStore store, int partitionCount, int... valueSizesBytes) {
    builder
        .objectStore(store)
        .setting("log.retention.check.interval.ms", 200)
        .setting("remote.log.manager.task.interval.ms", 200);
    writeBacklog(partitionCount, valueSizesBytes);
    cluster.setTopicConfig("backlog", "segment.ms", 300);
    cluster.setTopicConfig("backlog", "local.retention.ms", 0);
    cluster.setTopicConfig("backlog", "remote.storage.enable", true);
    simulator.runFor(Duration.ofSeconds(10));
    var localStart = new Pending<Outcome<Long>>(simulator);
    cluster
        .createClient(Duration.ofSeconds(3))
        .listOffset(1, partitions.getFirst(), EARLIEST_LOCAL_TIMESTAMP, localStart::complete);
    assertThat(localStart.waitForResult().getResult()).isPositive();
  }

  private void fetchFirstBatch(
      SimulatedClient consumer, TopicPartition partition, List<TopicPartition> unreadPartitions) {
    consumer.sendRequest(
        1,
        SimulatedClient.createFetch(partition, -1, 0, LIMIT_BYTES),
        12,
        FetchResponseData.class,
        outcome -> {
          if (getRecordBytes(outcome) > 0) {
            unreadPartitions.remove(partition);
          } else {
            fetchFirstBatch(consumer, partition, unreadPartitions);
          }
        });
  }

  private void startUnreadFetches(int clientCount) {
    for (int index = 0; index < clientCount; index++) {
      SimulatedClient stalled = cluster.createClient(Duration.ofSeconds(8));
      stalled.stopReading(1);
      startFetch(stalled, createFetch(0, LIMIT_BYTES));
    }
    simulator.runFor(Duration.ofMillis(300));
  }

  private int fetchRecordBytes(SimulatedClient consumer, long offset) {
    return getRecordBytes(startFetch(consumer, createFetch(offset, 1)).waitForResult());
  }

  /** Reads each response only 1.5 s after its request. */
  private void fetchSlowlyUntil(SimulatedClient consumer, long endNanos) {
    consumer.stopReading(1);
    simulator.schedule(Duration.ofMillis(1500), () -> consumer.resumeReading(1));
    consumer.sendRequest(
        1,
        createFetch(0, LIMIT_BYTES),
        12,
        FetchResponseData.class,
        _ -> {
          if (simulator.getNanos() < endNanos) {
            fetchSlowlyUntil(consumer, endNanos);
          }
        });
  }

  private static int getRecordBytes(Outcome<FetchResponseData> outcome) {
    return outcome.getResult().responses().stream()
        .flatMap(topic -> topic.partitions().stream())
        .mapToInt(FetchResponse::recordsSize)
        .sum();
  }

  /** Fetches the first batch again and again, and reads each response after a delay. */
  private final class SlowConsumer {
    private final SimulatedClient client = cluster.createClient(Duration.ofSeconds(30));
    private int batchCount;
    private boolean isFrozen;
    private boolean isStopped;

    SlowConsumer(String clientId, Duration readDelay) {
      client.setClientId(clientId);
      sendFetch(readDelay);
    }

    void stop() {
      isStopped = true;
      client.resumeReading(1);
    }

    private void sendFetch(Duration readDelay) {
      client.stopReading(1);
      Runnable resumption =
          () -> {
            if (!isFrozen) {
              client.resumeReading(1);
            }
          };
      simulator.schedule(readDelay, resumption);
      client.sendRequest(
          1,
          createFetch(0, LIMIT_BYTES).setMaxWaitMs(0),
          12,
          FetchResponseData.class,
          outcome -> {
            batchCount += outcome.isSuccess() && getRecordBytes(outcome) > 0 ? 1 : 0;
            if (!isStopped) {
              sendFetch(readDelay);
            }
          });
    }
  }

  /** Starts several times as many consumers as fit into the client memory. */
  private List<SlowConsumer> startContendingConsumers(boolean sharesClientId) {
    builder.setting("log.read.cache.bytes", 4 << 20);
    writeBacklog(1, LARGE_BATCH_BYTES);
    List<SlowConsumer> consumers = startSlowConsumers(sharesClientId);
    simulator.runFor(Duration.ofSeconds(20));
    return consumers;
  }

  private List<SlowConsumer> startSlowConsumers(boolean sharesClientId) {
    List<SlowConsumer> consumers = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      consumers.add(
          new SlowConsumer(sharesClientId ? "slow" : "slow-" + index, Duration.ofMillis(500)));
      simulator.runFor(Duration.ofMillis(60));
    }
    return consumers;
  }

  /** Gets the first batch 40 times as a fast consumer, whose client id slow ones may share. */
  private void fetchWithoutWaiting() {
    SimulatedClient consumer = cluster.createClient(Duration.ofSeconds(10));
    consumer.setClientId("slow");
    for (int index = 0; index < 40; index++) {
      var outcome = startFetch(consumer, createFetch(0, 1).setMaxWaitMs(0)).waitForResult();
      assertThat(getRecordBytes(outcome)).isGreaterThan(LARGE_BATCH_BYTES);
      simulator.runFor(Duration.ofMillis(200));
    }
  }

  private void checkServedWithoutDisplacement(List<SlowConsumer> consumers) {
    long displacementCount = simulator.getEventCount("protocol.memory_limit");
    consumers.forEach(consumer -> consumer.batchCount = 0);

    simulator.runFor(Duration.ofSeconds(12));

    consumers.forEach(SlowConsumer::stop);
    assertThat(simulator.getEventCount("protocol.memory_limit")).isEqualTo(displacementCount);
    assertThat(consumers).allSatisfy(consumer -> assertThat(consumer.batchCount).isGreaterThan(1));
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
