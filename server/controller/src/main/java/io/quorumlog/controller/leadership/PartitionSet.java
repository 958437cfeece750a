package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A set that stores one mask for 64 consecutive partitions, because an outage can put every
 * partition of the cluster in it. The masks are ordered by their first insertion. Its iterator
 * cannot remove.
 */
public final class PartitionSet extends AbstractSet<PartitionId> {
  /** Each key is the partition of its mask's lowest bit. No mask is 0. */
  private final Object2LongLinkedOpenHashMap<PartitionId> masks =
      new Object2LongLinkedOpenHashMap<>();

  private int size;

  public PartitionSet() {}

  public PartitionSet(Collection<PartitionId> partitionIds) {
    addAll(partitionIds);
  }

  @Override
  public boolean add(PartitionId partitionId) {
    PartitionId key = getKey(partitionId);
    long mask = masks.getLong(key);
    if ((mask & getBit(partitionId)) != 0) {
      return false;
    }
    masks.put(key, mask | getBit(partitionId));
    size++;
    return true;
  }

  @Override
  public boolean contains(@Nullable Object element) {
    return element instanceof PartitionId id && (masks.getLong(getKey(id)) & getBit(id)) != 0;
  }

  @Override
  public boolean remove(@Nullable Object element) {
    if (!(element instanceof PartitionId partitionId) || !contains(partitionId)) {
      return false;
    }
    PartitionId key = getKey(partitionId);
    if (masks.addTo(key, -getBit(partitionId)) == getBit(partitionId)) {
      masks.removeLong(key);
    }
    size--;
    return true;
  }

  /** Removes and returns the oldest masks, until they have {@code minCount} partitions. */
  public List<PartitionId> takeOldest(int minCount) {
    List<PartitionId> partitionIds = new ArrayList<>();
    while (partitionIds.size() < minCount && !masks.isEmpty()) {
      PartitionId key = masks.firstKey();
      for (long mask = masks.removeFirstLong(); mask != 0; mask &= mask - 1) {
        partitionIds.add(getLowestId(key, mask));
      }
    }
    size -= partitionIds.size();
    return partitionIds;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Iterator<PartitionId> iterator() {
    Iterator<Object2LongMap.Entry<PartitionId>> entries = masks.object2LongEntrySet().iterator();
    return new Iterator<>() {
      private PartitionId key = new PartitionId(new UUID(0, 0), 0);
      private long remainingMask;

      @Override
      public boolean hasNext() {
        return remainingMask != 0 || entries.hasNext();
      }

      @Override
      public PartitionId next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        if (remainingMask == 0) {
          Object2LongMap.Entry<PartitionId> entry = entries.next();
          key = entry.getKey();
          remainingMask = entry.getLongValue();
        }
        PartitionId partitionId = getLowestId(key, remainingMask);
        remainingMask &= remainingMask - 1;
        return partitionId;
      }
    };
  }

  private static PartitionId getKey(PartitionId partitionId) {
    return new PartitionId(partitionId.topicId(), partitionId.partitionIndex() & -Long.SIZE);
  }

  private static long getBit(PartitionId partitionId) {
    return 1L << (partitionId.partitionIndex() % Long.SIZE);
  }

  private static PartitionId getLowestId(PartitionId key, long mask) {
    return new PartitionId(key.topicId(), key.partitionIndex() + Long.numberOfTrailingZeros(mask));
  }
}
