package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.SimulatedNetwork;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.replica.ProducerAgreement;
import io.quorumlog.simulation.replica.ReplicaReader;
import io.quorumlog.simulation.run.fault.DataLossFaults;
import io.quorumlog.simulation.run.plan.RunPlan;
import io.quorumlog.storage.ReadableLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.jspecify.annotations.Nullable;

/** A topic with a random, changing combination of retention and compaction, and its clients. */
public final class CleanupTopic {
  private static final String NAME = "table";
  private static final Duration MAX_IMAGE_AGE = Duration.ofSeconds(4);
  private static final int MIN_MISSED_RECORD_COUNT = 20;
  private static final Duration CUT_DURATION = Duration.ofSeconds(3);

  /** After all of these, the topic keeps every record. */
  private static final List<Map.Entry<String, String>> KEEPING_CHANGES =
      List.of(
          Map.entry("retention.ms", "-1"),
          Map.entry("retention.bytes", "-1"),
          Map.entry("cleanup.policy", "delete"),
          Map.entry("min.compaction.lag.ms", "3600000"),
          Map.entry("delete.retention.ms", "3600000"));

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final List<TopicPartition> partitions;
  private final boolean isTiered;
  private final boolean deletes;
  private final boolean removesTombstonesSoon;
  private final @Nullable RecreatedTopicWorkload recreator;

  /** Creates the topic. One that will be tiered is not compacted. */
  public CleanupTopic(SimulatedCluster cluster, RunPlan plan, boolean isTiered) {
    this.cluster = cluster;
    this.random = cluster.getSimulator().createRandom();
    this.isTiered = isTiered;
    boolean isCompacted = random.nextInt(3) != 0 && !isTiered;
    this.deletes = !isCompacted || random.nextInt(3) == 0;
    long retentionMillis = drawValue(-1, 300, 4000);
    long retentionBytes = drawValue(-1, 1000, 20_000);
    long tombstoneRetentionMillis = drawValue(0, 500, 3000);
    long minCompactionLagMillis = drawValue(0, 0, 1500);
    this.removesTombstonesSoon =
        isCompacted && tombstoneRetentionMillis + minCompactionLagMillis < 1000;
    CreatableTopic topic =
        new CreatableTopic()
            .setName(NAME)
            .setNumPartitions(random.nextInt(1, 3))
            .setReplicationFactor((short) plan.replicationFactor());
    addConfig(
        topic, "cleanup.policy", isCompacted ? (deletes ? "compact,delete" : "compact") : "delete");
    addConfig(topic, "retention.ms", retentionMillis);
    addConfig(topic, "retention.bytes", retentionBytes);
    addConfig(topic, "delete.retention.ms", tombstoneRetentionMillis);
    addConfig(topic, "min.compaction.lag.ms", minCompactionLagMillis);
    addConfig(topic, "min.cleanable.dirty.ratio", random.nextBoolean() ? 0 : 0.5);
    addConfig(topic, "segment.ms", drawValue(1, 1, 500));
    var config =
        new Observation.CleanupConfigured(
            NAME,
            deletes ? retentionMillis : -1,
            deletes ? retentionBytes : -1,
            isCompacted,
            minCompactionLagMillis,
            tombstoneRetentionMillis);

    cluster.getHistory().recordObservation(config);
    this.partitions = cluster.createTopic(topic);
    CleanupSettingMonitor.install(cluster, NAME);
    ClockLeadMonitor.install(cluster);
    this.recreator =
        random.nextInt(3) == 0
            ? new RecreatedTopicWorkload(cluster, plan.replicationFactor())
            : null;
  }

  public List<TopicPartition> getPartitions() {
    return partitions;
  }

  /** All producers retry, so that the offset of nearly every record becomes known. */
  public List<Workload> createWorkloads() {
    List<Workload> workloads = new ArrayList<>();
    int keyCount = (int) drawValue(2, 10, 50);
    for (TopicPartition partition : partitions) {
      ProducerWorkload producer = ProducerWorkload.createKeyed(cluster, partition, 0, keyCount);
      workloads.add(producer);
      if (random.nextBoolean()) {
        workloads.add(ProducerWorkload.createKeyed(cluster, partition, 1, keyCount));
      }
      workloads.add(new ConsumerWorkload(cluster, partition, () -> Long.MAX_VALUE));
      if (deletes && random.nextInt(3) == 0) {
        workloads.add(new RecordDeletionWorkload(cluster, partition, producer));
      }
    }
    if (random.nextBoolean()) {
      workloads.add(new CleanupChangeWorkload(cluster, NAME, isTiered, drawChanges()));
    }
    if (recreator != null) {
      workloads.add(recreator);
    }
    return workloads;
  }

