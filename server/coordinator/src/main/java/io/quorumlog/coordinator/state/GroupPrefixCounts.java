package io.quorumlog.coordinator.state;

/**
 * Counts groups by the prefix of their ids, which ends before the first word that has a digit. An
 * application that leaks ids appends a number or a UUID to one prefix. Its client ids and hosts
 * change with each instance, and are not stored.
 */
final class GroupPrefixCounts {
  /** A fixed table, so that distinct prefixes take no memory. Those that collide count together. */
  private static final int BUCKET_COUNT = 509;

  /** A prefix is common if it has more than this fraction of the groups. */
  private static final int COMMON_DIVISOR = 16;

  private final int[] groupCounts = new int[BUCKET_COUNT];
  private int totalCount;

  /** Counts ({@code increment} 1) or discounts (-1) a group. */
  void countGroup(String groupId, int increment) {
    groupCounts[computeBucketIndex(groupId)] += increment;
    totalCount += increment;
  }

  boolean hasCommonPrefix(String groupId) {
    return groupCounts[computeBucketIndex(groupId)] > totalCount / COMMON_DIVISOR;
  }

  private static int computeBucketIndex(String groupId) {
    return Math.floorMod(extractPrefix(groupId).hashCode(), BUCKET_COUNT);
  }

  static String extractPrefix(String groupId) {
    int wordIndex = 0;
    for (int index = 0; index < groupId.length(); index++) {
      if (Character.isDigit(groupId.charAt(index))) {
        return groupId.substring(0, wordIndex);
      }
      if (!Character.isLetter(groupId.charAt(index))) {
        wordIndex = index + 1;
      }
    }
    return groupId;
  }
}
