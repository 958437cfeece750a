package io.quorumlog.replication;

/** The waits of a write that a broker times, once per frame or tick. */
public enum WriteStage {
  /** From the first new batch of a tick until its frames are sent. */
  TICK,
  /** From sending a frame until the follower's acknowledgement. */
  REPLICATION,
  /** The follower's part of that: from reading a frame until it is synced. */
  FOLLOWER_SYNC
}
