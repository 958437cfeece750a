package io.quorumlog.broker.produce;

import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.broker.request.LeaderLookup;
import io.quorumlog.broker.request.RequestSettings;
import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ListenerStage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.TopicConfig;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.replication.BatchQueueLimit;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.SliceScheduler;
import io.quorumlog.storage.LogStore;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Copies of the batches that cannot be appended on arrival: a worker is validating or converting
 * them, this broker may be about to learn that it leads their partition, or the log store is
 * overloaded.
 *
 * <p>Each partition has one queue, and a batch that finds a queue joins it, so batches are appended
 * in arrival order. Other partitions are not delayed.
 */
final class DeferredBatches {
  /** The batches that wait for metadata all continue in one task. A failover moves far fewer. */
  private static final int MAX_PARKED_COUNT_PER_REQUEST = 5_000;

  /** Appends or refuses a batch whose wait is over. */
  interface Sink {
    void finishBatch(
        PartitionAppend append, ByteBuffer batch, Validation validation, boolean metadataCurrent);
  }

  /**
   * Charged for each batch in addition to its size, so that the byte limit also bounds the count.
   */
  private static final int OVERHEAD_BYTES = 256;

  /** Appending this many charged bytes is at most one unit of {@link SliceScheduler}. */
  private static final int BYTES_PER_UNIT = 64;

  private record QueueKey(String topicName, int partitionIndex) implements Comparable<QueueKey> {
    private static final Comparator<QueueKey> ORDER =
        Comparator.comparing(QueueKey::topicName).thenComparingInt(QueueKey::partitionIndex);

    QueueKey(PartitionAppend append) {
      this(append.topicName, append.partitionIndex);
    }

    /** Keeps a hash table's search among colliding keys logarithmic. */
    @Override
    public int compareTo(QueueKey other) {
      return ORDER.compare(this, other);
    }
  }

  private static final class Entry {
    final PartitionAppend append;
    ByteBuffer batch;

    /** Null while the worker owns {@link #batch}. */
    @Nullable Validation validation;

    /** The bytes that conversions have added to {@link #batch}. */
    int growthBytes;

    boolean waitingForMetadata;
    boolean metadataCurrent;

    Entry(
        PartitionAppend append,
        ByteBuffer batch,
        @Nullable Validation validation,
        boolean waitingForMetadata) {
      this.append = append;
      this.batch = batch;
      this.validation = validation;
      this.waitingForMetadata = waitingForMetadata;
    }
  }

  private final NodeRuntime runtime;
  private final LeaderLookup leaders;
  private final LogStore store;
  private final SliceScheduler slices;
  private final Sink sink;
  private final int maxQueuedBytes;
  private final ValidatorPool validators;
  private final Map<QueueKey, ArrayDeque<Entry>> queues = new LinkedHashMap<>();
  private final Consumer<List<PartitionAppend>> timeoutListener = this::discardBatches;
  private final BatchQueueLimit limit;
  private long queuedGrowthBytes;
  private boolean isDraining;
  private boolean isDrainRequested;

  DeferredBatches(
      BrokerServices services, LeaderLookup leaders, ValidatorPool validators, Sink sink) {
    runtime = services.runtime();
    this.leaders = leaders;
    store = services.store();
    slices = new SliceScheduler(services.loop());
    this.sink = sink;
    maxQueuedBytes =
        services
            .runtime()
            .getMemoryBudget()
            .limitBytes(
                MemoryBudget.Pool.DEFERRED_BATCHES,
                services.settings().get(RequestSettings.MAX_DEFERRED_BYTES));
    limit = new BatchQueueLimit(maxQueuedBytes);
    this.validators = validators;
    services.metadata().addListener(ListenerStage.DEFERRED_BATCHES, this::handleDelta);
    store.addSyncListener(this::drainQueuesInSlices);
  }

