package io.quorumlog.systemtests.clients;

import java.util.Objects;
import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;

/**
 * A Kafka Streams application with {@code exactly_once_v2}. It repartitions consecutive numbers by
 * their remainder, and computes each of them again from a stored count. Its arguments are the
 * bootstrap servers, the input topic, the output topic and the state directory.
 */
public final class CountingApplication {
  static final int KEY_COUNT = 30;

  private static final String STORE_NAME = "counts";

  private CountingApplication() {}

  public static void main(String[] arguments) {
    StreamsBuilder builder = new StreamsBuilder();
    builder.addStateStore(
        Stores.keyValueStoreBuilder(
            Stores.persistentKeyValueStore(STORE_NAME), Serdes.String(), Serdes.Integer()));
    builder.<String, String>stream(arguments[1])
        .selectKey((_, value) -> Integer.toString(Integer.parseInt(value) % KEY_COUNT))
        .repartition()
        .process(Counter::new, STORE_NAME)
        .to(arguments[2]);
    Properties settings = new Properties();
    settings.put("application.id", arguments[2]);
    settings.put("bootstrap.servers", arguments[0]);
    settings.put("state.dir", arguments[3]);
    settings.put("processing.guarantee", "exactly_once_v2");
    settings.put("session.timeout.ms", 6000);
    settings.put("heartbeat.interval.ms", 500);
    settings.put("default.key.serde", Serdes.StringSerde.class);
    settings.put("default.value.serde", Serdes.StringSerde.class);
    var streams = new KafkaStreams(builder.build(), settings);
    streams.setStateListener(
        (state, _) -> {
          if (state == KafkaStreams.State.ERROR) {
            Runtime.getRuntime().halt(1);
          }
        });
    streams.start();
  }

  private static final class Counter extends ContextualProcessor<String, String, String, String> {
    @Override
    public void process(Record<String, String> input) {
      KeyValueStore<String, Integer> counts = context().getStateStore(STORE_NAME);
      int count = Objects.requireNonNullElse(counts.get(input.key()), 0);
      counts.put(input.key(), count + 1);
      context()
          .forward(
              input.withValue(Integer.toString(count * KEY_COUNT + Integer.parseInt(input.key()))));
    }
  }
}
