package io.quorumlog.broker.load;

import io.quorumlog.broker.load.LoadMeter.ClientCounters;
import io.quorumlog.broker.load.LoadMeter.PartitionCounters;
import io.quorumlog.broker.load.LoadMeter.TopicCounters;
import io.quorumlog.broker.load.LoadMeter.UseCounters;
import io.quorumlog.common.PartitionId;
import io.quorumlog.protocol.ClientIdentity;
import io.quorumlog.protocol.load.LoadReport.ClientTraffic;
import io.quorumlog.protocol.load.LoadReport.TopicTraffic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Converts the counters of one interval into the columns of a {@link LoadReport}. */
final class ReportBuilder {
  private static final int MAX_CLIENT_COUNT = 1000;
  private static final int MAX_NAME_LENGTH = 200;

  private final LoadMeter.Interval interval;
  private final List<TopicTraffic> topics = new ArrayList<>();
  private final Map<UUID, Integer> topicIndexes = new HashMap<>();

  /**
   * @param sizesByPartition the size of each led partition that holds records
   */
  ReportBuilder(LoadMeter.Interval interval, Map<PartitionId, Long> sizesByPartition) {
    this.interval = interval;
    Map<UUID, List<PartitionId>> partitionsByTopic =
        Stream.concat(interval.partitions.keySet().stream(), sizesByPartition.keySet().stream())
            .distinct()
            .collect(Collectors.groupingBy(PartitionId::topicId));
    partitionsByTopic.forEach(
        (topicId, partitionIds) -> {
          topicIndexes.put(topicId, topics.size());
          topics.add(describeTopic(topicId, partitionIds, sizesByPartition));
        });
  }

  List<TopicTraffic> getTopics() {
    return topics;
  }

  /** Returns the clients with the most bytes, and those that named a group if there is room. */
  List<ClientTraffic> listClients() {
    Map<ClientIdentity, ClientCounters> clients = new LinkedHashMap<>();
    for (ClientIdentity identity : interval.identities) {
      clients.merge(
          identity,
          Objects.requireNonNull(interval.connections.get(identity)),
          ReportBuilder::addCounters);
    }
    return clients.entrySet().stream()
        .sorted(
            Comparator.comparingLong(
                client -> -(client.getValue().bytesIn + client.getValue().bytesOut)))
        .limit(MAX_CLIENT_COUNT)
        .map(client -> describeClient(client.getKey(), client.getValue()))
        .toList();
  }

  private TopicTraffic describeTopic(
      UUID topicId, List<PartitionId> partitionIds, Map<PartitionId, Long> sizesByPartition) {
    TopicCounters topic = interval.topics.getOrDefault(topicId, new TopicCounters(topicId));
    var idle = new PartitionCounters(topic);
    List<PartitionCounters> rows =
        partitionIds.stream().map(id -> interval.partitions.getOrDefault(id, idle)).toList();
    return new TopicTraffic(
        topicId,
        topic.readerCount,
        partitionIds.stream().mapToInt(PartitionId::partitionIndex).toArray(),
        selectColumn(rows, row -> row.batchesIn),
        selectColumn(rows, row -> row.recordsIn),
        selectColumn(rows, row -> row.bytesIn),
        selectColumn(rows, row -> row.recordsOut),
        selectColumn(rows, row -> row.bytesOut),
        selectColumn(partitionIds, id -> sizesByPartition.getOrDefault(id, 0L)));
  }

  private ClientTraffic describeClient(ClientIdentity identity, ClientCounters client) {
    return new ClientTraffic(
        new ClientIdentity(
            shortenName(identity.principal()), shortenName(identity.clientId()), identity.host()),
        client.groupId,
        client.bytesIn,
        client.bytesOut,
        client.uses.keySet().stream()
            .mapToInt(topic -> Objects.requireNonNull(topicIndexes.get(topic.topicId)))
            .toArray(),
        selectColumn(client.uses.values(), use -> use.writeCount),
        selectColumn(client.uses.values(), use -> use.readCount));
  }

  private static ClientCounters addCounters(ClientCounters total, ClientCounters connection) {
    total.bytesIn += connection.bytesIn;
    total.bytesOut += connection.bytesOut;
    total.groupId = total.groupId.isEmpty() ? connection.groupId : total.groupId;
    connection.uses.forEach(
        (topic, use) -> {
          UseCounters totalUse = total.uses.computeIfAbsent(topic, _ -> new UseCounters());
          totalUse.writeCount += use.writeCount;
          totalUse.readCount += use.readCount;
        });
    return total;
  }

  private static <T> long[] selectColumn(Collection<T> rows, ToLongFunction<T> column) {
    return rows.stream().mapToLong(column).toArray();
  }

  static String shortenName(String name) {
    return name.substring(0, Math.min(name.length(), MAX_NAME_LENGTH));
  }
}
