package io.quorumlog.bench.lean;

import io.quorumlog.bench.load.Traffic;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * Reads the topics of one or more groups, with one incremental fetch session (KIP-227) per broker.
 * No two of its groups read the same topic.
 */
final class LeanFetcher {
  private static final int FETCH_VERSION = 16;
  private static final int LIST_OFFSETS_VERSION = 7;
  private static final int MAX_RESPONSE_BYTES = 50 << 20;
  private static final int MAX_PARTITION_BYTES = 1 << 20;
  private static final Duration RESPONSE_MARGIN = Duration.ofSeconds(5);

  private final LeanLoop loop;
  private final Traffic traffic;
  private final String clientId;
  private final int groupIndex;
  private final Int2LongOpenHashMap fetchOffsets = new Int2LongOpenHashMap();
  private final Map<Integer, Session> sessions = new HashMap<>();
  private final BufferSupplier buffers = BufferSupplier.create();

  LeanFetcher(LeanLoop loop, String clientId, int groupIndex) {
    this.clientId = clientId;
    this.loop = loop;
    this.traffic = loop.traffic();
    this.groupIndex = groupIndex;
  }

  long getFetchOffset(int partitionIndex) {
    return fetchOffsets.get(partitionIndex);
  }

  /** Adds a partition that is in no session to the session of its leader. */
  void assignPartition(int partitionIndex) {
    sessions
        .computeIfAbsent(loop.leaders().getLeaderId(partitionIndex), Session::new)
        .addPartition(partitionIndex);
  }

  private void reassignPartition(int partitionIndex, int failedBrokerId) {
    boolean hasMoved = loop.leaders().findOtherLeader(partitionIndex, failedBrokerId);
    loop.scheduleTask(
        hasMoved ? 0 : LeanLoop.RETRY_BACKOFF_MILLIS, () -> assignPartition(partitionIndex));
  }

  /** Returns whether the fetch offset has advanced. */
  private boolean consumeRecords(int partitionIndex, MemoryRecords records, long nowNanos) {
    long firstOffset = fetchOffsets.get(partitionIndex);
    long nextOffset = firstOffset;
    for (MutableRecordBatch batch : records.batches()) {
      try (var iterator = batch.streamingIterator(buffers)) {
        while (iterator.hasNext()) {
          var record = iterator.next();
          traffic.consumeRecord(
              groupIndex,
              partitionIndex,
              record.offset(),
              record.value(),
              loop.endToEndMeter(),
              nowNanos);
        }
      }
      nextOffset = batch.nextOffset();
    }
    fetchOffsets.put(partitionIndex, nextOffset);
    return nextOffset != firstOffset;
  }

  private final class Session {
    private final int brokerId;
    private final LeanConnection connection;
    private final IntSet partitions = new IntOpenHashSet();
    private final IntArrayList changed = new IntArrayList();
    private final IntArrayList removed = new IntArrayList();
    private boolean isFetching;
    private int sessionId;
    private int sessionEpoch;

    Session(int brokerId) {
      this.brokerId = brokerId;
      connection =
          new LeanConnection(
              loop,
              clientId,
              brokerId,
              RESPONSE_MARGIN.plusMillis(traffic.workload.fetchMaxWaitMs()));
    }

    void addPartition(int partitionIndex) {
      partitions.add(partitionIndex);
      changed.add(partitionIndex);
      if (!isFetching) {
        isFetching = true;
        // The delay lets the partitions that move together share the first request.
        loop.scheduleTask(1, this::sendFetch);
      }
    }

    private void sendFetch() {
      isFetching = !partitions.isEmpty();
      if (!isFetching) {
        return;
      }
      var request =
          new FetchRequestData()
              .setMaxWaitMs(traffic.workload.fetchMaxWaitMs())
              .setMinBytes(traffic.workload.fetchMinBytes())
              .setMaxBytes(MAX_RESPONSE_BYTES)
              .setSessionId(sessionId)
              .setSessionEpoch(sessionEpoch);
      int[] listed = sessionEpoch == 0 ? partitions.toIntArray() : changed.toIntArray();
      Arrays.sort(listed);
      for (int partitionIndex : listed) {
        Uuid topicId = loop.leaders().getTopicId(partitionIndex);
        if (request.topics().isEmpty() || !request.topics().getLast().topicId().equals(topicId)) {
          request.topics().add(new FetchRequestData.FetchTopic().setTopicId(topicId));
        }
        request
            .topics()
            .getLast()
            .partitions()
            .add(
                new FetchRequestData.FetchPartition()
                    .setPartition(traffic.topics.getPartition(partitionIndex))
                    .setFetchOffset(fetchOffsets.get(partitionIndex))
                    .setPartitionMaxBytes(MAX_PARTITION_BYTES));
      }
      for (int partitionIndex : removed.toIntArray()) {
        if (sessionEpoch != 0 && !partitions.contains(partitionIndex)) {
          request
              .forgottenTopicsData()
              .add(
                  new FetchRequestData.ForgottenTopic()
                      .setTopicId(loop.leaders().getTopicId(partitionIndex))
                      .setPartitions(List.of(traffic.topics.getPartition(partitionIndex))));
        }
      }
      changed.clear();
      removed.clear();
      connection.sendRequest(
          request,
          FETCH_VERSION,
          FetchResponseData.class,
          this::handleResponse,
          this::resetSession);
    }

