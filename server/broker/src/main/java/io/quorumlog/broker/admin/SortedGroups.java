package io.quorumlog.broker.admin;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Groups items with one reference of memory for each, where a map would take an entry and a list.
 */
final class SortedGroups {
  private SortedGroups() {}

  /** Returns the runs of items that are equal in {@code order}, split at {@code maxGroupSize}. */
  static <T> Stream<List<T>> streamGroups(
      Collection<T> items, Comparator<T> order, int maxGroupSize) {
    List<T> sorted = items.stream().sorted(order).toList();
    IntUnaryOperator endFinder =
        startIndex -> {
          int endIndex = startIndex + 1;
          while (endIndex < sorted.size()
              && endIndex - startIndex < maxGroupSize
              && order.compare(sorted.get(startIndex), sorted.get(endIndex)) == 0) {
            endIndex++;
          }
          return endIndex;
        };
    return IntStream.iterate(0, startIndex -> startIndex < sorted.size(), endFinder)
        .mapToObj(startIndex -> sorted.subList(startIndex, endFinder.applyAsInt(startIndex)));
  }
}
