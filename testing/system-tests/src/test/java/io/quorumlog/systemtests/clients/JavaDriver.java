package io.quorumlog.systemtests.clients;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Drives a Java client as {@code clients/README.md} describes. It uses only methods that version
 * 2.2 has, or 2.8 for {@code copy}.
 */
public final class JavaDriver {
  private JavaDriver() {}

  public static void main(String[] arguments) throws Exception {
    Properties settings = new Properties();
    for (int index = 2; index < arguments.length; index++) {
      String[] pair = arguments[index].split("=", 2);
      settings.put(pair[0], pair[1]);
    }
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    if (arguments[0].equals("produce")) {
      produceRecords(arguments[1], settings, input);
    } else if (arguments[0].equals("transact")) {
      produceTransactions(arguments[1], settings, input);
    } else if (arguments[0].equals("copy")) {
      copyRecords(arguments[1], settings);
    } else {
      consumeRecords(arguments[1], settings, input);
    }
  }

  private static void produceRecords(String topic, Properties settings, BufferedReader input)
      throws IOException {
    AtomicReference<Exception> failure = new AtomicReference<>();
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {

      for (String line = input.readLine(); line != null; line = input.readLine()) {
        String[] fields = line.split("\t", 2);
        var _ =
            producer.send(
                new ProducerRecord<>(topic, fields[0], fields[1]),
                (metadata, error) -> {
                  if (error == null) {
                    printRecord(metadata.partition(), metadata.offset(), fields[1]);
                  } else {
                    failure.set(error);
                  }
                });
      }
    }
    if (failure.get() != null) {
      throw new IOException("a record failed", failure.get());
    }
  }

  private static void produceTransactions(String topic, Properties settings, BufferedReader input)
      throws Exception {
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        String[] fields = line.split("\t", 2);
        if (fields[0].equals("commit")) {
          sendOffset(producer, topic, Long.parseLong(fields[1]));
          Thread.sleep(2000);
          producer.commitTransaction();
          System.out.println("Committed:" + fields[1]);
          producer.beginTransaction();
        } else {
          var metadata = producer.send(new ProducerRecord<>(topic, fields[0], fields[1])).get();
          printRecord(metadata.partition(), metadata.offset(), fields[1]);
        }
      }
    }
  }

  /** Version 2.2 has only the method with a group id, and 4.4 only the one with its metadata. */
  @SuppressWarnings("removal") // No other way names a group without a consumer.
  private static void sendOffset(KafkaProducer<String, String> producer, String topic, long offset)
      throws ReflectiveOperationException {
    var offsets = Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(offset));
    try {
      KafkaProducer.class
          .getMethod("sendOffsetsToTransaction", Map.class, String.class)
          .invoke(producer, offsets, topic);
    } catch (NoSuchMethodException _) {
      producer.sendOffsetsToTransaction(offsets, new ConsumerGroupMetadata(topic));
    }
  }

  private static void consumeRecords(String topic, Properties settings, BufferedReader input) {
    settings.putIfAbsent("auto.offset.reset", "earliest");
    Thread inputReader = Thread.ofPlatform().daemon().start(() -> input.lines().forEach(_ -> {}));
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of(topic), new RebalancePrinter());
      while (inputReader.isAlive()) {
        for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(100))) {
          printRecord(record.partition(), record.offset(), record.value());
        }
      }
    }
  }

  /** Any exception ends the process, whose next instance continues from the committed offsets. */
  private static void copyRecords(String topic, Properties settings) {
    settings.putAll(
        Map.of(
            "auto.offset.reset",
            "earliest",
            "enable.auto.commit",
            "false",
            "isolation.level",
            "read_committed",
            "session.timeout.ms",
            "6000",
            "heartbeat.interval.ms",
            "500",
            "transaction.timeout.ms",
            "10000"));
    var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    producer.initTransactions();
    consumer.subscribe(List.of(topic));
    while (true) {
      ConsumerRecords<String, String> records = consumer.poll(Duration.ofMillis(100));
      if (!records.isEmpty()) {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        producer.beginTransaction();
        for (ConsumerRecord<String, String> record : records) {
          var _ =
              producer.send(
                  new ProducerRecord<>(
                      settings.getProperty("group.id"), record.key(), record.value()));
          offsets.put(
              new TopicPartition(topic, record.partition()),
              new OffsetAndMetadata(record.offset() + 1));
        }
        producer.sendOffsetsToTransaction(offsets, consumer.groupMetadata());
        producer.commitTransaction();
      }
    }
  }

  static void printRecord(int partitionIndex, long offset, String value) {
    System.out.println("Partition:" + partitionIndex + "\tOffset:" + offset + "\t" + value);
  }

  private static final class RebalancePrinter implements ConsumerRebalanceListener {
    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
      printPartitions("Assigned:", partitions);
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
      printPartitions("Revoked:", partitions);
    }

    @Override
    public void onPartitionsLost(Collection<TopicPartition> partitions) {
      printPartitions("Lost:", partitions);
    }

    private static void printPartitions(String prefix, Collection<TopicPartition> partitions) {
      System.out.println(
          partitions.stream()
              .map(partition -> Integer.toString(partition.partition()))
              .collect(Collectors.joining(",", prefix, "")));
    }
  }
}
