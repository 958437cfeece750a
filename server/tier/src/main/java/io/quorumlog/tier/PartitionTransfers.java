package io.quorumlog.tier;

import io.quorumlog.metadata.TopicConfig;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.tier.ObjectCatalog.Span;
import java.util.EnumSet;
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

  /** In the order of their priority. */
  private enum Task {
    LIST,
    CHECK,
    REJECT,
    DELETE,
    UPLOAD
  }

  private record Deletion(
      List<RemoteObject> objects, List<DeletionMarker> markers, List<RejectionMarker> rejections) {
    Stream<String> streamNames() {
      return Stream.of(
              objects.stream().map(RemoteObject::formatName),
              markers.stream().map(DeletionMarker::formatName),
              rejections.stream().map(RejectionMarker::formatName))
          .flatMap(names -> names);
    }
  }

  private final TierEnvironment environment;
  private final StoreClient client;
  private final StoreOwnership ownership;
  private final TieredPartition partition;
  private final ReadableLog log;
  private final ObjectCatalog catalog;
  private final EvictionProofs proofs;

  /** By then, the requests of earlier leaders have timed out. */
  private final long settledNanos;

  /** The tasks that wait for the next sweep, because they have failed or run once in each. */
  private final Set<Task> suspendedTasks = EnumSet.noneOf(Task.class);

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
    this.proofs = new EvictionProofs(environment, client, ownership, partition);
    this.settledNanos =
        environment.loop().getNanos()
            + environment.settings().get(TierSettings.REQUEST_TIMEOUT).toNanos();
  }

  TieredPartition getPartition() {
    return partition;
  }

  void handleSweep(RetentionRules rules) {
    suspendedTasks.clear();
    catalog.updateSpans();
    proofs.removeObsoleteProofs(rules.listEvictableSpans());
  }

  /** Returns the offset below which {@code rules} and the proofs let local batches go now. */
  long findEvictionOffset(RetentionRules rules) {
    catalog.updateSpans();
    return proofs.findProvenOffset(rules.listEvictableSpans());
  }

  TierStatistics.Usage measureUsage(TopicConfig config) {
    long pendingBytes = config.remote().isOffloading() ? estimatePendingBytes() : 0;
    return partition.isListed()
        ? catalog.measureUsage(pendingBytes)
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
            case CHECK -> proofs.startCheck(evictable, callback);
            case REJECT -> proofs.startRejection(evictable, callback);
            case DELETE -> startDeletion(callback);
            case UPLOAD -> startUpload(config, callback);
          }) {
        return true;
      }
    }
    return false;
  }

  private boolean startListing(Consumer<Boolean> callback) {
    boolean isDue =
        partition.needsListing()
            || !partition.isListedSince(ownership.getTakeoverNanos())
            || catalog.hasUndoneDeletionAbove(log.getEarliestOffset())
            || proofs.hasPermanentConflict();
    if (isDue) {
      partition.requestListing(() -> callback.accept(false));
    }
    return isDue;
  }

  private boolean startDeletion(Consumer<Boolean> callback) {
    var marker =
        new DeletionMarker(
            partition.getReplica().getCommittedEarliestOffset(), partition.getLeaderEpoch());
    var deletion =
        new Deletion(
            catalog.listDeletableObjects(marker, MAX_DELETION_COUNT),
            listRevocableMarkers(marker),
            catalog.listDeletableRejections(marker, MAX_DELETION_COUNT));
    if (!ownership.mayDelete() || deletion.streamNames().findAny().isEmpty()) {
      return false;
    }
    if (catalog.containsMarker(marker)) {
      deleteObjects(marker, deletion, callback);
    } else {
      client.putObject(
          partition.getPrefix() + marker.formatName(),
          List.of(),
          isStored -> {
            if (isStored && ownership.mayDelete()) {
              deleteObjects(marker, deletion, callback);
            } else {
              callback.accept(false);
            }
          });
    }
    return true;
  }

  /**
   * The marker of an undone deletion would explain a later loss of the restored records. It goes
   * once the log has adopted all that its leader has deleted, which {@code marker} then states.
   */
  private List<DeletionMarker> listRevocableMarkers(DeletionMarker marker) {
    List<DeletionMarker> undone = catalog.listUndoneDeletions();
    return !undone.isEmpty()
            && partition.isListedSince(Math.max(settledNanos, ownership.getTakeoverNanos()))
            && marker.earliestOffset() == log.getEarliestOffset()
            && catalog.findDeletedOffset() == 0
        ? undone
        : List.of();
  }

  private void deleteObjects(
      DeletionMarker storedMarker, Deletion deletion, Consumer<Boolean> callback) {
    client.deleteObjects(
        partition.getPrefix(),
        Stream.concat(
                deletion.streamNames(),
                catalog.replaceMarkers(storedMarker).stream().map(DeletionMarker::formatName))
            .toList(),
        areDeleted -> {
          if (areDeleted) {
            environment.runtime().countEvent("tier.objects_deleted");
            catalog.removeObjects(deletion.objects);
            catalog.removeMarkers(deletion.markers, deletion.rejections);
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
            environment,
            client,
            partition,
            objectBytes,
            object -> {
              if (object != null && partition.isLeading()) {
                environment.runtime().countEvent("tier.object_uploaded");
                proofs.recordUpload(object);
                catalog.addObject(object);
                pendingSinceNanos = 0;
              }
              callback.accept(object != null && catalog.getUploadOffset() >= object.endOffset());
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
