package io.quorumlog.tier;

import io.quorumlog.storage.ReadableLog;
import io.quorumlog.tier.ObjectCatalog.Span;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which local batches of one partition the store can replace. An offset is proven if:
 *
 * <ul>
 *   <li>this cluster owns the store, and has listed the partition since it took the store over;
 *   <li>the object of its span has been read back recently;
 *   <li>every object with that offset that a later leader would accept equals this log, or has a
 *       {@link RejectionMarker}. So any choice among them gives the same answer;
 *   <li>no {@link DeletionMarker} of an undone deletion covers it.
 * </ul>
 *
 * <p>See {@code spec/eviction-proof.pml}.
 */
final class EvictionProofs {
  private static final Logger LOG = LoggerFactory.getLogger(EvictionProofs.class);

  /** A store may report a damaged object with the same errors as an outage. */
  private static final int MAX_READ_FAILURE_COUNT = 4;

  private static final long NOT_READ = -1;

  /**
   * States that an object equals the log at {@code tombstoneHorizon}.
   *
   * @param readNanos when its last successful read-back ended, or {@link #NOT_READ}
   */
  private record Proof(long tombstoneHorizon, long readNanos) {}

  private final TierEnvironment environment;
  private final StoreClient client;
  private final StoreOwnership ownership;
  private final TieredPartition partition;
  private final ReadableLog log;
  private final ObjectCatalog catalog;
  private final Map<RemoteObject, Proof> proofs = new HashMap<>();

  /** The objects that this leader has stored. A restore can repeat its epoch in other names. */
  private final Set<RemoteObject> uploadedObjects = new HashSet<>();

  /** The objects that could not be read for a comparison. */
  private final Set<RemoteObject> unreadableObjects = new HashSet<>();

  /** The objects of earlier leaders that differ from the log only by their compaction. */
  private final Set<RemoteObject> recompactedObjects = new HashSet<>();

  /** The reads in a row that have failed, at most one in each sweep. */
  private int readFailureCount;

  EvictionProofs(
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
  }

  void recordUpload(RemoteObject object) {
    proofs.put(object, new Proof(object.tombstoneHorizon(), NOT_READ));
    uploadedObjects.add(object);
    unreadableObjects.remove(object);
  }

  /** Forgets the evicted objects, and the read-backs of those that are not {@code evictable}. */
  void removeObsoleteProofs(List<Span> evictable) {
    proofs.keySet().removeIf(object -> object.endOffset() <= log.getStartOffset());
    uploadedObjects.removeIf(object -> object.endOffset() <= log.getStartOffset());
    unreadableObjects.removeIf(object -> object.endOffset() <= log.getStartOffset());
    recompactedObjects.removeIf(object -> object.endOffset() <= log.getStartOffset());
    long evictableOffset = getEndOffset(evictable);
    proofs.replaceAll(
        (object, proof) ->
            object.startOffset() < evictableOffset || proof.readNanos == NOT_READ
                ? proof
                : new Proof(proof.tombstoneHorizon, NOT_READ));
  }

  /** Returns the end of the proven prefix of {@code evictable}. */
  long findProvenOffset(List<Span> evictable) {
    long limitOffset = findLimitOffset();
    return getEndOffset(
        evictable.stream()
            .takeWhile(span -> span.endOffset() <= limitOffset && isReadBack(span.object()))
            .toList());
  }

  /** Returns whether evictions wait for the operator to remove an object. */
  boolean hasPermanentConflict() {
    return streamConflicts().anyMatch(object -> catalog.isDifferent(object) && !mayReject(object));
  }

  /** Reads an object back, and compares it if necessary. Returns false if none is due. */
  boolean startCheck(List<Span> evictable, Consumer<Boolean> callback) {
    RemoteObject object = evictable.isEmpty() ? null : findUncheckedObject(evictable);
    if (object == null) {
      return false;
    }
    var scan =
        new ObjectScan(
            environment,
            client,
            partition.getPrefix() + object.formatName(),
            object,
            failure -> {
              partition.handleReadFailure(object, failure);
              if (partition.isLeading()) {
                recordReadFailure(object);
              }
              callback.accept(false);
            });
    scan.readFirstPart(part -> handleFirstPart(object, scan, part, callback));
    return true;
  }

