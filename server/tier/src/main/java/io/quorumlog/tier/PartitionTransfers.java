package io.quorumlog.tier;

import io.quorumlog.metadata.TopicConfig;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.tier.ObjectCatalog.Span;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The background work of one {@link TieredPartition} in the store, one task at a time. */
final class PartitionTransfers {
  /** Keeps slow partitions from storing many small objects, unless {@code segment.ms} is lower. */
  private static final long MIN_UPLOAD_DELAY_MILLIS = TimeUnit.HOURS.toMillis(1);

  private static final int MAX_DELETION_COUNT = 8;

  /** A store may report a damaged object with the same errors as an outage. */
  private static final int MAX_VERIFICATION_FAILURE_COUNT = 4;

  /** In the order of their priority. */
  private enum Task {
    LIST,
    COMPARE,
    VERIFY,
    DELETE,
    UPLOAD
  }

  private final TierEnvironment environment;
  private final StoreClient client;
  private final StoreOwnership ownership;
  private final TieredPartition partition;
  private final ReadableLog log;
  private final ObjectCatalog catalog;
  private final ObjectComparisons comparisons;

  /** The tasks that wait for the next sweep, because they have failed or run once in each. */
  private final Set<Task> suspendedTasks = EnumSet.noneOf(Task.class);

  /** The objects that have been read back since their local batches became evictable. */
  private final Set<RemoteObject> verifiedObjects = new HashSet<>();

  /** The verifications in a row that have failed, at most one in each sweep. */
  private int verificationFailureCount;

  /** When a sweep first found records that no object has, or 0. */
  private long pendingSinceNanos;

  PartitionTransfers(
      TierEnvironment environment,
      StoreClient client,
      StoreOwnership ownership,
      TieredPartition partition) {
    this.environment = environment;
    this.client = client;
    this.ownership = ownership;
    this.partition = partition;
    this.log = partition.getLog();
    this.catalog = partition.getCatalog();
    this.comparisons = new ObjectComparisons(partition);
  }

  TieredPartition getPartition() {
    return partition;
  }

  void handleSweep() {
    suspendedTasks.clear();
    verifiedObjects.removeIf(object -> object.endOffset() <= log.getStartOffset());
    comparisons.removeEvictedObjects();
    catalog.updateSpans();
  }

  /** Returns the offset below which {@code rules} and the verifications let local batches go. */
  long findEvictionOffset(RetentionRules rules) {
    long limitOffset = ownership.requestOwnership() ? comparisons.findEvictionLimit() : 0;
    return rules.listEvictableSpans().stream()
        .takeWhile(span -> span.endOffset() <= limitOffset)
        .takeWhile(span -> verifiedObjects.contains(span.object()))
        .mapToLong(Span::endOffset)
        .max()
        .orElse(0);
  }

  TierStatistics.Usage measureUsage(TopicConfig config) {
    long pendingBytes = config.remote().isOffloading() ? estimatePendingBytes() : 0;
    return partition.isListed()
        ? catalog.measureUsage(pendingBytes, comparisons.countDifferentObjects())
        : new TierStatistics.Usage(0, 0, 0, pendingBytes, 0);
  }

  private long estimatePendingBytes() {
    long uploadOffset = catalog.getUploadOffset();
    long stableOffset = log.getStableOffset();
    return uploadOffset >= stableOffset
        ? 0
        : Math.max(1, log.estimateBytesFrom(uploadOffset) - log.estimateBytesFrom(stableOffset));
  }

  /** Returns false if no task is due. Otherwise {@code onComplete} runs in a later task. */
  boolean startNextTask(Runnable onComplete) {
    TopicConfig config = partition.findConfig();
    if (config == null || !partition.isLeading()) {
      return false;
    }
    long nowMillis = environment.replicas().getClockRange().earliestMillis();
    List<Span> evictable = new RetentionRules(partition, config, nowMillis).listEvictableSpans();
    for (Task task : Task.values()) {
      Consumer<Boolean> callback =
          mayRepeat -> {
            if (!mayRepeat) {
              suspendedTasks.add(task);
            }
            onComplete.run();
          };
      if (!suspendedTasks.contains(task)
          && (task == Task.LIST || (partition.isListed() && ownership.requestOwnership()))
          && switch (task) {
            case LIST -> startListing(callback);
            case COMPARE ->
                !evictable.isEmpty()
                    && comparisons.startComparison(evictable.getLast().endOffset(), callback);
            case VERIFY -> startVerification(evictable, callback);
            case DELETE -> startDeletion(callback);
            case UPLOAD -> startUpload(config, callback);
          }) {
        return true;
      }
    }
    return false;
  }

