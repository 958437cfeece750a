package io.quorumlog.systemtests.clients;

import io.quorumlog.systemtests.Clients;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Reads topics of numbers from their start. */
final class OutputReader implements AutoCloseable {
  private final KafkaConsumer<String, String> consumer;
  private final List<TopicPartition> partitions;
  private final Map<String, NumberOutput> outputsByTopic = new HashMap<>();
  private final Map<String, Integer> recordCountsByTopic = new HashMap<>();

  OutputReader(String servers, List<String> topics, IsolationLevel isolationLevel) {
    consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                servers,
                "auto.offset.reset",
                "earliest",
                "isolation.level",
                isolationLevel.toString()),
            new StringDeserializer(),
            new StringDeserializer());
    partitions =
        topics.stream()
            .flatMap(
                topic ->
                    IntStream.range(0, Topics.PARTITION_COUNT)
                        .mapToObj(index -> new TopicPartition(topic, index)))
            .toList();
    consumer.assign(partitions);
  }

  NumberOutput getOutput(String topic) {
    return outputsByTopic.computeIfAbsent(topic, _ -> new NumberOutput());
  }

  int getRecordCount(String topic) {
    return recordCountsByTopic.getOrDefault(topic, 0);
  }

  void pollRecords() {
    for (var record : consumer.poll(Duration.ofMillis(50))) {
      getOutput(record.topic()).addNumber(Integer.parseInt(record.value()));
      recordCountsByTopic.merge(record.topic(), 1, Integer::sum);
    }
  }

  Map<TopicPartition, Long> fetchEndOffsets() {
    return consumer.endOffsets(partitions);
  }

  void readUntil(Map<TopicPartition, Long> endOffsets) throws Exception {
    Clients.waitUntil(
        "no open transaction precedes " + endOffsets,
        () -> {
          pollRecords();
          return partitions.stream()
              .allMatch(partition -> consumer.position(partition) >= endOffsets.get(partition));
        });
  }

  @Override
  public void close() {
    consumer.close();
  }
}
