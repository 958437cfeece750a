package io.quorumlog.coordinator.api;

/**
 * Lets the broker's metadata catch up before a topic name is resolved, since the topic may have
 * been recreated, and before a coordinator is named.
 */
@FunctionalInterface
public interface MetadataBarrier {
  /**
   * Runs {@code action} once the image includes all earlier changes, or after a short wait without
   * controllers.
   */
  void runWithCurrentMetadata(Runnable action);
}
