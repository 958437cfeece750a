package io.quorumlog.coordinator.state;

/** A group's position in one partition. */
public record CommittedOffset(long offset, int leaderEpoch, String metadata) {
  /** What OffsetFetch reports for a partition without a commit. */
  public static final CommittedOffset NONE = new CommittedOffset(-1, -1, "");
}
