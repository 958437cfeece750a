package io.quorumlog.tier;

import io.quorumlog.metadata.ControllerTerms;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.RemoteSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one partition that its leader knows. Successive leaders may have uploaded
 * overlapping ones, so it selects one for each offset.
 */
final class ObjectCatalog {
  /** The offsets for which {@code object} is selected. */
  record Span(long startOffset, long endOffset, RemoteObject object) {
    /** Returns a lower bound of the size of the span's batches. */
    long getMinBytes() {
      return startOffset == object.startOffset() && endOffset == object.endOffset()
          ? object.batchBytes()
          : 0;
    }
  }

  private static final Comparator<RemoteObject> BY_START_OFFSET =
      Comparator.comparingLong(RemoteObject::startOffset);

  private static final Comparator<RemoteObject> LATEST_FIRST =
      Comparator.comparingInt(RemoteObject::uploaderEpoch)
          .thenComparingLong(RemoteObject::tombstoneHorizon)
          .thenComparingLong(RemoteObject::endOffset)
          .reversed();

  private final ReadableLog log;
  private final int leaderEpoch;

  /** The objects of this log's history, by start offset. Some may be below the earliest offset. */
  private final List<RemoteObject> objects = new ArrayList<>();

  /** The listed objects of this or a later epoch that ended above the log. */
  private final List<RemoteObject> futureObjects = new ArrayList<>();

  private final List<DeletionMarker> markers = new ArrayList<>();

  /** The markers of a higher epoch that were listed before this leader was confirmed as current. */
  private final Set<DeletionMarker> foreignMarkers = new HashSet<>();

  /** Likewise, the objects of a higher uploader epoch. */
  private final Set<RemoteObject> foreignObjects = new HashSet<>();

  private final List<RejectionMarker> rejections = new ArrayList<>();

  /** The rejections of an undone history, whose replacements may differ from this log. */
  private final List<RejectionMarker> undoneRejections = new ArrayList<>();

  /** How often each object was found damaged. */
  private final Map<RemoteObject, Integer> failureCounts = new HashMap<>();

  /** How often a read of each object has failed otherwise, which may have been an outage. */
  private final Map<RemoteObject, Integer> readErrorCounts = new HashMap<>();

  /** The objects that a comparison has found to differ from the log. */
  private final Set<RemoteObject> differentObjects = new HashSet<>();

  /** The objects that may not replace a rejected one, until this leader uploads them. */
  private final Set<RemoteObject> supersededObjects = new HashSet<>();

  /** In offset order. Offsets between two spans have no object. */
  private final List<Span> spans = new ArrayList<>();

  /** The log's tombstone horizon when {@link #spans} were selected. */
  private long tombstoneHorizon;

  private int divergedObjectCount;

  /** That of the partition's last unclean election as of the last listing, if any. */
  private int uncleanLeaderEpoch;

  ObjectCatalog(ReadableLog log, int leaderEpoch) {
    this.log = log;
    this.leaderEpoch = leaderEpoch;
  }

  /**
   * Replaces the contents with a listing.
   *
   * @param uncleanLeaderEpoch that of the partition's last unclean election, if any
   */
  void applyListing(List<String> names, int uncleanLeaderEpoch, ControllerTerms terms) {
    this.uncleanLeaderEpoch = uncleanLeaderEpoch;
    Set<RemoteObject> knownObjects = new HashSet<>(objects);
    objects.clear();
    futureObjects.clear();
    markers.clear();
    rejections.clear();
    undoneRejections.clear();
    divergedObjectCount = 0;
    for (String name : names) {
      DeletionMarker marker = DeletionMarker.parseName(name);
      if (marker != null) {
        markers.add(marker);
      }
      RejectionMarker rejection = RejectionMarker.parseName(name);
      if (rejection != null) {
        (rejection.isUndone(terms) ? undoneRejections : rejections).add(rejection);
      }
      RemoteObject object = RemoteObject.parseName(name);
      if (object == null) {
        continue;
      }
      if (knownObjects.contains(object) || belongsToLog(object)) {
        objects.add(object);
      } else if (object.endOffset() > log.getEndOffset() && object.lastEpoch() >= leaderEpoch) {
        futureObjects.add(object);
      } else {
        divergedObjectCount++;
      }
    }
    foreignMarkers.retainAll(markers);
    objects.sort(BY_START_OFFSET);
    Set<RemoteObject> listedObjects = new HashSet<>(objects);
    failureCounts.keySet().retainAll(listedObjects);
    readErrorCounts.keySet().retainAll(listedObjects);
    supersededObjects.retainAll(listedObjects);
    listedObjects.addAll(futureObjects);
    differentObjects.retainAll(listedObjects);
    if (!foreignObjects.isEmpty()) {
      foreignObjects.retainAll(streamNamedObjects().collect(Collectors.toSet()));
    }
    selectSpans();
  }

