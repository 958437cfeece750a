package io.quorumlog.replication.partition;

import io.quorumlog.replication.Replica;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A linked list of listeners that may change during a notification. */
final class ReplicaListeners {
  private @Nullable Entry head;

  /** Adds {@code listener} at the head, where no running notification reaches it. */
  Replica.Subscription addListener(Replica.Listener listener) {
    Entry entry = new Entry(listener);
    entry.next = head;
    if (head != null) {
      head.previous = entry;
    }
    head = entry;
    return entry;
  }

  void notifyListeners(BiConsumer<Replica.Listener, Replica> event, Replica replica) {
    for (Entry entry = head; entry != null; entry = entry.next) {
      if (!entry.cancelled) {
        event.accept(entry.listener, replica);
      }
    }
  }

  private final class Entry implements Replica.Subscription {
    private final Replica.Listener listener;
    private @Nullable Entry previous;

    /** Stays set after cancellation, so that a notification that is at this entry can continue. */
    private @Nullable Entry next;

    private boolean cancelled;

    Entry(Replica.Listener listener) {
      this.listener = listener;
    }

    @Override
    public void cancel() {
      if (cancelled) {
        return;
      }
      cancelled = true;
      if (previous == null) {
        head = next;
      } else {
        previous.next = next;
      }
      if (next != null) {
        next.previous = previous;
      }
    }
  }
}
