package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulated.SimulatedObjectStore;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterBuilder;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.replica.RemoteLog;
import io.quorumlog.simulation.replica.ReplicaReader;
import io.quorumlog.simulation.replica.TierInvariants;
import io.quorumlog.storage.ReadableLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The object store of a run, its faults, and the topics that are offloaded to it. */
public final class TieredTopics {
  private static final double[] FAULT_PROBABILITIES = {0, 0, 0.05, 0.3, 1};

  private final Simulator simulator;
  private final RandomGenerator random;
  private final SimulatedObjectStore store;
  private final List<TopicPartition> partitions = new ArrayList<>();
  private final List<TimestampLookupWorkload> lookups = new ArrayList<>();
  private boolean injectsFaults;

  private TieredTopics(Simulator simulator) {
    this.simulator = simulator;
    this.random = simulator.createRandom();
    this.store = new SimulatedObjectStore(simulator);
  }

  /** Returns null for three seeds in four. */
  public static @Nullable TieredTopics drawForSeed(Simulator simulator) {
    return new SplittableRandom(~simulator.getSeed()).nextInt(4) == 0
        ? new TieredTopics(simulator)
        : null;
  }

  public void configureCluster(ClusterBuilder builder) {
    builder
        .objectStore(store)
        .setting("remote.log.manager.task.interval.ms", drawValue(50, 300))
        .setting("remote.log.listing.interval.ms", 3000)
        .setting("remote.log.request.timeout.ms", drawValue(200, 2000))
        .setting("remote.log.transfer.count", drawValue(1, 4))
        .setting("remote.log.cache.bytes", drawValue(200_000, 128 << 20));
  }

  /** Enables the tier for the topic of {@code topicPartitions}. The cluster must be healthy. */
  public void offloadTopic(SimulatedCluster cluster, List<TopicPartition> topicPartitions) {
    String topic = topicPartitions.getFirst().topic();
    partitions.addAll(topicPartitions);
    cluster.setTopicConfig(topic, "segment.bytes", drawValue(1000, 4000, 30_000));
    cluster.setTopicConfig(topic, "segment.ms", drawValue(100, 1000));
    cluster.setTopicConfig(
        topic,
        random.nextBoolean() ? "local.retention.ms" : "local.retention.bytes",
        drawValue(0, 300));
    cluster.setTopicConfig(topic, "remote.storage.enable", true);
  }

  /** Starts the checks of the tier, and returns clients that search it by timestamp. */
  public List<Workload> createWorkloads(SimulatedCluster cluster) {
    TierInvariants.install(cluster, store);
    partitions.forEach(partition -> lookups.add(new TimestampLookupWorkload(cluster, partition)));
    return List.copyOf(lookups);
  }

  public void startFaults() {
    injectsFaults = true;
    changeFaults();
  }

  public void stopFaults() {
    injectsFaults = false;
    store.setFaultProbability(0);
    store.releaseRequests();
  }

  /** Checks the searches, and that uploads and deletions have caught up. Writes must have ended. */
  public void checkTopics(SimulatedCluster cluster) {
    lookups.forEach(TimestampLookupWorkload::checkResults);
    for (TopicPartition partition : partitions) {
      RemoteLog remote = RemoteLog.open(cluster, partition);
      for (int count = 0; !isSettled(cluster, partition, remote); count++) {
        if (count == 150) {
          throw simulator.createFailure(
              "%s has pending uploads or orphans: %s".formatted(partition, remote.listObjects()),
              null);
        }
        simulator.runFor(Duration.ofMillis(200));
      }
    }
  }

  /** Deletes the first topic, and checks that its objects follow. */
  public void checkTopicDeletion(SimulatedCluster cluster) {
    cluster.waitUntilConverged();
    String topic = partitions.getFirst().topic();
    UUID topicId = Objects.requireNonNull(cluster.getImage().getTopic(topic)).getId();
    String prefix = RemoteLog.getTopicPrefix(cluster, topicId);
    while (cluster.getImage().getTopic(topicId) != null) {
      new AdminRequests(cluster.createClient(Duration.ofSeconds(1)), 1).deleteTopic(topic, _ -> {});
      simulator.runFor(Duration.ofSeconds(1));
    }
    cluster.waitUntil(
        "the objects of a deleted topic are gone", () -> store.listKeys(prefix).isEmpty());
  }

  private static boolean isSettled(
      SimulatedCluster cluster, TopicPartition partition, RemoteLog remote) {
    int leaderId = cluster.getLeaderId(partition);
    ReadableLog log = leaderId < 0 ? null : new ReplicaReader(cluster).findLog(partition, leaderId);
    List<RemoteLog.StoredObject> objects = remote.listObjects();
    return log != null
        && objects.stream().allMatch(object -> object.endOffset() > log.getEarliestOffset())
        && (log.getEarliestOffset() == log.getStableOffset()
            || objects.stream().anyMatch(object -> object.endOffset() == log.getStableOffset()));
  }

  private void changeFaults() {
    if (!injectsFaults) {
      return;
    }
    store.releaseRequests();
    store.setFaultProbability(FAULT_PROBABILITIES[random.nextInt(FAULT_PROBABILITIES.length)]);
    if (random.nextInt(4) == 0) {
      SimulatedObjectStore.Operation[] operations = SimulatedObjectStore.Operation.values();
      SimulatedObjectStore.Operation held = operations[random.nextInt(operations.length)];
      store.holdRequests((operation, _) -> operation == held);
    }
    simulator.schedule(Duration.ofMillis(random.nextInt(200, 2500)), this::changeFaults);
  }

  private int drawValue(int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
