package io.quorumlog.broker.produce;

import io.quorumlog.broker.load.LoadMeter;
import io.quorumlog.broker.produce.Validation.Invalid;
import io.quorumlog.broker.produce.Validation.Valid;
import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.broker.request.Deadlines;
import io.quorumlog.broker.request.LeaderLookup;
import io.quorumlog.broker.request.RequestSettings;
import io.quorumlog.common.Timing;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.coordinator.transaction.TransactionVerifier;
import io.quorumlog.metadata.TopicConfig;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.KafkaUuids;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.replication.Replica;
import io.quorumlog.replication.Replicas;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.SliceScheduler;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogStore;
import io.quorumlog.storage.StorageSettings;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * Handles Produce. In the usual case a batch is validated inside the request's buffer and copied
 * once, into the log.
 *
 * <p>Every {@code acks} value waits for the whole ISR. An {@code acks=1} answer therefore cannot
 * come from a deposed leader, and {@code acks=0} clients are subject to the connection's
 * backpressure.
 */
public final class ProduceHandler {
  private static final short ACKS_ALL = -1;

  /**
   * A batch is assumed to expand at least this much, so that a large one is not decompressed twice.
   */
  private static final int EXPECTED_COMPRESSION_RATIO = 4;

  /** What appending a batch costs in units of {@link SliceScheduler}. */
  private static final int BATCH_UNITS = 4;

  private static final Invalid PRODUCER_ID_LIMIT_REFUSAL =
      new Invalid(
          Errors.POLICY_VIOLATION,
          "this user or address has reached max.producer.ids.per.client: reuse producers");

  private final SliceScheduler slices;
  private final EventLoop loop;
  private final LogStore store;
  private final LoadMeter loadMeter;
  private final RefusalLog refusalLog;
  private final LeaderLookup leaders;
  private final Deadlines deadlines;
  private final SequenceGaps sequenceGaps;
  private final FinalRefusals finalRefusals = new FinalRefusals();
  private final TransactionVerifier transactionVerifier;
  private final TopicRules topicRules;
  private final ProducerIdLimit producerIdLimit;
  private final DeferredBatches deferredBatches;
  private final RetryComparisons retryComparisons;
  private final BatchValidator validator = new BatchValidator();
  private final DecompressionBudget decompressionBudget = new DecompressionBudget();
  private final int brokerId;
  private final int inlineDecompressionBytes;

  /** How much of the current request may still be decompressed on the event loop. */
  private long remainingInlineBytes;

  /**
   * Bit i is set once the worker has used codec i. The first use unpacks a native library, which is
   * too slow for the event loop.
   */
  private int loadedCodecMask;

  public ProduceHandler(BrokerServices services, TransactionVerifier transactionVerifier) {
    this.transactionVerifier = transactionVerifier;
    loop = services.loop();
    slices = new SliceScheduler(loop);
    store = services.store();
    loadMeter = services.loadMeter();
    refusalLog = new RefusalLog(loop);
    leaders = new LeaderLookup(services);
    deadlines = new Deadlines(loop);
    sequenceGaps =
        new SequenceGaps(
            loop::getNanos, services.settings().get(StorageSettings.PRODUCER_EXPIRATION));
    topicRules = new TopicRules(loop, services.replicas());
    producerIdLimit = new ProducerIdLimit(services);
    brokerId = services.settings().get(NodeSettings.NODE_ID);
    inlineDecompressionBytes =
        Math.min(
            services.settings().get(RequestSettings.INLINE_DECOMPRESSION_BYTES),
            services.settings().get(RequestSettings.MAX_DECOMPRESSED_BYTES));
    var validators = new ValidatorPool(services);
    retryComparisons = new RetryComparisons(services, leaders, validators);
    deferredBatches = new DeferredBatches(services, leaders, validators, this::finishDeferredBatch);
  }

  public ApiBinding<ProduceRequestData> getApiBinding() {
    return ApiBinding.of(ProduceRequestData.class, 3, 13, this::handleProduce);
  }

  private void handleProduce(ProduceRequestData request, RequestContext context) {
    if (!hasUnknownTopicId(request, context)) {
      submitRequest(request, context, false);
    } else if (context.ownsRecords() || context.chargeMemory(copyRecords(request))) {
      // Rights and queues need the topic's name. The connection's later requests wait too.
      leaders.waitForCurrentMetadata(
          context.containFailures(isCurrent -> submitRequest(request, context, isCurrent)));
    }
  }

