package io.quorumlog.controllerclient;

import io.quorumlog.controllerclient.message.ControllerRequest;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Timer;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Waits until the local image is current. At most one request is outstanding. A caller that arrives
 * after it was sent shares the next one, because the earlier answer may predate the call.
 */
final class MetadataBarrier {
  private final EventLoop loop;
  private final MetadataView metadata;
  private final ControllerChannel channel;

  /** The callers that the next request serves. A caller leaves when it times out. */
  private Set<Waiter> queuedWaiters = new LinkedHashSet<>();

  private boolean requestOutstanding;

  MetadataBarrier(EventLoop loop, MetadataView metadata, ControllerChannel channel) {
    this.loop = loop;
    this.metadata = metadata;
    this.channel = channel;
  }

  void waitForCurrentMetadata(long timeoutNanos, Consumer<Boolean> callback) {
    queuedWaiters.add(new Waiter(timeoutNanos, callback));
    if (!requestOutstanding) {
      sendRequest();
    }
  }

  private void sendRequest() {
    Set<Waiter> waiters = queuedWaiters;
    queuedWaiters = new LinkedHashSet<>();
    requestOutstanding = true;
    channel.sendRequest(
        new ControllerRequest.ReadCommitOffset(),
        response -> {
          requestOutstanding = false;
          if (!queuedWaiters.isEmpty()) {
            sendRequest();
          }
          long deadlineNanos = 0;
          for (Waiter waiter : waiters) {
            deadlineNanos = Math.max(deadlineNanos, waiter.deadlineNanos);
          }
          metadata.waitForOffset(
              response.commitOffset(),
              Math.max(0, deadlineNanos - loop.getNanos()),
              reached -> waiters.forEach(waiter -> waiter.completeWait(reached)));
        });
  }

  private final class Waiter {
    private final long deadlineNanos;
    private final Consumer<Boolean> callback;
    private final Timer timer;
    private boolean completed;

    Waiter(long timeoutNanos, Consumer<Boolean> callback) {
      this.deadlineNanos = loop.getNanos() + timeoutNanos;
      this.callback = callback;
      this.timer =
          loop.schedule(
              timeoutNanos,
              () -> {
                queuedWaiters.remove(this);
                completeWait(false);
              });
    }

    void completeWait(boolean current) {
      if (!completed) {
        completed = true;
        timer.cancel();
        callback.accept(current);
      }
    }
  }
}
