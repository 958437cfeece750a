package io.quorumlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Endpoint;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.Signal;
import io.quorumlog.node.NodeRole;
import io.quorumlog.systemtests.Clients;
import io.quorumlog.verify.fault.ClusterHealth;
import io.quorumlog.verify.fault.FaultKind;
import io.quorumlog.verify.fault.FaultyCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Runs the {@link ExactlyOnceApplications} in the fault tester's namespaces. Each episode overlaps
 * a fault of the nodes with a fault of one host's applications, and ends when all have caught up.
 * The arguments are the output directory, the seed and the number of episodes.
 */
public final class ExactlyOnceRun {
  /** The applications' session timeout of 6 s is in this range, so some resume as zombies. */
  private static final int MIN_HOLD_MILLIS = 3000;

  private static final int MAX_HOLD_MILLIS = 14_000;
  private static final int MAX_FAULT_GAP_MILLIS = 500;

  /** The least duration of {@link #FIRST_EPISODES}, so that a short run has zombies. */
  private static final int ZOMBIE_HOLD_MILLIS = 8000;

  /** Precede the shuffled rounds of all kinds, so that a short run has them. */
  private static final List<Episode> FIRST_EPISODES =
      List.of(
          new Episode(FaultKind.KILL_BROKER_AND_ACTIVE_CONTROLLER, ApplicationFault.KILL),
          new Episode(FaultKind.PAUSE_BROKER, ApplicationFault.PAUSE),
          new Episode(FaultKind.ISOLATE_BROKER_WITH_ACTIVE_CONTROLLER, ApplicationFault.ISOLATE));

  private enum ApplicationFault {
    NONE,
    KILL,
    PAUSE,
    ISOLATE,
    DROP_RESPONSES,
    CUT_FROM_ONE_BROKER
  }

  private record Episode(FaultKind nodeFault, ApplicationFault applicationFault) {
    /** Returns whether all applications must catch up while the nodes are still down. */
    boolean requiresProgress() {
      return nodeFault == FaultKind.KILL_BROKER_AND_ACTIVE_CONTROLLER
          && (applicationFault == ApplicationFault.NONE
              || applicationFault == ApplicationFault.KILL);
    }
  }

  private final Random random;
  private final FaultyCluster cluster;
  private final String servers;
  private final ClusterHealth health;
  private final List<String> hosts;
  private final ExactlyOnceApplications applications;
  private final OutputReader liveReader;
  private final AtomicInteger sentCount = new AtomicInteger();
  private volatile boolean isSending = true;

  private ExactlyOnceRun(Path directory, long seed) throws Exception {
    random = new Random(seed);
    cluster = new FaultyCluster(directory, 3, 4, Map.of(), ClusterProcesses.getLauncherPath());
    servers = cluster.getBootstrapServers();
    hosts = List.of(cluster.addClientHost(), cluster.addClientHost());
    try (Admin admin = createAdmin()) {
      SortedMap<Integer, Endpoint> brokers = new TreeMap<>();
      admin
          .describeCluster()
          .nodes()
          .get()
          .forEach(node -> brokers.put(node.id(), new Endpoint(node.host(), node.port())));
      health = new ClusterHealth(brokers);
      applications =
          new ExactlyOnceApplications(servers, admin, hosts, directory.resolve("applications"));
    }
    liveReader = createReader(IsolationLevel.READ_COMMITTED);
  }

  /** The end of this process ends all others in its namespace. */
  public static void main(String[] arguments) {
    Thread.setDefaultUncaughtExceptionHandler(
        (_, error) -> {
          error.printStackTrace();
          System.exit(1);
        });
    try {
      new ExactlyOnceRun(Path.of(arguments[0]), Long.parseLong(arguments[1]))
          .runEpisodes(Integer.parseInt(arguments[2]));
    } catch (Exception e) {
      throw new AssertionError(e);
    }
    System.exit(0);
  }

  private void runEpisodes(int episodeCount) throws Exception {
    Future<Boolean> sender = startTask(this::sendNumbers);
    waitForProgress();
    waitUntilHealthy();
    List<Episode> episodes = planEpisodes(episodeCount);
    for (int index = 0; index < episodeCount; index++) {
      runEpisode(episodes.get(index), hosts.get(random.nextInt(hosts.size())));
    }
    isSending = false;
    sender.get();
    waitForOutput(sentCount.get());
    checkOutput();
    cluster.destroyCluster(/* keepData= */ false);
  }

