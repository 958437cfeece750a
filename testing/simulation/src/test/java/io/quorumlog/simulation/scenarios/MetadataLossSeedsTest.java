package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.storage.ReadableLog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Draws changes of a cluster, loses its metadata, and recovers it with absent brokers, a random
 * start order and a disk that fails after its inventory. Every acknowledged record has two copies,
 * so no leader may ever lack one. {@code -Dscenario.seedCount} sets the number of runs.
 */
class MetadataLossSeedsTest {
  private static final int INITIAL_BROKER_COUNT = 4;
  private static final int BROKER_COUNT = 7;

  /** What the clients have been told about a topic with one partition. */
  private static final class ExpectedTopic {
    final TopicPartition partition;
    final NavigableMap<Long, String> valuesByOffset = new TreeMap<>();
    long startOffset;
    long retentionMillis;

    ExpectedTopic(TopicPartition partition) {
      this.partition = partition;
    }
  }

  private final List<ExpectedTopic> topics = new ArrayList<>();
  private final List<Integer> addedIds = new ArrayList<>();
  private Random random;
  private Scenario scenario;
  private SimulatedCluster cluster;
  private int nameCount;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("scenario.seedCount", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void servesEveryRecordThatSurvived(long seed) throws IOException {
    startCluster(seed);
    runChanges(4);
    var loss = new MetadataLoss(scenario);
    addedIds.forEach(scenario::startBrokers);
    addedIds.clear();
    runChanges(20);
    List<Integer> runningIds = drawRunningBrokers();
    if (random.nextInt(4) == 0) {
      loss.emptyControllers();
    } else {
      loss.restoreAndRunControllers();
    }
    // The first broker keeps its inventory, so no change is on absent brokers alone.
    Set<Integer> absentIds = new HashSet<>(runningIds.subList(1, 1 + random.nextInt(4)));

    loss.recoverMetadata(absentIds);
    cluster.addNodeCheck(this::checkLeader);
    startInRandomOrder(loss);

    scenario.waitUntilConverged();
    for (ExpectedTopic topic : topics) {
      assertThat(cluster.readCommittedValues(topic.partition))
          .as("values of %s", topic.partition)
          .containsSubsequence(
              topic.valuesByOffset.tailMap(topic.startOffset).values().toArray(String[]::new));
      assertThat(findTopic(topic).getConfig().retentionMillis())
          .as("retention.ms of %s", topic.partition)
          .isGreaterThanOrEqualTo(topic.retentionMillis);
    }
  }

  private void startCluster(long seed) {
    random = new Random(new Random(seed).nextLong());
    scenario =
        new Scenario(
            Scenario.createBuilder()
                .seed(seed)
                .voterCount(3)
                .brokerCount(BROKER_COUNT)
                .brokerNodeCount(random.nextBoolean() ? BROKER_COUNT : INITIAL_BROKER_COUNT + 1)
                .initialBrokerCount(INITIAL_BROKER_COUNT));
    cluster = scenario.cluster;
    cluster.stopCheckingHistory();
    for (ClusterNode broker : cluster.getBrokers().subList(INITIAL_BROKER_COUNT, BROKER_COUNT)) {
      if (cluster.getImage().listPartitionsOfBroker(broker.getId()).isEmpty()) {
        MetadataLoss.forgetBroker(scenario, broker.getId());
        addedIds.add(broker.getId());
      }
    }
    topics.add(new ExpectedTopic(scenario.partition));
    produceValue(topics.getFirst());
  }

  private void runChanges(int count) {
    for (int index = 0; index < count; index++) {
      ExpectedTopic topic = topics.get(random.nextInt(topics.size()));
      switch (random.nextInt(10)) {
        case 0 -> createTopic(drawReplicas());
        case 1, 2, 3 -> createAdmin().reassignPartition(topic.partition, drawReplicas(), _ -> {});
        case 4 -> changeRetention(topic);
        case 5 -> deleteRecords(topic);
        case 6 -> replaceTopic(topic);
        case 7 -> crashOrStartBroker(topic);
        default -> produceValue(topic);
      }
      scenario.runForMillis(random.nextInt(1500));
      produceValue(topics.get(random.nextInt(topics.size())));
    }
  }

  private void createTopic(List<Integer> replicaIds) {
    if (areAllBrokersRunning()) {
      topics.add(new ExpectedTopic(cluster.createPartition("topic-" + nameCount++, replicaIds)));
    }
  }

  private void replaceTopic(ExpectedTopic topic) {
    if (!topic.partition.equals(scenario.partition)) {
      scenario.<String>callClient(
          callback -> createAdmin().deleteTopic(topic.partition.topic(), callback));
      topics.remove(topic);
      scenario.runForMillis(2000);
      if (findTopic(topic) == null && areAllBrokersRunning()) {
        topics.add(
            new ExpectedTopic(cluster.createPartition(topic.partition.topic(), drawReplicas())));
      }
    }
  }

  private void changeRetention(ExpectedTopic topic) {
    long retentionMillis = Duration.ofDays(1 + random.nextInt(30)).toMillis();
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic.partition.topic());
    Outcome<IncrementalAlterConfigsResponseData> outcome =
        scenario.callClient(
            callback ->
                createAdmin()
                    .changeConfig(
                        resource, "retention.ms", Long.toString(retentionMillis), callback));
    topic.retentionMillis =
        outcome.isSuccess() ? retentionMillis : Math.min(topic.retentionMillis, retentionMillis);
  }

