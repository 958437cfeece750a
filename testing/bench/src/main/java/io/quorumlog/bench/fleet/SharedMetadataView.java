package io.quorumlog.bench.fleet;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.ListenerStage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Timer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SharedMetadata} up to the offset that one broker has fetched. Its deltas list only the
 * changed brokers. Confined to that broker's main loop.
 */
final class SharedMetadataView implements MetadataView {
  private record Waiter(long endOffset, Timer timer, Consumer<Boolean> callback) {}

  private final SharedMetadata shared;
  private final EventLoop loop;
  private final int brokerId;
  private final List<Consumer<MetadataDelta>> listeners = new ArrayList<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private ClusterImage image = ClusterImages.createEmpty();
  private @Nullable UUID clusterId;
  private boolean hasLedPartitionChanged;
  private boolean hasNewReplica;

  SharedMetadataView(SharedMetadata shared, EventLoop loop, int brokerId) {
    this.shared = shared;
    this.loop = loop;
    this.brokerId = brokerId;
  }

  void setClusterId(UUID clusterId) {
    this.clusterId = clusterId;
  }

  /** Returns whether the latest delta may have changed a partition that this broker leads. */
  boolean hasLedPartitionChanged() {
    return hasLedPartitionChanged;
  }

  /** Returns whether the latest delta may have created a partition on this broker. */
  boolean hasNewReplica() {
    return hasNewReplica;
  }

  /** Publishes the entries below {@code endOffset} as one delta. */
  void advanceImage(long endOffset) {
    List<SharedMetadata.Version> versions = shared.listVersions(image.getEndOffset(), endOffset);
    if (versions.isEmpty()) {
      return;
    }
    ClusterImage previousImage = image;
    image = versions.getLast().image();
    Set<Integer> changedBrokerIds = new LinkedHashSet<>();
    hasLedPartitionChanged = !shared.retainsVersionsAbove(previousImage.getEndOffset());
    hasNewReplica = hasLedPartitionChanged;
    for (SharedMetadata.Version version : versions) {
      hasNewReplica |= version.receiverIds().contains(brokerId);
      changedBrokerIds.addAll(version.changedBrokerIds());
      hasLedPartitionChanged |= version.leaderIds().contains(brokerId);
    }
    var delta =
        new MetadataDelta(
            previousImage, image, List.copyOf(changedBrokerIds), List.of(), List.of(), List.of());
    listeners.forEach(listener -> listener.accept(delta));
    for (Waiter waiter : List.copyOf(waiters)) {
      if (waiter.endOffset <= image.getEndOffset()) {
        waiters.remove(waiter);
        waiter.timer.cancel();
        waiter.callback.accept(true);
      }
    }
  }

  @Override
  public ClusterImage getImage() {
    return image;
  }

  @Override
  public @Nullable UUID getClusterId() {
    return clusterId;
  }

  /** Listeners run in the order of their registration, whatever their {@code stage}. */
  @Override
  public void addListener(ListenerStage stage, Consumer<MetadataDelta> listener) {
    listeners.add(listener);
  }

  @Override
  public void waitForOffset(long endOffset, long timeoutNanos, Consumer<Boolean> callback) {
    if (endOffset <= image.getEndOffset()) {
      callback.accept(true);
      return;
    }
    Timer timer =
        loop.schedule(
            timeoutNanos,
            () -> {
              waiters.removeIf(waiter -> waiter.callback.equals(callback));
              callback.accept(false);
            });
    waiters.add(new Waiter(endOffset, timer, callback));
  }
}