  private List<Episode> planEpisodes(int minCount) {
    List<Episode> episodes = new ArrayList<>(FIRST_EPISODES);
    List<FaultKind> kinds = new ArrayList<>(List.of(FaultKind.values()));
    while (episodes.size() < minCount) {
      Collections.shuffle(kinds, random);
      for (FaultKind kind : kinds) {
        ApplicationFault[] faults = ApplicationFault.values();
        episodes.add(new Episode(kind, faults[random.nextInt(faults.length)]));
      }
    }
    return episodes;
  }

  private void runEpisode(Episode episode, String host) throws Exception {
    List<Integer> targetIds = episode.nodeFault().prepareTargets(cluster, health, random);
    int holdMillis =
        Math.max(
            random.nextInt(MIN_HOLD_MILLIS, MAX_HOLD_MILLIS),
            FIRST_EPISODES.contains(episode) ? ZOMBIE_HOLD_MILLIS : 0);
    System.out.printf(
        "%tT %s of %s, coordinators of %d ids; %s of %s; for %d ms%n",
        LocalTime.now(ZoneOffset.UTC),
        episode.nodeFault(),
        targetIds,
        countCoordinatedIds(targetIds),
        episode.applicationFault(),
        host,
        holdMillis);
    boolean isNodeFaultFirst = random.nextBoolean();
    for (boolean isNodeFault : List.of(isNodeFaultFirst, !isNodeFaultFirst)) {
      if (isNodeFault) {
        episode.nodeFault().injectFault(cluster, targetIds, new Random(random.nextLong()));
      } else {
        injectFault(episode.applicationFault(), host);
      }
      Thread.sleep(random.nextInt(MAX_FAULT_GAP_MILLIS));
    }
    long endNanos = System.nanoTime() + Duration.ofMillis(holdMillis).toNanos();
    superviseUntil("the faults end", () -> System.nanoTime() >= endNanos);
    if (episode.requiresProgress()) {
      waitForProgress();
    }
    assertThat(cluster.listExitedIds()).as("nodes that have exited").isEmpty();
    cluster.undoFaults();
    applications.signalInstances(host, Signal.CONT);
    waitForProgress();
    waitUntilHealthy();
  }

  private void injectFault(ApplicationFault fault, String host)
      throws IOException, InterruptedException {
    List<Integer> brokerIds = cluster.listIds(NodeRole.BROKER);
    switch (fault) {
      case NONE -> {}
      case KILL -> applications.signalInstances(host, Signal.KILL);
      case PAUSE -> applications.signalInstances(host, Signal.STOP);
      case ISOLATE -> cluster.cutClientLinks(brokerIds, host, /* oneWay= */ false);
      case DROP_RESPONSES -> cluster.cutClientLinks(brokerIds, host, /* oneWay= */ true);
      case CUT_FROM_ONE_BROKER ->
          cluster.cutClientLinks(
              List.of(brokerIds.get(random.nextInt(brokerIds.size()))), host, /* oneWay= */ false);
    }
  }

