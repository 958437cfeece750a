package io.quorumlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.systemtests.Clients;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Materialized;

/**
 * An at-least-once Kafka Streams application that repartitions its input and keeps, in RocksDB, the
 * set of numbers of each key. At the end a second instance restores that store from its changelog.
 */
final class StreamsWorkload implements Workload {
  private static final String INPUT_TOPIC = "streams-input";
  private static final String OUTPUT_TOPIC = "streams-output";
  private static final int KEY_COUNT = 30;

  private final TemporaryCluster cluster;
  private final Path stateDirectory;
  private final KafkaProducer<String, String> producer;
  private final AtomicInteger sentCount = new AtomicInteger();
  private final Map<String, Set<Integer>> latestNumbersByKey = new ConcurrentHashMap<>();
  private KafkaStreams streams;

  StreamsWorkload(TemporaryCluster cluster, Path stateDirectory) throws Exception {
    this.cluster = cluster;
    this.stateDirectory = stateDirectory;
    Clients.createTopic(cluster, INPUT_TOPIC, Topics.PARTITION_COUNT);
    Clients.createTopic(cluster, OUTPUT_TOPIC, Topics.PARTITION_COUNT);
    producer = Clients.createProducer(cluster, Map.of());
    streams = startApplication("first");
  }

  @Override
  public void sendRecord() {
    var _ =
        producer.send(
            new ProducerRecord<>(INPUT_TOPIC, Integer.toString(sentCount.getAndIncrement())));
  }

  @Override
  public void waitForProgress() throws Exception {
    waitUntilAggregated(sentCount.get() + KEY_COUNT);
  }

  @Override
  public void verifyResults() throws Exception {
    waitUntilAggregated(sentCount.get());
    streams.close();
    latestNumbersByKey.clear();
    streams = startApplication("second");
    // One more record per key makes the new instance emit its whole state.
    IntStream.range(0, KEY_COUNT).forEach(_ -> sendRecord());
    waitUntilAggregated(sentCount.get());
    streams.close();

    assertThat(
            Topics.readLog(cluster, OUTPUT_TOPIC).stream()
                .flatMap(delivery -> parseNumbers(delivery.value()).stream())
                .collect(Collectors.toSet()))
        .isEqualTo(IntStream.range(0, sentCount.get()).boxed().collect(Collectors.toSet()));
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
    streams.close(Duration.ofSeconds(10));
  }

  private void waitUntilAggregated(int recordCount) throws Exception {
    Clients.waitUntil(
        "the first " + recordCount + " records are in the store",
        () -> {
          assertThat(streams.state()).isNotEqualTo(KafkaStreams.State.ERROR);
          return IntStream.range(0, recordCount)
              .allMatch(
                  number ->
                      latestNumbersByKey
                          .getOrDefault(computeKey(number), Set.of())
                          .contains(number));
        });
  }

  private KafkaStreams startApplication(String instanceName) {
    StreamsBuilder builder = new StreamsBuilder();
    builder.<String, String>stream(INPUT_TOPIC)
        .groupBy((_, value) -> computeKey(Integer.parseInt(value)))
        .reduce((numbers, number) -> numbers + "," + number, Materialized.as("numbers"))
        .toStream()
        .peek((key, numbers) -> latestNumbersByKey.put(key, parseNumbers(numbers)))
        .to(OUTPUT_TOPIC);
    Properties settings = new Properties();
    settings.putAll(
        Map.of(
            "application.id",
            "streams",
            "bootstrap.servers",
            cluster.getBootstrapServers(),
            "state.dir",
            stateDirectory.resolve(instanceName).toString(),
            "default.key.serde",
            Serdes.StringSerde.class,
            "default.value.serde",
            Serdes.StringSerde.class,
            "commit.interval.ms",
            200,
            "repartition.purge.interval.ms",
            500,
            // The second instance takes the position of the first, which does not leave the group.
            "group.instance.id",
            "instance"));
    KafkaStreams application = new KafkaStreams(builder.build(), settings);
    application.start();
    return application;
  }

  private static String computeKey(int number) {
    return "key-" + number % KEY_COUNT;
  }

  private static Set<Integer> parseNumbers(String numbers) {
    return Stream.of(numbers.split(",", -1)).map(Integer::valueOf).collect(Collectors.toSet());
  }
}