  private boolean startListing(Consumer<Boolean> callback) {
    boolean isDue = partition.needsListing() || comparisons.countDifferentObjects() > 0;
    if (isDue) {
      partition.requestListing(() -> callback.accept(false));
    }
    return isDue;
  }

  /** Reading the object as late as possible also covers those of earlier leaders. */
  private boolean startVerification(List<Span> evictable, Consumer<Boolean> callback) {
    RemoteObject object =
        evictable.stream()
            .map(Span::object)
            .filter(candidate -> !verifiedObjects.contains(candidate))
            .findFirst()
            .orElse(null);
    if (object == null) {
      return false;
    }
    client.getRange(
        partition.getPrefix() + object.formatName(),
        0,
        object.getSizeBytes(),
        bytes -> ObjectIndex.verifyObject(object, bytes),
        _ -> {
          verificationFailureCount = 0;
          verifiedObjects.add(object);
          callback.accept(true);
        },
        failure -> {
          partition.handleReadFailure(object, failure);
          recordVerificationFailure(object);
          callback.accept(false);
        });
    return true;
  }

  /** Has an object uploaded again that stays unreadable. After an outage, that is one upload. */
  private void recordVerificationFailure(RemoteObject object) {
    if (++verificationFailureCount >= MAX_VERIFICATION_FAILURE_COUNT
        && partition.isLeading()
        && object.startOffset() >= log.getStartOffset()) {
      verificationFailureCount = 0;
      catalog.recordDamage(object);
    }
  }

  private boolean startDeletion(Consumer<Boolean> callback) {
    var marker =
        new DeletionMarker(
            partition.getReplica().getCommittedEarliestOffset(), partition.getLeaderEpoch());
    List<RemoteObject> objects = catalog.listDeletableObjects(marker, MAX_DELETION_COUNT);
    if (objects.isEmpty()) {
      return false;
    }
    if (catalog.containsMarker(marker)) {
      deleteObjects(marker, objects, callback);
    } else {
      client.putObject(
          partition.getPrefix() + marker.formatName(),
          List.of(),
          isStored -> {
            if (isStored) {
              deleteObjects(marker, objects, callback);
            } else {
              callback.accept(false);
            }
          });
    }
    return true;
  }

  private void deleteObjects(
      DeletionMarker storedMarker, List<RemoteObject> objects, Consumer<Boolean> callback) {
    client.deleteObjects(
        partition.getPrefix(),
        Stream.concat(
                objects.stream().map(RemoteObject::formatName),
                catalog.replaceMarkers(storedMarker).stream().map(DeletionMarker::formatName))
            .toList(),
        areDeleted -> {
          if (areDeleted) {
            environment.runtime().countEvent("tier.objects_deleted");
            catalog.removeObjects(objects);
          }
          callback.accept(areDeleted);
        });
  }

  private boolean startUpload(TopicConfig config, Consumer<Boolean> callback) {
    long pendingBytes = config.remote().isOffloading() ? estimatePendingBytes() : 0;
    if (pendingBytes == 0) {
      pendingSinceNanos = 0;
      return false;
    }
    long nowNanos = environment.loop().getNanos();
    pendingSinceNanos = pendingSinceNanos == 0 ? nowNanos : pendingSinceNanos;
    int objectBytes = Math.min(config.segmentBytes(), environment.memory().maxObjectBytes());
    if (pendingBytes < objectBytes
        && TimeUnit.NANOSECONDS.toMillis(nowNanos - pendingSinceNanos)
            < computeUploadDelayMillis(config)) {
      return false;
    }
    new ObjectUpload(
            environment.loop(),
            client,
            partition,
            objectBytes,
            object -> {
              if (object != null && partition.isLeading()) {
                environment.runtime().countEvent("tier.object_uploaded");
                verifiedObjects.remove(object);
                comparisons.recordUpload(object);
                catalog.addObject(object);
                pendingSinceNanos = 0;
              }
              callback.accept(object != null);
            })
        .startUpload();
    return true;
  }

  /** Returns how long records wait for a full object. */
  private static long computeUploadDelayMillis(TopicConfig config) {
    long localMillis = config.remote().localRetentionMillis();
    return Math.min(
        config.segmentMillis(),
        localMillis < 0 ? Long.MAX_VALUE : Math.max(localMillis, MIN_UPLOAD_DELAY_MILLIS));
  }
}
