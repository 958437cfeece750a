package io.quorumlog.raft.cluster;

import io.quorumlog.common.wire.WireTag;

/** What is known about whether a voter still has the votes and entries that it acknowledged. */
public enum DiskTrust {
  /** The process has caught up from a leader since it started. */
  @WireTag(0)
  VERIFIED,
  /** The disk looks intact, but so would a restored image. */
  @WireTag(1)
  UNVERIFIED,
  /** The disk was found empty or damaged. */
  @WireTag(2)
  LOST_DATA
}
