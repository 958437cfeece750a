package io.quorumlog.systemtests.clients;

import io.quorumlog.launcher.Signal;
import io.quorumlog.systemtests.Clients;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/**
 * Stock applications that each write consecutive numbers to a topic of their own. All but the
 * Connect source read them from {@link #INPUT_TOPIC}. Each has an instance on every host, except
 * that a Flink job has one in all.
 */
final class ExactlyOnceApplications {
  static final String INPUT_TOPIC = "numbers";

  private static final List<String> FLINK_NAMING_STRATEGIES = List.of("INCREMENTING", "POOLING");

  private final Admin admin;
  private final Path directory;
  private final Map<String, List<ApplicationInstance>> instancesByTopic = new LinkedHashMap<>();

  @FunctionalInterface
  private interface CommandFactory {
    List<String> createCommand(String host, Path stateDirectory) throws IOException;
  }

  /** Creates the topics and starts the applications. */
  ExactlyOnceApplications(String servers, Admin admin, List<String> hosts, Path directory)
      throws Exception {
    this.admin = admin;
    this.directory = directory;
    createTopic(INPUT_TOPIC);
    startApplication(
        "streams",
        hosts,
        (_, stateDirectory) ->
            Driver.createJavaCommand(
                CountingApplication.class.getName(),
                servers,
                INPUT_TOPIC,
                "streams",
                stateDirectory.toString()));
    for (int index = 0; index < FLINK_NAMING_STRATEGIES.size(); index++) {
      String strategy = FLINK_NAMING_STRATEGIES.get(index);
      startApplication(
          "flink-" + strategy,
          List.of(hosts.get(index % hosts.size())),
          (_, stateDirectory) ->
              Driver.createOldJavaCommand(
                  FlinkApplication.KAFKA_CLIENT_VERSION,
                  FlinkApplication.class,
                  servers,
                  INPUT_TOPIC,
                  "flink-" + strategy,
                  stateDirectory.toString(),
                  strategy));
    }
    for (Driver driver : List.of(Driver.JAVA_4, Driver.JAVA_3, Driver.CONFLUENT_KAFKA)) {
      if (driver.isAvailable()) {
        startApplication(
            driver.name(),
            hosts,
            (host, _) ->
                driver.createCopierCommand(
                    servers,
                    INPUT_TOPIC,
                    List.of("group.id=" + driver, "transactional.id=" + driver + "-" + host)));
      }
    }
    startApplication(
        NumberConnectors.TOPIC,
        hosts,
        (host, stateDirectory) ->
            ConnectWorkload.createWorkerCommand(
                ConnectWorkload.writeConfig(
                    servers,
                    getRestAddress(host),
                    stateDirectory,
                    """
                    exactly.once.source.support=enabled
                    session.timeout.ms=6000
                    heartbeat.interval.ms=500
                    """)));
    Clients.waitUntil(
        "the source connector is created",
        () ->
            ConnectWorkload.tryCreateConnector(
                getRestAddress(hosts.getFirst()), "source", NumberConnectors.Source.class, ""));
  }

  List<String> listOutputTopics() {
    return List.copyOf(instancesByTopic.keySet());
  }

  void signalInstances(String host, Signal signal) {
    instancesByTopic.values().stream()
        .flatMap(List::stream)
        .filter(instance -> instance.getHost().equals(host))
        .forEach(instance -> instance.sendSignal(signal));
  }

  void restartExitedInstances() throws IOException {
    for (List<ApplicationInstance> instances : instancesByTopic.values()) {
      for (ApplicationInstance instance : instances) {
        instance.restartIfExited();
      }
    }
  }

  private void startApplication(String outputTopic, List<String> hosts, CommandFactory factory)
      throws IOException, InterruptedException, ExecutionException {
    createTopic(outputTopic);
    List<ApplicationInstance> instances = new ArrayList<>();
    for (String host : hosts) {
      String name = outputTopic + "-" + host;
      instances.add(
          new ApplicationInstance(
              host,
              factory.createCommand(host, Files.createDirectories(directory.resolve(name))),
              directory.resolve(name + ".log")));
    }
    instancesByTopic.put(outputTopic, instances);
  }

  private void createTopic(String topic) throws InterruptedException, ExecutionException {
    admin.createTopics(List.of(new NewTopic(topic, Topics.PARTITION_COUNT, (short) 3))).all().get();
  }

  private static String getRestAddress(String host) {
    return "http://" + host + ":8083";
  }
}