    private void handleResponse(FetchResponseData response) {
      if (response.errorCode() != Errors.NONE.code()) {
        resetSession();
        return;
      }
      long nowNanos = System.nanoTime();
      // A broker whose session cache is full answers with id 0, and every request is then a full
      // one.
      sessionId = response.sessionId();
      sessionEpoch = sessionId == 0 ? 0 : sessionEpoch + 1;
      response
          .nodeEndpoints()
          .forEach(node -> loop.leaders().putEndpoint(node.nodeId(), node.host(), node.port()));
      for (var topic : response.responses()) {
        int firstPartitionIndex = loop.leaders().getFirstPartitionIndex(topic.topicId());
        for (var result : topic.partitions()) {
          handlePartition(firstPartitionIndex + result.partitionIndex(), result, nowNanos);
        }
      }
      sendFetch();
    }

    private void handlePartition(
        int partitionIndex, FetchResponseData.PartitionData result, long nowNanos) {
      Errors error = Errors.forCode(result.errorCode());
      if (error == Errors.NONE) {
        if (result.records() instanceof MemoryRecords records
            && consumeRecords(partitionIndex, records, nowNanos)) {
          changed.add(partitionIndex);
        }
      } else if (partitions.remove(partitionIndex)) {
        removed.add(partitionIndex);
        if (error.exception() instanceof RetriableException) {
          loop.leaders()
              .updateLeader(
                  partitionIndex,
                  result.currentLeader().leaderId(),
                  result.currentLeader().leaderEpoch());
          reassignPartition(partitionIndex, brokerId);
        } else if (error == Errors.OFFSET_OUT_OF_RANGE) {
          requestStartOffset(partitionIndex);
        } else {
          reportFailedFetch(partitionIndex, error.toString());
        }
      }
    }

    private void requestStartOffset(int partitionIndex) {
      var partition =
          new ListOffsetsRequestData.ListOffsetsPartition()
              .setPartitionIndex(traffic.topics.getPartition(partitionIndex))
              .setTimestamp(ListOffsetsRequest.EARLIEST_TIMESTAMP);
      var topic =
          new ListOffsetsRequestData.ListOffsetsTopic()
              .setName(traffic.topics.getTopicName(partitionIndex))
              .setPartitions(List.of(partition));
      connection.sendRequest(
          new ListOffsetsRequestData().setReplicaId(-1).setTopics(List.of(topic)),
          LIST_OFFSETS_VERSION,
          ListOffsetsResponseData.class,
          response ->
              handleStartOffset(
                  partitionIndex, response.topics().getFirst().partitions().getFirst()),
          () -> reassignPartition(partitionIndex, brokerId));
    }

    private void handleStartOffset(
        int partitionIndex, ListOffsetsResponseData.ListOffsetsPartitionResponse start) {
      if (start.errorCode() != Errors.NONE.code()) {
        reassignPartition(partitionIndex, brokerId);
      } else if (traffic.checker.trySkipExpired(groupIndex, partitionIndex, start.offset())) {
        fetchOffsets.put(partitionIndex, start.offset());
        assignPartition(partitionIndex);
      } else {
        reportFailedFetch(
            partitionIndex,
            "OFFSET_OUT_OF_RANGE with startOffset=%d, which retention does not explain"
                .formatted(start.offset()));
      }
    }

    private void reportFailedFetch(int partitionIndex, String cause) {
      traffic.violations.addViolation(
          "failed fetch: %s, offset=%d: %s"
              .formatted(
                  traffic.topics.getTopicPartition(partitionIndex),
                  fetchOffsets.get(partitionIndex),
                  cause));
    }

    private void resetSession() {
      sessionId = 0;
      sessionEpoch = 0;
      isFetching = false;
      for (int partitionIndex : partitions.toIntArray()) {
        reassignPartition(partitionIndex, brokerId);
      }
      partitions.clear();
    }
  }
}
