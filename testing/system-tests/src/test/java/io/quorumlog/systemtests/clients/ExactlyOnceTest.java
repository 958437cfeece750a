package io.quorumlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.Signal;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.node.NodeRole;
import io.quorumlog.systemtests.Clients;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs exactly-once applications as processes, while they and the nodes are killed and paused. Each
 * must write the numbers from 0 on, once each. {@code -DexactlyOnce.rounds} repeats the faults.
 */
class ExactlyOnceTest {
  private static final String INPUT_TOPIC = "numbers";
  private static final int BROKER_COUNT = 4;

  /** Exceeds the applications' session timeout, so that they resume as zombies. */
  private static final Duration APPLICATION_PAUSE = Duration.ofSeconds(8);

  private final List<Application> applications = new ArrayList<>();
  private final AtomicInteger sentCount = new AtomicInteger();
  private volatile boolean isSending = true;

  @FunctionalInterface
  private interface Starter {
    ClientProcess startInstance(int instanceIndex) throws Exception;
  }

  /** Instances that are started again when they exit, as they do after a fatal error. */
  private record Application(String outputTopic, Starter starter, List<ClientProcess> instances) {
    void restartExitedInstances() throws Exception {
      for (int index = 0; index < instances.size(); index++) {
        if (!instances.get(index).isRunning()) {
          System.out.printf(
              "Instance %d of %s has exited:%n%s%n",
              index, outputTopic, instances.get(index).getLog());
          instances.set(index, starter.startInstance(index));
        }
      }
    }
  }

  @AfterEach
  void stopApplications() {
    applications.forEach(application -> application.instances().forEach(ClientProcess::close));
  }

  @Test
  void writesEachNumberOnceThroughFaults(@TempDir Path directory) throws Exception {
    try (TemporaryCluster cluster = TemporaryCluster.start(3, BROKER_COUNT, Map.of());
        var producer = Clients.createProducer(cluster, Map.of())) {
      Clients.createTopic(cluster, INPUT_TOPIC, Topics.PARTITION_COUNT);
      startApplications(cluster, directory);
      var sender = new FutureTask<>(() -> sendNumbers(producer));
      Thread.ofPlatform().daemon().start(sender);
      waitForProgress(cluster);
      for (int round = 0; round < Integer.getInteger("exactlyOnce.rounds", 1); round++) {
        injectFaults(cluster, round);
      }
      isSending = false;
      int totalCount = sender.get();

      for (Application application : applications) {
        boolean isSource = application.outputTopic().equals(NumberConnectors.TOPIC);
        if (isSource) {
          application.instances().getFirst().stop();
        } else {
          waitForOutput(cluster, application, totalCount);
        }
        List<Integer> numbers = readNumbers(cluster, application);
        assertThat(numbers.stream().sorted().toList())
            .as(application.outputTopic())
            .isEqualTo(IntStream.range(0, isSource ? numbers.size() : totalCount).boxed().toList());
        application.instances().forEach(ClientProcess::close);
      }
    }
  }

  private void startApplications(TemporaryCluster cluster, Path directory) throws Exception {
    String servers = cluster.getBootstrapServers();
    addApplication(
        cluster,
        "streams",
        2,
        index ->
            new ClientProcess(
                Driver.createJavaCommand(
                    CountingApplication.class.getName(),
                    servers,
                    INPUT_TOPIC,
                    "streams",
                    directory.resolve("state-" + index).toString())));
    addApplication(
        cluster,
        NumberConnectors.TOPIC,
        1,
        _ -> ConnectWorkload.startExactlyOnceSource(servers, directory));
    for (Driver driver : List.of(Driver.JAVA_4, Driver.JAVA_3, Driver.CONFLUENT_KAFKA)) {
      if (driver.isAvailable()) {
        addApplication(
            cluster,
            driver.name(),
            2,
            index ->
                driver.startCopier(
                    servers,
                    INPUT_TOPIC,
                    List.of(
                        "group.id=" + driver.name(), "transactional.id=" + driver.name() + index)));
      }
    }
  }

  private void addApplication(
      TemporaryCluster cluster, String outputTopic, int instanceCount, Starter starter)
      throws Exception {
    Clients.createTopic(cluster, outputTopic, Topics.PARTITION_COUNT);
    var application = new Application(outputTopic, starter, new ArrayList<>());
    applications.add(application);
    for (int index = 0; index < instanceCount; index++) {
      application.instances().add(starter.startInstance(index));
    }
  }

  private void injectFaults(TemporaryCluster cluster, int round) throws Exception {
    List<NodeEntry> controllers =
        cluster.getDirectory().readManifest().listNodes(NodeRole.CONTROLLER);
    cluster.killNode(controllers.get(round % controllers.size()).id());
    cluster.killNode(1 + round % BROKER_COUNT);
    applications.forEach(application -> application.instances().getFirst().close());
    waitForProgress(cluster);
    Topics.restoreCluster(cluster);

    List<Long> pids =
        applications.stream()
            .map(application -> application.instances().getLast().getPid())
            .toList();
    List<NodeEntry> pausedBrokers = List.of(cluster.getNode(1 + (round + 1) % BROKER_COUNT));
    cluster.getProcesses().signalNodes(pausedBrokers, Signal.STOP);
    pids.forEach(Signal.STOP::sendTo);
    Thread.sleep(APPLICATION_PAUSE);
    pids.forEach(Signal.CONT::sendTo);
    cluster.getProcesses().signalNodes(pausedBrokers, Signal.CONT);
    waitForProgress(cluster);
    Topics.restoreCluster(cluster);
  }

  /**
   * Ends after a whole number of the keys of {@link CountingApplication}, and returns the count.
   */
  private int sendNumbers(Producer<String, String> producer) throws InterruptedException {
    while (isSending || sentCount.get() % CountingApplication.KEY_COUNT != 0) {
      String number = Integer.toString(sentCount.getAndIncrement());
      var _ = producer.send(new ProducerRecord<>(INPUT_TOPIC, number, number));
      Thread.sleep(10);
    }
    producer.flush();
    return sentCount.get();
  }

  private void waitForProgress(TemporaryCluster cluster) throws Exception {
    int inputCount = sentCount.get() + 1;
    for (Application application : applications) {
      boolean isSource = application.outputTopic().equals(NumberConnectors.TOPIC);
      waitForOutput(
          cluster,
          application,
          isSource ? readNumbers(cluster, application).size() + 1 : inputCount);
    }
  }

  private void waitForOutput(TemporaryCluster cluster, Application application, int minCount)
      throws Exception {
    Clients.waitUntil(
        application.outputTopic() + " has " + minCount + " records",
        () -> {
          for (Application other : isSending ? applications : List.of(application)) {
            other.restartExitedInstances();
          }
          return readNumbers(cluster, application).size() >= minCount;
        });
  }

  private static List<Integer> readNumbers(TemporaryCluster cluster, Application application)
      throws Exception {
    return Topics.readLog(cluster, application.outputTopic()).stream()
        .map(delivery -> Integer.valueOf(delivery.value()))
        .toList();
  }
}
