package io.quorumlog.runtime;

/** A running broker or controller. */
public interface Node {
  /**
   * Hands over the node's leaderships within a bounded time, then calls {@code onStopped} on any
   * thread. Thread-safe.
   */
  void shutDown(Runnable onStopped);
}
