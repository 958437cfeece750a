package io.quorumlog.storage.engine;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The difference between two lists.
 *
 * @param counts triples: how many elements are kept, then removed, and then taken from {@code
 *     added}. The elements after the last triple are kept
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ListDiff<T>(int[] counts, List<T> added) {
  /** The result is correct for any lists, and minimal if both are sorted by {@code order}. */
  static <T> ListDiff<T> compareLists(List<T> previous, List<T> current, Comparator<T> order) {
    var counts = new IntArrayList();
    List<T> added = new ArrayList<>();
    int previousIndex = 0;
    int index = 0;
    int keptCount = 0;
    while (previousIndex < previous.size() || index < current.size()) {
      boolean hasBoth = previousIndex < previous.size() && index < current.size();
      if (hasBoth && previous.get(previousIndex).equals(current.get(index))) {
        keptCount++;
        previousIndex++;
        index++;
        continue;
      }
      if (keptCount > 0 || counts.isEmpty()) {
        counts.addElements(counts.size(), new int[] {keptCount, 0, 0});
        keptCount = 0;
      }
      boolean removes =
          hasBoth
              ? order.compare(previous.get(previousIndex), current.get(index)) <= 0
              : index == current.size();
      if (removes) {
        previousIndex++;
      } else {
        added.add(current.get(index++));
      }
      counts.elements()[counts.size() - (removes ? 2 : 1)]++;
    }
    return new ListDiff<>(counts.toIntArray(), added);
  }

  /** Changes the previous list into the current one. */
  void applyTo(List<T> elements) {
    int index = 0;
    int addedIndex = 0;
    for (int countIndex = 0; countIndex < counts.length; countIndex += 3) {
      index += counts[countIndex];
      int addedCount = counts[countIndex + 2];
      elements.subList(index, index + counts[countIndex + 1]).clear();
      elements.addAll(index, added.subList(addedIndex, addedIndex + addedCount));
      index += addedCount;
      addedIndex += addedCount;
    }
  }
}
