package io.quorumlog.metadata;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.FeatureRange;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.StartupException;
import io.quorumlog.raft.StateMachine;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Timer;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the committed log to a node's image and publishes each change. */
public final class MetadataLoader implements StateMachine, MetadataView {
  private final EventLoop loop;
  private final FeatureRange supportedLevels;

  /** Replaced on each addition, so a listener that is added during a delta skips that delta. */
  private List<Listener> listeners = List.of();

  /** Bounded by the callers' own request limits, and by their timeouts. */
  private final TreeMap<WaiterKey, Waiter> waiters =
      new TreeMap<>(
          Comparator.comparingLong(WaiterKey::endOffset).thenComparingLong(WaiterKey::sequence));

  private ClusterImage image;
  private @Nullable UUID clusterId;

  /** The result of the next entry, if it is already known. */
  private @Nullable MetadataDelta nextDelta;

  /** The end offset that all listeners have seen. It trails the image while they run. */
  private long publishedEndOffset;

  private long nextWaiterSequence;

  private record Listener(ListenerStage stage, Consumer<MetadataDelta> callback) {}

  private record WaiterKey(long endOffset, long sequence) {}

  private record Waiter(Timer timer, Consumer<Boolean> callback) {}

  public MetadataLoader(EventLoop loop) {
    this(loop, FeatureRange.createUpTo(FeatureLevels.LATEST));
  }

  /**
   * Creates a loader that halts the node, before any listener runs, at a feature level above {@code
   * supportedLevels}.
   */
  public MetadataLoader(EventLoop loop, FeatureRange supportedLevels) {
    this(loop, supportedLevels, ClusterImages.createEmpty());
  }

  public MetadataLoader(EventLoop loop, FeatureRange supportedLevels, ClusterImage emptyImage) {
    this.image = emptyImage;
    this.loop = loop;
    this.supportedLevels = supportedLevels;
  }

  @Override
  public void setClusterId(UUID clusterId) {
    this.clusterId = clusterId;
  }

  @Override
  public void applyEntry(long offset, byte[] payload) {
    if (offset != image.getEndOffset()) {
      throw new InvariantViolationException(
          "metadata entry at offset=%d does not follow endOffset=%d"
              .formatted(offset, image.getEndOffset()));
    }
    publishDelta(nextDelta == null ? image.applyBatch(offset + 1, payload) : nextDelta);
  }

  /**
   * Supplies the result of the next entry, which its author has already computed. It is ignored
   * unless it follows the current image.
   */
  public void offerNextDelta(MetadataDelta delta) {
    if (delta.previousImage().equals(image)) {
      nextDelta = delta;
    }
  }

  @Override
  public void loadSnapshot(long endOffset, byte[] snapshot) {
    if (endOffset < image.getEndOffset()) {
      throw new InvariantViolationException(
          "snapshot at endOffset=%d precedes the applied endOffset=%d"
              .formatted(endOffset, image.getEndOffset()));
    }
    publishDelta(
        ClusterImages.compareImages(image, MetadataSnapshots.decode(endOffset, snapshot, image)));
  }

  @Override
  public Supplier<byte[]> captureSnapshot() {
    ClusterImage capturedImage = image;
    return () -> MetadataSnapshots.encode(capturedImage);
  }

  @Override
  public ClusterImage getImage() {
    return image;
  }

  @Override
  public @Nullable UUID getClusterId() {
    return clusterId;
  }

  @Override
  public void addListener(ListenerStage stage, Consumer<MetadataDelta> listener) {
    listeners =
        Stream.concat(listeners.stream(), Stream.of(new Listener(stage, listener)))
            .sorted(Comparator.comparing(Listener::stage))
            .toList();
  }

  @Override
  public void waitForOffset(long endOffset, long timeoutNanos, Consumer<Boolean> callback) {
    if (endOffset <= publishedEndOffset) {
      callback.accept(true);
      return;
    }
    var key = new WaiterKey(endOffset, nextWaiterSequence++);
    Timer timer =
        loop.schedule(
            timeoutNanos,
            () -> {
              waiters.remove(key);
              callback.accept(false);
            });
    waiters.put(key, new Waiter(timer, callback));
  }

  private void publishDelta(MetadataDelta delta) {
    int level = delta.image().getFeatures().level();
    if (level > supportedLevels.maxLevel()) {
      throw new StartupException(supportedLevels.describeMismatch(level));
    }
    image = delta.image();
    nextDelta = null;
    for (Listener listener : listeners) {
      listener.callback.accept(delta);
    }
    publishedEndOffset = image.getEndOffset();
    while (!waiters.isEmpty() && waiters.firstKey().endOffset() <= publishedEndOffset) {
      Waiter waiter = waiters.pollFirstEntry().getValue();
      waiter.timer().cancel();
      waiter.callback().accept(true);
    }
  }
}
