package io.quorumlog.bench.lean;

import io.quorumlog.bench.cluster.ProduceRequests;
import io.quorumlog.bench.load.PartitionChooser;
import io.quorumlog.bench.load.Traffic;
import io.quorumlog.harness.load.ArrivalSchedule;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.jspecify.annotations.Nullable;

/**
 * An idempotent producer with acks=all. A partition has at most one batch in flight, so a retry
 * cannot reorder records. That batch may be as large as the five that a stock producer has in
 * flight.
 */
final class LeanProducer {
  private static final int MAX_OUTSTANDING_REQUEST_COUNT = 5;
  private static final int MAX_REQUEST_BYTES = 1 << 20;

  /** Above this count the schedule waits. Its records keep their scheduled times. */
  private static final int MAX_UNACKNOWLEDGED_RECORD_COUNT = 1_000_000;

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private record Batch(MemoryRecords records, long[] scheduledNanos) {}

  private static final class Partition {
    final int index;
    final LongArrayFIFOQueue scheduledNanos = new LongArrayFIFOQueue();
    int nextSequence;
    @Nullable Batch unacknowledged;

    /** Whether the partition is queued for a broker, in flight, or waiting for a retry. */
    boolean isActive;

    /** While it is active, the scheduled time of its oldest unacknowledged record. */
    long oldestScheduledNanos;

    Partition(int index) {
      this.index = index;
    }
  }

  private static final class Destination {
    final int brokerId;
    final LeanConnection connection;
    final ArrayDeque<Partition> queue = new ArrayDeque<>();
    boolean isLingering;
    long lingerEndNanos;

    Destination(int brokerId, LeanConnection connection) {
      this.brokerId = brokerId;
      this.connection = connection;
    }
  }

  private final LeanLoop loop;
  private final Traffic traffic;
  private final int producerIndex;
  private final InitProducerIdResponseData identity;
  private final ArrivalSchedule schedule;
  private final PartitionChooser chooser;
  private final Compression compression;
  private final int maxBatchRecordCount;
  private final @Nullable Partition[] partitions;
  private final Map<Integer, Destination> destinations = new HashMap<>();
  private final ArrayDeque<Destination> lingering = new ArrayDeque<>();
  private int unacknowledgedRecordCount;

  LeanProducer(LeanLoop loop, int producerIndex, InitProducerIdResponseData identity) {
    this.loop = loop;
    this.traffic = loop.traffic();
    this.producerIndex = producerIndex;
    this.identity = identity;
    schedule = traffic.createSchedule(producerIndex);
    chooser = traffic.createPartitionChooser(producerIndex);
    compression = Compression.of(traffic.workload.compression()).build();
    maxBatchRecordCount =
        Math.max(
            1,
            Math.min(
                    MAX_OUTSTANDING_REQUEST_COUNT * traffic.workload.batchBytes(),
                    MAX_REQUEST_BYTES - ProduceRequests.BATCH_OVERHEAD_BYTES)
                / (traffic.workload.maxRecordBytes() + ProduceRequests.RECORD_OVERHEAD_BYTES));
    partitions = new Partition[traffic.topics.getPartitionCount()];
  }

  /** Queues the records that are due, and sends the requests whose linger time has ended. */
  void pollSchedule(long nowNanos) {
    while (unacknowledgedRecordCount < MAX_UNACKNOWLEDGED_RECORD_COUNT
        && schedule.isRecordDue(nowNanos)) {
      Partition partition = getPartition(chooser.choosePartitionIndex());
      long scheduledNanos = schedule.takeScheduledNanos();
      if (traffic.shedder.shedRecord(
          nowNanos - (partition.isActive ? partition.oldestScheduledNanos : scheduledNanos))) {
        continue;
      }
      partition.scheduledNanos.enqueue(scheduledNanos);
      traffic.checker.assignSequence(producerIndex, partition.index);
      unacknowledgedRecordCount++;
      if (!partition.isActive) {
        partition.oldestScheduledNanos = scheduledNanos;
        enqueuePartition(partition, nowNanos);
      }
    }
    while (!lingering.isEmpty() && nowNanos - lingering.element().lingerEndNanos >= 0) {
      Destination destination = lingering.remove();
      destination.isLingering = false;
      sendRequests(destination);
    }
  }

  private Partition getPartition(int partitionIndex) {
    Partition partition = partitions[partitionIndex];
    if (partition == null) {
      partition = new Partition(partitionIndex);
      partitions[partitionIndex] = partition;
    }
    return partition;
  }

  private Destination enqueuePartition(Partition partition, long nowNanos) {
    partition.isActive = true;
    Destination destination =
        destinations.computeIfAbsent(
            loop.leaders().getLeaderId(partition.index),
            brokerId ->
                new Destination(
                    brokerId,
                    new LeanConnection(
                        loop, "lean-producer-" + producerIndex, brokerId, REQUEST_TIMEOUT)));
    if (destination.queue.isEmpty() && !destination.isLingering) {
      destination.isLingering = true;
      destination.lingerEndNanos =
          nowNanos + TimeUnit.MILLISECONDS.toNanos(traffic.workload.lingerMs());
      lingering.add(destination);
    }
    destination.queue.add(partition);
    return destination;
  }

