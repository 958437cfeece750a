package io.quorumlog.metadata;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.UUID;

/**
 * Maps a topic id to its slot and its hosted mask, in two memory accesses: every broker looks up a
 * thousand topics for each broker loss, with cold caches. Only the editor that created an index
 * modifies it, before the index is part of an image.
 *
 * <p>A topic's <em>hosted mask</em> has the bit {@code 1L << partitionIndex} of every partition
 * that the image's {@link BrokerPartitionIndex} covers. Partitions share bits, and bits are never
 * cleared, so only a clear bit proves anything.
 */
final class TopicIdIndex {
  static final int NO_SLOT = -1;
  static final TopicIdIndex EMPTY = new TopicIdIndex(new long[1][0], 0);

  private static final int HIGH_BITS_FIELD = 0;
  private static final int LOW_BITS_FIELD = 1;
  private static final int SLOT_FIELD = 2;
  private static final int HOSTED_MASK_FIELD = 3;
  private static final int FIELD_COUNT = 4;
  private static final int MAX_MEAN_BUCKET_SIZE = 4;

  /** A power of two of buckets, which are shared between versions and never modified. */
  private long[][] buckets;

  private int topicCount;

  private TopicIdIndex(long[][] buckets, int topicCount) {
    this.buckets = buckets;
    this.topicCount = topicCount;
  }

  TopicIdIndex copyForChange() {
    return new TopicIdIndex(buckets.clone(), topicCount);
  }

  /** Returns {@link #NO_SLOT} for an unknown topic. */
  int findSlot(UUID topicId) {
    return findSlotUnlessHosted(
        topicId.getMostSignificantBits(), topicId.getLeastSignificantBits(), 0);
  }

  /** Also returns {@link #NO_SLOT} if the topic's hosted mask intersects {@code partitionMask}. */
  int findSlotUnlessHosted(long highBits, long lowBits, long partitionMask) {
    long[] bucket = buckets[computeBucketIndex(highBits, lowBits)];
    int base = findEntry(bucket, highBits, lowBits);
    return base == bucket.length || (bucket[base + HOSTED_MASK_FIELD] & partitionMask) != 0
        ? NO_SLOT
        : (int) bucket[base + SLOT_FIELD];
  }

  /** Adds a topic, or adds {@code hostedMask} to the mask of a known one. */
  void putTopic(UUID topicId, int slot, long hostedMask) {
    putEntry(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits(), slot, hostedMask);
    if (topicCount > MAX_MEAN_BUCKET_SIZE * buckets.length) {
      doubleBucketCount();
    }
  }

  /** Removes a known topic. */
  void removeTopic(UUID topicId) {
    long highBits = topicId.getMostSignificantBits();
    long lowBits = topicId.getLeastSignificantBits();
    int bucketIndex = computeBucketIndex(highBits, lowBits);
    long[] bucket = buckets[bucketIndex];
    int base = findEntry(bucket, highBits, lowBits);
    long[] remaining = Arrays.copyOf(bucket, bucket.length - FIELD_COUNT);
    System.arraycopy(bucket, base + FIELD_COUNT, remaining, base, remaining.length - base);
    buckets[bucketIndex] = remaining;
    topicCount--;
  }

  private void putEntry(long highBits, long lowBits, long slot, long hostedMask) {
    int bucketIndex = computeBucketIndex(highBits, lowBits);
    long[] previous = buckets[bucketIndex];
    int base = findEntry(previous, highBits, lowBits);
    topicCount += base == previous.length ? 1 : 0;
    long[] bucket = Arrays.copyOf(previous, Math.max(previous.length, base + FIELD_COUNT));
    bucket[base + HIGH_BITS_FIELD] = highBits;
    bucket[base + LOW_BITS_FIELD] = lowBits;
    bucket[base + SLOT_FIELD] = slot;
    bucket[base + HOSTED_MASK_FIELD] |= hostedMask;
    buckets[bucketIndex] = bucket;
  }

  private void doubleBucketCount() {
    long[][] previousBuckets = buckets;
    buckets = new long[2 * previousBuckets.length][0];
    topicCount = 0;
    for (long[] bucket : previousBuckets) {
      for (int base = 0; base < bucket.length; base += FIELD_COUNT) {
        putEntry(
            bucket[base + HIGH_BITS_FIELD],
            bucket[base + LOW_BITS_FIELD],
            bucket[base + SLOT_FIELD],
            bucket[base + HOSTED_MASK_FIELD]);
      }
    }
  }

  /** Returns the index of the entry's first field, or the bucket's length. */
  private static int findEntry(long[] bucket, long highBits, long lowBits) {
    int base = 0;
    while (base < bucket.length
        && (bucket[base + HIGH_BITS_FIELD] != highBits
            || bucket[base + LOW_BITS_FIELD] != lowBits)) {
      base += FIELD_COUNT;
    }
    return base;
  }

  private int computeBucketIndex(long highBits, long lowBits) {
    return (int) HashCommon.mix(highBits + 31 * lowBits) & (buckets.length - 1);
  }
}
