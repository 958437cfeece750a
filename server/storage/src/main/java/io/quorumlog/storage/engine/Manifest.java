package io.quorumlog.storage.engine;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.state.Extent;
import io.quorumlog.storage.state.LogState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The part of a checkpoint that grows with the retained data, and of which each checkpoint changes
 * little: the segments, and the extents of the logs that have any.
 */
record Manifest(List<Segment> segments, Map<PartitionId, List<Extent>> extentsByPartition) {
  private static final Comparator<Segment> SEGMENT_ORDER =
      Comparator.comparingInt(Segment::segmentClass).thenComparingInt(Segment::firstCheckpoint);
  private static final Comparator<Extent> EXTENT_ORDER =
      Comparator.comparingLong(Extent::startOffset);

  /**
   * The change from one manifest to the next. Each array and list together are a {@link ListDiff}.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared; the array is the stored form.
  @Since(FeatureLevels.MANIFEST_FILES)
  record Edit(int[] segmentCounts, List<Segment> addedSegments, List<LogEdit> logs) {
    static final WireCodec<Edit> CODEC = WireCodec.forType(Edit.class);
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared; the array is the stored form.
  record LogEdit(PartitionId partitionId, int[] extentCounts, List<Extent> addedExtents) {}

  /** Returns a manifest to which edits can be applied. */
  static Manifest createEmpty() {
    return new Manifest(new ArrayList<>(), new LinkedHashMap<>());
  }

  /** Refers to the immutable lists of {@code logs}, and copies none. */
  static Manifest captureState(List<Segment> segments, Map<PartitionId, LogState> logs) {
    Map<PartitionId, List<Extent>> extentsByPartition = new LinkedHashMap<>();
    logs.forEach(
        (partitionId, log) -> {
          if (!log.extents.isEmpty()) {
            extentsByPartition.put(partitionId, log.extents);
          }
        });
    return new Manifest(segments, extentsByPartition);
  }

  long countEntries() {
    return segments.size() + extentsByPartition.values().stream().mapToLong(List::size).sum();
  }

  List<Extent> getExtents(PartitionId partitionId) {
    return extentsByPartition.getOrDefault(partitionId, List.of());
  }

  Edit computeEditFrom(Manifest previous) {
    List<LogEdit> logs = new ArrayList<>();
    Stream.concat(
            extentsByPartition.keySet().stream(),
            previous.extentsByPartition.keySet().stream()
                .filter(id -> !extentsByPartition.containsKey(id)))
        .forEach(
            partitionId -> {
              var diff =
                  ListDiff.compareLists(
                      previous.getExtents(partitionId), getExtents(partitionId), EXTENT_ORDER);
              if (diff.counts().length > 0) {
                logs.add(new LogEdit(partitionId, diff.counts(), diff.added()));
              }
            });
    var diff = ListDiff.compareLists(previous.segments, segments, SEGMENT_ORDER);
    return new Edit(diff.counts(), diff.added(), logs);
  }

  void applyEdit(Edit edit) {
    new ListDiff<>(edit.segmentCounts(), edit.addedSegments()).applyTo(segments);
    for (LogEdit log : edit.logs()) {
      new ListDiff<>(log.extentCounts(), log.addedExtents())
          .applyTo(extentsByPartition.computeIfAbsent(log.partitionId(), _ -> new ArrayList<>()));
    }
  }
}
