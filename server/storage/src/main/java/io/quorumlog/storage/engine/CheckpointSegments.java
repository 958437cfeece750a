package io.quorumlog.storage.engine;

import io.quorumlog.storage.segment.Segment;
import java.util.List;

/**
 * The segments of the newest checkpoint and of the one before it. Logs adopt a checkpoint in
 * slices, so the extents of each log come from one of these two.
 *
 * <p>A log selects its segments by checkpoint number. Storing a reference in each log would mark
 * one G1 card per log, and the next collection would scan them all (journal/stress-latency.md).
 */
final class CheckpointSegments {
  private int newestNumber;
  private List<Segment> newestSegments;
  private List<Segment> previousSegments = List.of();

  CheckpointSegments(int checkpointNumber, List<Segment> segments) {
    this.newestNumber = checkpointNumber;
    this.newestSegments = segments;
  }

  int getNewestNumber() {
    return newestNumber;
  }

  /** Requires that every log with extents has adopted the newest checkpoint so far. */
  void addCheckpoint(int checkpointNumber, List<Segment> segments) {
    previousSegments = newestSegments;
    newestNumber = checkpointNumber;
    newestSegments = segments;
  }

  /** A log whose {@code checkpointNumber} is older than both checkpoints has no extents. */
  List<Segment> getSegments(int checkpointNumber) {
    return checkpointNumber == newestNumber ? newestSegments : previousSegments;
  }
}
