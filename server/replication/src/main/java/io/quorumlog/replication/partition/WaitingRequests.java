package io.quorumlog.replication.partition;

import io.quorumlog.replication.Replica;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/**
 * The appends and record deletions of one leader that wait for the ISR, each kind in offset order.
 */
public final class WaitingRequests {
  private record Append(
      long baseOffset, long endOffset, long maxTimestampMillis, Replica.AppendCallback callback) {}

  private record Deletion(long startOffset, long endOffset, Consumer<Errors> callback) {}

  private final ArrayDeque<Append> appends = new ArrayDeque<>(2);
  private final ArrayDeque<Deletion> deletions = new ArrayDeque<>(0);

  public static void failAppend(Replica.AppendCallback callback, Errors error) {
    callback.completeAppend(error, -1, -1);
  }

  public int getCount() {
    return appends.size() + deletions.size();
  }

  /**
   * Returns the offset that the first waiting append needs, or {@link Long#MAX_VALUE} without one.
   */
  long getFirstEndOffset() {
    return appends.isEmpty() ? Long.MAX_VALUE : appends.element().endOffset;
  }

  void addAppend(
      long baseOffset, long endOffset, long maxTimestampMillis, Replica.AppendCallback callback) {
    Append append = new Append(baseOffset, endOffset, maxTimestampMillis, callback);
    if (appends.isEmpty() || appends.getLast().endOffset <= endOffset) {
      appends.add(append);
      return;
    }
    // A duplicate precedes the later batches that are waiting.
    ArrayDeque<Append> laterAppends = new ArrayDeque<>();
    while (!appends.isEmpty() && appends.getLast().endOffset > endOffset) {
      laterAppends.addFirst(appends.removeLast());
    }
    appends.add(append);
    appends.addAll(laterAppends);
  }

  /**
   * The deletion also waits for the log's {@code endOffset}, so that no log which has missed it is
   * longer than an ISR member's, and wins an election.
   */
  void addDeletion(long startOffset, long endOffset, Consumer<Errors> callback) {
    deletions.add(new Deletion(startOffset, endOffset, callback));
  }

  /** Completes the requests that are covered by offsets that the whole ISR has synced. */
  public void completeRequests(long startOffset, long endOffset) {
    while (!appends.isEmpty() && appends.element().endOffset <= endOffset) {
      Append append = appends.remove();
      append.callback.completeAppend(Errors.NONE, append.baseOffset, append.maxTimestampMillis);
    }
    while (!deletions.isEmpty()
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
    ArrayDeque<Append> failedAppends = new ArrayDeque<>();
    for (int remainingCount = appends.size(); remainingCount > 0; remainingCount--) {
      Append append = appends.remove();
      boolean keepsWaiting =
          error == Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND && append.callback.waitsBelowMinIsr();
      (keepsWaiting ? appends : failedAppends).add(append);
    }
    failedAppends.forEach(append -> failAppend(append.callback, error));
    while (!deletions.isEmpty()) {
      deletions.remove().callback.accept(error);
    }
  }
}
