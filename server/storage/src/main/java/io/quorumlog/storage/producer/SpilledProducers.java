package io.quorumlog.storage.producer;

import java.util.List;

/**
 * The producer files of a checkpoint.
 *
 * @param files the oldest first
 * @param maxProducerIds an upper bound of the spilled ids in each of {@link #SLOT_COUNT} slots,
 *     plus one; empty if there are no files. It spares a new producer the lookup, because each
 *     broker epoch, which is the high half of an id, issues ascending ids.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record SpilledProducers(List<ProducerFile> files, long[] maxProducerIds) {
  public static final SpilledProducers NONE = new SpilledProducers(List.of(), new long[0]);
  public static final int SLOT_COUNT = 1024;

  public SpilledProducers {
    if (maxProducerIds.length != (files.isEmpty() ? 0 : SLOT_COUNT)) {
      throw new IllegalArgumentException(
          "%d producer files have %d slots".formatted(files.size(), maxProducerIds.length));
    }
  }

  /** Returns false only if no file has {@code producerId}. */
  public boolean mayContain(long producerId) {
    return !files.isEmpty()
        && Long.compareUnsigned(producerId, maxProducerIds[getSlot(producerId)]) < 0;
  }

  /** Raises the bound in {@code maxProducerIds} that covers {@code producerId}. */
  public static void includeProducer(long[] maxProducerIds, long producerId) {
    int slot = getSlot(producerId);
    if (Long.compareUnsigned(producerId, maxProducerIds[slot]) >= 0) {
      maxProducerIds[slot] = producerId + 1;
    }
  }

  private static int getSlot(long producerId) {
    return (int) (producerId >>> Integer.SIZE) & (SLOT_COUNT - 1);
  }
}
