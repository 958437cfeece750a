package io.quorumlog.bench.cluster;

import io.quorumlog.common.Endpoint;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;

/** One broker's metadata at one instant. */
public record ClusterView(
    Map<Integer, Endpoint> brokers, Map<TopicPartition, MetadataResponsePartition> partitions) {
  public static ClusterView fromMetadata(MetadataResponseData metadata) {
    ClusterView view = new ClusterView(new TreeMap<>(), new LinkedHashMap<>());
    metadata
        .brokers()
        .forEach(
            broker ->
                view.brokers.put(broker.nodeId(), new Endpoint(broker.host(), broker.port())));
    metadata
        .topics()
        .forEach(
            topic ->
                topic
                    .partitions()
                    .forEach(
                        partition ->
                            view.partitions.put(
                                new TopicPartition(topic.name(), partition.partitionIndex()),
                                partition)));
    return view;
  }

  public ClusterView selectPartitions(
      BiPredicate<TopicPartition, MetadataResponsePartition> condition) {
    Map<TopicPartition, MetadataResponsePartition> selected = new LinkedHashMap<>(partitions);
    selected.entrySet().removeIf(entry -> !condition.test(entry.getKey(), entry.getValue()));
    return new ClusterView(brokers, selected);
  }

  /** Selects the partitions that have a replica on one of {@code brokerIds}. */
  public ClusterView selectPartitionsOn(Set<Integer> brokerIds) {
    return selectPartitions(
        (_, partition) -> !Collections.disjoint(partition.replicaNodes(), brokerIds));
  }

  public List<Endpoint> listBrokersExcept(Set<Integer> brokerIds) {
    return brokers.entrySet().stream()
        .filter(entry -> !brokerIds.contains(entry.getKey()))
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Counts the partitions that have two live replicas on one host. */
  public int countColocatedPartitions() {
    return selectPartitions(
            (_, partition) -> {
              List<String> hosts =
                  partition.replicaNodes().stream()
                      .map(brokers::get)
                      .filter(Objects::nonNull)
                      .map(Endpoint::host)
                      .toList();
              return Set.copyOf(hosts).size() < hosts.size();
            })
        .partitions
        .size();
  }

  public List<String> listTopicNames() {
    return partitions.keySet().stream().map(TopicPartition::topic).distinct().toList();
  }

  public int countLeaderEpochChanges(ClusterView later) {
    return countChanges(later, MetadataResponsePartition::leaderEpoch);
  }

  public int countIsrChanges(ClusterView later) {
    return countChanges(later, partition -> Set.copyOf(partition.isrNodes()));
  }

  private int countChanges(
      ClusterView later, Function<MetadataResponsePartition, Object> property) {
    return later
        .selectPartitions(
            (name, partition) -> {
              MetadataResponsePartition earlier = partitions.get(name);
              return earlier != null && !property.apply(earlier).equals(property.apply(partition));
            })
        .partitions
        .size();
  }
}