  /**
   * Returns whether the log store accepts appends, and no earlier batch of the partition is
   * waiting.
   */
  boolean canAppendNow(PartitionAppend append) {
    return isStoreAccepting(append)
        && (queues.isEmpty() || !queues.containsKey(new QueueKey(append)));
  }

  /**
   * Queues a copy of {@code batch}, whose header is valid.
   *
   * @param validation null if the records have not been checked
   * @param isLeader whether this broker leads the partition now
   */
  void deferBatch(
      PartitionAppend append, ByteBuffer batch, @Nullable Validation validation, boolean isLeader) {
    if (!isLeader && ++append.request.parkedCount > MAX_PARKED_COUNT_PER_REQUEST) {
      append.refuseBatch(Errors.NOT_LEADER_OR_FOLLOWER, null);
      return;
    }
    if (!limit.admitBatch(append)) {
      runtime.countEvent("broker.produce_deferral_overflow");
      append.refuseBatch(
          isLeader ? Errors.REQUEST_TIMED_OUT : Errors.NOT_LEADER_OR_FOLLOWER,
          "produce.max.deferred.bytes=%d is reached".formatted(maxQueuedBytes));
      return;
    }
    if (isLeader && !isStoreAccepting(append)) {
      runtime.countEvent("broker.produce_waited_for_storage");
    }
    QueueKey key = new QueueKey(append);
    Entry entry = new Entry(append, copyBatch(batch), validation, !isLeader);
    limit.addBytes(batch.limit() + OVERHEAD_BYTES);
    if (limit.getQueuedBytes() > maxQueuedBytes / 4) {
      // An error would cost an acks=0 producer its records, and any other a backoff.
      append.request.suspendReading();
    }
    append.request.timeoutListener = timeoutListener;
    queues.computeIfAbsent(key, _ -> new ArrayDeque<>()).addLast(entry);
    if (validation == null || needsConversion(key, entry)) {
      prepareOnWorker(key, entry);
    }
    if (!isLeader) {
      runtime.countEvent("broker.produce_parked");
      leaders.waitForCurrentMetadata(
          metadataCurrent -> {
            entry.waitingForMetadata = false;
            entry.metadataCurrent = metadataCurrent;
            drainQueue(key);
          });
    }
  }

  /** Lists the records of {@code batch} that break {@code rules}, or none if memory is short. */
  void listRecordErrors(
      ByteBuffer batch, RecordRules rules, Consumer<List<RecordRules.RecordError>> callback) {
    if (limit.getQueuedBytes() >= maxQueuedBytes / 4) {
      callback.accept(List.of());
      return;
    }
    int chargedBytes = batch.limit() + OVERHEAD_BYTES;
    limit.addBytes(chargedBytes);
    validators.listRecordErrors(
        copyBatch(batch),
        rules,
        errors -> {
          limit.addBytes(-chargedBytes);
          callback.accept(errors);
        });
  }

  private static ByteBuffer copyBatch(ByteBuffer batch) {
    return ByteBuffer.allocate(batch.limit()).put(0, batch, 0, batch.limit());
  }

  private @Nullable TopicConfig findConfig(QueueKey key) {
    TopicImage topic = leaders.getImage().getTopic(key.topicName());
    return topic == null ? null : topic.getConfig();
  }

  private boolean needsConversion(QueueKey key, Entry entry) {
    TopicConfig config = findConfig(key);
    return entry.validation instanceof Validation.Valid
        && config != null
        && Recompressor.isNeeded(entry.batch, config.compression());
  }

  private void prepareOnWorker(QueueKey key, Entry entry) {
    entry.validation = null;
    validators.prepareBatch(
        entry.batch,
        findConfig(key),
        result -> {
          int growthBytes = result.batch().limit() - entry.batch.limit();
          if (growthBytes > 0 && !admitGrowth(entry, growthBytes)) {
            entry.validation =
                new Validation.Invalid(
                    Errors.REQUEST_TIMED_OUT,
                    "produce.max.deferred.bytes=%d is reached".formatted(maxQueuedBytes));
          } else {
            limit.addBytes(growthBytes);
            entry.batch = result.batch();
            entry.validation = result.validation();
          }
          drainQueue(key);
        });
  }

