package io.quorumlog.storage.state;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ProducerHistory} of each producer of one partition, in a few primitive arrays. A
 * broker can have millions of histories, and as objects they would lengthen every garbage
 * collection. So would one array that is copied whenever it grows.
 *
 * <p>A history is a view, which must not be changed after the next allocation or removal.
 */
public final class ProducerArena {
  private static final long[][] NO_CHUNKS = {};
  private static final int ABSENT = -1;

  /** An address is a chunk's index, followed by this many bits of index within the chunk. */
  private static final int INDEX_BITS = 12;

  /** Only a chunk with a single history is longer. */
  private static final int MAX_CHUNK_LENGTH = 1 << INDEX_BITS;

  /** A slot of 12 bytes, in a table that is half full on average. */
  private static final int MAP_ENTRY_BYTES = 24;

  private final Long2IntOpenHashMap addressesById = new Long2IntOpenHashMap(0);
  private long[][] chunks = NO_CHUNKS;

  /** The unused elements at the end of the last chunk. */
  private int freeLength;

  private long allocatedLength;

  /** The value of {@link #allocatedLength} when the unused space was last measured. */
  private long measuredLength;

  int getProducerCount() {
    return addressesById.size();
  }

  @Nullable ProducerHistory findHistory(long producerId) {
    int address = addressesById.getOrDefault(producerId, ABSENT);
    return address == ABSENT ? null : getHistory(chunks, address);
  }

  /** Returns an empty history that replaces any earlier one, which stays readable. */
  public ProducerHistory allocateHistory(long producerId, int batchCapacity, long nowMillis) {
    if (allocatedLength > 2 * measuredLength) {
      releaseUnusedSpace();
    }
    int address = allocateSpace(ProducerHistory.computeLength(batchCapacity));
    addressesById.put(producerId, address);
    ProducerHistory history = getHistory(chunks, address);
    history.initialize(producerId, batchCapacity, nowMillis);
    return history;
  }

  void forEach(Consumer<ProducerHistory> action) {
    for (var addresses = addressesById.values().iterator(); addresses.hasNext(); ) {
      action.accept(getHistory(chunks, addresses.nextInt()));
    }
  }

  /**
   * Returns a view whose elements {@code converter} creates on each access. It is valid until the
   * next change.
   */
  <T> List<T> viewHistories(Function<ProducerHistory, T> converter) {
    int[] addresses = addressesById.values().toIntArray();
    return new AbstractList<>() {
      @Override
      public T get(int index) {
        return converter.apply(getHistory(chunks, addresses[index]));
      }

      @Override
      public int size() {
        return addresses.length;
      }
    };
  }

  /** Returns whether any history was removed. */
  boolean removeIf(Predicate<ProducerHistory> condition) {
    int previousCount = getProducerCount();
    for (var addresses = addressesById.values().iterator(); addresses.hasNext(); ) {
      if (condition.test(getHistory(chunks, addresses.nextInt()))) {
        addresses.remove();
      }
    }
    if (getProducerCount() == previousCount) {
      return false;
    }
    addressesById.trim();
    releaseUnusedSpace();
    return true;
  }

  /** Moves the histories into new chunks if more than half of the space is unused. */
  void releaseUnusedSpace() {
    if (2 * trimHistories() < allocatedLength) {
      long[][] previousChunks = chunks;
      chunks = NO_CHUNKS;
      freeLength = 0;
      allocatedLength = 0;
      for (var entries = addressesById.long2IntEntrySet().fastIterator(); entries.hasNext(); ) {
        var entry = entries.next();
        ProducerHistory history = getHistory(previousChunks, entry.getIntValue());
        int address = allocateSpace(history.getLength());
        history.copyTo(getHistory(chunks, address));
        entry.setValue(address);
      }
    }
    measuredLength = allocatedLength;
  }

  long getMemoryBytes() {
    return allocatedLength * Long.BYTES + (long) getProducerCount() * MAP_ENTRY_BYTES;
  }

  public long getAllocatedLength() {
    return allocatedLength;
  }

  /** Returns the total length of the histories afterwards. */
  private long trimHistories() {
    long[] totalLength = {0};
    forEach(
        history -> {
          history.trimCapacity();
          totalLength[0] += history.getLength();
        });
    return totalLength[0];
  }

  /** Returns the address of {@code length} unused elements. */
  private int allocateSpace(int length) {
    if (length > freeLength) {
      freeLength = Math.max(length, Math.clamp(allocatedLength / 4, 0, MAX_CHUNK_LENGTH));
      allocatedLength += freeLength;
      chunks = Arrays.copyOf(chunks, chunks.length + 1);
      chunks[chunks.length - 1] = new long[freeLength];
    }
    int startIndex = chunks[chunks.length - 1].length - freeLength;
    freeLength -= length;
    return Math.multiplyExact(chunks.length - 1, MAX_CHUNK_LENGTH) + startIndex;
  }

  private static ProducerHistory getHistory(long[][] chunks, int address) {
    return new ProducerHistory(chunks[address >> INDEX_BITS], address & (MAX_CHUNK_LENGTH - 1));
  }
}