  /** Adds an object that this leader has uploaded. */
  void addObject(RemoteObject object) {
    supersededObjects.remove(object);
    boolean isRepeated = failureCounts.remove(object) != null || objects.contains(object);
    boolean isLast = objects.isEmpty() || objects.getLast().startOffset() < object.startOffset();
    if (!isRepeated) {
      objects.add(object);
    }
    if (isLast
        && !isRepeated
        && !spans.isEmpty()
        && spans.getLast().endOffset() == object.startOffset()) {
      spans.add(new Span(object.startOffset(), object.endOffset(), object));
    } else {
      objects.sort(BY_START_OFFSET);
      selectSpans();
    }
  }

  /** Prefers other objects from now on, and keeps the local copy of this one's records. */
  void recordDamage(RemoteObject object) {
    failureCounts.merge(object, 1, Integer::sum);
    selectSpans();
  }

  boolean isDamaged(RemoteObject object) {
    return failureCounts.containsKey(object);
  }

  /** Lets the next read try another object with the same offsets, if there is one. */
  void recordReadError(RemoteObject object) {
    readErrorCounts.merge(object, 1, Integer::sum);
    selectSpans();
  }

  /** Has the local batches of {@code object} uploaded again. */
  void recordDifference(RemoteObject object) {
    differentObjects.add(object);
    selectSpans();
  }

  /** Has the local batches of {@code intactObjects} uploaded again. */
  void supersedeObjects(List<RemoteObject> intactObjects) {
    supersededObjects.addAll(intactObjects);
    selectSpans();
  }

  boolean isDifferent(RemoteObject object) {
    return differentObjects.contains(object);
  }

  void addRejection(RejectionMarker rejection) {
    rejections.add(rejection);
    selectSpans();
  }

  /** Returns the offset from which on {@code object} is rejected, or else its end offset. */
  long getServedEndOffset(RemoteObject object) {
    long endOffset = object.endOffset();
    for (RejectionMarker rejection : rejections) {
      if (rejection.object().equals(object)) {
        endOffset = Math.min(endOffset, rejection.fromOffset());
      }
    }
    return endOffset;
  }

  /** Forgets the damage of an object from which a read has succeeded since. */
  void recordRemoteRead(RemoteObject object) {
    if (object.endOffset() <= log.getStartOffset()) {
      failureCounts.remove(object);
    }
  }

  /** Adapts the spans to the log's earliest offset and tombstone horizon. */
  void updateSpans() {
    if (tombstoneHorizon != log.getTombstoneHorizon()) {
      selectSpans();
    }
    spans.subList(0, findSpanIndex(log.getEarliestOffset())).clear();
  }

  /** Returns null if no object has {@code offset}. */
  @Nullable Span findSpan(long offset) {
    int index = findSpanIndex(offset);
    return index < spans.size() && spans.get(index).startOffset() <= offset
        ? spans.get(index)
        : null;
  }

  /** Returns the spans that end above {@code offset}. */
  List<Span> listSpansFrom(long offset) {
    return spans.subList(findSpanIndex(offset), spans.size());
  }

  /** Returns the spans from the one that has {@code offset} to the first gap. */
  List<Span> listAdjacentSpans(long offset) {
    int fromIndex = findSpanIndex(offset);
    int toIndex = fromIndex;
    while (toIndex < spans.size() && spans.get(toIndex).startOffset() <= offset) {
      offset = spans.get(toIndex++).endOffset();
    }
    return spans.subList(fromIndex, toIndex);
  }

