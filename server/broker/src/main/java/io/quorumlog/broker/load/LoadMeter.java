package io.quorumlog.broker.load;

import io.quorumlog.common.PartitionId;
import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.ClientIdentity;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * Counts the traffic of each partition and client connection. A batch costs three hash lookups, and
 * only the first one of a partition or connection in an interval allocates.
 */
public final class LoadMeter {
  /** Bounds the clients, and the pairs of a client and a topic, that one interval tracks. */
  static final int MAX_CLIENT_ENTRY_COUNT = 20_000;

  /** A client counts as one further entry for this many characters of its id. */
  private static final int ID_CHARACTERS_PER_ENTRY = 128;

  private Interval interval = new Interval();

  /** The counters since the previous report. */
  static final class Interval {
    final Map<PartitionId, PartitionCounters> partitions = new HashMap<>();
    final Map<UUID, TopicCounters> topics = new HashMap<>();

    /** A connection keeps one identity object, so this map has an entry for each connection. */
    final IdentityHashMap<ClientIdentity, ClientCounters> connections = new IdentityHashMap<>();

    /** The keys of {@link #connections}, in a deterministic order. */
    final List<ClientIdentity> identities = new ArrayList<>();

    int clientEntryCount;
  }

  /** The counters of one topic. */
  static final class TopicCounters {
    final UUID topicId;
    int readerCount;

    TopicCounters(UUID topicId) {
      this.topicId = topicId;
    }
  }

  /** The counters of one partition. */
  static final class PartitionCounters {
    final TopicCounters topic;
    long batchesIn;
    long recordsIn;
    long bytesIn;
    long recordsOut;
    long bytesOut;

    PartitionCounters(TopicCounters topic) {
      this.topic = topic;
    }
  }

  /** The counters of one client connection. */
  static final class ClientCounters {
    final Map<TopicCounters, UseCounters> uses = new LinkedHashMap<>(2);
    String groupId = "";
    long bytesIn;
    long bytesOut;
  }

  /** The counters of one client connection in one topic. */
  static final class UseCounters {
    long writeCount;
    long readCount;
  }

  /** Counts a batch that {@code client} has passed to the leader of {@code partitionId}. */
  public void recordWrite(
      ClientIdentity client, PartitionId partitionId, int recordCount, int sizeBytes) {
    PartitionCounters partition = getPartition(partitionId);
    partition.batchesIn++;
    partition.recordsIn += recordCount;
    partition.bytesIn += sizeBytes;
    ClientCounters connection = findConnection(client);
    if (connection != null) {
      connection.bytesIn += sizeBytes;
      UseCounters use = findUse(connection, partition.topic);
      if (use != null) {
        use.writeCount++;
      }
    }
  }

  /** Counts the records of {@code partitionId} in one Fetch response to {@code client}. */
  public void recordRead(
      ClientIdentity client, PartitionId partitionId, long recordCount, int sizeBytes) {
    PartitionCounters partition = getPartition(partitionId);
    partition.recordsOut += Math.max(0, recordCount);
    partition.bytesOut += sizeBytes;
    ClientCounters connection = findConnection(client);
    if (connection != null) {
      connection.bytesOut += sizeBytes;
      UseCounters use = findUse(connection, partition.topic);
      if (use != null && use.readCount++ == 0) {
        partition.topic.readerCount++;
      }
    }
  }

  /**
   * Returns {@code binding}, extended to note the group of each client if it serves OffsetCommit. A
   * Fetch request does not name its group.
   */
  public <T extends ApiMessage> ApiBinding<T> observeGroups(ApiBinding<T> binding) {
    if (binding.apiKey() != ApiKeys.OFFSET_COMMIT) {
      return binding;
    }
    return binding.withHandler(
        (request, context) -> {
          ClientCounters connection = findConnection(context.getClientIdentity());
          if (connection != null) {
            connection.groupId =
                ReportBuilder.shortenName(((OffsetCommitRequestData) request).groupId());
          }
          binding.handleRequest(request, context);
        });
  }

  /** Returns the counters since the previous call, and starts new ones. */
  Interval finishInterval() {
    Interval finished = interval;
    interval = new Interval();
    return finished;
  }

  private PartitionCounters getPartition(PartitionId partitionId) {
    PartitionCounters partition = interval.partitions.get(partitionId);
    if (partition == null) {
      partition =
          new PartitionCounters(
              interval.topics.computeIfAbsent(partitionId.topicId(), TopicCounters::new));
      interval.partitions.put(partitionId, partition);
    }
    return partition;
  }

  private @Nullable ClientCounters findConnection(ClientIdentity client) {
    ClientCounters connection = interval.connections.get(client);
    if (connection == null
        && admitClientEntries(1 + client.clientId().length() / ID_CHARACTERS_PER_ENTRY)) {
      connection = new ClientCounters();
      interval.connections.put(client, connection);
      interval.identities.add(client);
    }
    return connection;
  }

  private @Nullable UseCounters findUse(ClientCounters connection, TopicCounters topic) {
    UseCounters use = connection.uses.get(topic);
    if (use == null && admitClientEntries(1)) {
      use = new UseCounters();
      connection.uses.put(topic, use);
    }
    return use;
  }

  private boolean admitClientEntries(int entryCount) {
    if (interval.clientEntryCount + entryCount > MAX_CLIENT_ENTRY_COUNT) {
      return false;
    }
    interval.clientEntryCount += entryCount;
    return true;
  }
}