  /**
   * Returns whether a conversion may enlarge {@code entry}, and if so counts {@code growthBytes}.
   * One admitted request may exceed {@code maxQueuedBytes} by itself, and would fail at every retry
   * if no growth were allowed then.
   */
  private boolean admitGrowth(Entry entry, int growthBytes) {
    if (limit.getQueuedBytes() > maxQueuedBytes && queuedGrowthBytes > maxQueuedBytes / 4) {
      return false;
    }
    entry.growthBytes += growthBytes;
    queuedGrowthBytes += growthBytes;
    return true;
  }

  /** Frees the batches of a request that has timed out, unless an earlier batch still waits. */
  private void discardBatches(List<PartitionAppend> appends) {
    slices.<PartitionAppend>processItems(
        appends, append -> drainQueueAndCountUnits(new QueueKey(append)), () -> {});
  }

  /** Visits the queues or the changed partitions, whichever are fewer. */
  private void handleDelta(MetadataDelta delta) {
    if (queues.size() <= delta.changedPartitions().size()) {
      List.copyOf(queues.keySet()).forEach(this::drainQueue);
      return;
    }
    for (PartitionId partitionId : delta.changedPartitions()) {
      TopicImage topic = Objects.requireNonNull(delta.image().getTopic(partitionId.topicId()));
      drainQueue(new QueueKey(topic.getName(), partitionId.partitionIndex()));
    }
  }

  /** An overloaded store leaves tens of thousands of batches waiting. */
  private void drainQueuesInSlices() {
    isDrainRequested = true;
    if (isDraining || queues.isEmpty()) {
      return;
    }
    isDraining = true;
    isDrainRequested = false;
    slices.<QueueKey>processItems(
        List.copyOf(queues.keySet()),
        this::drainQueueAndCountUnits,
        () -> {
          isDraining = false;
          if (isDrainRequested) {
            drainQueuesInSlices();
          }
        });
  }

  private int drainQueueAndCountUnits(QueueKey key) {
    long previousBytes = limit.getQueuedBytes();
    drainQueue(key);
    return (int) ((previousBytes - limit.getQueuedBytes()) / BYTES_PER_UNIT);
  }

  private void drainQueue(QueueKey key) {
    ArrayDeque<Entry> queue = queues.get(key);
    if (queue == null) {
      return;
    }
    while (!queue.isEmpty()) {
      Entry oldest = queue.getFirst();
      Validation validation = oldest.validation;
      boolean timedOut = oldest.append.request.isFinished();
      if (validation == null
          || (!timedOut
              && (isLeader(key) ? !isStoreAccepting(oldest.append) : oldest.waitingForMetadata))) {
        return;
      }
      if (!timedOut && needsConversion(key, oldest)) {
        // The topic was unknown, or had another codec, when the batch arrived.
        prepareOnWorker(key, oldest);
        return;
      }
      queue.removeFirst();
      queuedGrowthBytes -= oldest.growthBytes;
      limit.addBytes(-(oldest.batch.limit() + OVERHEAD_BYTES));
      if (timedOut) {
        oldest.append.refuseBatch(Errors.REQUEST_TIMED_OUT, null);
      } else {
        oldest.append.request.context.runContained(
            () ->
                sink.finishBatch(oldest.append, oldest.batch, validation, oldest.metadataCurrent));
      }
    }
    queues.remove(key);
  }

  private boolean isStoreAccepting(PartitionAppend append) {
    return (append.mayStartProducer() && append.baseSequence == 0)
        ? store.isAcceptingNewProducers()
        : store.isAcceptingAppends();
  }

  private boolean isLeader(QueueKey key) {
    return leaders.findLeader(
            leaders.getImage().getTopic(key.topicName()),
            key.partitionIndex(),
            LeaderLookup.NO_EPOCH)
        != null;
  }
}