  /**
   * Returns null unless there are records below {@code endOffset}, and objects have all of them
   * that the log's summary does not cover.
   */
  @Nullable RemoteSummary summarizeRecordsBefore(long endOffset) {
    RemoteSummary summary = summarizeRecords(log.getEarliestOffset(), endOffset);
    RemoteSummary previous = log.getRemoteSummary();
    if (summary != null || previous == null || previous.startOffset() > log.getEarliestOffset()) {
      return summary;
    }
    RemoteSummary rest = summarizeRecords(previous.endOffset(), endOffset);
    return rest == null
        ? null
        : new RemoteSummary(
            log.getEarliestOffset(),
            endOffset,
            Math.max(previous.maxTimestampMillis(), rest.maxTimestampMillis()),
            rest.isLastBatchDated());
  }

  private @Nullable RemoteSummary summarizeRecords(long startOffset, long endOffset) {
    List<Span> included =
        listAdjacentSpans(startOffset).stream()
            .takeWhile(span -> span.startOffset() < endOffset)
            .toList();
    if (startOffset >= endOffset
        || included.isEmpty()
        || included.getLast().endOffset() < endOffset) {
      return null;
    }
    RemoteObject last = included.getLast().object();
    return new RemoteSummary(
        startOffset,
        endOffset,
        included.stream().mapToLong(span -> span.object().maxTimestampMillis()).max().orElseThrow(),
        last.isLastBatchDated() && last.endOffset() == endOffset);
  }

  /** Returns the spans from the start offset on whose objects can replace the local batches. */
  List<Span> listUploadedSpans() {
    return listAdjacentSpans(log.getStartOffset()).stream()
        .takeWhile(span -> canReplaceLocalBatches(span.object()))
        .toList();
  }

  /** Returns the objects above the start offset that a later leader may take for this log's. */
  Stream<RemoteObject> streamLocalCandidates() {
    return Stream.concat(objects.stream(), futureObjects.stream())
        .filter(
            object ->
                getServedEndOffset(object) > Math.max(object.startOffset(), log.getStartOffset()))
        .filter(
            object ->
                object.endOffset() > log.getHighWatermark()
                    || log.findEpochOfOffset(object.endOffset() - 1) == object.lastEpoch());
  }

  /** Returns the offset at which the next object starts. */
  long getUploadOffset() {
    List<Span> uploaded = listUploadedSpans();
    return uploaded.isEmpty() ? log.getStartOffset() : uploaded.getLast().endOffset();
  }

  /** Returns the number of remote offsets without an object. */
  long countAbsentOffsets() {
    return log.getRemoteOffsetCount() - spans.stream().mapToLong(this::countRemoteOffsets).sum();
  }

  /** Returns whether the log has remote records and the store none, as in a wrong bucket. */
  boolean lacksAllRemoteRecords() {
    return log.getRemoteOffsetCount() > 0 && countAbsentOffsets() == log.getRemoteOffsetCount();
  }

  /**
   * Returns whether a marker covers {@code offset}, which the log has. A restore or an unclean
   * election has then undone its deletion.
   */
  boolean hasUndoneDeletionAbove(long offset) {
    return markers.stream().anyMatch(marker -> marker.earliestOffset() > offset);
  }

  /** Returns the markers of undone deletions that no later leader has stored. */
  List<DeletionMarker> listUndoneDeletions() {
    return markers.stream()
        .filter(marker -> marker.earliestOffset() > log.getEarliestOffset())
        .filter(marker -> !mayBeFromSuccessor(marker))
        .toList();
  }

  /** Returns the markers that are either a later leader's, or from a history that is undone. */
  List<DeletionMarker> listPossibleSuccessorMarkers() {
    return markers.stream().filter(this::mayBeFromSuccessor).toList();
  }

  /**
   * Like {@link #listPossibleSuccessorMarkers}, for objects, also those that only a marker names.
   */
  List<RemoteObject> listPossibleSuccessorObjects() {
    return streamNamedObjects().filter(this::mayBeFromSuccessor).toList();
  }

  private Stream<RemoteObject> streamNamedObjects() {
    return Stream.concat(
        Stream.concat(objects.stream(), futureObjects.stream()),
        Stream.concat(rejections.stream(), undoneRejections.stream()).map(RejectionMarker::object));
  }

  /** Records that this leader had no successor when the arguments were listed. */
  void recordForeignEntries(List<DeletionMarker> listedMarkers, List<RemoteObject> listedObjects) {
    foreignMarkers.addAll(listedMarkers);
    foreignObjects.addAll(listedObjects);
  }

