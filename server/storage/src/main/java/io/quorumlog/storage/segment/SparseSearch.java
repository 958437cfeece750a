package io.quorumlog.storage.segment;

/** A binary search, driven by its caller, in a sorted sequence with elements of unknown order. */
final class SparseSearch {
  /** How an element relates to the search target. */
  enum Order {
    BEFORE,
    NOT_BEFORE,
    UNKNOWN
  }

  private int lowIndex;
  private int highIndex;

  /** The elements from the middle on whose order was unknown. */
  private int unknownCount;

  SparseSearch(int elementCount) {
    highIndex = elementCount;
  }

  boolean isFinished() {
    return lowIndex >= highIndex;
  }

  int getProbeIndex() {
    return getMiddleIndex() + unknownCount;
  }

  /** Records the order of the element at {@link #getProbeIndex}. */
  void recordOrder(Order order) {
    if (order == Order.UNKNOWN && getProbeIndex() + 1 < highIndex) {
      unknownCount++;
      return;
    }
    if (order == Order.BEFORE) {
      lowIndex = getProbeIndex() + 1;
    } else {
      highIndex = getMiddleIndex();
    }
    unknownCount = 0;
  }

  /** Returns the index after the last element that is known to be before the target. */
  int getResultIndex() {
    return lowIndex;
  }

  private int getMiddleIndex() {
    return (lowIndex + highIndex) >>> 1;
  }
}
