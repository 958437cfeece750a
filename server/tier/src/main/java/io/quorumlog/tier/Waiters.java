package io.quorumlog.tier;

import java.util.LinkedHashSet;
import java.util.Set;

/** The callbacks that wait for one event. Equal ones run once. */
final class Waiters {
  private Set<Runnable> callbacks = new LinkedHashSet<>();

  void addWaiter(Runnable callback) {
    callbacks.add(callback);
    if (callback instanceof RequestWaiter waiter) {
      waiter.events.add(this);
    }
  }

  void removeWaiter(RequestWaiter waiter) {
    callbacks.remove(waiter);
  }

  boolean isEmpty() {
    return callbacks.isEmpty();
  }

  /** A callback that is added meanwhile waits for the next call. */
  void notifyWaiters() {
    Set<Runnable> notified = callbacks;
    callbacks = new LinkedHashSet<>();
    for (Runnable callback : notified) {
      if (callback instanceof RequestWaiter waiter && !callbacks.contains(waiter)) {
        waiter.events.remove(this);
      }
      callback.run();
    }
  }
}
