package io.quorumlog.replication.partition;

import io.quorumlog.replication.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The appends and record deletions of one leader that wait for the ISR, each kind in offset order.
 */
public final class WaitingRequests {
  /** Appends are linked, because a deque and its array would be two more cache misses for each. */
  private static final class Append {
    final long baseOffset;
    final long endOffset;
    final long maxTimestampMillis;
    final Replica.AppendCallback callback;
    @Nullable Append next;

    Append(
        long baseOffset, long endOffset, long maxTimestampMillis, Replica.AppendCallback callback) {
      this.baseOffset = baseOffset;
      this.endOffset = endOffset;
      this.maxTimestampMillis = maxTimestampMillis;
      this.callback = callback;
    }
  }

  private record Deletion(long startOffset, long endOffset, Consumer<Errors> callback) {}

  private @Nullable Append firstAppend;
  private @Nullable Append lastAppend;
  private int appendCount;

  /** Null until the first deletion. */
  private @Nullable ArrayDeque<Deletion> deletions;

  public static void failAppend(Replica.AppendCallback callback, Errors error) {
    callback.completeAppend(error, -1, -1);
  }

  public int getCount() {
    return appendCount + (deletions == null ? 0 : deletions.size());
  }

  /**
   * Returns the offset that the first waiting append needs, or {@link Long#MAX_VALUE} without one.
   */
  long getFirstEndOffset() {
    return firstAppend == null ? Long.MAX_VALUE : firstAppend.endOffset;
  }

  void addAppend(
      long baseOffset, long endOffset, long maxTimestampMillis, Replica.AppendCallback callback) {
    insertAppend(new Append(baseOffset, endOffset, maxTimestampMillis, callback));
  }

  private void insertAppend(Append append) {
    Append previous = lastAppend;
    if (previous != null && previous.endOffset > append.endOffset) {
      // A duplicate precedes the later batches that are waiting.
      previous = null;
      for (Append next = firstAppend;
          next != null && next.endOffset <= append.endOffset;
          next = next.next) {
        previous = next;
      }
    }
    if (previous == null) {
      append.next = firstAppend;
      firstAppend = append;
    } else {
      append.next = previous.next;
      previous.next = append;
    }
    if (append.next == null) {
      lastAppend = append;
    }
    appendCount++;
  }

  private Append removeFirstAppend() {
    Append append = Objects.requireNonNull(firstAppend);
    firstAppend = append.next;
    // A promoted append would keep all later ones alive in young collections.
    append.next = null;
    if (firstAppend == null) {
      lastAppend = null;
    }
    appendCount--;
    return append;
  }

  /**
   * The deletion also waits for the log's {@code endOffset}, so that no log which has missed it is
   * longer than an ISR member's, and wins an election.
   */
  void addDeletion(long startOffset, long endOffset, Consumer<Errors> callback) {
    if (deletions == null) {
      deletions = new ArrayDeque<>(1);
    }
    deletions.add(new Deletion(startOffset, endOffset, callback));
  }

  /** Completes the requests that are covered by offsets that the whole ISR has synced. */
  public void completeRequests(long startOffset, long endOffset) {
    while (firstAppend != null && firstAppend.endOffset <= endOffset) {
      Append append = removeFirstAppend();
      append.callback.completeAppend(Errors.NONE, append.baseOffset, append.maxTimestampMillis);
    }
    while (deletions != null
        && !deletions.isEmpty()
        && deletions.element().startOffset <= startOffset
        && deletions.element().endOffset <= endOffset) {
      deletions.remove().callback.accept(Errors.NONE);
    }
  }

  /**
   * Fails all requests, except that {@link Errors#NOT_ENOUGH_REPLICAS_AFTER_APPEND} spares the
   * appends that {@link Replica.AppendCallback#waitsBelowMinIsr}. The caller must already refuse
   * new requests, which the callbacks may issue.
   */
  void failRequests(Errors error) {
    List<Append> keptAppends = new ArrayList<>();
    List<Append> failedAppends = new ArrayList<>();
    while (firstAppend != null) {
      Append append = removeFirstAppend();
      boolean keepsWaiting =
          error == Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND && append.callback.waitsBelowMinIsr();
      (keepsWaiting ? keptAppends : failedAppends).add(append);
    }
    keptAppends.forEach(this::insertAppend);
    failedAppends.forEach(append -> failAppend(append.callback, error));
    while (deletions != null && !deletions.isEmpty()) {
      deletions.remove().callback.accept(error);
    }
  }
}