  /**
   * Returns whether {@code object} ends with a batch of a history that a restore has undone. No
   * earlier leader has evicted on it, and a later one would accept it if its epoch is issued again.
   */
  boolean endsWithUndoneBatch(RemoteObject object) {
    return futureObjects.contains(object) && !mayBeFromSuccessor(object);
  }

  boolean mayBeFromSuccessor(RemoteObject object) {
    return object.uploaderEpoch() > leaderEpoch && !foreignObjects.contains(object);
  }

  private boolean mayBeFromSuccessor(DeletionMarker marker) {
    return marker.leaderEpoch() > leaderEpoch && !foreignMarkers.contains(marker);
  }

  /** Returns the end of the last remote offsets whose objects a leader has deleted, or 0. */
  long findDeletedOffset() {
    long deletedOffset = 0;
    long offset = log.getEarliestOffset();
    for (int index = findSpanIndex(offset); offset < log.getStartOffset(); index++) {
      Span span = index < spans.size() ? spans.get(index) : null;
      long gapEndOffset =
          Math.min(log.getStartOffset(), span == null ? Long.MAX_VALUE : span.startOffset());
      int lastEpoch = log.findEpochOfOffset(gapEndOffset - 1);
      if (gapEndOffset > offset
          && markers.stream().anyMatch(marker -> marker.coversRecords(gapEndOffset, lastEpoch))) {
        deletedOffset = gapEndOffset;
      }
      offset = span == null ? Long.MAX_VALUE : span.endOffset();
    }
    return deletedOffset;
  }

  /** Returns up to {@code maxCount} objects that the leader of {@code marker} may delete. */
  List<RemoteObject> listDeletableObjects(DeletionMarker marker, int maxCount) {
    return objects.stream()
        .takeWhile(object -> object.startOffset() < marker.earliestOffset())
        .filter(object -> isDeletable(object, marker))
        .limit(maxCount)
        .toList();
  }

  /** Returns up to {@code maxCount} rejections whose objects {@code marker} has let go. */
  List<RejectionMarker> listDeletableRejections(DeletionMarker marker, int maxCount) {
    return Stream.concat(rejections.stream(), undoneRejections.stream())
        .filter(rejection -> isDeletable(rejection.object(), marker))
        .filter(rejection -> !objects.contains(rejection.object()))
        .limit(maxCount)
        .toList();
  }

  private boolean isDeletable(RemoteObject object, DeletionMarker ownMarker) {
    return object.endOffset() <= ownMarker.earliestOffset() && !mayBeFromSuccessor(object);
  }

  boolean containsMarker(DeletionMarker marker) {
    return markers.contains(marker);
  }

  /** Adds a stored marker, and removes and returns the markers that it makes redundant. */
  List<DeletionMarker> replaceMarkers(DeletionMarker marker) {
    markers.remove(marker);
    List<DeletionMarker> redundant =
        markers.stream()
            .filter(other -> marker.coversRecords(other.earliestOffset(), other.leaderEpoch()))
            .toList();
    markers.removeAll(redundant);
    markers.add(marker);
    return redundant;
  }

  void removeObjects(List<RemoteObject> deleted) {
    objects.removeAll(deleted);
    deleted.forEach(failureCounts::remove);
    deleted.forEach(readErrorCounts::remove);
    deleted.forEach(differentObjects::remove);
    deleted.forEach(supersededObjects::remove);
  }

  void removeMarkers(List<DeletionMarker> deletedMarkers, List<RejectionMarker> deletedRejections) {
    markers.removeAll(deletedMarkers);
    rejections.removeAll(deletedRejections);
    undoneRejections.removeAll(deletedRejections);
  }

  TierStatistics.Usage measureUsage(long pendingBytes) {
    long differentObjectCount =
        Stream.concat(differentObjects.stream(), rejections.stream().map(RejectionMarker::object))
            .distinct()
            .count();
    long damagedOffsetCount =
        spans.stream()
            .filter(span -> failureCounts.containsKey(span.object()))
            .mapToLong(this::countRemoteOffsets)
            .sum();
    return new TierStatistics.Usage(
        objects.size(),
        objects.stream().mapToLong(RemoteObject::getSizeBytes).sum(),
        divergedObjectCount + differentObjectCount,
        pendingBytes,
        countAbsentOffsets() + damagedOffsetCount);
  }

