package io.quorumlog.bench.stress;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.MetadataRequestData;

/** Many or slow producers and consumers, all on one broker. */
final class ClientLoads {
  static final List<StressLoad> ALL =
      List.of(
          new StressLoad("producer-restarts", ProducerRestarts::applyLoad),
          new StressLoad("slow-consumers", ClientLoads::readSlowly),
          new StressLoad("metadata-requests", ClientLoads::requestAllMetadata),
          new StressLoad("new-connections", ClientLoads::openConnections));

  private ClientLoads() {}

  /** A broker that is short of memory may disconnect these consumers, which then return. */
  private static String readSlowly(StressTarget target) throws Exception {
    String topic = "slow";
    int partitionCount = 12;
    int consumerCount = target.scaleCount(200);
    target.createTopicOnMainBroker(topic, partitionCount, Map.of());
    target.produceRecords(
        target.scaleCount(3600),
        index -> new ProducerRecord<>(topic, (int) index % partitionCount, null, new byte[10_000]));
    var fetchTopic = new FetchRequestData.FetchTopic().setTopic(topic);
    for (int index = 0; index < partitionCount; index++) {
      fetchTopic
          .partitions()
          .add(
              new FetchRequestData.FetchPartition()
                  .setPartition(index)
                  .setPartitionMaxBytes(1 << 20));
    }
    byte[] frame =
        RawConnection.encodeFrame(
            new FetchRequestData().setMaxBytes(50 << 20).setTopics(List.of(fetchTopic)), 12);
    long endNanos = System.nanoTime() + target.scaleDuration(Duration.ofSeconds(10)).toNanos();
    AtomicInteger disconnectionCount = new AtomicInteger();
    StressTarget.runClients(
        consumerCount,
        _ -> {
          while (System.nanoTime() < endNanos) {
            try (var connection = new RawConnection(target, target.getMainBrokerId())) {
              int remainingBytes = 0;
              while (System.nanoTime() < endNanos) {
                remainingBytes =
                    remainingBytes > 0 ? remainingBytes : connection.startExchange(frame);
                int chunkBytes = Math.min(remainingBytes, 20_000);
                connection.skipBytes(chunkBytes);
                remainingBytes -= chunkBytes;
                Thread.sleep(100);
              }
            } catch (IOException _) {
              disconnectionCount.incrementAndGet();
            }
          }
        });
    return "%d consumers, %s disconnections".formatted(consumerCount, disconnectionCount);
  }

  private static String requestAllMetadata(StressTarget target) throws Exception {
    int clientCount = target.scaleCount(1500);
    byte[] frame = RawConnection.encodeFrame(new MetadataRequestData().setTopics(null), 12);
    return "%d clients, %d MB"
        .formatted(clientCount, exchangeConcurrently(target, clientCount, frame) / 1_000_000);
  }

  private static String openConnections(StressTarget target) throws Exception {
    int clientCount = target.scaleCount(5000);
    var topic = new MetadataRequestData.MetadataRequestTopic();
    var request =
        new MetadataRequestData()
            .setTopics(List.of(topic.setName(target.getTopics().getNames().getFirst())));
    exchangeConcurrently(target, clientCount, RawConnection.encodeFrame(request, 12));
    return "%d clients".formatted(clientCount);
  }

  /** Each client connects, sends {@code frame} and disconnects. Returns the bytes received. */
  private static long exchangeConcurrently(StressTarget target, int clientCount, byte[] frame)
      throws InterruptedException, ExecutionException {
    AtomicLong totalBytes = new AtomicLong();
    StressTarget.runClients(
        clientCount,
        _ -> {
          try (var connection = new RawConnection(target, target.getMainBrokerId())) {
            totalBytes.addAndGet(connection.exchangeFrame(frame));
          }
        });
    return totalBytes.get();
  }
}