  private void deleteRecords(ExpectedTopic topic) {
    int leaderId = cluster.getLeaderId(topic.partition);
    if (leaderId != PartitionState.NO_LEADER && !topic.valuesByOffset.isEmpty()) {
      long offset = topic.valuesByOffset.lastKey();
      Outcome<DeleteRecordsResponseData> outcome =
          scenario.callClient(
              callback ->
                  scenario.client.deleteRecords(leaderId, topic.partition, offset, callback));
      topic.valuesByOffset.headMap(offset).clear();
      topic.startOffset = outcome.isSuccess() ? offset : topic.startOffset;
    }
  }

  /** A leader crashes with a write that no follower has received. */
  private void crashOrStartBroker(ExpectedTopic topic) {
    List<Integer> stoppedIds = listStoppedBrokers();
    int leaderId = cluster.getLeaderId(topic.partition);
    if (!stoppedIds.isEmpty()) {
      stoppedIds.forEach(scenario::startBrokers);
    } else if (leaderId != PartitionState.NO_LEADER) {
      cluster.isolateNode(cluster.getBroker(leaderId));
      cluster.produceRecord(leaderId, topic.partition, "uncommitted-" + nameCount++, Acks.ALL);
      scenario.crashAndFence(leaderId);
      scenario.network.heal();
    }
  }

  private void produceValue(ExpectedTopic topic) {
    int leaderId = cluster.getLeaderId(topic.partition);
    if (leaderId != PartitionState.NO_LEADER) {
      String value = "value-" + nameCount++;
      Outcome<Long> outcome = cluster.produceRecord(leaderId, topic.partition, value, Acks.ALL);
      if (outcome.isSuccess()) {
        topic.valuesByOffset.put(outcome.getResult(), value);
      }
    }
  }

  private void startInRandomOrder(MetadataLoss loss) {
    List<ClusterNode> brokers = new ArrayList<>(cluster.getBrokers());
    Collections.shuffle(brokers, random);
    int failedIndex = random.nextInt(brokers.size() + 2);
    loss.startControllers();
    for (int index = 0; index < brokers.size(); index++) {
      if (index == failedIndex) {
        brokers.get(index).getMachine().getDisk().wipe();
      }
      scenario.startNode(brokers.get(index));
      scenario.runForMillis(random.nextInt(5000));
    }
    scenario.runForMillis(10_000);
    if (failedIndex < brokers.size()) {
      // The failed disk may have had the only log that was known to be complete.
      new RecoveryScenario(scenario).confirmReplacedProcesses();
      scenario.electUncleanLeaders();
    }
  }

  /** A leader has every acknowledged record, and none whose deletion was acknowledged. */
  private void checkLeader(ClusterNode node) {
    var broker = node.findBrokerNode();
    for (ExpectedTopic topic : topics) {
      TopicImage image = findTopic(topic);
      UUID topicId = image == null ? null : image.getId();
      var replica =
          broker == null || topicId == null || !broker.isServingClients()
              ? null
              : broker.getReplicas().getReplica(new PartitionId(topicId, 0));
      if (replica != null && replica.isLeader() && !topic.valuesByOffset.isEmpty()) {
        ReadableLog log = replica.getLog();
        assertThat(log.getEndOffset())
            .as("end offset of %s on %s", topic.partition, node)
            .isGreaterThan(topic.valuesByOffset.lastKey());
        assertThat(log.getStartOffset())
            .as("start offset of %s on %s", topic.partition, node)
            .isBetween(topic.startOffset, topic.valuesByOffset.firstKey());
      }
    }
  }

  private TopicImage findTopic(ExpectedTopic topic) {
    return cluster.getImage().getTopic(topic.partition.topic());
  }

  private AdminRequests createAdmin() {
    return new AdminRequests(scenario.client, drawRunningBrokers().getFirst());
  }

  private List<Integer> drawReplicas() {
    return SimulatedCluster.selectSeparateNodes(
        drawRunningBrokers().stream(), 2 + random.nextInt(2));
  }

  private List<Integer> drawRunningBrokers() {
    cluster.waitUntil(
        "the running brokers serve clients",
        () ->
            cluster.getBrokers().stream()
                .filter(node -> node.getMachine().isRunning())
                .map(ClusterNode::findBrokerNode)
                .allMatch(broker -> broker != null && broker.isServingClients()));
    List<Integer> brokerIds = new ArrayList<>();
    cluster.getBrokers().stream()
        .filter(node -> node.getMachine().isRunning())
        .forEach(node -> brokerIds.add(node.getId()));
    Collections.shuffle(brokerIds, random);
    return brokerIds;
  }

  private boolean areAllBrokersRunning() {
    return cluster.getBrokers().stream().allMatch(node -> node.getMachine().isRunning());
  }

  private List<Integer> listStoppedBrokers() {
    return cluster.getBrokers().stream()
        .filter(node -> !node.getMachine().isRunning() && !addedIds.contains(node.getId()))
        .map(ClusterNode::getId)
        .toList();
  }
}