  /** Rejects an object whose replacements are proven. Returns false if none is due. */
  boolean startRejection(List<Span> evictable, Consumer<Boolean> callback) {
    long readBackOffset =
        getEndOffset(evictable.stream().takeWhile(span -> isReadBack(span.object())).toList());
    RemoteObject object = streamRejectableObjects(readBackOffset).findFirst().orElse(null);
    if (object == null || !ownership.mayDelete()) {
      return false;
    }
    // Another leader's marker may still arrive, and reject any other upload in favor of the object.
    if (supersedeObjects(object, evictable, other -> !uploadedObjects.contains(other))) {
      return false;
    }
    var marker =
        RejectionMarker.fromImage(
            object,
            Math.max(object.startOffset(), log.getStartOffset()),
            environment.metadata().getImage());
    client.putObject(
        partition.getPrefix() + marker.formatName(),
        List.of(),
        isStored -> {
          if (isStored && partition.isLeading()) {
            environment.runtime().countEvent("tier.object_rejected");
            catalog.addRejection(marker);
          }
          callback.accept(isStored);
        });
    return true;
  }

  /** Has those of {@code spans} uploaded again that overlap {@code object} and are outdated. */
  private boolean supersedeObjects(
      RemoteObject object, List<Span> spans, Predicate<RemoteObject> isOutdated) {
    List<RemoteObject> outdatedObjects =
        spans.stream()
            .filter(span -> span.startOffset() < object.endOffset())
            .filter(span -> span.endOffset() > object.startOffset())
            .map(Span::object)
            .filter(isOutdated)
            .toList();
    if (!outdatedObjects.isEmpty()) {
      catalog.supersedeObjects(outdatedObjects);
    }
    return !outdatedObjects.isEmpty();
  }

  private long getEndOffset(List<Span> spans) {
    return spans.isEmpty() ? 0 : spans.getLast().endOffset();
  }

  /** Returns the offset from which on a read-back would not suffice for an eviction. */
  private long findLimitOffset() {
    if (!ownership.requestOwnership()
        || !partition.isListedSince(ownership.getTakeoverNanos())
        || catalog.hasUndoneDeletionAbove(log.getStartOffset())
        || (!environment.hasTierProofs() && catalog.lacksAllRemoteRecords())) {
      return 0;
    }
    return streamConflicts().mapToLong(RemoteObject::startOffset).min().orElse(Long.MAX_VALUE);
  }

  /**
   * Returns the objects that a later leader could serve, although they may differ from the log.
   * Without rejection markers, it has to avoid unreadable and outdated ones by itself, and prefers
   * the later upload to one with another compaction.
   */
  private Stream<RemoteObject> streamConflicts() {
    return catalog
        .streamLocalCandidates()
        .filter(object -> !isEqual(object))
        .filter(
            object ->
                environment.hasTierProofs()
                    || !(unreadableObjects.contains(object)
                        || recompactedObjects.contains(object)
                        || catalog.predatesHorizon(object)));
  }

  private Stream<RemoteObject> streamRejectableObjects(long maxEndOffset) {
    return streamConflicts()
        .filter(
            object ->
                catalog.endsWithUndoneBatch(object)
                    ? object.startOffset() < maxEndOffset
                    : object.endOffset() <= maxEndOffset && isDisproven(object))
        .filter(this::mayReject);
  }

  /** A deposed leader must not reject the objects on which its successor has evicted. */
  private boolean mayReject(RemoteObject object) {
    return environment.hasTierProofs() && !catalog.mayBeFromSuccessor(object);
  }

  private boolean isDisproven(RemoteObject object) {
    return catalog.isDifferent(object) || unreadableObjects.contains(object);
  }

  private boolean isEqual(RemoteObject object) {
    Proof proof = proofs.get(object);
    return proof != null && proof.tombstoneHorizon == log.getTombstoneHorizon();
  }

  private boolean isReadBack(RemoteObject object) {
    Proof proof = proofs.get(object);
    return proof != null
        && isEqual(object)
        && proof.readNanos != NOT_READ
        && environment.isRecent(proof.readNanos);
  }

