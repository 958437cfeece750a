package io.quorumlog.storage.state;

import io.quorumlog.storage.AbortedTransaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The aborted transactions of one log, in the order of their markers. */
final class AbortedTransactions {
  private final ArrayList<AbortedTransaction> transactions;

  AbortedTransactions(List<AbortedTransaction> transactions) {
    this.transactions = new ArrayList<>(transactions);
  }

  int getCount() {
    return transactions.size();
  }

  void addTransaction(AbortedTransaction transaction) {
    transactions.add(transaction);
  }

  /** Returns a copy of those whose markers lie below {@code endOffset}. */
  List<AbortedTransaction> copyBefore(long endOffset) {
    return List.copyOf(transactions.subList(0, countMarkersBefore(endOffset)));
  }

  /** Returns those that overlap the offsets from {@code fromOffset} to {@code toOffset}. */
  List<AbortedTransaction> listOverlapping(long fromOffset, long toOffset) {
    List<AbortedTransaction> result = new ArrayList<>();
    for (int index = countMarkersBefore(fromOffset); index < transactions.size(); index++) {
      AbortedTransaction transaction = transactions.get(index);
      if (transaction.firstOffset() < toOffset) {
        result.add(transaction);
      }
      if (transaction.stableOffset() >= toOffset) {
        break;
      }
    }
    return result;
  }

  void removeBefore(long markerOffset) {
    int count = countMarkersBefore(markerOffset);
    if (count > 0) {
      transactions.subList(0, count).clear();
      transactions.trimToSize();
    }
  }

  /** Removes and returns those whose markers lie at or above {@code markerOffset}. */
  List<AbortedTransaction> extractFrom(long markerOffset) {
    List<AbortedTransaction> suffix =
        transactions.subList(countMarkersBefore(markerOffset), transactions.size());
    List<AbortedTransaction> extracted = List.copyOf(suffix);
    suffix.clear();
    return extracted;
  }

  private int countMarkersBefore(long offset) {
    int index =
        Collections.binarySearch(
            transactions,
            new AbortedTransaction(0, 0, offset, 0),
            Comparator.comparingLong(AbortedTransaction::markerOffset));
    return index < 0 ? -index - 1 : index;
  }
}
