package io.quorumlog.replication.link;

/** A peer's replica of a partition that this broker leads. It outlasts the links to that peer. */
public interface PeerReplica {
  /** Starts a session on the peer's current link, if it has one. */
  void openSession();

  void closeSession();

  /**
   * Applies the timeouts of a replica that is not replicating live.
   *
   * @return whether it needs no further checks
   */
  boolean checkProgress();

  /** Has the partition's ISR reviewed, because the state of the peer has changed. */
  void requestIsrReview();
}
