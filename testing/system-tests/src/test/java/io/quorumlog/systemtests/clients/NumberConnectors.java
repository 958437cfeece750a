package io.quorumlog.systemtests.clients;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.sink.SinkConnector;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.apache.kafka.connect.source.SourceConnector;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;

/**
 * Kafka Connect plugins: a source of consecutive numbers, and a sink that prints as a driver does.
 */
public final class NumberConnectors {
  static final String TOPIC = "connect-numbers";

  private NumberConnectors() {}

  public static final class Source extends SourceConnector {
    @Override
    public String version() {
      return "1";
    }

    @Override
    public void start(Map<String, String> settings) {}

    @Override
    public Class<? extends Task> taskClass() {
      return CountingTask.class;
    }

    @Override
    public List<Map<String, String>> taskConfigs(int maxTaskCount) {
      return List.of(Map.of());
    }

    @Override
    public void stop() {}

    @Override
    public ConfigDef config() {
      return new ConfigDef();
    }
  }

  public static final class Sink extends SinkConnector {
    @Override
    public String version() {
      return "1";
    }

    @Override
    public void start(Map<String, String> settings) {}

    @Override
    public Class<? extends Task> taskClass() {
      return PrintingTask.class;
    }

    @Override
    public List<Map<String, String>> taskConfigs(int maxTaskCount) {
      return List.of(Map.of());
    }

    @Override
    public void stop() {}

    @Override
    public ConfigDef config() {
      return new ConfigDef();
    }
  }

  /** Continues after the number that the worker has stored as its offset. */
  public static final class CountingTask extends SourceTask {
    private static final Map<String, String> SOURCE_PARTITION = Map.of("name", "numbers");

    private long nextNumber;

    @Override
    public String version() {
      return "1";
    }

    @Override
    public void start(Map<String, String> settings) {
      Map<String, Object> offset = context.offsetStorageReader().offset(SOURCE_PARTITION);
      nextNumber = offset == null ? 0 : (Long) offset.get("number") + 1;
    }

    @Override
    public List<SourceRecord> poll() throws InterruptedException {
      Thread.sleep(10);
      long number = nextNumber++;
      return List.of(
          new SourceRecord(
              SOURCE_PARTITION,
              Map.of("number", number),
              TOPIC,
              (int) (number % Topics.PARTITION_COUNT),
              Schema.STRING_SCHEMA,
              Long.toString(number)));
    }

    @Override
    public void stop() {}
  }

  public static final class PrintingTask extends SinkTask {
    @Override
    public String version() {
      return "1";
    }

    @Override
    public void start(Map<String, String> settings) {}

    @Override
    public void put(Collection<SinkRecord> records) {
      records.forEach(
          record ->
              JavaDriver.printRecord(
                  record.kafkaPartition(), record.kafkaOffset(), record.value().toString()));
    }

    @Override
    public void stop() {}
  }
}