  private void sendRequests(Destination destination) {
    while (!destination.queue.isEmpty()
        && destination.connection.getOutstandingCount() < MAX_OUTSTANDING_REQUEST_COUNT) {
      ProduceRequestData request = ProduceRequests.createRequest();
      List<Partition> sent = new ArrayList<>();
      long nowMillis = System.currentTimeMillis();
      for (int sizeBytes = 0; sizeBytes < MAX_REQUEST_BYTES && !destination.queue.isEmpty(); ) {
        Partition partition = destination.queue.remove();
        Batch batch =
            partition.unacknowledged != null
                ? partition.unacknowledged
                : buildBatch(partition, nowMillis);
        partition.unacknowledged = batch;
        ProduceRequests.addBatch(
            request,
            traffic.topics.getTopicName(partition.index),
            traffic.topics.getPartition(partition.index),
            batch.records);
        sizeBytes += batch.records.sizeInBytes();
        sent.add(partition);
      }
      destination.connection.sendRequest(
          request,
          ProduceRequests.VERSION,
          ProduceResponseData.class,
          response -> handleResponse(destination, response),
          () -> {
            sent.addAll(destination.queue);
            destination.queue.clear();
            retryPartitions(sent, destination.brokerId);
          });
    }
  }

  private Batch buildBatch(Partition partition, long nowMillis) {
    long[] scheduledNanos =
        new long[Math.min(maxBatchRecordCount, partition.scheduledNanos.size())];
    int capacityBytes =
        ProduceRequests.BATCH_OVERHEAD_BYTES
            + scheduledNanos.length
                * (traffic.workload.maxRecordBytes() + ProduceRequests.RECORD_OVERHEAD_BYTES);
    MemoryRecordsBuilder builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(capacityBytes), compression, TimestampType.CREATE_TIME, 0);
    builder.setProducerState(
        identity.producerId(), identity.producerEpoch(), partition.nextSequence, false);
    for (int index = 0; index < scheduledNanos.length; index++) {
      scheduledNanos[index] = partition.scheduledNanos.dequeueLong();
      builder.append(
          nowMillis,
          null,
          traffic.values.createValue(
              partition.index,
              producerIndex,
              partition.nextSequence++,
              scheduledNanos[index],
              loop.random()));
    }
    return new Batch(builder.build(), scheduledNanos);
  }

  private void handleResponse(Destination destination, ProduceResponseData response) {
    long nowNanos = System.nanoTime();
    response
        .nodeEndpoints()
        .forEach(node -> loop.leaders().putEndpoint(node.nodeId(), node.host(), node.port()));
    List<Partition> refused = new ArrayList<>();
    boolean hasFullBatch = false;
    for (var topic : response.responses()) {
      int firstPartitionIndex = traffic.topics.getPartitionIndex(topic.name(), 0);
      for (var result : topic.partitionResponses()) {
        Partition partition = getPartition(firstPartitionIndex + result.index());
        Errors error = Errors.forCode(result.errorCode());
        if (error == Errors.NONE) {
          completeBatch(partition, nowNanos);
          hasFullBatch |= partition.scheduledNanos.size() >= maxBatchRecordCount;
        } else if (error.exception() instanceof RetriableException) {
          loop.leaders()
              .updateLeader(
                  partition.index,
                  result.currentLeader().leaderId(),
                  result.currentLeader().leaderEpoch());
          refused.add(partition);
        } else {
          traffic.violations.addViolation(
              "failed send",
              "%s: %s".formatted(traffic.topics.getTopicPartition(partition.index), error));
        }
      }
    }
    retryPartitions(refused, destination.brokerId);
    if (hasFullBatch || !destination.isLingering) {
      sendRequests(destination);
    }
  }

  private void completeBatch(Partition partition, long nowNanos) {
    long[] scheduledNanos = Objects.requireNonNull(partition.unacknowledged).scheduledNanos;
    for (long recordNanos : scheduledNanos) {
      loop.produceMeter().recordLatency(partition.index, nowNanos - recordNanos);
    }
    traffic.checker.countAcknowledged(producerIndex, partition.index, scheduledNanos.length);
    unacknowledgedRecordCount -= scheduledNanos.length;
    partition.unacknowledged = null;
    partition.isActive = false;
    if (!partition.scheduledNanos.isEmpty()) {
      partition.oldestScheduledNanos = partition.scheduledNanos.firstLong();
      enqueuePartition(partition, nowNanos);
    }
  }

  private void retryPartitions(List<Partition> failed, int failedBrokerId) {
    for (Partition partition : failed) {
      boolean hasMoved = loop.leaders().findOtherLeader(partition.index, failedBrokerId);
      loop.scheduleTask(
          hasMoved ? 0 : LeanLoop.RETRY_BACKOFF_MILLIS,
          () -> enqueuePartition(partition, System.nanoTime()));
    }
  }
}