  /** Ends after a whole number of the keys of {@link CountingApplication}. */
  private boolean sendNumbers() throws Exception {
    List<Future<RecordMetadata>> results = new ArrayList<>();
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", servers),
            new StringSerializer(),
            new StringSerializer())) {
      while (isSending || sentCount.get() % CountingApplication.KEY_COUNT != 0) {
        String number = Integer.toString(sentCount.getAndIncrement());
        results.add(
            producer.send(
                new ProducerRecord<>(ExactlyOnceApplications.INPUT_TOPIC, number, number)));
        Thread.sleep(10);
      }
    }
    for (Future<RecordMetadata> result : results) {
      result.get();
    }
    return true;
  }

  private void waitUntilHealthy() throws Exception {
    Future<Boolean> isHealthy = startTask(health::waitUntilHealthy);
    superviseUntil("the health check ends", isHealthy::isDone);
    assertThat(isHealthy.get()).as("the cluster has recovered").isTrue();
  }

  private void waitForProgress() throws Exception {
    waitForOutput(sentCount.get() + 1);
  }

  /** The source has no input, so it only has to advance. */
  private void waitForOutput(int inputCount) throws Exception {
    long startNanos = System.nanoTime();
    int sourceCount = liveReader.getOutput(NumberConnectors.TOPIC).getLength() + 100;
    List<String> pendingTopics = new ArrayList<>(applications.listOutputTopics());
    StringBuilder report = new StringBuilder("  seconds until caught up:");
    try {
      superviseUntil(
          "all applications have caught up with %d records".formatted(inputCount),
          () -> {
            for (String topic : List.copyOf(pendingTopics)) {
              if (liveReader.getOutput(topic).getPrefixLength()
                  >= (topic.equals(NumberConnectors.TOPIC) ? sourceCount : inputCount)) {
                pendingTopics.remove(topic);
                report.append(" %s %.0f".formatted(topic, (System.nanoTime() - startNanos) / 1e9));
              }
            }
            return pendingTopics.isEmpty();
          });
    } finally {
      System.out.println(report);
      for (String topic : pendingTopics) {
        NumberOutput output = liveReader.getOutput(topic);
        System.out.printf(
            "  %s has stopped at %d: %s%n",
            topic, output.getPrefixLength(), output.findViolations(output.getLength()));
      }
    }
  }

  private void superviseUntil(String description, Callable<Boolean> condition) throws Exception {
    Clients.waitUntil(
        description,
        () -> {
          applications.restartExitedInstances();
          liveReader.pollRecords();
          return condition.call();
        });
  }

  /** Checks both what was delivered during the faults, and what the logs have in the end. */
  private void checkOutput() throws Exception {
    hosts.forEach(host -> applications.signalInstances(host, Signal.KILL));
    List<String> violations = new ArrayList<>();
    Clients.waitUntil("the coordinators have no ongoing transaction", this::terminateTransactions);
    try (OutputReader finalReader = createReader(IsolationLevel.READ_COMMITTED);
        OutputReader uncommittedReader = createReader(IsolationLevel.READ_UNCOMMITTED)) {
      Map<TopicPartition, Long> highWatermarks = uncommittedReader.fetchEndOffsets();
      for (OutputReader reader : List.of(liveReader, finalReader, uncommittedReader)) {
        reader.readUntil(highWatermarks);
      }
      for (String topic : applications.listOutputTopics()) {
        int expectedCount =
            topic.equals(NumberConnectors.TOPIC)
                ? liveReader.getOutput(topic).getLength()
                : sentCount.get();
        Map.of("during the faults", liveReader, "in the end", finalReader)
            .forEach(
                (time, reader) ->
                    reader
                        .getOutput(topic)
                        .findViolations(expectedCount)
                        .forEach(text -> violations.add("%s %s: %s".formatted(topic, time, text))));
        System.out.printf(
            "%s: %d records committed, %d aborted%n",
            topic,
            finalReader.getRecordCount(topic),
            uncommittedReader.getRecordCount(topic) - finalReader.getRecordCount(topic));
      }
    }
    assertThat(violations).isEmpty();
  }

  /** Returns true if there was none. */
  private boolean terminateTransactions() throws Exception {
    try (Admin admin = createAdmin()) {
      var ongoing =
          admin
              .listTransactions(
                  new ListTransactionsOptions().filterStates(List.of(TransactionState.ONGOING)))
              .all()
              .get();
      for (TransactionListing transaction : ongoing) {
        admin.forceTerminateTransaction(transaction.transactionalId()).result().get();
      }
      return ongoing.isEmpty();
    }
  }

  private int countCoordinatedIds(List<Integer> nodeIds) throws Exception {
    try (Admin admin = createAdmin()) {
      var idsByBroker = admin.listTransactions().allByBrokerId().get();
      return nodeIds.stream().mapToInt(id -> idsByBroker.getOrDefault(id, List.of()).size()).sum();
    }
  }

  /** Each use needs a new one: listTransactions fails if the cached metadata lacks a broker. */
  private Admin createAdmin() {
    return Admin.create(Map.of("bootstrap.servers", servers));
  }

  private OutputReader createReader(IsolationLevel isolationLevel) {
    return new OutputReader(servers, applications.listOutputTopics(), isolationLevel);
  }

  private static <T> Future<T> startTask(Callable<T> task) {
    var future = new FutureTask<>(task);
    Thread.ofPlatform().daemon().start(future);
    return future;
  }
}
