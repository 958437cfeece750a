package io.quorumlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.FreePorts;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.systemtests.Clients;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A distributed Kafka Connect worker with the {@link NumberConnectors}. At the end a second worker
 * continues from the configurations and offsets that the first has stored in the cluster.
 */
final class ConnectWorkload implements Workload {
  private final TemporaryCluster cluster;
  private final Path configFile;
  private final String restAddress;
  private volatile ClientProcess worker;
  private boolean hasConnectors;

  ConnectWorkload(TemporaryCluster cluster, Path directory) throws Exception {
    this.cluster = cluster;
    restAddress = "http://127.0.0.1:" + FreePorts.findBasePort(1);
    Clients.createTopic(cluster, NumberConnectors.TOPIC, Topics.PARTITION_COUNT);
    configFile =
        writeConfig(
            cluster.getBootstrapServers(),
            restAddress,
            directory,
            "producer.enable.idempotence=true");
    worker = startWorker(configFile);
  }

  /** The source connector generates the records. */
  @Override
  public void sendRecord() {}

  @Override
  public void waitForProgress() throws Exception {
    if (!hasConnectors) {
      createConnector(worker, restAddress, "source", NumberConnectors.Source.class, "");
      createConnector(
          worker,
          restAddress,
          "sink",
          NumberConnectors.Sink.class,
          ", \"topics\": \"" + NumberConnectors.TOPIC + "\"");
      hasConnectors = true;
    }
    waitForNumber(
        Topics.readLog(cluster, NumberConnectors.TOPIC).size() + 2 * Topics.PARTITION_COUNT,
        Set.of());
  }

  @Override
  public void verifyResults() throws Exception {
    worker.stop();
    List<Delivery> firstDeliveries = worker.getDeliveries();
    int firstRecordCount = Topics.readLog(cluster, NumberConnectors.TOPIC).size();
    worker = startWorker(configFile);
    waitForNumber(firstRecordCount + 2 * Topics.PARTITION_COUNT, collectNumbers(firstDeliveries));
    worker.stop();

    List<Delivery> log = Topics.readLog(cluster, NumberConnectors.TOPIC);
    assertThat(collectNumbers(log))
        .as("the source continues from its offset")
        .isEqualTo(IntStream.range(0, log.size()).boxed().collect(Collectors.toSet()));
    assertThat(Stream.concat(firstDeliveries.stream(), worker.getDeliveries().stream()))
        .as("the sink continues from its offsets")
        .doesNotHaveDuplicates()
        .allMatch(Set.copyOf(log)::contains);
  }

  @Override
  public void close() {
    worker.close();
  }

  static Path writeConfig(String servers, String restAddress, Path directory, String extraLines)
      throws IOException {
    return Files.writeString(
        directory.resolve("worker.properties"),
        """
        bootstrap.servers=%s
        listeners=%s
        group.id=connect
        config.storage.topic=connect-configs
        offset.storage.topic=connect-offsets
        status.storage.topic=connect-statuses
        key.converter=org.apache.kafka.connect.storage.StringConverter
        value.converter=org.apache.kafka.connect.storage.StringConverter
        offset.flush.interval.ms=500
        scheduled.rebalance.max.delay.ms=0
        plugin.discovery=service_load
        %s
        """
            .formatted(servers, restAddress, extraLines));
  }

  private static ClientProcess startWorker(Path configFile) throws IOException {
    return new ClientProcess(createWorkerCommand(configFile)).stoppingBySignal();
  }

  static List<String> createWorkerCommand(Path configFile) {
    return Driver.createJavaCommand(
        "org.apache.kafka.connect.cli.ConnectDistributed", configFile.toString());
  }

  private void waitForNumber(int lastNumber, Set<Integer> earlierNumbers) throws Exception {
    worker.waitUntil(
        "the sink has every number up to " + lastNumber,
        () -> {
          Set<Integer> numbers = collectNumbers(worker.getDeliveries());
          return IntStream.rangeClosed(0, lastNumber)
              .allMatch(number -> numbers.contains(number) || earlierNumbers.contains(number));
        });
  }

  private static void createConnector(
      ClientProcess worker, String restAddress, String name, Class<?> type, String extraFields)
      throws Exception {
    worker.waitUntil(
        "connector " + name + " is created",
        () -> tryCreateConnector(restAddress, name, type, extraFields));
  }

  /** Returns false if the worker is not ready. */
  static boolean tryCreateConnector(
      String restAddress, String name, Class<?> type, String extraFields)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(restAddress + "/connectors/" + name + "/config"))
            .header("Content-Type", "application/json")
            .PUT(
                HttpRequest.BodyPublishers.ofString(
                    "{\"connector.class\": \"" + type.getName() + "\"" + extraFields + "}"))
            .build();
    try (HttpClient client = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() < 300;
    } catch (ConnectException e) {
      return false;
    }
  }

  private static Set<Integer> collectNumbers(List<Delivery> deliveries) {
    return deliveries.stream()
        .map(delivery -> Integer.valueOf(delivery.value()))
        .collect(Collectors.toSet());
  }
}