  private boolean hasUnknownTopicId(ProduceRequestData request, RequestContext context) {
    for (TopicProduceData topicData : request.topicData()) {
      UUID topicId = getRequestedTopicId(topicData, context);
      if (topicId != null && leaders.getImage().getTopic(topicId) == null) {
        return true;
      }
    }
    return false;
  }

  private static @Nullable UUID getRequestedTopicId(
      TopicProduceData topicData, RequestContext context) {
    return context.getApiVersion() >= PendingProduce.FIRST_TOPIC_ID_VERSION
        ? KafkaUuids.convertFromKafka(topicData.topicId())
        : null;
  }

  /** Makes the records of {@code request} outlive its frame, and returns their size. */
  private static long copyRecords(ProduceRequestData request) {
    long sizeBytes = 0;
    for (TopicProduceData topicData : request.topicData()) {
      for (PartitionProduceData partitionData : topicData.partitionData()) {
        if (partitionData.records() instanceof MemoryRecords records) {
          ByteBuffer copy = ByteBuffer.allocate(records.sizeInBytes()).put(records.buffer()).flip();
          partitionData.setRecords(MemoryRecords.readableRecords(copy));
          sizeBytes += copy.limit();
        }
      }
    }
    return sizeBytes;
  }

  private void submitRequest(
      ProduceRequestData request, RequestContext context, boolean isMetadataCurrent) {
    PendingProduce pending =
        new PendingProduce(
            context,
            request.transactionalId(),
            transactionVerifier,
            leaders,
            sequenceGaps,
            finalRefusals,
            refusalLog,
            slices,
            brokerId,
            request.acks() != 0);
    pending.isMetadataCurrent = isMetadataCurrent;
    // A partition's batches are appended in the order of their submission.
    context.allowPipelining();
    remainingInlineBytes = inlineDecompressionBytes;
    if (context.ownsRecords()) {
      submitInSlices(request, pending);
      return;
    }
    int recordBytes = 0;
    for (TopicProduceData topicData : request.topicData()) {
      recordBytes += submitPartitions(request, topicData, topicData.partitionData(), pending);
    }
    finishSubmission(request, pending, recordBytes);
  }

  /** The connection is not read meanwhile, so its batches stay in order. */
  private void submitInSlices(ProduceRequestData request, PendingProduce pending) {
    pending.suspendReading();
    AtomicInteger recordBytes = new AtomicInteger();
    Iterable<Map.Entry<TopicProduceData, List<PartitionProduceData>>> chunks =
        () ->
            request.topicData().stream()
                .flatMap(
                    topic ->
                        topic.partitionData().stream()
                            .gather(
                                Gatherers.windowFixed(SliceScheduler.UNITS_PER_SLICE / BATCH_UNITS))
                            .map(partitions -> Map.entry(topic, partitions)))
                .iterator();
    slices.<Map.Entry<TopicProduceData, List<PartitionProduceData>>>processItemsUntilFailure(
        pending.context::runContained,
        chunks,
        chunk -> {
          recordBytes.addAndGet(
              submitPartitions(request, chunk.getKey(), chunk.getValue(), pending));
          return BATCH_UNITS * chunk.getValue().size();
        },
        () -> finishSubmission(request, pending, recordBytes.get()));
  }

  /** Returns the size of the partitions' records. */
  private int submitPartitions(
      ProduceRequestData request,
      TopicProduceData topicData,
      List<PartitionProduceData> partitions,
      PendingProduce pending) {
    RequestContext context = pending.context;
    UUID topicId = getRequestedTopicId(topicData, context);
    TopicImage topic =
        topicId == null
            ? leaders.getImage().getTopic(topicData.name())
            : leaders.getImage().getTopic(topicId);
    String topicName = topic == null ? topicData.name() : topic.getName();
    if (topic != null && context.getClientBehavior().rebuildsMetadataPerHint()) {
      context.getWrittenTopics().recordWrittenTopic(topic.getId(), topic.getPartitionCount());
    }
    Invalid refusal = checkRequest(request, topicName, context.getAccess());
    int recordBytes = 0;
    for (PartitionProduceData partitionData : partitions) {
      PartitionAppend append = pending.addPartition(topicName, topicId, partitionData.index());
      if (topicId != null && topic == null) {
        append.refuseBatch(
            pending.isMetadataCurrent ? Errors.UNKNOWN_TOPIC_ID : Errors.NOT_LEADER_OR_FOLLOWER,
            null);
      } else if (refusal != null) {
        append.refuseBatch(refusal.error(), refusal.message());
      } else if (partitionData.records() instanceof MemoryRecords records) {
        recordBytes += records.sizeInBytes();
        submitBatch(append, topic, records.buffer().slice(), context.getApiVersion());
      } else {
        append.refuseBatch(Errors.INVALID_RECORD, "records are null");
      }
    }
    return recordBytes;
  }