  /**
   * Two logs with a batch of the same epoch at one offset are equal up to there. Any other object
   * may be the last copy of records that an unclean election has lost, so it is never deleted.
   */
  private boolean belongsToLog(RemoteObject object) {
    if (object.endOffset() <= log.getEarliestOffset()) {
      return object.uploaderEpoch() >= uncleanLeaderEpoch;
    }
    int epoch = log.findEpochOfOffset(object.endOffset() - 1);
    // A new copy that must lead without its state snapshot knows no epochs of remote records.
    return epoch == object.lastEpoch()
        || (epoch == ReadableLog.NO_EPOCH && object.endOffset() <= log.getStartOffset());
  }

  /** An object from before a compaction may have a record whose tombstone is gone. */
  boolean predatesHorizon(RemoteObject object) {
    return object.startOffset() < tombstoneHorizon
        && object.tombstoneHorizon() < Math.min(tombstoneHorizon, object.endOffset());
  }

  private boolean canReplaceLocalBatches(RemoteObject object) {
    return !isDamaged(object)
        && !isDifferent(object)
        && !predatesHorizon(object)
        && !supersededObjects.contains(object);
  }

  private boolean hasUndoneRejection(RemoteObject object) {
    return undoneRejections.stream().anyMatch(rejection -> rejection.object().equals(object));
  }

  /**
   * Ranks {@code object} by how much of this log its uploader is known to have had. One whose
   * history epoch the log lacks is from an undone history, whatever markers the store has.
   */
  private int computeHistoryRank(RemoteObject object) {
    int epoch = object.historyEpoch();
    return epoch == RemoteObject.NO_HISTORY_EPOCH || log.findEpochEnd(epoch).leaderEpoch() == epoch
        ? epoch
        : Integer.MIN_VALUE;
  }

  /**
   * An object of an undone history is neither served nor used for an eviction. One from before an
   * unclean election may be the only copy of its records, although the log lacks its history epoch.
   */
  private boolean isUndoneByRestore(RemoteObject object) {
    return computeHistoryRank(object) == Integer.MIN_VALUE
        && object.uploaderEpoch() >= uncleanLeaderEpoch;
  }

  private void selectSpans() {
    tombstoneHorizon = log.getTombstoneHorizon();
    spans.clear();
    var candidates =
        new PriorityQueue<>(
            Comparator.comparing(this::predatesHorizon)
                .thenComparing(this::isDifferent)
                .thenComparingInt(object -> failureCounts.getOrDefault(object, 0))
                .thenComparingInt(object -> readErrorCounts.getOrDefault(object, 0))
                .thenComparing(supersededObjects::contains)
                .thenComparing(Comparator.comparingInt(this::computeHistoryRank).reversed())
                .thenComparing(object -> !hasUndoneRejection(object))
                .thenComparing(LATEST_FIRST));
    long offset = log.getEarliestOffset();
    for (int index = 0; index < objects.size() || !candidates.isEmpty(); ) {
      if (candidates.isEmpty()) {
        offset = Math.max(offset, objects.get(index).startOffset());
      }
      while (index < objects.size() && objects.get(index).startOffset() <= offset) {
        candidates.add(objects.get(index++));
      }
      RemoteObject best = candidates.element();
      long bestEndOffset = getServedEndOffset(best);
      if (bestEndOffset <= offset || isUndoneByRestore(best)) {
        candidates.remove();
        continue;
      }
      // A better object may start at the start offset, where uploads resume.
      long endOffset =
          offset < log.getStartOffset()
              ? Math.min(bestEndOffset, log.getStartOffset())
              : bestEndOffset;
      spans.add(new Span(offset, endOffset, best));
      offset = endOffset;
    }
  }

  /** Returns the index of the first span that ends above {@code offset}. */
  private int findSpanIndex(long offset) {
    int lowIndex = 0;
    for (int highIndex = spans.size(); lowIndex < highIndex; ) {
      int middleIndex = (lowIndex + highIndex) >>> 1;
      if (spans.get(middleIndex).endOffset() > offset) {
        highIndex = middleIndex;
      } else {
        lowIndex = middleIndex + 1;
      }
    }
    return lowIndex;
  }

  private long countRemoteOffsets(Span span) {
    return Math.max(
        0,
        Math.min(span.endOffset(), log.getStartOffset())
            - Math.max(span.startOffset(), log.getEarliestOffset()));
  }
}
