package io.quorumlog.node.warmup;

import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.ElectionType;

/** The failures through which a {@link ScratchCluster} goes, by the role of the real node. */
public enum WarmupScenario {
  /** Brokers crash, stop and return under load. */
  BROKER,
  /** Brokers and active controllers crash and return, without clients. */
  CONTROLLER;

  private static final List<String> TOPICS = List.of("scratch-0", "scratch-1", "scratch-2");

  /** Enough that the JVM compiles the code that runs once per changed partition. */
  private static final int PARTITION_COUNT = 100;

  /** The records that show that clients have followed a change. */
  private static final int RECORDS_PER_STEP = 100;

  /**
   * Throws a {@link java.util.concurrent.CancellationException} once {@code isCancelled} is true.
   */
  void runFailovers(Path directory, BooleanSupplier isCancelled)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    try (var cluster = new ScratchCluster(directory, this == CONTROLLER ? 3 : 1, isCancelled)) {
      cluster.startNodes();
      cluster.waitForImage(
          "all brokers are active",
          image ->
              IntStream.range(0, ScratchCluster.BROKER_COUNT).allMatch(id -> isActive(image, id)));
      Admin admin = Admin.create(ScratchClients.createConfig(cluster.getBootstrapServers()));
      try {
        createTopics(cluster, admin);
        if (this == BROKER) {
          runBrokerFailovers(cluster, admin);
        } else {
          runControllerFailovers(cluster, admin);
        }
      } finally {
        admin.close(Duration.ZERO);
      }
    }
  }

  private static void createTopics(ScratchCluster cluster, Admin admin)
      throws InterruptedException, ExecutionException, TimeoutException {
    cluster.waitForResult(
        "the topics exist",
        admin
            .createTopics(
                TOPICS.stream()
                    .map(
                        name ->
                            new NewTopic(
                                name, PARTITION_COUNT, (short) ScratchCluster.BROKER_COUNT))
                    .toList())
            .all());
  }

  private static void runBrokerFailovers(ScratchCluster cluster, Admin admin)
      throws InterruptedException, ExecutionException, TimeoutException {
    try (var clients = new ScratchClients(cluster.getBootstrapServers(), TOPICS, PARTITION_COUNT)) {
      clients.startClients();
      waitForRecords(cluster, clients);
      for (int round = 0; round <= ScratchCluster.BROKER_COUNT; round++) {
        int brokerId = round % ScratchCluster.BROKER_COUNT;
        if (round == 1) {
          cluster.stopNode(brokerId);
        } else {
          cluster.crashNode(brokerId);
        }
        waitForFencing(cluster, brokerId);
        waitForRecords(cluster, clients);
        restartBroker(cluster, admin, brokerId);
        waitForRecords(cluster, clients);
      }
    }
  }

  private static void runControllerFailovers(ScratchCluster cluster, Admin admin)
      throws InterruptedException, ExecutionException, TimeoutException {
    for (int brokerId = 0; brokerId < ScratchCluster.BROKER_COUNT; brokerId++) {
      cluster.crashNode(brokerId);
      int controllerId = waitForFencing(cluster, brokerId);
      restartBroker(cluster, admin, brokerId);
      cluster.crashNode(controllerId);
      cluster.waitForImage("another controller is active", _ -> true);
      cluster.startNode(controllerId);
    }
  }

  /** Returns the id of the active controller. */
  private static int waitForFencing(ScratchCluster cluster, int brokerId)
      throws InterruptedException, ExecutionException, TimeoutException {
    return cluster.waitForImage(
        "brokerId=%d is fenced".formatted(brokerId), image -> !isActive(image, brokerId));
  }

  private static void restartBroker(ScratchCluster cluster, Admin admin, int brokerId)
      throws InterruptedException, ExecutionException, TimeoutException {
    cluster.startNode(brokerId);
    cluster.waitForImage(
        "brokerId=%d is in every ISR".formatted(brokerId),
        image -> !hasPartition(image, partition -> !partition.isInSync(brokerId)));
    // The controller's own failback takes seconds, and waits while the broker is short of CPU time.
    cluster.waitForResult(
        "the preferred leaders are elected",
        admin.electLeaders(ElectionType.PREFERRED, null).partitions());
  }

  private static void waitForRecords(ScratchCluster cluster, ScratchClients clients)
      throws InterruptedException, ExecutionException, TimeoutException {
    long expectedCount = clients.getConsumedCount() + RECORDS_PER_STEP;
    cluster.waitUntil(
        "%d records are consumed".formatted(expectedCount),
        () -> clients.getConsumedCount() >= expectedCount);
  }

  private static boolean isActive(ClusterImage image, int brokerId) {
    BrokerRegistration broker = image.getBroker(brokerId);
    return broker != null && broker.state() == BrokerRegistration.State.ACTIVE;
  }

  private static boolean hasPartition(ClusterImage image, Predicate<PartitionState> test) {
    return image.getTopics().stream()
        .anyMatch(
            topic ->
                IntStream.range(0, topic.getPartitionCount())
                    .mapToObj(topic::getPartition)
                    .anyMatch(test));
  }
}
