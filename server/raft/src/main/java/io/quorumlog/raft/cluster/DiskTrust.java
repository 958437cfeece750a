package io.quorumlog.raft.cluster;

/** What is known about whether a voter still has the votes and entries that it acknowledged. */
public enum DiskTrust {
  /** The process has caught up from a leader since it started. */
  VERIFIED,
  /** The disk looks intact, but so would a restored image. */
  UNVERIFIED,
  /** The disk was found empty or damaged. */
  LOST_DATA
}
