package io.quorumlog.systemtests.clients;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Checks that a consumer gets each number from 0 on exactly once, in any order. */
final class NumberOutput {
  private static final int MAX_REPORTED_COUNT = 10;

  private final BitSet numbers = new BitSet();
  private final BitSet duplicates = new BitSet();

  void addNumber(int number) {
    (numbers.get(number) ? duplicates : numbers).set(number);
  }

  /** Returns the lowest missing number. */
  int getPrefixLength() {
    return numbers.nextClearBit(0);
  }

  /** Returns the highest number plus one. */
  int getLength() {
    return numbers.length();
  }

  /** Describes each difference from the numbers in [0, {@code expectedCount}). */
  List<String> findViolations(int expectedCount) {
    List<String> violations = new ArrayList<>();
    addViolation(violations, "duplicated", duplicates.stream());
    addViolation(
        violations,
        "missing",
        IntStream.range(0, expectedCount).filter(number -> !numbers.get(number)));
    addViolation(
        violations, "unexpected", numbers.stream().filter(number -> number >= expectedCount));
    return violations;
  }

  private static void addViolation(List<String> violations, String kind, IntStream wrongNumbers) {
    List<Integer> all = wrongNumbers.boxed().toList();
    if (!all.isEmpty()) {
      violations.add(
          "%d %s, first %s"
              .formatted(all.size(), kind, all.stream().limit(MAX_REPORTED_COUNT).toList()));
    }
  }
}