  private void finishSubmission(
      ProduceRequestData request, PendingProduce pending, int recordBytes) {
    pending.chargeQuota(recordBytes);
    pending.context.setInputPaced(recordBytes < Replicas.MIN_FULL_BATCH_BYTES);
    // Kafka ignores the timeout unless acks=all, so other requests may carry any value.
    pending.finishSubmission(
        deadlines,
        request.acks() == ACKS_ALL
            ? request.timeoutMs()
            : Math.max(request.timeoutMs(), Timing.DEFAULT_REQUEST_TIMEOUT_MILLIS));
  }

  private static @Nullable Invalid checkRequest(
      ProduceRequestData request, String topicName, Access access) {
    if (request.acks() < ACKS_ALL || request.acks() > 1) {
      return new Invalid(
          Errors.INVALID_REQUIRED_ACKS, "acks=%d is not -1, 0 or 1".formatted(request.acks()));
    }
    if (request.transactionalId() != null
        && !access.isAllowedOnTransactionalId(AclOperation.WRITE, request.transactionalId())) {
      return new Invalid(
          Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED,
          "no ACL allows writing with this transactional.id");
    }
    if (!access.isAllowedOnTopic(AclOperation.WRITE, topicName)) {
      return new Invalid(Errors.TOPIC_AUTHORIZATION_FAILED, "no ACL allows writing to this topic");
    }
    if (topicName.equals(TopicImage.OFFSETS_TOPIC_NAME)) {
      return new Invalid(Errors.INVALID_TOPIC_EXCEPTION, "clients cannot write to " + topicName);
    }
    return null;
  }

  private void submitBatch(
      PartitionAppend append, @Nullable TopicImage topic, ByteBuffer batch, short version) {
    append.readProducerFields(batch);
    finalRefusals.addBatch(append);
    append.comparison = retryComparisons.createComparison(append, batch);
    Validation validation = topic == null ? null : TopicRules.checkSize(topic, batch);
    boolean mayBeDuplicate = append.producerId >= 0;
    if (validation == null || mayBeDuplicate) {
      Invalid headerDefect = validator.checkHeader(batch, version);
      if (headerDefect != null) {
        append.refuseBatch(headerDefect.error(), headerDefect.message());
        return;
      }
      if (append.isTransactional && append.request.transactionalId == null) {
        append.refuseBatch(
            Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED,
            "the batch is transactional, but the request has no transactional id");
        return;
      }
    }
    if (validation == null
        && (topic == null || !Recompressor.isNeeded(batch, topic.getConfig().compression()))) {
      validation = checkRecordsInline(batch);
    }
    if (validation instanceof Invalid(Errors error, String message)) {
      if (!mayBeDuplicate) {
        append.refuseBatch(error, message);
        return;
      }
      // Only the leader can detect a duplicate.
      batch = batch.slice(0, getIdentifyingBytes(append, batch));
    }
    Replica leader = leaders.findLeader(topic, append.partitionIndex, LeaderLookup.NO_EPOCH);
    if (topic != null
        && leader != null
        && validation != null
        && deferredBatches.canAppendNow(append)) {
      appendBatch(append, topic, leader, batch, validation);
    } else if (leader == null && leaders.wasRecentlyDeposed(topic, append.partitionIndex)) {
      // The producer keeps sending here until the first refusal, and retries those batches one at a
      // time.
      append.refuseBatch(Errors.NOT_LEADER_OR_FOLLOWER, null);
    } else {
      deferredBatches.deferBatch(append, batch, validation, leader != null);
    }
  }

