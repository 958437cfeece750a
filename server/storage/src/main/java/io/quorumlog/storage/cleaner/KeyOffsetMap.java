package io.quorumlog.storage.cleaner;

import io.quorumlog.common.InvariantViolationException;
import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/**
 * The latest offset of each key, by open addressing on 88 bits of the key's SHA-256 hash. A slot
 * takes 16 bytes whatever the key's size. The map consists of many small tables that grow
 * separately, so growing needs neither a large array nor a second copy.
 */
final class KeyOffsetMap {
  private static final int TABLE_COUNT = 256;
  private static final int SLOT_LENGTH = 2;
  private static final int MAX_LOAD_PERCENT = 85;

  /** A slot's second element is 16 bits of the hash, then the offset above the base, plus one. */
  private static final long OFFSET_MASK = (1L << 48) - 1;

  private static final long[] EMPTY_TABLE = new long[SLOT_LENGTH];

  private final MessageDigest digest = createDigest();
  private final ByteBuffer hash = ByteBuffer.allocate(32);
  private final long[][] tables = new long[TABLE_COUNT][];
  private final int[] keyCounts = new int[TABLE_COUNT];
  private final long baseOffset;
  private int keyCount;
  private long memoryBytes;

  /** No offset may be below {@code baseOffset}. */
  KeyOffsetMap(long baseOffset) {
    this.baseOffset = baseOffset;
    Arrays.fill(tables, EMPTY_TABLE);
  }

  static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform provides SHA-256", e);
    }
  }

  int getKeyCount() {
    return keyCount;
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  void putOffset(ByteBuffer key, long offset) {
    if (offset < baseOffset || offset - baseOffset >= OFFSET_MASK) {
      throw new InvariantViolationException(
          "offset=%d is not within 2^48 after baseOffset=%d".formatted(offset, baseOffset));
    }
    int tableIndex = computeHash(key);
    if (100L * (keyCounts[tableIndex] + 1)
        > (long) MAX_LOAD_PERCENT * (tables[tableIndex].length / SLOT_LENGTH)) {
      growTable(tableIndex);
    }
    long[] table = tables[tableIndex];
    long hashTail = hash.getLong(Long.BYTES) & ~OFFSET_MASK;
    int index = findSlot(table, hash.getLong(0), hashTail);
    if (table[index + 1] == 0) {
      keyCounts[tableIndex]++;
      keyCount++;
    }
    table[index] = hash.getLong(0);
    table[index + 1] = hashTail | (offset - baseOffset + 1);
  }

  /** Like {@link #putOffset}, but ignores an absent key. */
  void replaceOffset(ByteBuffer key, long offset) {
    if (getOffset(key) >= 0) {
      putOffset(key, offset);
    }
  }

  /** Returns -1 for an absent key. */
  long getOffset(ByteBuffer key) {
    long[] table = tables[computeHash(key)];
    int index = findSlot(table, hash.getLong(0), hash.getLong(Long.BYTES) & ~OFFSET_MASK);
    return table[index + 1] == 0 ? -1 : baseOffset + (table[index + 1] & OFFSET_MASK) - 1;
  }

  /** Fills {@link #hash}, and returns the index of the key's table. */
  private int computeHash(ByteBuffer key) {
    digest.update(key.duplicate());
    try {
      digest.digest(hash.array(), 0, hash.capacity());
    } catch (DigestException e) {
      throw new IllegalStateException("a SHA-256 hash has 32 bytes", e);
    }
    return Byte.toUnsignedInt(hash.get(2 * Long.BYTES));
  }

  private static int findSlot(long[] table, long hashHead, long hashTail) {
    int index = (int) Math.unsignedMultiplyHigh(hashHead, table.length / SLOT_LENGTH) * SLOT_LENGTH;
    while (table[index + 1] != 0
        && (table[index] != hashHead || (table[index + 1] & ~OFFSET_MASK) != hashTail)) {
      index = index + SLOT_LENGTH == table.length ? 0 : index + SLOT_LENGTH;
    }
    return index;
  }

  private void growTable(int tableIndex) {
    long[] previous = tables[tableIndex];
    int slotCount = previous.length / SLOT_LENGTH;
    long[] table = new long[(slotCount + slotCount / 4 + 4) * SLOT_LENGTH];
    for (int index = 0; index < previous.length; index += SLOT_LENGTH) {
      if (previous[index + 1] != 0) {
        int newIndex = findSlot(table, previous[index], previous[index + 1] & ~OFFSET_MASK);
        table[newIndex] = previous[index];
        table[newIndex + 1] = previous[index + 1];
      }
    }
    tables[tableIndex] = table;
    memoryBytes += (long) (table.length - previous.length) * Long.BYTES;
  }
}
