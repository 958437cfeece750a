package io.quorumlog.broker.admin;

import io.quorumlog.metadata.ListenerStage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Decides when a producer's metadata refresh is answered: once the local image is current, or as
 * soon as it shows the recent loss of a broker. The producer waits for that entry, and a current
 * image would also have to include the ISR confirmations that follow it.
 */
final class RefreshBarrier {
  /** For how long the loss of a broker is assumed to be the cause of refreshes. */
  private static final long RECENT_LOSS_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private final Consumer<Runnable> metadataBarrier;

  /** Bounded by the connections' limits on requests in flight. */
  private final SequencedSet<Runnable> waitingActions = new LinkedHashSet<>();

  private long recentLossEndNanos = Long.MIN_VALUE;

  /** {@code metadataBarrier} runs its argument once the image is current, or after a timeout. */
  RefreshBarrier(EventLoop loop, MetadataView view, Consumer<Runnable> metadataBarrier) {
    this.loop = loop;
    this.metadataBarrier = metadataBarrier;
    view.addListener(ListenerStage.METADATA_REQUESTS, this::handleDelta);
  }

  void waitForLeaders(Runnable action) {
    if (loop.getNanos() < recentLossEndNanos) {
      action.run();
      return;
    }
    waitingActions.add(action);
    metadataBarrier.accept(
        () -> {
          if (waitingActions.remove(action)) {
            action.run();
          }
        });
  }

  private void handleDelta(MetadataDelta delta) {
    if (delta.deactivatesBroker()) {
      recentLossEndNanos = loop.getNanos() + RECENT_LOSS_NANOS;
      while (!waitingActions.isEmpty()) {
        // This broker's ISR confirmations are sent first.
        loop.execute(waitingActions.removeFirst());
      }
    }
  }
}