  /** Returns a few arbitrary changes, and then some that keep more records. */
  private List<Map.Entry<String, String>> drawChanges() {
    // DeleteRecords needs the policy delete.
    List<Map.Entry<String, String>> arbitraryChanges =
        List.of(
            Map.entry("cleanup.policy", deletes ? "delete" : "compact"),
            Map.entry("cleanup.policy", "compact,delete"),
            Map.entry("retention.ms", "1000"),
            Map.entry("retention.bytes", "5000"),
            Map.entry("min.compaction.lag.ms", "0"),
            Map.entry("delete.retention.ms", "0"));
    List<Map.Entry<String, String>> keepingChanges = new ArrayList<>(KEEPING_CHANGES);
    Collections.shuffle(keepingChanges, random);
    List<Map.Entry<String, String>> changes = new ArrayList<>();
    while (random.nextInt(3) == 0) {
      changes.add(arbitraryChanges.get(random.nextInt(arbitraryChanges.size())));
    }
    changes.addAll(keepingChanges.subList(0, random.nextInt(2, keepingChanges.size() + 1)));
    return changes;
  }

  /**
   * Restores a follower's disk to an image from before a tombstone that its leader has removed
   * since. Random faults rarely do, because tombstones are removed only while all replicas are in
   * sync. The cluster must have converged, and does so again.
   */
  public void rollBackPastTombstones(DataLossFaults faults) {
    TopicPartition partition = partitions.getFirst();
    int leaderId = cluster.getLeaderId(partition);
    int[] replicaIds = cluster.getState(partition).replicas();
    ReadableLog leaderLog =
        leaderId < 0 ? null : new ReplicaReader(cluster).findLog(partition, leaderId);
    if (!removesTombstonesSoon || replicaIds.length < 2 || leaderLog == null) {
      return;
    }
    ClusterNode follower = cluster.getBroker(replicaIds[replicaIds[0] == leaderId ? 1 : 0]);
    faults.saveImage(follower);
    long imageEndOffset = leaderLog.getEndOffset();
    if (cluster
        .getSimulator()
        .runUntil(
            MAX_IMAGE_AGE,
            () -> leaderLog.getTombstoneHorizon() > imageEndOffset + MIN_MISSED_RECORD_COUNT)) {
      faults.restoreImageIfAllowed(follower);
      cluster.waitUntilConverged();
    }
  }

  /**
   * Makes the topic keep its records while some brokers reach their peers but no controller. Random
   * faults rarely cut just those links. The cluster must have converged, and does so again.
   */
  public void changeSettingsDuringCut() {
    List<ClusterNode> brokers = new ArrayList<>(cluster.getBrokers());
    Collections.shuffle(brokers, random);
    List<SimulatedMachine> cutMachines =
        brokers.subList(random.nextInt(1, brokers.size()), brokers.size()).stream()
            .map(ClusterNode::getMachine)
            .toList();
    SimulatedNetwork network = cluster.getSimulator().getNetwork();
    network.partition(
        cutMachines, cluster.getControllers().stream().map(ClusterNode::getMachine).toList());
    var admin = new AdminRequests(cluster.createClient(CUT_DURATION), brokers.getFirst().getId());
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, NAME);
    // The checker learns the settings from the metadata, so a change may fail.
    KEEPING_CHANGES.forEach(
        change -> admin.changeConfig(topic, change.getKey(), change.getValue(), _ -> {}));
    cluster.getSimulator().runFor(CUT_DURATION);
    network.heal();
    cluster.waitUntilConverged();
  }

  /** Checks every replica's records, and all earlier reads. The workloads must have stopped. */
  public void checkReplicas() {
    partitions.forEach(new ReplicaReader(cluster)::recordReplicas);
    partitions.forEach(new ProducerAgreement(cluster)::checkPartition);
    if (recreator != null) {
      recreator.checkReplicas();
    }
  }

  private long drawValue(long... choices) {
    return choices[random.nextInt(choices.length)];
  }

  static void addConfig(CreatableTopic topic, String key, Object value) {
    topic.configs().add(new CreatableTopicConfig().setName(key).setValue(value.toString()));
  }
}
