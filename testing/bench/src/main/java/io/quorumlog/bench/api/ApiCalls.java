package io.quorumlog.bench.api;

import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.workload.TopicSet;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** The calls to time, through the stock clients. Each repetition uses another topic or group. */
public record ApiCalls(
    String bootstrapServers, Admin admin, ClusterClient client, TopicSet topics, int groupCount) {
  private static final int CONCURRENT_COMMIT_COUNT = 100;
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(60);

  /** Commits an offset of each group for every partition of its topic. */
  public void createGroups() throws InterruptedException, ExecutionException {
    for (int start = 0; start < groupCount; start += CONCURRENT_COMMIT_COUNT) {
      int end = Math.min(groupCount, start + CONCURRENT_COMMIT_COUNT);
      for (KafkaFuture<Void> commit :
          IntStream.range(start, end).mapToObj(this::commitOffsets).toList()) {
        commit.get();
      }
    }
  }

  public void timeCalls(ApiTimer timer) throws IOException, InterruptedException {
    timeClusterCalls(timer);
    timePartitionCalls(timer);
    timeGroupCalls(timer);
    timeMetadataChanges(timer);
  }

  private void timeClusterCalls(ApiTimer timer) throws IOException, InterruptedException {
    timer.timeCall("Metadata, one topic", index -> client.fetchMetadata(List.of(getTopic(index))));
    timer.timeCall("Metadata, all topics", _ -> client.fetchMetadata(null));
    timer.timeCall("InitProducerId", _ -> client.initProducerId());
    timer.timeCall("DescribeCluster", _ -> admin.describeCluster().nodes().get());
    timer.timeCall("DescribeQuorum", _ -> client.describeQuorum());
    timer.timeCall(
        "DescribeConfigs, one topic",
        index -> admin.describeConfigs(List.of(getResource(getTopic(index)))).all().get());
    timer.timeCall(
        "DescribeConfigs, all topics",
        _ ->
            admin
                .describeConfigs(topics.getNames().stream().map(ApiCalls::getResource).toList())
                .all()
                .get());
    timer.timeCall(
        "DescribeLogDirs, one broker",
        _ -> admin.describeLogDirs(List.of(1)).allDescriptions().get());
    timer.timeCall(
        "ListPartitionReassignments",
        _ -> admin.listPartitionReassignments().reassignments().get());
    timer.timeCall(
        "DescribeClientQuotas",
        _ -> admin.describeClientQuotas(ClientQuotaFilter.all()).entities().get());
    timer.timeCall(
        "DescribeUserScramCredentials", _ -> admin.describeUserScramCredentials().all().get());
  }

  private void timePartitionCalls(ApiTimer timer) throws IOException, InterruptedException {
    timer.timeCall(
        "ListOffsets, latest, one topic",
        index -> admin.listOffsets(mapPartitions(index, OffsetSpec.latest())).all().get());
    timer.timeCall(
        "ListOffsets, by timestamp, one topic",
        index -> admin.listOffsets(mapPartitions(index, OffsetSpec.forTimestamp(1))).all().get());
    List<TopicPartition> allPartitions =
        IntStream.range(0, topics.getPartitionCount()).mapToObj(topics::getTopicPartition).toList();
    try (var consumer = createConsumer(0)) {
      timer.timeCall("ListOffsets, latest, all topics", _ -> consumer.endOffsets(allPartitions));
    }
    timer.timeCall(
        "DeleteRecords, one topic",
        index ->
            admin.deleteRecords(mapPartitions(index, RecordsToDelete.beforeOffset(1))).all().get());
  }

  private void timeGroupCalls(ApiTimer timer) throws IOException, InterruptedException {
    timer.timeCall("FindCoordinator + OffsetCommit", index -> commitOffsets(index).get());
    timer.timeCall(
        "FindCoordinator + OffsetFetch",
        index -> admin.listConsumerGroupOffsets(getGroup(index)).all().get());
    timer.timeCall("A new consumer joins, syncs and leaves", this::joinGroup);
    timer.timeCall("ListGroups", _ -> admin.listGroups().all().get());
    timer.timeCall(
        "DescribeGroups, one group",
        index -> admin.describeClassicGroups(List.of(getGroup(index))).all().get());
    // This call tries ConsumerGroupDescribe first, and waits for retry.backoff.ms afterwards.
    timer.timeCall(
        "DescribeGroups, as a fallback",
        index -> admin.describeConsumerGroups(List.of(getGroup(index))).all().get());
    List<String> allGroups = IntStream.range(0, groupCount).mapToObj(this::getGroup).toList();
    timer.timeCall(
        "DescribeGroups, all groups", _ -> admin.describeClassicGroups(allGroups).all().get());
    timer.timeCall(
        "OffsetDelete",
        index ->
            admin
                .deleteConsumerGroupOffsets(
                    getGroup(index), Set.of(new TopicPartition(getTopic(index), 0)))
                .all()
                .get());
    timer.timeCall(
        "DeleteGroups", index -> admin.deleteConsumerGroups(List.of(getGroup(index))).all().get());
  }

  private void timeMetadataChanges(ApiTimer timer) throws IOException, InterruptedException {
    timer.timeCall(
        "CreateTopics",
        index ->
            admin
                .createTopics(
                    List.of(
                        new NewTopic(
                            "new-" + index,
                            Optional.of(topics.getTopics().getFirst().partitionCount()),
                            Optional.empty())))
                .all()
                .get());
    var doubled = NewPartitions.increaseTo(2 * topics.getTopics().getFirst().partitionCount());
    timer.timeCall(
        "CreatePartitions",
        index -> admin.createPartitions(Map.of("new-" + index, doubled)).all().get());
    var change =
        new AlterConfigOp(new ConfigEntry("retention.ms", "3600000"), AlterConfigOp.OpType.SET);
    timer.timeCall(
        "IncrementalAlterConfigs",
        index ->
            admin
                .incrementalAlterConfigs(Map.of(getResource("new-" + index), List.of(change)))
                .all()
                .get());
    timer.timeCall(
        "DeleteTopics", index -> admin.deleteTopics(List.of("new-" + index)).all().get());
    var quota = List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 1e6));
    timer.timeCall(
        "AlterClientQuotas",
        index -> {
          var entity =
              new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "client-" + index));
          return admin
              .alterClientQuotas(List.of(new ClientQuotaAlteration(entity, quota)))
              .all()
              .get();
        });
    timer.timeCall(
        "ElectLeaders, all topics",
        _ -> admin.electLeaders(ElectionType.PREFERRED, null).partitions().get());
  }

  private KafkaConsumer<byte[], byte[]> createConsumer(int index) {
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            bootstrapServers,
            "group.id",
            getGroup(index),
            "fetch.max.wait.ms",
            1);
    return new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  private Set<TopicPartition> joinGroup(int index) throws TimeoutException {
    try (var consumer = createConsumer(index)) {
      consumer.subscribe(List.of(getTopic(index)));
      long startNanos = System.nanoTime();
      while (consumer.assignment().isEmpty()) {
        if (System.nanoTime() - startNanos > JOIN_TIMEOUT.toNanos()) {
          throw new TimeoutException("group %s got no assignment".formatted(getGroup(index)));
        }
        consumer.poll(Duration.ofMillis(1));
      }
      return consumer.assignment();
    }
  }

  private KafkaFuture<Void> commitOffsets(int index) {
    return admin
        .alterConsumerGroupOffsets(getGroup(index), mapPartitions(index, new OffsetAndMetadata(1)))
        .all();
  }

  private <T> Map<TopicPartition, T> mapPartitions(int index, T value) {
    return IntStream.range(0, topics.getTopics().getFirst().partitionCount())
        .boxed()
        .collect(
            Collectors.toMap(
                partition -> new TopicPartition(getTopic(index), partition), _ -> value));
  }

  private String getTopic(int index) {
    return topics.getNames().get(index % topics.getNames().size());
  }

  public String getGroup(int index) {
    return getTopic(index) + "-group-" + index;
  }

  private static ConfigResource getResource(String topicName) {
    return new ConfigResource(ConfigResource.Type.TOPIC, topicName);
  }
}
