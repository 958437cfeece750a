package io.quorumlog.runtime;

import io.quorumlog.common.config.Settings;

/** A running broker or controller. */
public interface Node {
  /**
   * Hands over the node's leaderships within a bounded time, then calls {@code onStopped} on any
   * thread. Thread-safe.
   */
  void shutDown(Runnable onStopped);

  /** Called on any thread with the changed, valid contents of the configuration file. */
  default void handleConfigReload(Settings settings) {}

  /** Called on any thread once the TLS keys of {@code settings} apply to {@code listenerName}. */
  default void handleTlsReload(Settings settings, String listenerName) {}
}
