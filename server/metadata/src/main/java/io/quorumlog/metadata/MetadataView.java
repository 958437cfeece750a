package io.quorumlog.metadata;

import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's committed metadata. Confined to the event loop that applies it. */
public interface MetadataView {
  ClusterImage getImage();

  /** Returns null until the node has joined a cluster. */
  @Nullable UUID getClusterId();

  /**
   * Calls {@code listener} for each later delta, after {@link #getImage} reflects it. Listeners run
   * by stage, and within one in the order of their registration.
   */
  void addListener(ListenerStage stage, Consumer<MetadataDelta> listener);

  /** Adds a listener of the stage {@link ListenerStage#UNORDERED}. */
  default void addListener(Consumer<MetadataDelta> listener) {
    addListener(ListenerStage.UNORDERED, listener);
  }

  /**
   * Reports, after the listeners ran, whether the image reached {@code endOffset} within {@code
   * timeoutNanos}. The callback may run at once.
   */
  void waitForOffset(long endOffset, long timeoutNanos, Consumer<Boolean> callback);
}