  /** Returns null if the check would occupy the event loop for too long. */
  private @Nullable Validation checkRecordsInline(ByteBuffer batch) {
    int compressionId = BatchValidator.getCompressionId(batch);
    if (compressionId == 0) {
      return validator.checkRecords(batch, Long.MAX_VALUE);
    }
    long startNanos = loop.getNanos();
    if ((loadedCodecMask & (1 << compressionId)) == 0
        || !decompressionBudget.isAvailable(startNanos)
        || batch.limit() > remainingInlineBytes / EXPECTED_COMPRESSION_RATIO) {
      return null;
    }
    Validation validation = validator.checkRecords(batch, remainingInlineBytes);
    decompressionBudget.chargeTime(startNanos, loop.getNanos());
    remainingInlineBytes =
        validation instanceof Valid ? remainingInlineBytes - validator.getScannedBytes() : 0;
    return validation;
  }

  private void finishDeferredBatch(
      PartitionAppend append, ByteBuffer batch, Validation validation, boolean metadataCurrent) {
    if (validation instanceof Valid) {
      loadedCodecMask |= 1 << BatchValidator.getCompressionId(batch);
    }
    TopicImage topic = leaders.getImage().getTopic(append.topicName);
    Replica leader = leaders.findLeader(topic, append.partitionIndex, LeaderLookup.NO_EPOCH);
    if (append.requestedTopicId != null
        && (topic == null || !topic.getId().equals(append.requestedTopicId))) {
      append.refuseBatch(Errors.UNKNOWN_TOPIC_ID, null);
    } else if (topic == null || leader == null) {
      append.refuseBatch(
          LeaderLookup.explainMissingLeader(
              topic, append.partitionIndex, LeaderLookup.NO_EPOCH, metadataCurrent),
          null);
    } else {
      // The topic may have been unknown when the batch arrived.
      appendBatch(
          append,
          topic,
          leader,
          batch,
          validation instanceof Valid
              ? Objects.requireNonNullElse(TopicRules.checkSize(topic, batch), validation)
              : validation);
    }
  }

  private void appendBatch(
      PartitionAppend append,
      TopicImage topic,
      Replica leader,
      ByteBuffer batch,
      Validation validation) {
    TopicConfig config = topic.getConfig();
    // Retention by time would never delete a batch that has no timestamp.
    boolean usesLogAppendTime =
        config.usesLogAppendTime() || batch.getLong(BatchHeader.MAX_TIMESTAMP) < 0;
    Invalid refusal =
        validation instanceof Valid records
            ? topicRules.checkRecords(topic, records)
            : (Invalid) validation;
    if (refusal != null && validation instanceof Valid) {
      int sizeBytes = getIdentifyingBytes(append, batch);
      ByteBuffer copy = ByteBuffer.allocate(sizeBytes).put(0, batch, 0, sizeBytes);
      deferredBatches.listRecordErrors(
          batch,
          topicRules.createRecordRules(config),
          errors -> append.refuseUnlessDuplicate(leader, copy, usesLogAppendTime, refusal, errors));
    } else if (refusal != null) {
      append.refuseUnlessDuplicate(leader, batch, usesLogAppendTime, refusal, List.of());
    } else if (store.isDiskNearlyFull()) {
      append.refuseBatch(
          Errors.KAFKA_STORAGE_ERROR,
          "the free disk space of broker %d is below log.disk.min.free.bytes".formatted(brokerId));
    } else if (!producerIdLimit.admitBatch(append)) {
      append.refuseUnlessDuplicate(
          leader, batch, usesLogAppendTime, PRODUCER_ID_LIMIT_REFUSAL, List.of());
    } else {
      if (usesLogAppendTime) {
        validator.setLogAppendTime(batch, topicRules.getAppendTimeMillis());
      }
      loadMeter.recordWrite(
          append.request.context.getClientIdentity(),
          leader.getPartitionId(),
          batch.getInt(BatchHeader.RECORD_COUNT),
          batch.limit());
      append.appendTo(leader, batch, usesLogAppendTime);
    }
  }

  /** Returns how much of {@code batch} is needed to recognize a duplicate. */
  private static int getIdentifyingBytes(PartitionAppend append, ByteBuffer batch) {
    return append.comparison == null ? BatchHeader.SIZE_BYTES : batch.limit();
  }
}
