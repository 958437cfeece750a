package io.quorumlog.tier;

import java.util.HashSet;
import java.util.Set;

/**
 * The callback with which one client request waits for the object store. A store that hangs
 * outlasts any number of requests, so each must call {@link #cancel} when it ends.
 */
public final class RequestWaiter implements Runnable {
  private final Runnable callback;

  /** The events for which this waits. */
  final Set<Waiters> events = new HashSet<>();

  public RequestWaiter(Runnable callback) {
    this.callback = callback;
  }

  @Override
  public void run() {
    callback.run();
  }

  public void cancel() {
    events.forEach(event -> event.removeWaiter(this));
    events.clear();
  }
}