  /** A read-back expires, so it is made only if an eviction or a rejection can follow. */
  private @Nullable RemoteObject findUncheckedObject(List<Span> evictable) {
    if (!environment.session().isQuorumReachable()) {
      return null;
    }
    long evictableOffset = getEndOffset(evictable);
    long neededOffset =
        streamRejectableObjects(evictableOffset)
            .mapToLong(RemoteObject::endOffset)
            .reduce(0, Math::max);
    long limitOffset = findLimitOffset();
    return evictable.stream()
        .takeWhile(span -> span.endOffset() <= limitOffset || span.startOffset() < neededOffset)
        .map(Span::object)
        .filter(object -> !isReadBack(object))
        .findFirst()
        .or(
            () ->
                streamConflicts()
                    .filter(object -> object.startOffset() < evictableOffset)
                    .filter(object -> object.endOffset() <= log.getStableOffset())
                    .filter(object -> !isDisproven(object))
                    .min(Comparator.comparingLong(RemoteObject::startOffset)))
        .orElse(null);
  }

  private void handleFirstPart(
      RemoteObject object, ObjectScan scan, ObjectScan.Part part, Consumer<Boolean> callback) {
    environment.runtime().countEvent("tier.object_read_back");
    if (!isNeeded(object)) {
      readFailureCount = 0;
      callback.accept(false);
    } else if (isEqual(object)) {
      scan.verifyRemainingParts(
          part,
          () -> {
            readFailureCount = 0;
            boolean isProven = isNeeded(object) && isEqual(object);
            if (isProven) {
              recordReadBack(object, scan.getReadNanos());
            }
            callback.accept(isProven);
          });
    } else {
      environment.runtime().countEvent("tier.object_compared");
      new ObjectComparison(
              partition,
              object,
              scan,
              result -> {
                readFailureCount = 0;
                switch (result) {
                  case EQUAL -> recordReadBack(object, scan.getReadNanos());
                  case COMPACTED_DIFFERENTLY -> recordOtherCompaction(object);
                  case DIFFERENT -> recordDifference(object);
                  case UNKNOWN -> {}
                }
                callback.accept(result != ObjectComparison.Result.UNKNOWN);
              })
          .comparePart(part);
    }
  }

  private boolean isNeeded(RemoteObject object) {
    return partition.isLeading() && object.endOffset() > log.getStartOffset();
  }

  private void recordReadBack(RemoteObject object, long readNanos) {
    Proof previous = proofs.put(object, new Proof(log.getTombstoneHorizon(), readNanos));
    if (previous == null || previous.readNanos == NOT_READ) {
      // Their failures may have been an outage, which has ended.
      unreadableObjects.removeIf(
          other ->
              other.startOffset() < object.endOffset() && object.startOffset() < other.endOffset());
    }
  }

  private void recordOtherCompaction(RemoteObject object) {
    if (object.uploaderEpoch() < partition.getLeaderEpoch()) {
      recompactedObjects.add(object);
    }
    recordDifference(object);
    var _ =
        supersedeObjects(
            object,
            catalog.listSpansFrom(log.getStartOffset()),
            other ->
                other.uploaderEpoch() <= object.uploaderEpoch()
                    && other.uploaderEpoch() < partition.getLeaderEpoch());
  }

  private void recordDifference(RemoteObject object) {
    unreadableObjects.remove(object);
    catalog.recordDifference(object);
    if (mayReject(object) || recompactedObjects.contains(object)) {
      LOG.info(
          "Object {}{} differs from partition {}, as after a compaction or a restore. Its offsets are uploaded again",
          partition.getPrefix(),
          object.formatName(),
          partition.getReplica().getPartitionId());
    } else {
      LOG.error(
          "Object {}{} differs from partition {}, as after a restore of the brokers without their bucket. The partition keeps its local records until {}",
          partition.getPrefix(),
          object.formatName(),
          partition.getReplica().getPartitionId(),
          environment.hasTierProofs()
              ? "that object is removed"
              : "that object is removed, or the feature level is raised");
    }
  }

  /** Has an object uploaded again that stays unreadable. After an outage, that is one upload. */
  private void recordReadFailure(RemoteObject object) {
    if (catalog.isDamaged(object) || ++readFailureCount >= MAX_READ_FAILURE_COUNT) {
      readFailureCount = 0;
      unreadableObjects.add(object);
      catalog.recordDamage(object);
    }
  }
}
