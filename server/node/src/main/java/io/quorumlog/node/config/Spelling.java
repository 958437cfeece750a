package io.quorumlog.node.config;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the names that a mistyped one may stand for. */
final class Spelling {
  private static final int MAX_EDIT_COUNT = 2;

  private Spelling() {}

  /** Returns those of {@code candidates} that are close to {@code name}, the closest first. */
  static List<String> findSimilarNames(String name, Stream<String> candidates) {
    return candidates
        .filter(candidate -> countEdits(name, candidate) <= MAX_EDIT_COUNT)
        .sorted(Comparator.comparingInt(candidate -> countEdits(name, candidate)))
        .toList();
  }

  /** Returns the Levenshtein distance, ignoring case and the kind of separator. */
  private static int countEdits(String first, String second) {
    String source = normalizeName(first);
    String target = normalizeName(second);
    int[] costs = IntStream.rangeClosed(0, target.length()).toArray();
    for (int row = 0; row < source.length(); row++) {
      int diagonalCost = costs[0]++;
      for (int column = 0; column < target.length(); column++) {
        int replacementCost = diagonalCost + (source.charAt(row) == target.charAt(column) ? 0 : 1);
        diagonalCost = costs[column + 1];
        costs[column + 1] = Math.min(replacementCost, Math.min(costs[column], diagonalCost) + 1);
      }
    }
    return costs[target.length()];
  }

  private static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[-_]", ".");
  }
}
